#include "protocol/messages.h"

#include <fmt/core.h>

#include <stdexcept>

#include "protocol/wire.h"

namespace braidcast {
namespace {

constexpr int kMaxBacklogMs = 16383;  // A varint of two bytes.

constexpr int kLossScale = 1000;
constexpr int kUtilizationScale = 255;
constexpr std::size_t kMinHelloSize = 1 + 8 + 1 + kClaimsSize + 2 + kMacSize;
constexpr std::size_t kMaxEmptyWelcomeSize = 1 + 8 + 8 + 4 + 4 + 3 + 16 + 1 + kCommitSize + 1 + kMacSize;

constexpr std::size_t compute_hello_padding_size(std::size_t member_count) {
  const std::size_t welcome_size = kMaxEmptyWelcomeSize + member_count * kMemberRecordSize;
  return (welcome_size + kAmplificationLimit - 1) / kAmplificationLimit - kMinHelloSize;
}

WireWriter begin_message(MessageType type, MessageBuffer& buffer) {
  WireWriter writer(buffer);
  writer.write_u8(static_cast<std::uint8_t>(type));
  return writer;
}

void read_type(WireReader& reader, MessageType expected_type) {
  reader.require_condition(reader.read_u8() == static_cast<std::uint8_t>(expected_type));
}

void write_count(WireWriter& writer, std::string_view name, std::size_t count, std::size_t max_count) {
  if (count > max_count) throw std::length_error(fmt::format("{} is {}; expected at most {}", name, count, max_count));
  writer.write_u8(static_cast<std::uint8_t>(count));
}

std::uint16_t quantize_fraction(float fraction, int scale) {
  return saturate_cast<std::uint16_t>(std::min(fraction, 1.0F) * static_cast<double>(scale) + 0.5);
}

float read_loss(WireReader& reader) {
  const std::uint16_t value = reader.read_u16();
  reader.require_condition(value <= kLossScale);
  return static_cast<float>(value) / kLossScale;
}

void write_milliseconds(WireWriter& writer, Duration duration) {
  writer.write_u16(static_cast<std::uint16_t>(std::clamp<std::int64_t>(duration / 1ms, 0, UINT16_MAX)));
}

Duration read_milliseconds(WireReader& reader) { return reader.read_u16() * 1ms; }

// The booleans are among the flags of the enclosing message.
void write_load(WireWriter& writer, const ServerLoad& load) {
  writer.write_u8(static_cast<std::uint8_t>(quantize_fraction(load.utilization, kUtilizationScale)));
  writer.write_u8(std::min<std::uint16_t>(quantize_fraction(load.excess_loss, kLossScale), UINT8_MAX));
  writer.write_u8(std::max<std::uint8_t>(quantize_fraction(load.capacity_fraction, kUtilizationScale), 1));
}

void read_load(WireReader& reader, ServerLoad& load) {
  load.utilization = static_cast<float>(reader.read_u8()) / kUtilizationScale;
  load.excess_loss = static_cast<float>(reader.read_u8()) / kLossScale;
  load.capacity_fraction = static_cast<float>(reader.read_u8()) / kUtilizationScale;
  reader.require_condition(load.capacity_fraction > 0);
}

void write_clock(WireWriter& writer, const ClockReading& clock) {
  writer.write_u64(clock.epoch);
  writer.write_time(clock.time);
}

ClockReading read_clock(WireReader& reader) { return {reader.read_u64(), reader.read_time()}; }

void write_holdings(WireWriter& writer, const Holdings& holdings, SegmentNumber base) {
  writer.write_segment_set(holdings.published, base);
  write_count(writer, "partial segment count", holdings.partial.size(), Holdings::kMaxPartialCount);
  for (const Holdings::Partial& partial : holdings.partial) {
    writer.write_delta(partial.segment, base);
    writer.write_varint(partial.part_mask);
  }
}

void read_holdings(WireReader& reader, Holdings& holdings, SegmentNumber base) {
  holdings.published = reader.read_segment_set(base);
  holdings.partial.resize(reader.read_bounded(Holdings::kMaxPartialCount));
  for (Holdings::Partial& partial : holdings.partial) partial = {reader.read_delta(base), reader.read_varint()};
}

void write_ingest_record(WireWriter& writer, const IngestRecord& record, SegmentNumber base) {
  writer.write_delta(record.descriptor.segment, base);
  writer.write_delta(record.descriptor.epoch, base);
  writer.write_delta(record.descriptor.previous_epoch_last_segment, base);
  writer.write_time(record.descriptor.ingest_time);
  writer.write_bytes(record.signature);
}

IngestRecord read_ingest_record(WireReader& reader, SegmentNumber base) {
  return {{reader.read_delta(base), reader.read_delta(base), reader.read_delta(base), reader.read_time()},
          reader.read_array<sizeof(Signature)>()};
}

// Each ID after the first is its distance back from the previous one, which is usually one byte.
void write_sent_jobs(WireWriter& writer, std::span<const JobId> ids) {
  write_count(writer, "sent job count", ids.size(), kStatusJobCount);
  if (!ids.empty()) writer.write_u16(ids.front());
  for (std::size_t index = 1; index < ids.size(); ++index) {
    writer.write_delta(static_cast<std::int16_t>(ids[index - 1] - ids[index]), 0);
  }
}

void read_sent_jobs(WireReader& reader, absl::InlinedVector<JobId, kStatusJobCount>& ids) {
  ids.resize(reader.read_bounded(kStatusJobCount));
  if (!ids.empty()) ids.front() = reader.read_u16();
  for (std::size_t index = 1; index < ids.size(); ++index) {
    const auto distance = static_cast<std::int64_t>(reader.read_delta(0));
    reader.require_condition(distance == static_cast<std::int16_t>(distance));
    ids[index] = static_cast<JobId>(ids[index - 1] - static_cast<JobId>(distance));
  }
}

void read_message(WireReader& reader, Hello& hello) {
  read_type(reader, MessageType::kHello);
  hello.nonce = reader.read_u64();
  hello.version = reader.read_u8();
  if (hello.version != kProtocolVersion) {
    reader.read_bytes(reader.get_remaining_size());
    return;
  }
  hello.claims = reader.read_claims();
  hello.member_count = reader.read_bounded<std::uint8_t>(kMaxWelcomeMemberCount);
  reader.read_flags(hello.is_playing);
  reader.skip_zeros(compute_hello_padding_size(hello.member_count));
  reader.skip_mac();
}

void read_message(WireReader& reader, Welcome& welcome) {
  read_type(reader, MessageType::kWelcome);
  welcome.nonce = reader.read_u64();
  welcome.connection_id = reader.read_u64();
  welcome.upload_cap = reader.read_rate();
  welcome.available_rate = reader.read_rate();
  read_load(reader, welcome.load);
  welcome.clock = read_clock(reader);
  bool has_commit = false;
  reader.read_flags(welcome.load.is_draining, has_commit, welcome.load.is_corrupting);
  if (has_commit) welcome.newest_commit = reader.read_commit();
  welcome.members.resize(reader.read_bounded(kMaxWelcomeMemberCount));
  for (MemberRecord& member : welcome.members) member = reader.read_member_record();
  reader.skip_mac();
}

void read_message(WireReader& reader, Refusal& refusal) {
  read_type(reader, MessageType::kRefusal);
  refusal = {reader.read_u64(), reader.read_bounded(Refusal::Reason::kUnsupportedVersion)};
}

void write_timing(WireWriter& writer, const RequestTiming& timing, std::span<const Job> jobs) {
  writer.write_u8(pack_flags(timing.origin_time_us.has_value()));
  if (timing.origin_time_us) writer.write_u32(*timing.origin_time_us);
  writer.write_u16(
      static_cast<std::uint16_t>(std::clamp<Duration>(timing.train_interval, 0us, kMaxTrainInterval).count()));
  std::uint64_t train_mask = 0;
  for (std::size_t index = 0; index < jobs.size(); ++index) train_mask |= std::uint64_t{jobs[index].is_train} << index;
  writer.write_varint(train_mask);
}

void read_timing(WireReader& reader, RequestTiming& timing, std::span<Job> jobs) {
  bool has_origin = false;
  reader.read_flags(has_origin);
  if (has_origin) timing.origin_time_us = reader.read_u32();
  timing.train_interval = Duration{reader.read_u16()};
  const std::uint64_t train_mask = reader.read_varint((std::uint64_t{1} << jobs.size()) - 1);
  for (std::size_t index = 0; index < jobs.size(); ++index) jobs[index].is_train = (train_mask >> index & 1) != 0;
}

void read_message(WireReader& reader, Request& request) {
  read_type(reader, MessageType::kRequest);
  request.connection_id = reader.read_u64();
  request.sequence = reader.read_u32();
  bool has_opening = false;
  bool has_address_token = false;
  bool has_timing = false;
  bool has_corrupt_packet = false;
  reader.read_flags(has_opening, has_address_token, request.needs_status, request.needs_announcements,
                    request.is_playing, request.is_closing, has_timing, has_corrupt_packet);
  if (has_opening) request.opening = ConnectionOpening{reader.read_u64(), reader.read_claims()};
  if (has_address_token) request.address_token = reader.read_u64();
  request.desired_rate = reader.read_varint_rate();
  request.pacing_rate = reader.read_varint_rate();
  request.report = {read_loss(reader), read_loss(reader), reader.read_u8(), reader.read_u8(), has_corrupt_packet};
  request.jobs.resize(reader.read_bounded(kMaxRequestJobCount));
  SegmentNumber previous_segment = 0;
  for (Job& job : request.jobs) {
    job = {reader.read_u16(), reader.read_delta(previous_segment), reader.read_u8(),
           reader.read_u64(), read_milliseconds(reader),           read_milliseconds(reader)};
    reader.require_condition(job.part_index < kMaxPartCount || job.part_index == kCommitPartIndex);
    previous_segment = job.segment;
  }
  request.canceled_jobs.resize(reader.read_bounded(kMaxPendingJobCount));
  for (JobId& id : request.canceled_jobs) id = reader.read_u16();
  if (has_timing) read_timing(reader, request.timing.emplace(), request.jobs);
  request.known_segment = reader.read_delta(previous_segment);
  reader.skip_mac();
}

void read_message(WireReader& reader, Status& status) {
  read_type(reader, MessageType::kStatus);
  status.sequence = reader.read_u32();
  status.send_time_us = reader.read_u32();
  status.request_sequence = reader.read_u32();
  status.request_mask = reader.read_u32();
  status.clock = read_clock(reader);
  read_load(reader, status.load);
  status.burst_packet_count = reader.read_u8();
  status.burst_job_count = reader.read_u8();
  bool has_commit = false;
  bool has_holdings = false;
  bool has_ingest_record = false;
  reader.read_flags(status.load.is_draining, has_commit, has_holdings, status.load.is_saturated,
                    status.edge.is_last_part, status.load.is_corrupting, has_ingest_record, status.omits_edge);
  status.committed_rate = reader.read_varint_rate();
  status.burst_rate = reader.read_varint_rate();
  status.request_age = Duration{reader.read_varint(UINT32_MAX)};
  status.edge.segment = reader.read_delta(status.clock.epoch);
  status.edge.part_index = reader.read_bounded<std::uint8_t>(kMaxPartCount - 1);
  status.backlog = std::chrono::milliseconds{reader.read_varint(kMaxBacklogMs)};
  read_sent_jobs(reader, status.sent_jobs);
  reader.require_condition(status.burst_job_count <= status.sent_jobs.size());
  if (has_commit) status.commit = reader.read_commit();
  if (has_holdings) read_holdings(reader, status.holdings.emplace(), status.edge.segment);
  if (has_ingest_record) status.ingest_record = read_ingest_record(reader, status.edge.segment);
  reader.skip_mac();
}

void read_message(WireReader& reader, Challenge& challenge) {
  read_type(reader, MessageType::kChallenge);
  challenge.address_token = reader.read_u64();
  reader.skip_mac();
}

void read_message(WireReader& reader, Reset& reset) {
  read_type(reader, MessageType::kReset);
  reset.connection_id = reader.read_u64();
}

}  // namespace

MacKey derive_handshake_key(const Secret& credential_secret) { return derive_mac_key(credential_secret, "handshake"); }

MacKey derive_connection_key(const Secret& credential_secret, std::uint64_t nonce, ConnectionId connection_id) {
  ByteArray<sizeof nonce + sizeof connection_id> context;
  WireWriter writer(context);
  writer.write_u64(nonce);
  writer.write_u64(connection_id);
  return derive_mac_key(credential_secret, "connection", context);
}

ByteView encode_message(const Hello& hello, const MacKey& key, MessageBuffer& buffer) {
  WireWriter writer = begin_message(MessageType::kHello, buffer);
  writer.write_u64(hello.nonce);
  writer.write_u8(hello.version);
  writer.write_claims(hello.claims);
  write_count(writer, "member count", hello.member_count, kMaxWelcomeMemberCount);
  writer.write_u8(pack_flags(hello.is_playing));
  writer.write_zeros(compute_hello_padding_size(hello.member_count));
  return writer.append_mac(key);
}

ByteView encode_message(const Welcome& welcome, const MacKey& key, MessageBuffer& buffer) {
  WireWriter writer = begin_message(MessageType::kWelcome, buffer);
  writer.write_u64(welcome.nonce);
  writer.write_u64(welcome.connection_id);
  writer.write_rate(welcome.upload_cap);
  writer.write_rate(welcome.available_rate);
  write_load(writer, welcome.load);
  write_clock(writer, welcome.clock);
  writer.write_u8(pack_flags(welcome.load.is_draining, welcome.newest_commit.has_value(), welcome.load.is_corrupting));
  if (welcome.newest_commit) writer.write_commit(*welcome.newest_commit);
  write_count(writer, "member count", welcome.members.size(), kMaxWelcomeMemberCount);
  for (const MemberRecord& member : welcome.members) writer.write_member_record(member);
  return writer.append_mac(key);
}

ByteView encode_message(const Refusal& refusal, MessageBuffer& buffer) {
  WireWriter writer = begin_message(MessageType::kRefusal, buffer);
  writer.write_u64(refusal.nonce);
  writer.write_u8(static_cast<std::uint8_t>(refusal.reason));
  return writer.get_written();
}

ByteView encode_message(const Request& request, const MacKey& key, MessageBuffer& buffer) {
  WireWriter writer = begin_message(MessageType::kRequest, buffer);
  writer.write_u64(request.connection_id);
  writer.write_u32(request.sequence);
  writer.write_u8(pack_flags(request.opening.has_value(), request.address_token.has_value(), request.needs_status,
                             request.needs_announcements, request.is_playing, request.is_closing,
                             request.timing.has_value(), request.report.has_corrupt_packet));
  if (request.opening) {
    writer.write_u64(request.opening->nonce);
    writer.write_claims(request.opening->claims);
  }
  if (request.address_token) writer.write_u64(*request.address_token);
  writer.write_varint_rate(request.desired_rate);
  // A small limit must not round down to 0, which means no limit.
  writer.write_varint_rate(request.pacing_rate > DataRate{} ? std::max(request.pacing_rate, DataRate::from_kbps(1))
                                                            : DataRate{});
  writer.write_u16(quantize_fraction(request.report.path_loss, kLossScale));
  writer.write_u16(quantize_fraction(request.report.other_paths_loss, kLossScale));
  writer.write_u8(request.report.played_count);
  writer.write_u8(request.report.skipped_count);
  write_count(writer, "job count", request.jobs.size(), kMaxRequestJobCount);
  SegmentNumber previous_segment = 0;
  for (const Job& job : request.jobs) {
    writer.write_u16(job.id);
    writer.write_delta(job.segment, previous_segment);
    writer.write_u8(job.part_index);
    writer.write_u64(job.packets);
    write_milliseconds(writer, job.send_delay);
    write_milliseconds(writer, job.deadline_delay);
    previous_segment = job.segment;
  }
  write_count(writer, "canceled job count", request.canceled_jobs.size(), kMaxPendingJobCount);
  for (const JobId id : request.canceled_jobs) writer.write_u16(id);
  if (request.timing) write_timing(writer, *request.timing, request.jobs);
  writer.write_delta(request.known_segment, previous_segment);
  return writer.append_mac(key);
}

ByteView encode_message(const Status& status, const MacKey& key, MessageBuffer& buffer) {
  WireWriter writer = begin_message(MessageType::kStatus, buffer);
  writer.write_u32(status.sequence);
  writer.write_u32(status.send_time_us);
  writer.write_u32(status.request_sequence);
  writer.write_u32(status.request_mask);
  write_clock(writer, status.clock);
  write_load(writer, status.load);
  writer.write_u8(status.burst_packet_count);
  // A burst may complete more jobs than `sent_jobs` lists.
  writer.write_u8(static_cast<std::uint8_t>(std::min<std::size_t>(status.burst_job_count, status.sent_jobs.size())));
  writer.write_u8(pack_flags(status.load.is_draining, status.commit.has_value(), status.holdings.has_value(),
                             status.load.is_saturated, status.edge.is_last_part, status.load.is_corrupting,
                             status.ingest_record.has_value(), status.omits_edge));
  writer.write_varint_rate(status.committed_rate);
  writer.write_varint_rate(status.burst_rate);
  writer.write_varint(std::clamp<std::int64_t>(status.request_age.count(), 0, UINT32_MAX));
  writer.write_delta(status.edge.segment, status.clock.epoch);
  writer.write_u8(status.edge.part_index);
  writer.write_varint(std::clamp<std::int64_t>(status.backlog / 1ms, 0, kMaxBacklogMs));
  write_sent_jobs(writer, status.sent_jobs);
  if (status.commit) writer.write_commit(*status.commit);
  if (status.holdings) write_holdings(writer, *status.holdings, status.edge.segment);
  if (status.ingest_record) write_ingest_record(writer, *status.ingest_record, status.edge.segment);
  return writer.append_mac(key);
}

ByteView encode_message(const Challenge& challenge, const MacKey& key, MessageBuffer& buffer) {
  WireWriter writer = begin_message(MessageType::kChallenge, buffer);
  writer.write_u64(challenge.address_token);
  return writer.append_mac(key);
}

ByteView encode_message(const Reset& reset, MessageBuffer& buffer) {
  WireWriter writer = begin_message(MessageType::kReset, buffer);
  writer.write_u64(reset.connection_id);
  return writer.get_written();
}

template <typename Message>
std::optional<Message> decode_message(ByteView payload) {
  std::optional<Message> message(std::in_place);
  WireReader reader(payload);
  read_message(reader, *message);
  if (!reader.is_complete()) message.reset();
  return message;
}

template std::optional<Hello> decode_message(ByteView payload);
template std::optional<Welcome> decode_message(ByteView payload);
template std::optional<Refusal> decode_message(ByteView payload);
template std::optional<Request> decode_message(ByteView payload);
template std::optional<Status> decode_message(ByteView payload);
template std::optional<Challenge> decode_message(ByteView payload);
template std::optional<Reset> decode_message(ByteView payload);

bool verify_mac(ByteView payload, const MacKey& key) {
  if (payload.size() <= kMacSize) return false;
  return WireReader(payload.last(kMacSize)).read_u64() == compute_mac(key, payload.first(payload.size() - kMacSize));
}

}  // namespace braidcast

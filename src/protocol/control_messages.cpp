#include "protocol/control_messages.h"

#include <utility>

#include "protocol/message_fields.h"

namespace braidcast {
namespace {

constexpr int kLossStepCount = 1000;
// Marks the version of a Heartbeat, which is at offset 37 in every version. Version 1 has flags there, which never set
// this bit.
constexpr std::uint8_t kVersionBit = 0x80;

void write_cookie(WireWriter& writer, const Cookie& cookie) {
  writer.write_duration(cookie.issue_time.time_since_epoch());
  writer.write_u64(cookie.mac);
}

Cookie read_cookie(WireReader& reader) { return {TimePoint{reader.read_duration()}, reader.read_u64()}; }

// The fields that begin both a Heartbeat and a HeartbeatReply.
template <typename Message>
void write_session(WireWriter& writer, const Message& message) {
  writer.write_u64(message.session_id);
  writer.write_duration(message.send_time.time_since_epoch());
  write_cookie(writer, message.cookie);
}

template <typename Message>
void read_session(WireReader& reader, Message& message) {
  message.session_id = reader.read_u64();
  message.send_time = TimePoint{reader.read_duration()};
  message.cookie = read_cookie(reader);
}

void write_interval(WireWriter& writer, Duration duration) {
  writer.write_u32(saturate_cast<std::uint32_t>(static_cast<double>(duration.count())));
}

void write_evidence(WireWriter& writer, const std::optional<EpochRecord>& record, const std::optional<Commit>& commit) {
  writer.write_u8(pack_flags(record.has_value(), commit.has_value()));
  if (record) writer.write_epoch_record(*record);
  if (commit) writer.write_commit(*commit);
}

void read_evidence(WireReader& reader, std::optional<EpochRecord>& record, std::optional<Commit>& commit) {
  bool has_record = false;
  bool has_commit = false;
  reader.read_flags(has_record, has_commit);
  if (has_record) record = reader.read_epoch_record();
  if (has_commit) commit = reader.read_commit();
}

void write_optional_record(WireWriter& writer, const std::optional<IngestRecord>& record) {
  writer.write_u8(pack_flags(record.has_value()));
  if (record) writer.write_ingest_record(*record);
}

std::optional<IngestRecord> read_optional_record(WireReader& reader) {
  bool has_record = false;
  reader.read_flags(has_record);
  return has_record ? std::optional{reader.read_ingest_record()} : std::nullopt;
}

void write_version(WireWriter& writer, const DirectoryVersion& version) {
  writer.write_u64(version.directory_id);
  writer.write_u32(version.change_count);
}

DirectoryVersion read_version(WireReader& reader) { return {reader.read_u64(), reader.read_u32()}; }

void write_optional_member(WireWriter& writer, const std::optional<MemberRecord>& member) {
  writer.write_u8(pack_flags(member.has_value()));
  if (member) writer.write_member_record(*member);
}

std::optional<MemberRecord> read_optional_member(WireReader& reader) {
  bool has_member = false;
  reader.read_flags(has_member);
  return has_member ? std::optional{reader.read_member_record()} : std::nullopt;
}

void read_standby(WireReader& reader, auto& message) {
  message.standby_id = reader.read_u32();
  if ((message.standby_id & kEndOfInputFlag) != 0) message.standby_end_timestamp = reader.read_u32();
}

void write_standby(WireWriter& writer, const auto& message) {
  writer.write_u32(message.standby_id);
  if ((message.standby_id & kEndOfInputFlag) != 0) writer.write_u32(message.standby_end_timestamp);
}

void read_fields(WireReader& reader, Heartbeat& heartbeat) {
  read_header(reader, ControlType::kHeartbeat);
  read_session(reader, heartbeat);
  const std::uint8_t version = reader.read_u8();
  heartbeat.version = (version & kVersionBit) != 0 ? version - kVersionBit : 1;
  if (heartbeat.version != kProtocolVersion) {
    reader.read_bytes(reader.get_remaining_size());
    return;
  }
  heartbeat.sequence = reader.read_u32();
  bool has_age = false;
  bool has_version = false;
  bool has_origin = false;
  reader.read_flags(heartbeat.is_draining, heartbeat.is_leaving, has_version, heartbeat.is_pool_large, has_origin,
                    has_age, heartbeat.is_relay, heartbeat.is_epoch_stopped);
  heartbeat.advertised_endpoint = reader.read_endpoint();
  heartbeat.upload_cap = reader.read_rate();
  heartbeat.rtt = Duration{reader.read_u32()};
  heartbeat.loss = static_cast<float>(reader.read_varint(kLossStepCount)) / kLossStepCount;
  heartbeat.epoch = reader.read_u64();
  heartbeat.activity = reader.read_bounded(PublisherActivity::kIngesting);
  heartbeat.newest_commit_segment = reader.read_u64();
  heartbeat.acknowledgements = {reader.read_u64(), reader.read_u64()};
  if (has_version) heartbeat.directory_version = read_version(reader);
  read_evidence(reader, heartbeat.epoch_record, heartbeat.newest_commit);
  if (has_age) heartbeat.newest_commit_age = reader.read_duration();
  read_standby(reader, heartbeat);
  if (has_origin) heartbeat.origin = reader.read_endpoint();
  heartbeat.ingest_record = read_optional_record(reader);
  heartbeat.process_token = reader.read_u64();
  heartbeat.site = reader.read_u32();
  heartbeat.pool_tag = reader.read_u32();
  reader.read_record_extensions(heartbeat.member_extensions);
  reader.read_extensions([&](ExtensionType type, WireReader& value) {
    if (type != ExtensionType::kEarlierSegment)
      return read_forwarded_reports(type, value, heartbeat.corruption_reports);
    heartbeat.earlier_segment = value.read_u64();
    return heartbeat.earlier_segment != 0;
  });
  reader.skip_mac();
}

void read_fields(WireReader& reader, HeartbeatReply& reply) {
  read_header(reader, ControlType::kHeartbeatReply);
  read_session(reader, reply);
  reply.sequence = reader.read_u32();
  bool has_update = false;
  bool is_partial = false;
  bool has_missed_timeline = false;
  reader.read_flags(reply.is_registered, reply.is_fed, has_update, reply.needs_relays, reply.is_uplink_limited,
                    reply.is_gateway, is_partial, has_missed_timeline);
  if (has_missed_timeline) reply.missed_timeline = reader.read_u64();
  reader.require_condition(has_update || !is_partial);
  reply.heartbeat_interval = Duration{reader.read_u32()};
  reply.fed_count = reader.read_u16();
  reply.member_endpoint = reader.read_endpoint();
  reply.clock = {reader.read_u64(), reader.read_time()};
  reply.activity = reader.read_bounded(PublisherActivity::kIngesting);
  read_standby(reader, reply);
  reply.first_pending_segment = reader.read_u64();
  reply.next_segment = reader.read_u64();
  reply.process_id = reader.read_u64();
  read_evidence(reader, reply.epoch_record, reply.newest_commit);
  if (has_update) {
    reply.directory_interval = Duration{reader.read_u32()};
    DirectoryUpdate& update = reply.directory_update.emplace(DirectoryUpdate{read_version(reader), {}, is_partial});
    update.changes.resize(reader.read_bounded(kMaxDirectoryChangeCount));
    for (DirectoryChange& change : update.changes) {
      change.bucket_index = reader.read_bounded<std::uint8_t>(kDirectoryBucketCount - 1);
      bool has_member = false;
      reader.read_flags(has_member, change.has_left);
      if (has_member) change.member = reader.read_member_record();
    }
  }
  reader.read_extensions([&](ExtensionType type, WireReader& value) {
    return read_corruption_flags(type, value, reply.corruption_flags);
  });
  reader.skip_mac();
}

void read_fields(WireReader& reader, HeartbeatRefusal& refusal) {
  refusal.stream = read_header(reader, ControlType::kHeartbeatRefusal);
  refusal.session_id = reader.read_u64();
  reader.skip_extensions();
}

void read_fields(WireReader& reader, Notice& notice) {
  read_header(reader, ControlType::kNotice);
  read_evidence(reader, notice.epoch_record, notice.commit);
  reader.skip_extensions();
  reader.skip_mac();
}

void read_fields(WireReader& reader, EpochReport& epoch_report) {
  read_header(reader, ControlType::kEpochReport);
  epoch_report.claims = read_client_claims(reader);
  epoch_report.recipient = reader.read_u64();
  bool has_commit = false;
  reader.read_flags(has_commit);
  if (has_commit) epoch_report.commit = reader.read_commit();
  epoch_report.ingest_record = read_optional_record(reader);
  reader.skip_extensions();
  reader.skip_mac();
}

void read_fields(WireReader& reader, Relay& relay) {
  read_header(reader, ControlType::kRelay);
  relay.seeder = reader.read_endpoint();
  if (relay.seeder == Endpoint{}) relay.recipient_tag = reader.read_u32();
  relay.seeder_record = read_optional_member(reader);
  const ByteView message = reader.read_bytes(reader.read_u16());
  relay.message.assign(message.begin(), message.end());
  reader.skip_extensions();
  reader.skip_mac();
}

void read_fields(WireReader& reader, Inventory& inventory) {
  read_header(reader, ControlType::kInventory);
  inventory.sender = reader.read_endpoint();
  inventory.recipient = reader.read_endpoint();
  inventory.recipient_tag = reader.read_u32();
  bool has_echo = false;
  bool is_challenge = false;
  bool is_reply = false;
  reader.read_flags(has_echo, inventory.needs_records, is_challenge, is_reply);
  reader.require_condition(!is_challenge || !is_reply);
  using enum Inventory::Kind;
  inventory.kind = is_challenge ? kChallenge : is_reply ? kReply : kProbe;
  inventory.clock_id = reader.read_u16();
  inventory.cookie = read_cookie(reader);
  if (has_echo) inventory.echo = read_cookie(reader);
  inventory.segments = reader.read_segment_set(0);
  inventory.under_replicated_segments = reader.read_segment_set(0);
  const std::uint8_t counts = reader.read_u8();
  inventory.members.resize(counts & 0xF);
  inventory.group_size = counts >> 4;
  reader.require_condition(inventory.members.size() <= Inventory::kMaxMemberCount &&
                           inventory.group_size <= inventory.members.size());
  for (MemberRecord& member : inventory.members) member = reader.read_member_record();
  reader.skip_extensions();
  reader.skip_mac();
}

void read_fields(WireReader& reader, UplinkProbe& probe) {
  read_header(reader, ControlType::kUplinkProbe);
  probe = {reader.read_bounded(UplinkProbe::Kind::kNotice), reader.read_u64(), TimePoint{reader.read_duration()}};
  if (probe.kind == UplinkProbe::Kind::kAnswer) {
    probe.received_size = {static_cast<std::int64_t>(reader.read_varint(INT64_MAX))};
  } else {
    probe.padding_size = read_padding(reader);
  }
  reader.skip_extensions();
  reader.skip_mac();
}

}  // namespace

std::size_t compute_directory_page_size(HeartbeatReply reply, bool is_relayed) {
  reply.directory_update.emplace();
  MessageBuffer buffer;
  const std::size_t relay_size = is_relayed ? encode_message(Relay{}, MessageKey{}, buffer).size() : 0;
  return kMaxMessageSize - relay_size - encode_message(reply, MessageKey{}, buffer).size();
}

void fit_inventory(Inventory& inventory) {
  std::vector<MemberRecord> members = std::exchange(inventory.members, {});
  MessageBuffer buffer;
  truncate_members(members, kMaxMessageSize - encode_message(inventory, MessageKey{}, buffer).size());
  inventory.members = std::move(members);
  inventory.group_size = std::min(inventory.group_size, static_cast<std::uint8_t>(inventory.members.size()));
}

Cookie make_cookie(const MacKey& key, TimePoint issue_time, const Endpoint& endpoint, std::uint64_t session_id) {
  MessageBuffer buffer;
  WireWriter writer(buffer);
  writer.write_duration(issue_time.time_since_epoch());
  writer.write_endpoint(endpoint);
  writer.write_u64(session_id);
  return {issue_time, compute_mac(key, writer.get_written())};
}

ProcessId compute_process_id(std::uint64_t process_token) {
  MacKey key{};
  WireWriter(key).write_u64(process_token);
  return compute_mac(key, view_bytes("process ID"));
}

void Acknowledgements::add_segment(SegmentNumber segment) {
  if (segment > newest_segment) {
    mask = segment - newest_segment < kSegmentCount ? mask << (segment - newest_segment) : 0;
    newest_segment = segment;
  }
  if (newest_segment - segment < kSegmentCount) mask |= std::uint64_t{1} << (newest_segment - segment);
}

bool Acknowledgements::has_segment(SegmentNumber segment) const {
  return segment <= newest_segment && newest_segment - segment < kSegmentCount &&
         (mask >> (newest_segment - segment) & 1) != 0;
}

MessageKey derive_control_key(const SeederKey& key) {
  return {derive_mac_key(key.get_server_secret(), "control 2"), key.stream};
}

ByteView encode_message(const Heartbeat& heartbeat, const MessageKey& key, MessageBuffer& buffer) {
  WireWriter writer = begin_message(ControlType::kHeartbeat, key.stream, buffer);
  write_session(writer, heartbeat);
  writer.write_u8(kVersionBit | heartbeat.version);
  writer.write_u32(heartbeat.sequence);
  writer.write_u8(pack_flags(heartbeat.is_draining, heartbeat.is_leaving, heartbeat.directory_version.has_value(),
                             heartbeat.is_pool_large, heartbeat.origin.has_value(),
                             heartbeat.newest_commit_age.has_value(), heartbeat.is_relay, heartbeat.is_epoch_stopped));
  writer.write_endpoint(heartbeat.advertised_endpoint);
  writer.write_rate(heartbeat.upload_cap);
  write_interval(writer, heartbeat.rtt);
  writer.write_varint(saturate_cast<std::uint16_t>(std::min(heartbeat.loss, 1.0F) * kLossStepCount + 0.5));
  writer.write_u64(heartbeat.epoch);
  writer.write_u8(static_cast<std::uint8_t>(heartbeat.activity));
  writer.write_u64(heartbeat.newest_commit_segment);
  writer.write_u64(heartbeat.acknowledgements.newest_segment);
  writer.write_u64(heartbeat.acknowledgements.mask);
  if (heartbeat.directory_version) write_version(writer, *heartbeat.directory_version);
  write_evidence(writer, heartbeat.epoch_record, heartbeat.newest_commit);
  if (heartbeat.newest_commit_age) writer.write_duration(*heartbeat.newest_commit_age);
  write_standby(writer, heartbeat);
  if (heartbeat.origin) writer.write_endpoint(*heartbeat.origin);
  write_optional_record(writer, heartbeat.ingest_record);
  writer.write_u64(heartbeat.process_token);
  writer.write_u32(heartbeat.site);
  writer.write_u32(heartbeat.pool_tag);
  writer.write_record_extensions(heartbeat.member_extensions);
  write_forwarded_reports(writer, heartbeat.corruption_reports);
  if (heartbeat.earlier_segment != 0)
    writer.write_extension(ExtensionType::kEarlierSegment, [&] { writer.write_u64(heartbeat.earlier_segment); });
  return finish_message(writer, key);
}

ByteView encode_message(const HeartbeatReply& reply, const MessageKey& key, MessageBuffer& buffer) {
  WireWriter writer = begin_message(ControlType::kHeartbeatReply, key.stream, buffer);
  write_session(writer, reply);
  writer.write_u32(reply.sequence);
  writer.write_u8(pack_flags(reply.is_registered, reply.is_fed, reply.directory_update.has_value(), reply.needs_relays,
                             reply.is_uplink_limited, reply.is_gateway,
                             reply.directory_update && reply.directory_update->is_partial,
                             reply.missed_timeline.has_value()));
  if (reply.missed_timeline) writer.write_u64(*reply.missed_timeline);
  write_interval(writer, reply.heartbeat_interval);
  writer.write_u16(reply.fed_count);
  writer.write_endpoint(reply.member_endpoint);
  writer.write_u64(reply.clock.epoch);
  writer.write_time(reply.clock.time);
  writer.write_u8(static_cast<std::uint8_t>(reply.activity));
  write_standby(writer, reply);
  writer.write_u64(reply.first_pending_segment);
  writer.write_u64(reply.next_segment);
  writer.write_u64(reply.process_id);
  write_evidence(writer, reply.epoch_record, reply.newest_commit);
  if (reply.directory_update) {
    write_interval(writer, reply.directory_interval);
    write_version(writer, reply.directory_update->version);
    writer.write_u8(static_cast<std::uint8_t>(reply.directory_update->changes.size()));
    for (const DirectoryChange& change : reply.directory_update->changes) {
      writer.write_u8(change.bucket_index);
      writer.write_u8(pack_flags(change.member.has_value(), change.has_left));
      if (change.member) writer.write_member_record(*change.member);
    }
  }
  write_corruption_flags(writer, reply.corruption_flags);
  return finish_message(writer, key);
}

ByteView encode_message(const HeartbeatRefusal& refusal, MessageBuffer& buffer) {
  WireWriter writer = begin_message(ControlType::kHeartbeatRefusal, refusal.stream, buffer);
  writer.write_u64(refusal.session_id);
  return finish_message(writer);
}

ByteView encode_message(const Notice& notice, const MessageKey& key, MessageBuffer& buffer) {
  WireWriter writer = begin_message(ControlType::kNotice, key.stream, buffer);
  write_evidence(writer, notice.epoch_record, notice.commit);
  return finish_message(writer, key);
}

ByteView encode_message(const EpochReport& epoch_report, const MessageKey& key, MessageBuffer& buffer) {
  WireWriter writer = begin_message(ControlType::kEpochReport, key.stream, buffer);
  write_client_claims(writer, epoch_report.claims);
  writer.write_u64(epoch_report.recipient);
  writer.write_u8(pack_flags(epoch_report.commit.has_value()));
  if (epoch_report.commit) writer.write_commit(*epoch_report.commit);
  write_optional_record(writer, epoch_report.ingest_record);
  return finish_message(writer, key);
}

ByteView encode_message(const Relay& relay, const MessageKey& key, MessageBuffer& buffer) {
  WireWriter writer = begin_message(ControlType::kRelay, key.stream, buffer);
  writer.write_endpoint(relay.seeder);
  if (relay.seeder == Endpoint{}) writer.write_u32(relay.recipient_tag);
  write_optional_member(writer, relay.seeder_record);
  writer.write_u16(static_cast<std::uint16_t>(relay.message.size()));
  writer.write_bytes(relay.message);
  return finish_message(writer, key);
}

ByteView encode_message(const Inventory& inventory, const MessageKey& key, MessageBuffer& buffer) {
  WireWriter writer = begin_message(ControlType::kInventory, key.stream, buffer);
  writer.write_endpoint(inventory.sender);
  writer.write_endpoint(inventory.recipient);
  writer.write_u32(inventory.recipient_tag);
  writer.write_u8(pack_flags(inventory.echo.has_value(), inventory.needs_records,
                             inventory.kind == Inventory::Kind::kChallenge, inventory.kind == Inventory::Kind::kReply));
  writer.write_u16(inventory.clock_id);
  write_cookie(writer, inventory.cookie);
  if (inventory.echo) write_cookie(writer, *inventory.echo);
  writer.write_segment_set(inventory.segments, 0);
  writer.write_segment_set(inventory.under_replicated_segments, 0);
  writer.write_u8(static_cast<std::uint8_t>(inventory.members.size() | inventory.group_size << 4));
  for (const MemberRecord& member : inventory.members) writer.write_member_record(member);
  return finish_message(writer, key);
}

ByteView encode_message(const UplinkProbe& probe, const MessageKey& key, MessageBuffer& buffer) {
  WireWriter writer = begin_message(ControlType::kUplinkProbe, key.stream, buffer);
  writer.write_u8(static_cast<std::uint8_t>(probe.kind));
  writer.write_u64(probe.id);
  writer.write_duration(probe.arrival_time.time_since_epoch());
  if (probe.kind == UplinkProbe::Kind::kAnswer) {
    writer.write_varint(probe.received_size.bytes);
  } else {
    write_padding(writer, probe.padding_size);
  }
  return finish_message(writer, key);
}

template <typename Message>
std::optional<Message> decode_control_message(ByteView payload) {
  if (payload.size() > kMaxMessageSize) return std::nullopt;
  WireReader reader(payload);
  Message message;
  read_fields(reader, message);
  return reader.is_complete() ? std::optional{std::move(message)} : std::nullopt;
}

template std::optional<Heartbeat> decode_control_message(ByteView);
template std::optional<HeartbeatReply> decode_control_message(ByteView);
template std::optional<HeartbeatRefusal> decode_control_message(ByteView);
template std::optional<Notice> decode_control_message(ByteView);
template std::optional<EpochReport> decode_control_message(ByteView);
template std::optional<Relay> decode_control_message(ByteView);
template std::optional<Inventory> decode_control_message(ByteView);
template std::optional<UplinkProbe> decode_control_message(ByteView);

}  // namespace braidcast

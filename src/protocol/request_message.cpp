// The encoding of a Request.
#include "protocol/message_fields.h"

namespace braidcast {
namespace {

float read_loss(WireReader& reader) {
  const std::uint16_t value = reader.read_u16();
  reader.require_condition(value <= kLossScale);
  return static_cast<float>(value) / kLossScale;
}

void write_milliseconds(WireWriter& writer, Duration duration) {
  writer.write_u16(static_cast<std::uint16_t>(std::clamp<std::int64_t>(duration / 1ms, 0, UINT16_MAX)));
}

Duration read_milliseconds(WireReader& reader) { return reader.read_u16() * 1ms; }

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

// Each field is a varint of up to 5 bytes.
constexpr std::size_t kMaxQualityReportSize = 2 * kExtensionHeaderSize + 12 + 5 * kQualityFields.size();

void write_quality_report(WireWriter& writer, const QualityReport& report) {
  writer.write_u64(report.session_id);
  writer.write_u8(static_cast<std::uint8_t>(report.transport));
  writer.write_u8(pack_flags(report.is_final));
  writer.write_u8(report.last_skip_reason);
  for (const QualityField& field : kQualityFields) writer.write_varint(report.*field.member);
}

void read_quality_report(WireReader& reader, QualityReport& report) {
  report.session_id = reader.read_u64();
  report.transport = reader.read_bounded(SessionTransport::kWebSocket);
  reader.read_flags(report.is_final);
  report.last_skip_reason = reader.read_u8();
  for (const QualityField& field : kQualityFields)
    report.*field.member = static_cast<std::uint32_t>(reader.read_varint(UINT32_MAX));
}

bool has_viewer_age(const Request& request) { return request.opening && request.opening->claims.viewer_limit > 0; }

}  // namespace

ByteView encode_message(const Request& request, const MessageKey& key, MessageBuffer& buffer) {
  WireWriter writer = begin_message(MessageType::kRequest, key.stream, buffer);
  writer.write_u64(request.connection_id);
  writer.write_u32(request.sequence);
  writer.write_u8(pack_flags(request.opening.has_value(), request.address_token.has_value(), request.needs_status,
                             request.needs_announcements, request.is_playing, request.is_closing,
                             request.timing.has_value(), request.report.has_corrupt_packet));
  if (request.opening) {
    writer.write_u64(request.opening->nonce);
    write_client_claims(writer, request.opening->claims);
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
    writer.write_u8(static_cast<std::uint8_t>(job.priority));
    previous_segment = job.segment;
  }
  write_count(writer, "canceled job count", request.canceled_jobs.size(), kMaxRequestJobCount);
  for (const JobId id : request.canceled_jobs) writer.write_u16(id);
  if (request.timing) write_timing(writer, *request.timing, request.jobs);
  writer.write_delta(request.known_segment, previous_segment);
  if (request.opening) writer.write_varint(std::min<std::int64_t>(request.session_age / 1ms, UINT32_MAX));
  if (has_viewer_age(request)) writer.write_varint(std::min<std::int64_t>(request.viewer_age / 1ms, UINT32_MAX));
  if (request.required_rate >= DataRate::from_kbps(1))
    writer.write_extension(ExtensionType::kRequiredRate, [&] { writer.write_varint_rate(request.required_rate); });
  if (request.rebinding) {
    writer.write_extension(ExtensionType::kRebinding, [&] {
      writer.write_u64(request.rebinding->proof);
      write_client_claims(writer, request.rebinding->claims);
    });
  }
  if (request.report.quality && writer.get_remaining_size() > kMaxQualityReportSize + kMacSize) {
    writer.write_extension(ExtensionType::kQualityReport,
                           [&] { write_quality_report(writer, *request.report.quality); });
    if (const ConnectionEnd denial = request.report.quality->denial; is_denial(denial))
      writer.write_extension(ExtensionType::kSessionDenial,
                             [&] { writer.write_u8(static_cast<std::uint8_t>(denial)); });
  }
  return finish_message(writer, key);
}

void read_message(WireReader& reader, Request& request) {
  read_header(reader, MessageType::kRequest);
  request.connection_id = reader.read_u64();
  request.sequence = reader.read_u32();
  bool has_opening = false;
  bool has_address_token = false;
  bool has_timing = false;
  bool has_corrupt_packet = false;
  reader.read_flags(has_opening, has_address_token, request.needs_status, request.needs_announcements,
                    request.is_playing, request.is_closing, has_timing, has_corrupt_packet);
  if (has_opening) request.opening = ConnectionOpening{reader.read_u64(), read_client_claims(reader)};
  if (has_address_token) request.address_token = reader.read_u64();
  request.desired_rate = reader.read_varint_rate();
  request.pacing_rate = reader.read_varint_rate();
  request.report = {read_loss(reader), read_loss(reader), reader.read_u8(), reader.read_u8(), has_corrupt_packet};
  request.jobs.resize(reader.read_bounded(kMaxRequestJobCount));
  SegmentNumber previous_segment = 0;
  for (Job& job : request.jobs) {
    job = {reader.read_u16(), reader.read_delta(previous_segment), reader.read_u8(),
           reader.read_u64(), read_milliseconds(reader),           read_milliseconds(reader)};
    job.priority = static_cast<JobPriority>(reader.read_bounded(static_cast<int>(JobPriority::kSpareCopy)));
    reader.require_condition(job.part_index < kMaxPartCount || job.part_index == kCommitPartIndex);
    previous_segment = job.segment;
  }
  request.canceled_jobs.resize(reader.read_bounded(kMaxRequestJobCount));
  for (JobId& id : request.canceled_jobs) id = reader.read_u16();
  if (has_timing) read_timing(reader, request.timing.emplace(), request.jobs);
  request.known_segment = reader.read_delta(previous_segment);
  if (has_opening) request.session_age = std::chrono::milliseconds{reader.read_varint(UINT32_MAX)};
  if (has_viewer_age(request)) request.viewer_age = std::chrono::milliseconds{reader.read_varint(UINT32_MAX)};
  reader.read_extensions([&](ExtensionType type, WireReader& value) {
    if (type == ExtensionType::kRebinding) {
      request.rebinding = ConnectionRebinding{value.read_u64(), read_client_claims(value)};
      value.require_condition(!has_opening);
      return true;
    }
    if (type == ExtensionType::kQualityReport) {
      read_quality_report(value, request.report.quality.emplace());
      return true;
    }
    if (type == ExtensionType::kSessionDenial) {
      const ConnectionEnd denial = value.read_bounded(ConnectionEnd::kViewerLimit);
      std::optional<QualityReport>& quality = request.report.quality;
      value.require_condition(quality && quality->is_final && is_denial(denial));
      if (quality) quality->denial = denial;
      return true;
    }
    if (type != ExtensionType::kRequiredRate) return false;
    request.required_rate = value.read_varint_rate();
    value.require_condition(request.required_rate > DataRate{});
    return true;
  });
  reader.skip_mac();
}

}  // namespace braidcast

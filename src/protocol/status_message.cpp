// The encoding of a Status.
#include "protocol/message_fields.h"

namespace braidcast {
namespace {

constexpr int kMaxBacklogMs = 16383;           // A varint of two bytes.
constexpr std::uint8_t kNewMembersBit = 0x40;  // Above the burst's job count.
constexpr std::uint8_t kCpuLimitedBit = 0x80;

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

}  // namespace

ByteView encode_message(const Status& status, const MessageKey& key, MessageBuffer& buffer) {
  WireWriter writer = begin_message(MessageType::kStatus, key.stream, buffer);
  writer.write_u32(status.sequence);
  writer.write_u32(status.send_time_us);
  writer.write_u32(status.request_sequence);
  writer.write_u32(status.request_mask);
  write_clock(writer, status.clock);
  write_load(writer, status.load);
  writer.write_u8(status.burst_packet_count);
  // A burst may complete more jobs than `sent_jobs` lists.
  writer.write_u8(static_cast<std::uint8_t>(std::min<std::size_t>(status.burst_job_count, status.sent_jobs.size()) |
                                            (status.has_new_members ? kNewMembersBit : 0) |
                                            (status.load.is_cpu_limited ? kCpuLimitedBit : 0)));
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
  if (status.ingest_record) writer.write_ingest_record(*status.ingest_record);
  write_corruption_flags(writer, status.corruption_flags);
  return finish_message(writer, key);
}

void read_message(WireReader& reader, Status& status) {
  read_header(reader, MessageType::kStatus);
  status.sequence = reader.read_u32();
  status.send_time_us = reader.read_u32();
  status.request_sequence = reader.read_u32();
  status.request_mask = reader.read_u32();
  status.clock = read_clock(reader);
  read_load(reader, status.load);
  status.burst_packet_count = reader.read_u8();
  const std::uint8_t job_count_byte = reader.read_u8();
  status.burst_job_count = job_count_byte % kNewMembersBit;
  status.has_new_members = (job_count_byte & kNewMembersBit) != 0;
  status.load.is_cpu_limited = job_count_byte >= kCpuLimitedBit;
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
  if (has_ingest_record) status.ingest_record = reader.read_ingest_record();
  reader.read_extensions([&](ExtensionType type, WireReader& value) {
    return read_corruption_flags(type, value, status.corruption_flags);
  });
  reader.skip_mac();
}

}  // namespace braidcast

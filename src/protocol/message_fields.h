// The fields that several messages have in common, and each message's reader. Internal to this module.
#pragma once

#include <fmt/core.h>

#include <stdexcept>

#include "protocol/messages.h"
#include "protocol/wire.h"

namespace braidcast {

inline constexpr int kLossScale = 1000;
inline constexpr int kUtilizationScale = 255;

inline WireWriter begin_message(MessageType type, MessageBuffer& buffer) {
  WireWriter writer(buffer);
  writer.write_u8(static_cast<std::uint8_t>(type));
  return writer;
}

inline void read_type(WireReader& reader, MessageType expected_type) {
  reader.require_condition(reader.read_u8() == static_cast<std::uint8_t>(expected_type));
}

inline void write_count(WireWriter& writer, std::string_view name, std::size_t count, std::size_t max_count) {
  if (count > max_count) throw std::length_error(fmt::format("{} is {}; expected at most {}", name, count, max_count));
  writer.write_u8(static_cast<std::uint8_t>(count));
}

inline void write_client_claims(WireWriter& writer, const Claims& claims) {
  writer.write_claims(claims);
  if (claims.viewer_limit > 0) writer.write_u32(claims.viewer_id);
}

inline Claims read_client_claims(WireReader& reader) {
  Claims claims = reader.read_claims();
  if (claims.viewer_limit > 0) claims.viewer_id = reader.read_u32();
  return claims;
}

inline std::uint16_t quantize_fraction(float fraction, int scale) {
  return saturate_cast<std::uint16_t>(std::min(fraction, 1.0F) * static_cast<double>(scale) + 0.5);
}

// The booleans are among the flags of the enclosing message.
inline void write_load(WireWriter& writer, const ServerLoad& load) {
  writer.write_u8(static_cast<std::uint8_t>(quantize_fraction(load.utilization, kUtilizationScale)));
  writer.write_u8(std::min<std::uint16_t>(quantize_fraction(load.excess_loss, kLossScale), UINT8_MAX));
  writer.write_u8(std::max<std::uint8_t>(quantize_fraction(load.capacity_fraction, kUtilizationScale), 1));
}

inline void read_load(WireReader& reader, ServerLoad& load) {
  load.utilization = static_cast<float>(reader.read_u8()) / kUtilizationScale;
  load.excess_loss = static_cast<float>(reader.read_u8()) / kLossScale;
  load.capacity_fraction = static_cast<float>(reader.read_u8()) / kUtilizationScale;
  reader.require_condition(load.capacity_fraction > 0);
}

inline void write_clock(WireWriter& writer, const ClockReading& clock) {
  writer.write_u64(clock.epoch);
  writer.write_time(clock.time);
}

inline ClockReading read_clock(WireReader& reader) { return {reader.read_u64(), reader.read_time()}; }

// Its segment numbers are deltas from `base`.
inline void write_ingest_record(WireWriter& writer, const IngestRecord& record, SegmentNumber base) {
  writer.write_delta(record.descriptor.segment, base);
  writer.write_delta(record.descriptor.epoch, base);
  writer.write_delta(record.descriptor.previous_epoch_last_segment, base);
  writer.write_time(record.descriptor.ingest_time);
  writer.write_delta(record.descriptor.timeline, base);
  writer.write_duration(record.descriptor.position);
  writer.write_bytes(record.signature);
}

inline IngestRecord read_ingest_record(WireReader& reader, SegmentNumber base) {
  return {{reader.read_delta(base), reader.read_delta(base), reader.read_delta(base), reader.read_time(),
           reader.read_delta(base), reader.read_duration()},
          reader.read_array<sizeof(Signature)>()};
}

void read_message(WireReader& reader, Hello& hello);
void read_message(WireReader& reader, Welcome& welcome);
void read_message(WireReader& reader, Refusal& refusal);
void read_message(WireReader& reader, Request& request);
void read_message(WireReader& reader, Status& status);
void read_message(WireReader& reader, Challenge& challenge);
void read_message(WireReader& reader, Reset& reset);
void read_message(WireReader& reader, CorruptionReport& report);

}  // namespace braidcast

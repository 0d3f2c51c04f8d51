// The fields that several messages have in common, and each message's reader. Internal to this module.
#pragma once

#include <fmt/core.h>

#include <stdexcept>

#include "protocol/messages.h"
#include "protocol/wire.h"

namespace braidcast {

inline constexpr int kLossScale = 1000;
inline constexpr int kUtilizationScale = 255;

// `type` is a MessageType or a ControlType.
WireWriter begin_message(auto type, StreamNumber stream, MessageBuffer& buffer) {
  WireWriter writer(buffer);
  writer.write_u8(static_cast<std::uint8_t>(type));
  writer.write_u32(stream);
  return writer;
}

// Ends the list of extensions, and returns the whole message.
inline ByteView finish_message(WireWriter& writer) {
  if (are_test_extensions_enabled.load(std::memory_order_relaxed) &&
      writer.get_remaining_size() > kMessageExtensionReserve + kMacSize) {
    writer.write_record_extensions(RecordExtensions<kMessageExtensionReserve>::make_default());
  } else {
    writer.end_extensions();
  }
  return writer.get_written();
}

// Also appends the MAC, which verify_mac checks.
inline ByteView finish_message(WireWriter& writer, const MessageKey& key) {
  writer.write_u64(compute_mac(key.mac_key, finish_message(writer)));
  return writer.get_written();
}

StreamNumber read_header(WireReader& reader, auto expected_type) {
  reader.require_condition(reader.read_u8() == static_cast<std::uint8_t>(expected_type));
  return reader.read_u32();
}

inline void write_padding(WireWriter& writer, std::size_t size) {
  writer.write_u16(static_cast<std::uint16_t>(size));
  writer.write_zeros(size);
}

inline std::size_t read_padding(WireReader& reader) {
  const std::size_t size = reader.read_u16();
  reader.skip_zeros(size);
  return size;
}

inline void write_count(WireWriter& writer, std::string_view name, std::size_t count, std::size_t max_count) {
  if (count > max_count) throw std::length_error(fmt::format("{} is {}; expected at most {}", name, count, max_count));
  writer.write_u8(static_cast<std::uint8_t>(count));
}

// Keeps the longest prefix of `members` that has at most `max_size` bytes on the wire.
inline void truncate_members(std::vector<MemberRecord>& members, std::size_t max_size) {
  std::size_t size = 0;
  std::size_t count = 0;
  for (const MemberRecord& member : members) {
    size += compute_encoded_size(member);
    count += size <= max_size ? 1 : 0;
  }
  members.resize(count);
}

inline void write_client_claims(WireWriter& writer, const Claims& claims) {
  writer.write_claims(claims);
  if (claims.viewer_limit > 0) writer.write_u32(claims.viewer_id);
  writer.write_scope_hashes(claims.scopes);
}

inline Claims read_client_claims(WireReader& reader) {
  Claims claims = reader.read_claims();
  if (claims.viewer_limit > 0) claims.viewer_id = reader.read_u32();
  claims.scopes = reader.read_scope_hashes();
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

void read_message(WireReader& reader, Hello& hello);
void read_message(WireReader& reader, Welcome& welcome);
void read_message(WireReader& reader, StreamList& list);
void read_message(WireReader& reader, Refusal& refusal);
void read_message(WireReader& reader, Request& request);
void read_message(WireReader& reader, Status& status);
void read_message(WireReader& reader, Challenge& challenge);
void read_message(WireReader& reader, Reset& reset);
void read_message(WireReader& reader, CorruptionReport& report);

}  // namespace braidcast

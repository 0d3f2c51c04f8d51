// The variable-length integers of RFC 9000, Section 16, the frames of RFC 9114, Section 7.1, and field sections.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "common/bytes.h"

namespace braidcast {

inline constexpr std::uint64_t kDataFrame = 0;
inline constexpr std::uint64_t kHeadersFrame = 1;
inline constexpr std::uint64_t kSettingsFrame = 4;
inline constexpr std::uint64_t kControlStreamType = 0;
inline constexpr std::uint64_t kDatagramSetting = 0x33;  // RFC 9297, Section 2.1.1.

struct Http3Frame {
  std::uint64_t type = 0;
  ByteView payload;
};

using HttpFields = std::map<std::string, std::string, std::less<>>;

// Both remove their result from the front of `input`, or leave `input` unchanged if it is incomplete.
inline std::optional<std::uint64_t> take_quic_integer(ByteView& input) {
  if (input.empty()) return std::nullopt;
  const std::size_t size = std::size_t{1} << (input[0] >> 6);
  if (input.size() < size) return std::nullopt;
  std::uint64_t value = input[0] & 0x3F;
  for (const std::uint8_t byte : input.subspan(1, size - 1)) value = value << 8 | byte;
  input = input.subspan(size);
  return value;
}
std::optional<Http3Frame> take_frame(ByteView& input);

// Requires `value` < 2^62.
void append_quic_integer(Bytes& output, std::uint64_t value);
void append_frame(Bytes& output, const Http3Frame& frame);

// The start of a control stream, with the SETTINGS that enable WebTransport and no dynamic QPACK table.
Bytes encode_control_stream();
Bytes encode_headers_frame(const HttpFields& fields);
// Returns std::nullopt if `payload` is not a QPACK field section that refers only to the static table.
std::optional<HttpFields> decode_fields(ByteView payload);

}  // namespace braidcast

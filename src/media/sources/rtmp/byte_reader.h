// The big-endian fields of RTMP and FLV.
#pragma once

#include <string>
#include <utility>

#include "common/bytes.h"
#include "common/error.h"

namespace braidcast {

// Input that violates its format, unlike input in a valid format that is not supported.
class MalformedInputError : public UserError {
 public:
  using UserError::UserError;
};

// A read past the end throws MalformedInputError.
class ByteReader {
 public:
  explicit ByteReader(ByteView data) : rest_(data) {}

  ByteView read_bytes(std::size_t size) {
    if (size > rest_.size()) throw MalformedInputError("a field of {} bytes has only {}", size, rest_.size());
    const ByteView bytes = rest_.first(size);
    rest_ = rest_.subspan(size);
    return bytes;
  }
  // `size` is at most 4.
  std::uint32_t read_integer(std::size_t size) {
    std::uint32_t value = 0;
    for (const std::uint8_t byte : read_bytes(size)) value = value << 8 | byte;
    return value;
  }
  std::string read_text(std::size_t size) {
    const ByteView bytes = read_bytes(size);
    return {bytes.begin(), bytes.end()};
  }

  [[nodiscard]] ByteView get_rest() const { return rest_; }
  [[nodiscard]] bool is_empty() const { return rest_.empty(); }

 private:
  ByteView rest_;
};

// Appends the lowest `size` bytes of `value`.
inline void append_integer(Bytes& destination, std::size_t size, std::uint64_t value) {
  while (size-- > 0) destination.push_back(static_cast<std::uint8_t>(value >> 8 * size));
}

}  // namespace braidcast

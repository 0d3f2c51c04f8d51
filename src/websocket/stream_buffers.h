// Buffers for byte streams, which leave a connection without memory of its own between whole messages.
#pragma once

#include <algorithm>
#include <utility>

#include "common/bytes.h"

namespace braidcast {

// Collects the output of one call. Unlike Bytes, it does not fill the space that it reuses.
class OutputBuffer {
 public:
  // The result is valid until the next call.
  MutableByteView append_space(std::size_t size) {
    size_ += size;
    if (size_ > storage_.size()) storage_.resize(size_);
    return {storage_.data() + size_ - size, size};
  }
  void append_bytes(ByteView bytes) { std::copy_n(bytes.data(), bytes.size(), append_space(bytes.size()).data()); }
  // Empties the buffer. The result is valid until the next call.
  ByteView take_bytes() { return {storage_.data(), std::exchange(size_, 0)}; }

 private:
  Bytes storage_;
  std::size_t size_ = 0;
};

// Removes up to `max_size` bytes from `input`.
template <typename Byte>
std::span<Byte> take_prefix(std::span<Byte>& input, std::size_t max_size) {
  const std::span<Byte> prefix = input.first(std::min(max_size, input.size()));
  input = input.subspan(prefix.size());
  return prefix;
}

// Cuts a stream into units, and copies only a unit that spans two inputs.
class UnitReader {
 public:
  // Removes the next unit from `input`, or returns an empty view after taking all of it. `get_size` takes the bytes so
  // far, and returns the unit's size, or a lower bound above their count. The result is valid until the next call.
  MutableByteView read_unit(MutableByteView& input, const auto& get_size) {
    if (std::exchange(is_complete_, false)) partial_unit_ = Bytes();
    if (partial_unit_.empty()) {
      if (const std::size_t size = get_size(input); size <= input.size()) return take_prefix(input, size);
    }
    while (partial_unit_.size() < get_size(partial_unit_)) {
      if (input.empty()) return {};
      const ByteView bytes = take_prefix(input, get_size(partial_unit_) - partial_unit_.size());
      partial_unit_.insert(partial_unit_.end(), bytes.begin(), bytes.end());
    }
    is_complete_ = true;
    return partial_unit_;
  }
  [[nodiscard]] bool has_partial_unit() const { return !is_complete_ && !partial_unit_.empty(); }

 private:
  Bytes partial_unit_;
  bool is_complete_ = false;
};

inline std::uint64_t read_big_endian(ByteView bytes) {
  std::uint64_t value = 0;
  for (const std::uint8_t byte : bytes) value = value << 8 | byte;
  return value;
}

inline void write_big_endian(std::uint64_t value, MutableByteView bytes) {
  for (auto byte = bytes.rbegin(); byte != bytes.rend(); ++byte, value >>= 8) *byte = static_cast<std::uint8_t>(value);
}

}  // namespace braidcast

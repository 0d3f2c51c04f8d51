// Big-endian bit fields. NalBits reads those of NAL units, which have emulation prevention bytes.
#pragma once

#include <bit>

#include "common/bytes.h"

namespace braidcast {

class BitReader {
 public:
  explicit BitReader(ByteView data) : data_(data) {}

  // Reads past the end give zeros.
  std::uint32_t read_bits(int count) {
    std::uint32_t value = 0;
    for (; count > 0; --count, ++position_)
      value = value << 1 | (position_ / 8 < data_.size() ? data_[position_ / 8] >> (7 - position_ % 8) & 1 : 0);
    return value;
  }
  bool read_flag() { return read_bits(1) != 0; }
  [[nodiscard]] bool is_valid() const { return position_ <= 8 * data_.size(); }

 private:
  ByteView data_;
  std::size_t position_ = 0;
};

class BitWriter {
 public:
  // Writes the lowest `count` bits of `value`. `count` is at most 64.
  BitWriter& write_bits(std::uint32_t count, std::uint64_t value) {
    for (; count > 0; --count, ++position_) {
      if (position_ % 8 == 0) bytes_.push_back(0);
      bytes_.back() |= (value >> (count - 1) & 1) << (7 - position_ % 8);
    }
    return *this;
  }
  // An unsigned Exp-Golomb code (ITU-T H.264, Section 9.1).
  BitWriter& write_code(std::uint32_t value) {
    const std::uint64_t code = std::uint64_t{value} + 1;
    const auto width = static_cast<std::uint32_t>(std::bit_width(code));
    return write_bits(width - 1, 0).write_bits(width, code);
  }
  // Requires a whole number of bytes before it.
  BitWriter& write_bytes(ByteView data) {
    bytes_.insert(bytes_.end(), data.begin(), data.end());
    return *this;
  }
  // Padded with zero bits.
  [[nodiscard]] Bytes take_bytes() { return std::move(bytes_); }

 private:
  Bytes bytes_;
  std::size_t position_ = 0;
};

}  // namespace braidcast

#pragma once

#include <vector>

#include "common/bytes.h"

namespace braidcast {

// The bits of an H.264 NAL unit without its emulation prevention bytes (ITU-T H.264, Sections 7.2, 7.4.1 and 9.1).
struct NalBits {
  std::vector<bool> bits;
  std::size_t position = 0;  // Reads past the end give zeros.

  explicit NalBits(ByteView unit) {
    int zero_count = 0;
    for (const std::uint8_t byte : unit) {
      if (zero_count < 2 || byte != 3) {
        for (int shift = 7; shift >= 0; --shift) bits.push_back(((byte >> shift) & 1) != 0);
      }
      zero_count = byte == 0 ? zero_count + 1 : 0;
    }
  }

  [[nodiscard]] bool is_valid() const { return position <= bits.size(); }

  bool read_flag() { return ++position <= bits.size() && bits[position - 1]; }

  std::uint32_t read_bits(std::uint32_t count) {
    std::uint32_t value = 0;
    for (; count > 0 && is_valid(); --count) value = value << 1 | (read_flag() ? 1 : 0);
    return value;
  }

  // An unsigned Exp-Golomb code. A signed one has the same length.
  std::uint32_t read_code() {
    std::uint32_t zero_count = 0;
    while (zero_count < 31 && !read_flag()) ++zero_count;
    return (1U << zero_count) - 1 + read_bits(zero_count);
  }

  void skip_codes(std::uint32_t count) {
    for (; count > 0 && is_valid(); --count) read_code();
  }

  // Returns the unit, padded with zero bits.
  Bytes encode_unit() {
    while (!bits.empty() && !bits.back()) bits.pop_back();
    bits.resize((bits.size() + 7) / 8 * 8);
    Bytes unit;
    for (position = 0; position < bits.size();) {
      const auto byte = static_cast<std::uint8_t>(read_bits(8));
      if (byte <= 3 && unit.size() >= 2 && unit.back() == 0 && unit[unit.size() - 2] == 0) unit.push_back(3);
      unit.push_back(byte);
    }
    return unit;
  }
};

}  // namespace braidcast

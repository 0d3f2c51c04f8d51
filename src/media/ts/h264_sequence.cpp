#include "media/ts/h264_sequence.h"

#include <algorithm>

namespace braidcast {
namespace {

constexpr std::uint32_t kMaxFrameNumberBitCount = 16;
constexpr std::array<std::uint32_t, 3> kProfilesWithoutChromaFormat{66, 77, 88};

// ITU-T H.264, Section 7.3.2.1.1.1.
void skip_scaling_list(NalBits& unit, int size) {
  for (std::uint8_t scale = 8; size > 0 && scale != 0; --size) {
    const std::uint32_t code = unit.read_code();
    scale += code % 2 == 1 ? (code + 1) / 2 : -(code / 2);
  }
}

}  // namespace

H264Sequence read_h264_sequence(NalBits& unit) {
  const std::uint32_t profile = unit.read_bits(24) >> 16;
  H264Sequence sequence{.id = unit.read_code()};
  if (std::ranges::count(kProfilesWithoutChromaFormat, profile) == 0) {
    const std::uint32_t chroma_format = sequence.chroma_format = unit.read_code();
    sequence.has_separate_planes = chroma_format == 3 && unit.read_flag();
    sequence.has_chroma = chroma_format != 0 && !sequence.has_separate_planes;
    unit.skip_codes(2);  // The bit depths.
    unit.read_flag();
    const int list_count = chroma_format == 3 ? 12 : 8;
    for (int index = unit.read_flag() ? 0 : list_count; index < list_count; ++index) {
      if (unit.read_flag()) skip_scaling_list(unit, index < 6 ? 16 : 64);
    }
  }
  sequence.frame_number_bit_count = std::min(unit.read_code() + 4, kMaxFrameNumberBitCount);
  sequence.order_count_type = unit.read_code();
  if (sequence.order_count_type == 0) sequence.order_count_bit_count = unit.read_code() + 4;
  if (sequence.order_count_type == 1) {
    sequence.has_order_count_deltas = !unit.read_flag();
    unit.skip_codes(2);
    unit.skip_codes(unit.read_code());
  }
  sequence.max_reference_count = unit.read_code();
  sequence.allows_frame_number_gaps = unit.read_flag();
  sequence.macroblock_column_count = unit.read_code() + 1;
  const std::uint32_t map_row_count = unit.read_code() + 1;
  sequence.has_fields = !unit.read_flag();
  sequence.has_adaptive_fields = sequence.has_fields && unit.read_flag();
  sequence.macroblock_row_count = map_row_count * (sequence.has_fields ? 2 : 1);
  return sequence;
}

}  // namespace braidcast

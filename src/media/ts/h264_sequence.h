#pragma once

#include "media/ts/h264_bits.h"

namespace braidcast {

// The fields of a sequence parameter set that are needed to read a slice header.
struct H264Sequence {
  std::uint32_t id = 0;
  std::uint32_t chroma_format = 1;
  bool has_chroma = true;
  bool has_separate_planes = false;
  std::uint32_t frame_number_bit_count = 0;
  std::uint32_t order_count_type = 0;
  std::uint32_t order_count_bit_count = 0;
  bool has_order_count_deltas = false;
  bool allows_frame_number_gaps = false;
  bool has_fields = false;
  bool has_adaptive_fields = false;  // mb_adaptive_frame_field_flag.
  std::uint32_t max_reference_count = 0;
  std::uint32_t macroblock_column_count = 0;
  std::uint32_t macroblock_row_count = 0;  // Of a frame.

  // Reads a slice header from behind pic_parameter_set_id to the end of frame_num (ITU-T H.264, Section 7.3.3).
  std::uint32_t read_frame_number(NalBits& unit) const {
    if (has_separate_planes) unit.read_bits(2);
    return unit.read_bits(frame_number_bit_count);
  }
};

// Reads from behind the NAL unit header (Section 7.3.2.1.1).
H264Sequence read_h264_sequence(NalBits& unit);

}  // namespace braidcast

// Lets a decoder start at an H.264 keyframe that is not an IDR picture: that of an open GOP, or a recovery point of
// intra refresh. The pictures after it refer to earlier ones, and browsers treat a missing reference as a fatal error.
// A lead-in of gray pictures stands in for those. It starts with an IDR picture, which also resets a running decoder.
// See journal/media-path.md.
#pragma once

#include "media/ts/h264_sequence.h"

namespace braidcast {

// The fields of a slice header up to the picture order count (ITU-T H.264, Section 7.3.3).
struct H264SliceStart {
  bool is_intra = false;
  bool is_field = false;
  std::uint32_t frame_number = 0;
  std::uint32_t order_count = 0;  // pic_order_cnt_lsb.
};

H264SliceStart read_h264_slice_start(ByteView unit, const H264Sequence& sequence);

// Returns the NAL units of each picture. They need only the sequence parameter set before them.
std::vector<std::vector<Bytes>> make_h264_lead_in(const H264Sequence& sequence, const H264SliceStart& keyframe);

}  // namespace braidcast

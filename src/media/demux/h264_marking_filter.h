#pragma once

#include <map>
#include <optional>

#include "media/ts/h264_sequence.h"

namespace braidcast {

// After an open-GOP keyframe, x264 tells the decoder to release the reference pictures before it. A decoder that
// started at that keyframe never had them, and Chromium treats this as a fatal error. The filter removes those
// commands from the slice headers, which changes no decoded picture. Section numbers are those of ITU-T H.264.
class H264MarkingFilter {
 public:
  // Pass each NAL unit from the keyframe's first on, without its start code. Returns its replacement, if any.
  std::optional<Bytes> filter_unit(ByteView unit);

 private:
  struct PictureParameters {
    std::uint32_t sequence_id = 0;
    bool uses_cabac = false;
    bool has_bottom_field_order = false;
    std::array<std::uint32_t, 2> reference_counts{};
    bool has_p_weights = false;
    bool has_b_weights = false;
    bool has_deblocking_control = false;
    bool has_redundant_count = false;
  };
  struct Slice {
    H264Sequence sequence;
    PictureParameters picture;
    int list_count = 0;  // Of reference pictures: 0 for I, 1 for P and 2 for B.
    bool is_field = false;
  };

  std::optional<Bytes> rewrite_unit(ByteView unit);
  void read_picture_parameters(NalBits& unit);
  // Reads up to dec_ref_pic_marking.
  std::optional<Slice> read_slice_start(NalBits& unit);
  static void skip_reference_lists(NalBits& unit, const Slice& slice);
  static void skip_slice_end(NalBits& unit, const Slice& slice);
  // Returns whether it removed a command.
  bool filter_marking(NalBits& unit, const Slice& slice) const;

  std::map<std::uint32_t, H264Sequence> sequences_;
  std::map<std::uint32_t, PictureParameters> pictures_;
  std::optional<std::uint32_t> frame_number_;
  std::uint32_t keyframe_distance_ = 0;  // Of `frame_number_`, without its wrap.
};

}  // namespace braidcast

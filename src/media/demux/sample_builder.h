#pragma once

#include <string_view>

#include "media/demux/frame.h"
#include "media/demux/h264_marking_filter.h"
#include "media/demux/parameter_sets.h"

namespace braidcast {

// Converts the access units of H.264, HEVC or AV1 to MP4 samples. Each keyframe gets its active parameter sets.
class SampleBuilder {
 public:
  // `codec_name` is as in ElementaryStream.
  explicit SampleBuilder(std::string_view codec_name) : is_hevc_(codec_name == "HEVC"), is_av1_(codec_name == "AV1") {}

  // All functions take NAL units that are not empty and have no start code.
  [[nodiscard]] NalRole classify_unit(ByteView unit) const;
  [[nodiscard]] bool is_field(ByteView slice, const ParameterSets& parameter_sets) const;
  [[nodiscard]] const ParameterSets& get_parameter_sets() const { return parameter_sets_; }

  // Returns a frame without times, or nothing while a keyframe is required. `units` include a first slice.
  std::optional<Frame> build_frame(const std::vector<ByteView>& units);
  void require_keyframe() { requires_keyframe_ = true; }
  // Requires a keyframe unless the next picture has the next frame_num of H.264 (ITU-T H.264, Section 7.4.3).
  void suspect_splice() {
    is_splice_suspected_ = true;
    requires_keyframe_ |= !next_frame_number_;
  }

 private:
  [[nodiscard]] int get_type(ByteView unit) const { return is_hevc_ ? unit[0] >> 1 & 0x3F : unit[0] & 0x1F; }
  // Returns nothing for another kind of unit.
  [[nodiscard]] std::optional<H264Sequence> parse_h264_sequence(ByteView unit) const;
  [[nodiscard]] bool is_recovery_point(ByteView unit) const;
  [[nodiscard]] bool is_keyframe(const std::vector<ByteView>& units, ByteView slice) const;
  // Returns whether `slice` has the frame_num that follows the previous call's.
  bool track_frame_number(ByteView slice);
  // Returns whether the parameter sets are valid.
  bool update_format(ByteView slice);
  std::optional<Frame> accept_av1_frame(Frame frame);
  void add_entry_data(Frame& frame, const std::vector<ByteView>& units, ByteView slice);

  bool is_hevc_;
  bool is_av1_;
  bool requires_keyframe_ = true;
  bool is_splice_suspected_ = false;
  std::optional<std::uint32_t> next_frame_number_;
  ParameterSets parameter_sets_{is_hevc_};
  std::shared_ptr<const TrackFormat> format_;
  std::optional<H264MarkingFilter> marking_filter_;  // Since a keyframe that is not an IDR picture.
};

}  // namespace braidcast

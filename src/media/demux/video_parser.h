#pragma once

#include <utility>

#include "media/demux/decode_time_generator.h"
#include "media/demux/elementary_buffer.h"
#include "media/demux/sample_builder.h"

namespace braidcast {

// Splits one H.264, HEVC or AV1 stream into frames, from its first keyframe on.
class VideoParser {
 public:
  explicit VideoParser(std::string_view codec_name) : builder_(codec_name) {}

  void read_packet(TsPacket packet);
  // Call after each segment. Only the start of the next frame shows that one is whole, and how long it lasts, so the
  // latest is withheld until the video has paused for a segment.
  std::vector<Frame> take_frames();
  // Call at a break in the input, and at its end. Returns the withheld frames. The next one is a keyframe.
  std::vector<Frame> flush_frames();
  // The same for a discontinuity at which no input is missing. If the continuity counter and H.264's frame_num both
  // continue, only the timestamps have changed, and the next frame need not be a keyframe.
  std::vector<Frame> flush_frames_before_step();
  // Returns the duration of the pictures that were omitted for lack of a keyframe since the previous call.
  Ticks take_omitted_duration() { return std::exchange(omitted_duration_, 0); }

 private:
  struct AccessUnit {
    std::size_t offset = 0;
    std::vector<ByteView> nal_units;
    std::optional<std::size_t> slice_offset;  // Of its first slice.
    bool awaits_second_field = false;
  };

  [[nodiscard]] std::vector<AccessUnit> split_access_units() const;
  std::vector<Frame> parse_frames(bool includes_last);
  std::optional<FrameTimes> take_times(const AccessUnit& unit);

  ElementaryBuffer buffer_;
  SampleBuilder builder_;
  DecodeTimeGenerator decode_times_;
  bool has_input_ = false;                 // Since the last take_frames.
  std::optional<FrameTimes> first_times_;  // Of the first access unit in `buffer_`, once it has been looked up.
  std::optional<FrameTimes> previous_times_;
  Ticks frame_duration_ = kTicksPerSecond / 25;  // The latest.
  Ticks omitted_duration_ = 0;
  std::uint8_t continuity_counter_ = 0;  // Of the latest payload.
  bool follows_step_ = false;            // No payload has followed flush_frames_before_step.
};

}  // namespace braidcast

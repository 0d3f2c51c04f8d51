// Chooses the frames that start segments, from the stream alone, so that all publishers of a feed choose the same ones.
//
// An anchor is a cut that depends only on the last few seconds of frames, never on an earlier cut:
//   - a discontinuity;
//   - a keyframe, if two groups of pictures like the one before it exceed the maximum duration;
//   - otherwise, the first keyframe in each multiple of the target duration of the timestamp's own value;
//   - without a recent keyframe, the first frame in each such interval.
// The other cuts divide the time between anchors. Planners that disagree therefore agree again from an anchor on.
#pragma once

#include "media/ts/stream_parser.h"
#include "protocol/part.h"

namespace braidcast {

class CutPlanner {
 public:
  explicit CutPlanner(Duration target_duration = kDefaultSegmentDuration)
      : target_duration_(std::chrono::round<Ticks>(target_duration)) {}

  // How far a segment may run to end at an anchor.
  [[nodiscard]] Ticks get_max_duration() const { return target_duration_ * 11 / 10; }

  // Returns whether a segment starts with `frame`. It always does if `is_forced`.
  bool add_frame(const Frame& frame, bool is_forced);

 private:
  // Up to this long after a keyframe, cuts count from it. Above the 4 s interval that streaming services accept.
  static constexpr Ticks kMaxKeyframeAge = 4500ms;

  // `phase` is the frame's timestamp modulo the target duration, and `step` its distance from the previous frame.
  [[nodiscard]] bool should_cut_at_keyframe(Ticks phase) const;
  [[nodiscard]] bool should_cut_between_keyframes(Ticks phase, Ticks step) const;

  Ticks target_duration_;
  std::optional<std::uint64_t> last_timestamp_;
  Ticks segment_duration_{};
  bool starts_with_keyframe_ = false;
  Ticks keyframe_age_ = kMaxKeyframeAge;  // Saturates.
  Ticks keyframe_interval_{};             // 0 if unknown or at least kMaxKeyframeAge.
};

}  // namespace braidcast

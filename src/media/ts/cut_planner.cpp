#include "media/ts/cut_planner.h"

#include <algorithm>

namespace braidcast {

bool CutPlanner::add_frame(const Frame& frame, bool is_forced) {
  if (frame.is_discontinuity) *this = CutPlanner(std::chrono::round<Duration>(target_duration_));
  const Ticks step = std::max(subtract_timestamps(frame.timestamp, last_timestamp_.value_or(frame.timestamp)), Ticks{});
  last_timestamp_ = frame.timestamp;
  segment_duration_ += step;
  keyframe_age_ = std::min(keyframe_age_ + step, kMaxKeyframeAge);

  const Ticks phase = Ticks{frame.timestamp} % target_duration_;
  const bool is_cut = is_forced || frame.is_discontinuity ||
                      (frame.is_keyframe ? should_cut_at_keyframe(phase) : should_cut_between_keyframes(phase, step));
  if (frame.is_keyframe) {
    keyframe_interval_ = keyframe_age_ < kMaxKeyframeAge ? keyframe_age_ : Ticks{};
    keyframe_age_ = {};
  }
  if (is_cut) {
    segment_duration_ = {};
    starts_with_keyframe_ = frame.is_keyframe;
  }
  return is_cut;
}

bool CutPlanner::should_cut_at_keyframe(Ticks phase) const {
  const Ticks interval = keyframe_age_;
  if (!starts_with_keyframe_ || phase < interval) return true;
  if (std::max(segment_duration_, interval) + interval > get_max_duration()) return true;
  if (interval == 0s) return false;
  // If the next anchor is too far for one segment, a cut halfway avoids a very short remainder.
  const Ticks time_to_anchor = (target_duration_ - phase + interval - Ticks{1}) / interval * interval;
  return segment_duration_ + time_to_anchor > get_max_duration() && segment_duration_ >= time_to_anchor;
}

bool CutPlanner::should_cut_between_keyframes(Ticks phase, Ticks step) const {
  if (segment_duration_ + step > get_max_duration()) return true;
  if (keyframe_age_ == kMaxKeyframeAge) return phase < step;
  const Ticks time_to_keyframe = keyframe_interval_ - keyframe_age_;
  const bool is_keyframe_near = time_to_keyframe > 0s && segment_duration_ + time_to_keyframe <= get_max_duration();
  return segment_duration_ + step / 2 >= target_duration_ && !is_keyframe_near;
}

}  // namespace braidcast

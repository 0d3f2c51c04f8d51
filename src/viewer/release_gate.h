#pragma once

#include "protocol/events.h"
#include "viewer/keyframe_gate.h"

namespace braidcast {

// Checks a segment's deadline again just before the player gets it, because the process may have been suspended while
// it decrypted the segment.
class ReleaseGate {
 public:
  // Returns the reason to skip `event`, if there is one. After a skip, playback resumes at a keyframe.
  std::optional<SkipReason> check_segment(TimePoint now, const PlayedEvent& event) {
    const SegmentFlags flags = event.segment.commit.flags;
    const std::optional<int> required_count = keyframe_gate_.count_required_segments(flags);
    if (now > event.deadline || !required_count) {
      keyframe_gate_.record_break();
      return now > event.deadline ? SkipReason::kLate : SkipReason::kNoKeyframe;
    }
    follows_skip_ = keyframe_gate_.has_break();
    required_segment_count_ = *required_count;
    keyframe_gate_.record_played(flags);
    return std::nullopt;
  }

  // Both describe the segment that passed last.
  [[nodiscard]] bool follows_skip() const { return follows_skip_; }
  [[nodiscard]] int get_required_segment_count() const { return required_segment_count_; }

 private:
  KeyframeGate keyframe_gate_ = KeyframeGate::make_open_gate();
  bool follows_skip_ = false;
  int required_segment_count_ = 0;
};

}  // namespace braidcast

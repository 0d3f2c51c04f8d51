#pragma once

#include <optional>

#include "protocol/events.h"

namespace braidcast {

// Checks a segment's deadline again just before the player gets it, because the process may have been suspended while
// it decrypted the segment.
class ReleaseGate {
 public:
  // Returns the reason to skip `event`, if there is one. After a skip, playback resumes at a keyframe.
  std::optional<SkipReason> check_segment(TimePoint now, const PlayedEvent& event) {
    follows_skip_ = is_skipping_;
    const bool is_late = now > event.deadline;
    is_skipping_ = is_late || (is_skipping_ && !event.segment.commit.flags.starts_with_keyframe);
    if (!is_skipping_) return std::nullopt;
    return is_late ? SkipReason::kLate : SkipReason::kNoKeyframe;
  }

  // Whether it skipped the segment before the one that it checked last.
  [[nodiscard]] bool follows_skip() const { return follows_skip_; }

 private:
  bool is_skipping_ = false;
  bool follows_skip_ = false;
};

}  // namespace braidcast

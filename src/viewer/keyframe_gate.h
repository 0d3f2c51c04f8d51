#pragma once

#include "protocol/records.h"

namespace braidcast {

// Keeps pictures from a player that lacks their references. A viewer may start with the audio while the video pauses,
// and that video can then continue within its group of pictures.
class KeyframeGate {
 public:
  // `is_contiguous` means that the segment continues the last played one.
  [[nodiscard]] bool can_play(SegmentFlags flags, bool is_contiguous) const {
    return flags.starts_with_keyframe || (is_contiguous && (has_references_ || flags.is_video_paused));
  }

  void record_played(SegmentFlags flags, bool is_contiguous) {
    has_references_ = !flags.is_video_paused || (is_contiguous && has_references_);
  }

 private:
  bool has_references_ = false;
};

}  // namespace braidcast

#pragma once

#include <optional>

#include "protocol/records.h"

namespace braidcast {

// Keeps pictures from a player that lacks their references. Every stage that can drop a segment has one. A player may
// start with the audio while the video pauses, and that video can then continue within its group of pictures.
class KeyframeGate {
 public:
  // The gate of a stage whose input has passed another gate, so that its first segment need not be a keyframe.
  static KeyframeGate make_open_gate() {
    KeyframeGate gate;
    gate.count_since_keyframe_ = gate.count_since_video_keyframe_ = 0;
    return gate;
  }

  // How many of the directly preceding segments a decoder needs, or std::nullopt if the player lacks one of them.
  [[nodiscard]] std::optional<int> count_required_segments(SegmentFlags flags) const {
    if (flags.starts_with_keyframe) return 0;
    return flags.is_video_paused ? count_since_keyframe_ : count_since_video_keyframe_;
  }
  [[nodiscard]] bool can_play(SegmentFlags flags) const { return count_required_segments(flags).has_value(); }
  // Whether media is missing since the last played segment.
  [[nodiscard]] bool has_break() const { return has_break_; }

  void record_played(SegmentFlags flags) {
    has_break_ = false;
    if (flags.starts_with_keyframe) count_since_keyframe_ = 0;
    if (flags.starts_with_keyframe && !flags.is_video_paused) count_since_video_keyframe_ = 0;
    if (count_since_keyframe_) ++*count_since_keyframe_;
    if (count_since_video_keyframe_) ++*count_since_video_keyframe_;
  }

  void record_break() {
    has_break_ = true;
    count_since_keyframe_ = count_since_video_keyframe_ = std::nullopt;
  }

 private:
  std::optional<int> count_since_keyframe_;  // Of any elementary stream.
  std::optional<int> count_since_video_keyframe_;
  bool has_break_ = false;
};

}  // namespace braidcast

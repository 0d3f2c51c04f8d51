#include "viewer/keyframe_gate.h"

#include <gtest/gtest.h>

namespace braidcast {
namespace {

TEST(KeyframeGateTest, VideoContinuesAfterAPauseOnlyForAViewerThatHasItsReferences) {
  const SegmentFlags keyframe{.starts_with_keyframe = true};
  const SegmentFlags audio{.starts_with_keyframe = true, .is_video_paused = true};
  for (const bool is_contiguous : {false, true}) {
    KeyframeGate gate;
    gate.record_played(keyframe);
    if (!is_contiguous) gate.record_break();
    EXPECT_TRUE(gate.can_play(audio));
    gate.record_played(audio);
    EXPECT_TRUE(gate.can_play({.is_video_paused = true}));
    gate.record_played(audio);
    EXPECT_EQ(gate.count_required_segments({}), is_contiguous ? std::optional(3) : std::nullopt);
    gate.record_played(keyframe);
    EXPECT_EQ(gate.count_required_segments({}), 1);
  }
}

}  // namespace
}  // namespace braidcast

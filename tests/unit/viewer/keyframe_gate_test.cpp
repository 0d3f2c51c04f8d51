#include "viewer/keyframe_gate.h"

#include <gtest/gtest.h>

namespace braidcast {
namespace {

TEST(KeyframeGateTest, VideoContinuesAfterAPauseOnlyForAViewerThatHasItsReferences) {
  const SegmentFlags keyframe{.starts_with_keyframe = true};
  const SegmentFlags audio{.starts_with_keyframe = true, .is_video_paused = true};
  for (const bool is_contiguous : {false, true}) {
    KeyframeGate gate;
    gate.record_played(keyframe, false);
    EXPECT_TRUE(gate.can_play(audio, is_contiguous));
    gate.record_played(audio, is_contiguous);
    EXPECT_TRUE(gate.can_play({.is_video_paused = true}, true));
    gate.record_played(audio, true);
    EXPECT_EQ(gate.can_play({}, true), is_contiguous);
    gate.record_played(keyframe, is_contiguous);
    EXPECT_TRUE(gate.can_play({}, true));
  }
}

}  // namespace
}  // namespace braidcast

#include "viewer/release_gate.h"

#include <gtest/gtest.h>

namespace braidcast {
namespace {

TEST(ReleaseGateTest, SkipsFromASegmentThatBecameLateUpToAKeyframe) {
  ReleaseGate gate;
  const auto check_segment = [&](Duration lateness, bool starts_with_keyframe) {
    const Commit commit{.flags = {.starts_with_keyframe = starts_with_keyframe}};
    return gate.check_segment(TimePoint{lateness}, {.segment = {commit}, .deadline = {}});
  };
  EXPECT_EQ(check_segment(0ms, false), std::nullopt);
  EXPECT_EQ(check_segment(1ms, true), SkipReason::kLate);
  EXPECT_EQ(check_segment(-200ms, false), SkipReason::kNoKeyframe);
  EXPECT_EQ(check_segment(-200ms, true), std::nullopt);
  EXPECT_TRUE(gate.follows_skip());
  EXPECT_EQ(check_segment(-200ms, false), std::nullopt);
  EXPECT_FALSE(gate.follows_skip());
}

TEST(ReleaseGateTest, KeyframeOfTheAudioDoesNotResumeTheVideoAfterASkip) {
  ReleaseGate gate;
  const auto check_segment = [&](Duration lateness, SegmentFlags flags) {
    return gate.check_segment(TimePoint{lateness}, {.segment = {Commit{.flags = flags}}, .deadline = {}});
  };
  EXPECT_EQ(check_segment(1ms, {.starts_with_keyframe = true}), SkipReason::kLate);
  EXPECT_EQ(check_segment(0ms, {.starts_with_keyframe = true, .is_video_paused = true}), std::nullopt);
  EXPECT_EQ(check_segment(0ms, {}), SkipReason::kNoKeyframe);
}

}  // namespace
}  // namespace braidcast

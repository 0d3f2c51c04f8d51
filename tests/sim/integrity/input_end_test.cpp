// The pipe of an active publisher ends before that of its standby.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include "sim/support/succession_network.h"

namespace braidcast {
namespace {

void expect_whole_standby_input(Duration primary_duration, Duration standby_duration, Duration standby_lead) {
  SCOPED_TRACE(fmt::format("primary_duration={} standby_duration={} standby_lead={}", primary_duration / 1ms,
                           standby_duration / 1ms, standby_lead / 1ms));
  const PublisherPlan primary{
      .kind = InputKind::kPipe, .lag = std::max<Duration>(standby_lead, 0s), .input_duration = primary_duration};
  const PublisherPlan standby{.kind = InputKind::kPipe,
                              .lag = primary.lag - standby_lead,
                              .input_duration = standby_duration,
                              .is_standby = true};
  const SuccessionResult result = simulate_succession({{primary, standby}, standby_duration + 8s});
  EXPECT_EQ(std::ssize(result.played_frames), standby_duration / kFrameDuration) << result.log;
  EXPECT_EQ(result.skipped_duration, 0s);
  for (const Commit& commit : result.commits)
    EXPECT_TRUE(!commit.flags.is_end_of_stream || commit.get_end_position() == standby_duration);
  EXPECT_TRUE(result.has_viewer_finished);
  EXPECT_EQ(result.exits.size(), 2);
  for (const auto& [index, exit] : result.exits) EXPECT_EQ(exit.error, "");
}

TEST(InputEndTest, StreamEndsAfterTheLongerOfTwoPipesThatEndWithinOneSegment) {
  for (const Duration duration : {5040ms, 5120ms, 5200ms, 5280ms}) {
    for (const Duration excess : {0ms, 40ms, 240ms, 440ms}) {
      for (const Duration lead : {-200ms, 0ms, 200ms}) expect_whole_standby_input(duration, duration + excess, lead);
    }
  }
}

TEST(InputEndTest, StreamEndsAfterAStandbyThatHasOneMoreSegment) {
  for (const Duration lead : {0ms, 1500ms}) expect_whole_standby_input(5s, 5960ms, lead);
}

TEST(InputEndTest, ContinuationFromAnEarlierFeedIsPlayedAfterAShortSegment) {
  for (const Duration duration : {5040ms, 5160ms}) {
    for (const Duration lead : {200ms, 280ms, 480ms}) expect_whole_standby_input(duration, 9s, lead);
  }
}

}  // namespace
}  // namespace braidcast

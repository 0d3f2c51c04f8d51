// Expected failures: takeovers and waits that cost intact media, a needless gap, the deadline or a false error.
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "sim/support/succession_network.h"

namespace braidcast {
namespace {

using enum InputKind;

// A publisher has received all of `input_duration`. Up to `max_lost_duration` of it is not played, and is reported.
void expect_known_loss(const SuccessionResult& result, std::uint32_t encoder, Duration input_duration,
                       Duration max_lost_duration) {
  const Duration lost_duration = input_duration - sum_played_duration(result, encoder);
  EXPECT_LE(lost_duration / 1ms, max_lost_duration / 1ms) << result.log;
  EXPECT_TRUE(result.skipped_duration >= lost_duration ||
              (result.gaps.size() == 1 && result.gaps[0].max_duration >= lost_duration))
      << result.log;
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(lost_duration, 0s), "lost_duration");
}

void expect_known_needless_gap(const SuccessionResult& result, Duration input_duration) {
  EXPECT_EQ(sum_played_duration(result, 0), input_duration) << result.log;
  EXPECT_EQ(result.skipped_duration, 0s) << result.log;
  EXPECT_THAT(result.gaps, testing::ElementsAre(testing::Field(&GapEvent::min_duration, 0s)));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(result.gaps.empty()), "gaps");
}

TEST(TakeoverCostTest, KnownIssueWaitForAnAbsentPrimaryCostsTheFirstSegmentAtAShortLiveDelay) {
  expect_known_loss(
      simulate_succession({.publishers = {{.start_time = 0s, .is_standby = true}}, .viewer_live_delay = 2s}), 0, 12s,
      1s);
}

TEST(TakeoverCostTest, KnownIssueWaitForAFailedPrimaryCostsLiveInput) {
  const PublisherPlan primary{.kind = kFile, .start_time = 1500ms, .kill_time = 4400ms, .has_saved_epoch = true};
  expect_known_loss(
      simulate_succession({.publishers = {{.kill_time = -3s}, primary, {.start_time = 0s, .is_standby = true}},
                           .outage_start_time = -3s,
                           .outage_end_time = -2s}),
      0, 12s, 2s);
}

TEST(TakeoverCostTest, KnownIssueComparisonWithAVeryLateCopyCostsInputOfAnotherEncoder) {
  expect_known_loss(simulate_succession({{{.kill_time = 50'500ms, .input_duration = 60s},
                                          {.start_time = 51s, .lag = 40s, .input_duration = 41s, .encoder = 1}},
                                         90s}),
                    1, 30s, 7s);
}

TEST(TakeoverCostTest, KnownIssueStandbyThatJoinsALoopWithoutADeclaredDelayOmitsMedia) {
  for (const Duration lag : {0s, 2s}) {
    SCOPED_TRACE(fmt::format("lag={}", lag / 1s));
    const PublisherPlan feed{.kind = kPipe, .input_duration = 45s, .loop_duration = 6s};
    SuccessionPlan plan{{feed, feed}, 62s};
    plan.publishers[0].kill_time = 27'600ms;
    plan.publishers[1].start_time = 17s;
    plan.publishers[1].lag = lag;
    plan.publishers[1].is_standby = true;
    expect_known_loss(simulate_succession(plan), 0, 45s, 12s);
  }
}

// The first stream has the clip's first 8 s.
TEST(TakeoverCostTest, KnownIssueClipThatIsSentAgainLosesItsStart) {
  expect_known_loss(
      simulate_succession({{{.shutdown_time = 9s, .input_duration = 8s}, {.start_time = 10s, .lag = 11s}}, 30s}), 0,
      8s + 12s, 8s);
}

// The standby has had 4.5 s of input.
TEST(TakeoverCostTest, KnownIssueLateStandbyThatHasJustStartedReportsANeedlessGap) {
  expect_known_needless_gap(
      simulate_succession({{{.kill_time = 34'500ms, .input_duration = 44s},
                            {.start_time = 30s, .lag = 5s, .input_duration = 44s, .is_standby = true}},
                           60s}),
      44s);
}

TEST(TakeoverCostTest, KnownIssueTakeoverInTheFirstIterationOfALoopReportsANeedlessGap) {
  expect_known_needless_gap(
      simulate_succession({{{.kill_time = 6500ms, .input_duration = 30s, .loop_duration = 8s},
                            {.start_time = 1s, .input_duration = 30s, .loop_duration = 8s, .is_standby = true}},
                           36s}),
      30s);
}

// The checker permits the lead for the rest of the stream, so only this test requires that the standby catches up.
TEST(TakeoverCostTest, KnownIssueStandbyWithAnEarlierCopyPlaysAfterItsOwnDeadlines) {
  constexpr Duration kLead = 6s;
  const SuccessionResult result =
      simulate_succession({{{.lag = kLead, .kill_time = kLead + 20'500ms, .input_duration = 56s},
                            {.start_time = 8s, .input_duration = 56s, .is_standby = true}},
                           66s});
  EXPECT_EQ(sum_played_duration(result, 0), 56s) << result.log;
  Duration max_delay{};
  for (const auto& [frame, skipped_duration, time] : result.played_frames) {
    const Duration position = kFrameDuration * frame.index;
    if (position < 20s) continue;
    max_delay = std::max(max_delay, time - position);
    // At 1.5 times real time, each second of media regains a third of a second.
    ASSERT_LE((time - position) / 1ms, position < 20s + 3 * kLead ? (4s + kLead) / 1ms : 4000) << frame.index;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(max_delay, 4s), "max_delay");
}

TEST(TakeoverCostTest, KnownIssuePublisherReportsALateSegmentThatTheViewerHasPlayed) {
  const SuccessionResult result =
      simulate_succession({{{.kind = kPipe, .disconnect_time = 11'500ms, .reconnect_time = 14'400ms}}});
  EXPECT_EQ(sum_played_duration(result, 0), 12s);
  const InputOutcome outcome = result.exits.at(0).outcome;
  EXPECT_NE(outcome, InputOutcome::kIncomplete);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(outcome, InputOutcome::kComplete), "outcome");
}

}  // namespace
}  // namespace braidcast

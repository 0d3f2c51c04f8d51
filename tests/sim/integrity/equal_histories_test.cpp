// Pairs of histories in which a successor has equal inputs, and for which no answer is right in both. Each test shows
// the answer that one history requires, and exactly what that answer costs in the other.
#include <gmock/gmock.h>

#include "sim/support/succession_network.h"

namespace braidcast {
namespace {

constexpr Duration kFeedDuration = 40s;

// The commits of the predecessor and the first of the successor contain all that the viewers' reports depend on.
void expect_equal_takeovers(const SuccessionResult& first, const SuccessionResult& second) {
  const auto list_commits = [](std::vector<Commit> commits) {
    const SegmentNumber first_epoch = commits.at(0).descriptor.epoch;
    const auto successor =
        std::ranges::find_if(commits, [&](const Commit& each) { return each.descriptor.epoch != first_epoch; });
    EXPECT_NE(successor, commits.end());
    commits.erase(std::min(successor, commits.end() - 1) + 1, commits.end());
    return commits;
  };
  EXPECT_EQ(list_commits(first.commits), list_commits(second.commits)) << first.log << second.log;
}

// The predecessor of a looping `feed` is killed at 15.5 s. The successor's copy is `lag` later.
SuccessionPlan make_loop_plan(PublisherPlan feed, Duration start_time, Duration lag) {
  feed.input_duration = kFeedDuration;
  SuccessionPlan plan{{feed, feed}, kFeedDuration + 18s};
  plan.publishers[0].kill_time = 15'500ms;
  plan.publishers[1].start_time = start_time;
  plan.publishers[1].lag = lag;
  plan.publishers[1].is_standby = start_time < plan.publishers[0].kill_time;
  return plan;
}

// A right declaration requires a takeover without a gap, and a wrong one requires a gap or an omission.
TEST(EqualHistoriesTest, KnownIssueDeclaredDelayThatIsWrongByAnIterationRepeatsOrOmitsIt) {
  const auto simulate_lag = [](Duration lag) {
    return simulate_succession(make_loop_plan({.loop_duration = 4s, .feed_delay = 0s}, 9s, lag));
  };
  const SuccessionResult punctual = simulate_lag(0s);
  EXPECT_EQ(sum_played_duration(punctual, 0), kFeedDuration);
  EXPECT_THAT(punctual.gaps, testing::IsEmpty());
  for (const Duration lag : {-4s, 4s}) {
    const SuccessionResult result = simulate_lag(lag);
    expect_equal_takeovers(punctual, result);
    EXPECT_EQ(sum_played_duration(result, 0), kFeedDuration + lag);
  }
  GTEST_SKIP() << "expected failure: one iteration is repeated or omitted without a gap";
}

// An unchanged flow may lose only the downtime of 2 s, and one that has become later must omit more.
TEST(EqualHistoriesTest, KnownIssueFlowWhoseDelayGrowsByAnIterationRepeatsMedia) {
  const auto simulate_lag = [](Duration lag) {
    return simulate_succession(make_loop_plan({.loop_duration = 4s, .flow = "multicast"}, 16'900ms, lag));
  };
  const SuccessionResult unchanged = simulate_lag(0s);
  const SuccessionResult later = simulate_lag(4s);
  expect_equal_takeovers(unchanged, later);
  EXPECT_EQ(sum_played_duration(unchanged, 0), kFeedDuration - 2s);
  EXPECT_EQ(sum_played_duration(later, 0), kFeedDuration + 2s);
  GTEST_SKIP() << "expected failure: 2 s are repeated";
}

// The copy that is 12 s late repeats media unless the successor omits that much, all of which the punctual copy loses.
// The viewer gets equal commits, so no sum of skips is right for both.
TEST(EqualHistoriesTest, KnownIssueRestartOnALoopOmitsAndReportsWhatOnlyALateCopyWouldRepeat) {
  for (const bool do_seeders_restart : {false, true}) {
    SCOPED_TRACE(do_seeders_restart ? "all servers restart" : "the publisher restarts");
    const auto simulate_lag = [&](Duration lag) {
      SuccessionPlan plan = make_loop_plan({.loop_duration = 4s}, 16'900ms, lag);
      if (do_seeders_restart) std::tie(plan.outage_start_time, plan.outage_end_time) = std::pair(15'500ms, 16s);
      return simulate_succession(plan);
    };
    const SuccessionResult punctual = simulate_lag(0s);
    const SuccessionResult late = simulate_lag(12s);
    expect_equal_takeovers(punctual, late);
    EXPECT_EQ(punctual.skipped_duration, late.skipped_duration);
    const Duration late_missing_duration = kFeedDuration - sum_played_duration(late, 0);
    EXPECT_THAT(late_missing_duration, testing::AllOf(testing::Ge(0s), testing::Le(1s))) << late.log;
    EXPECT_EQ(kFeedDuration - sum_played_duration(punctual, 0), late_missing_duration + 12s);
    for (const auto& [result, missing_duration] :
         {std::pair(&late, late_missing_duration), {&punctual, late_missing_duration + 12s}}) {
      ASSERT_EQ(result->gaps.size(), 1);
      EXPECT_LE(result->gaps[0].min_duration, missing_duration);
      EXPECT_GE(result->gaps[0].max_duration, missing_duration);
    }
  }
  GTEST_SKIP() << "expected failure: the punctual copy loses 12 s, and the late one's skips are 12 s too long";
}

// A copy that is 7 s late lacks nothing, so it permits no skip. A loop of 7 s lacks an iteration, and requires skips.
TEST(EqualHistoriesTest, KnownIssueRestartInTheFirstIterationOfALoopReportsAGapWithoutSkips) {
  const auto simulate_feed = [](Duration loop_duration, Duration lag) {
    SuccessionPlan plan = make_loop_plan({.loop_duration = loop_duration}, 8300ms, lag);
    plan.publishers[0].kill_time = 5500ms;
    plan.publishers[1].is_standby = false;
    return simulate_succession(plan);
  };
  const SuccessionResult copy = simulate_feed(1h, 7s);
  const SuccessionResult loop = simulate_feed(7s, 0s);
  expect_equal_takeovers(copy, loop);
  EXPECT_EQ(sum_played_duration(copy, 0), kFeedDuration);
  EXPECT_EQ(sum_played_duration(loop, 0), kFeedDuration - 7s);
  ASSERT_EQ(loop.gaps.size(), 1);
  EXPECT_GE(loop.gaps[0].max_duration, 7s);
  EXPECT_EQ(copy.skipped_duration, 0s);
  EXPECT_EQ(loop.skipped_duration, 0s);
  GTEST_SKIP() << "expected failure: the omitted iteration has a gap event, but no skip";
}

// A backup encoder that is 3 s slower, and was started at an event 3 s earlier, delivers equal bytes at equal times.
// The punctual one may lose a keyframe interval at most, and the slower one must omit 3 s.
TEST(EqualHistoriesTest, KnownIssueSlowerBackupEncoderRepeatsPictures) {
  const auto simulate_lag = [](Duration lag) {
    return simulate_succession({{{.kill_time = 20'500ms, .input_duration = kFeedDuration},
                                 {.start_time = 5s,
                                  .lag = lag,
                                  .input_duration = kFeedDuration - lag,
                                  .encoder = 1,
                                  .timestamp_offset = 1h + lag,
                                  .is_standby = true,
                                  .encoder_start_position = -lag}},
                                28s});
  };
  const SuccessionResult punctual = simulate_lag(0s);
  const SuccessionResult slower = simulate_lag(3s);
  EXPECT_EQ(punctual.commits, slower.commits);
  // Both encoders begin at the event of index 0 in the first history, and the slower one 3 s before it in the second.
  const auto first = std::ranges::find(punctual.played_frames, 1, [](const auto& each) { return each.frame.encoder; });
  ASSERT_NE(first, punctual.played_frames.end());
  EXPECT_EQ(first->frame.index, first[-1].frame.index + 1);
  EXPECT_EQ(sum_played_duration(slower, 0), 20s);
  GTEST_SKIP() << "expected failure: the slower encoder repeats 3 s of pictures";
}

}  // namespace
}  // namespace braidcast

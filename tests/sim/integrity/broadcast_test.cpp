// Publishers with different broadcast IDs in one pool. Each broadcast has its own encoder.
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "common/random.h"
#include "sim/support/simulation_fixture.h"
#include "sim/support/succession_network.h"

namespace braidcast {
namespace {

using enum InputKind;

PublisherPlan make_broadcast(BroadcastId id, InputKind kind, Duration start_time, Duration input_duration) {
  return {.kind = kind,
          .start_time = start_time,
          .lag = start_time + 1s,
          .input_duration = input_duration,
          .encoder = id,
          .broadcast_id = id};
}

Duration sum_published_duration(const SuccessionResult& result, std::uint32_t encoder) {
  Duration duration{};
  for (std::size_t index = 0; index < result.commits.size(); ++index) {
    if (result.commit_encoders[index] == encoder) duration += result.commits[index].duration;
  }
  return duration;
}

TEST(BroadcastTest, ViewerPlaysAllPublishedSegmentsOfAnUnendedBroadcastBeforeTheNext) {
  for (const BroadcastId first_id : {0, 1}) {
    for (const InputKind kind : {kFile, kNetwork}) {
      // With the longest delay, the viewer has played nothing when the next broadcast begins.
      for (const Duration live_delay : {4s, 10s, 14s}) {
        SCOPED_TRACE(
            fmt::format("first_id={} kind={} live_delay={}", first_id, static_cast<int>(kind), live_delay / 1s));
        SuccessionPlan plan{.publishers = {make_broadcast(first_id, kind, -1s, 30s), make_broadcast(2, kind, 9s, 6s)},
                            .duration = 20s + live_delay,
                            .viewer_live_delay = live_delay};
        plan.publishers[0].shutdown_time = 8500ms;
        const SuccessionResult result = simulate_succession(plan);
        EXPECT_EQ(sum_played_duration(result, first_id), sum_published_duration(result, first_id)) << result.log;
        EXPECT_EQ(sum_played_duration(result, 2), 6s) << result.log;
        EXPECT_EQ(result.skipped_duration, 0s) << result.log;
      }
    }
  }
}

TEST(BroadcastTest, FileWaitsForTheEndOfAnotherBroadcastAndIsPublishedWhole) {
  for (const Duration duration : {2s, 8s, 30s}) {
    const SuccessionResult result =
        simulate_succession({.publishers = {make_broadcast(1, kFile, 0s, 20s), make_broadcast(2, kFile, 5s, duration)},
                             .duration = 28s + duration,
                             .viewer_outlives_stream = true});
    EXPECT_EQ(sum_played_duration(result, 1), 20s) << result.log;
    EXPECT_EQ(sum_played_duration(result, 2), duration) << result.log;
    EXPECT_THAT(result.gaps, testing::IsEmpty());
    for (const std::size_t index : {0, 1}) EXPECT_EQ(result.exits.at(index).error, "");
  }
}

TEST(BroadcastTest, PipeThatPassesDuringAnotherBroadcastIsAnError) {
  for (const Duration duration : {4s, 20s}) {
    const SuccessionResult result =
        simulate_succession({{make_broadcast(1, kFile, 0s, 16s), make_broadcast(2, kPipe, 3s, duration)}, 32s});
    EXPECT_LT(sum_published_duration(result, 2), duration);
    EXPECT_EQ(result.exits.at(1).outcome, InputOutcome::kIncomplete) << result.log;
  }
}

TEST(BroadcastTest, StreamEndsAlthoughThePublisherOfTheNextBroadcastHasInput) {
  for (const InputKind kind : {kFile, kPipe, kNetwork}) {
    const SuccessionResult result =
        simulate_succession({{make_broadcast(1, kFile, 0s, 12s), make_broadcast(2, kind, 4s, 30s)}, 20s});
    EXPECT_TRUE(result.has_viewer_finished) << result.log;
    EXPECT_EQ(std::ssize(result.played_frames), 12s / kFrameDuration);
    EXPECT_GE(sum_published_duration(result, 2), 5s) << result.log;
  }
}

TEST(BroadcastTest, StandbyOfTheRunningBroadcastPrecedesTheNextBroadcast) {
  for (const InputKind kind : {kFile, kNetwork}) {
    for (Duration PublisherPlan::*fault :
         {&PublisherPlan::kill_time, &PublisherPlan::shutdown_time, &PublisherPlan::input_duration}) {
      const PublisherPlan feed = make_broadcast(1, kNetwork, -1s, 16s);
      SuccessionPlan plan{{feed, make_broadcast(2, kind, 3s, 30s), feed}, 16s};
      plan.publishers[0].*fault = 8400ms;
      plan.publishers[2].is_standby = true;
      plan.publishers[2].link_delay = 100ms;
      const SuccessionResult result = simulate_succession(plan);
      EXPECT_EQ(sum_published_duration(result, 2), 0s) << result.log;
      EXPECT_EQ(result.skipped_duration, 0s) << result.log;
    }
  }
}

// Publisher 1 is on the side of the seeders 3, 5 and 7, and publisher 0 on that of the others.
TEST(BroadcastTest, WaitingBroadcastThatIsCutOffFromMostSeedersKeepsWaiting) {
  for (const InputKind kind : {kFile, kNetwork}) {
    for (const std::size_t seeder_count : {6, 7, 41}) {
      for (const Duration split_duration : {3s, 12s}) {
        const SuccessionResult result = simulate_succession(
            {.publishers = {make_broadcast(1, kNetwork, -1s, 40s), make_broadcast(2, kind, 3s, 40s)},
             .duration = 12s + split_duration,
             .split_start_time = 8s,
             .split_end_time = 8s + split_duration,
             .seeder_count = seeder_count});
        EXPECT_EQ(sum_published_duration(result, 2), 0s) << seeder_count << '\n' << result.log;
      }
    }
  }
}

TEST(BroadcastTest, WaitingBroadcastDoesNotTakeAnOutageOfThePoolForAnEnd) {
  for (const bool is_pause : {false, true}) {
    for (Duration end_time = 10s; end_time < 14s; end_time += 330ms) {
      SuccessionPlan plan{.publishers = {make_broadcast(1, kNetwork, -1s, 40s), make_broadcast(2, kFile, 3s, 40s)},
                          .outage_start_time = 8s,
                          .outage_end_time = end_time / kFrameDuration * kFrameDuration,
                          .is_outage_pause = is_pause};
      plan.publishers[0].link_delay = 150ms;
      const SuccessionResult result = simulate_succession(plan);
      EXPECT_EQ(sum_published_duration(result, 2), 0s) << end_time / 1ms << '\n' << result.log;
    }
  }
}

TEST(BroadcastTest, BroadcastThatStartsDuringADropoutOfTheRunningOneWaits) {
  for (const InputKind kind : {kFile, kNetwork}) {
    for (Duration start_time = 8200ms; start_time < 9s; start_time += 200ms) {
      SuccessionPlan plan{{make_broadcast(1, kNetwork, -1s, 40s), make_broadcast(2, kind, start_time, 40s)}, 14s};
      plan.publishers[0].feed_loss_time = 8s;
      plan.publishers[0].feed_return_time = 9s;
      plan.publishers[1].lag = start_time;
      const SuccessionResult result = simulate_succession(plan);
      EXPECT_EQ(sum_published_duration(result, 2), 0s) << start_time / 1ms << '\n' << result.log;
    }
  }
}

TEST(BroadcastTest, KnownIssueBroadcastThatReachesRestartedSeedersFirstDisplacesTheRunningOne) {
  SuccessionPlan plan{.publishers = {make_broadcast(1, kNetwork, -1s, 40s), make_broadcast(2, kFile, 9s, 40s)},
                      .outage_start_time = 8s,
                      .outage_end_time = 11s,
                      .viewer_start_time = 15s};  // A running viewer may report the last commit in time.
  plan.publishers[0].disconnect_time = 8s;
  plan.publishers[0].reconnect_time = 12200ms;
  const SuccessionResult result = simulate_succession(plan);
  EXPECT_GT(sum_published_duration(result, 2), 0s) << result.log;
  EXPECT_LE(sum_published_duration(result, 2), 9s) << result.log;
  GTEST_SKIP() << "expected failure: the running broadcast is discarded";
}

TEST(BroadcastTest, BroadcastThatStoppedLongAgoDoesNotDelayTheNext) {
  for (const InputKind kind : {kPipe, kNetwork}) {
    SuccessionPlan plan{.publishers = {make_broadcast(1, kNetwork, -1s, 30s), make_broadcast(2, kind, 15s, 6s)},
                        .duration = 28s,
                        .viewer_live_delay = 2s};
    plan.publishers[0].kill_time = 5s;
    plan.publishers[1].lag = 15s;
    const SuccessionResult result = simulate_succession(plan);
    EXPECT_EQ(sum_played_duration(result, 2), 6s) << result.log;
  }
}

// The pipe starts 500 ms after the failure of the previous broadcast's publisher.
SuccessionResult simulate_immediate_next_broadcast(Duration viewer_live_delay) {
  SuccessionPlan plan{.publishers = {make_broadcast(1, kNetwork, -1s, 30s), make_broadcast(2, kPipe, 6600ms, 6s)},
                      .viewer_live_delay = viewer_live_delay};
  plan.publishers[0].kill_time = 6100ms;
  plan.publishers[1].lag = 6600ms;
  return simulate_succession(plan);
}

TEST(BroadcastTest, BroadcastThatFollowsAFailureAtOnceIsPlayedWholeAtTheDefaultDelay) {
  const SuccessionResult result = simulate_immediate_next_broadcast(4s);
  EXPECT_EQ(sum_played_duration(result, 2), 6s) << result.log;
}

TEST(BroadcastTest, KnownIssueWaitForThePreviousBroadcastCostsTheFirstSegmentAtAShortLiveDelay) {
  const SuccessionResult result = simulate_immediate_next_broadcast(1500ms);
  EXPECT_EQ(sum_published_duration(result, 2), 6s) << result.log;
  const Duration played_duration = sum_played_duration(result, 2);
  EXPECT_GE(played_duration, 4s) << result.log;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(played_duration, 6s), "played_duration");
}

// The viewer starts after the first file's end, while the second is announced. The window is under 200 ms long.
TEST(BroadcastTest, KnownIssueViewerThatJoinsBetweenTwoStreamsReportsAFalseSkip) {
  Duration max_skipped_duration{};
  for (Duration start_time = 12100ms; start_time <= 12300ms; start_time += 25ms) {
    SuccessionPlan plan{.publishers = {make_broadcast(1, kFile, 0s, 10s), make_broadcast(2, kFile, 12s, 4s)},
                        .duration = 30s,
                        .viewer_start_time = start_time,
                        .viewer_live_delay = 8s,
                        .viewer_outlives_stream = true};
    plan.publishers[1].link_delay = 100ms;
    const SuccessionResult result = simulate_succession(plan);
    EXPECT_EQ(sum_played_duration(result, 2), 4s) << result.log;
    EXPECT_LE(result.skipped_duration + sum_played_duration(result, 1), 10s) << result.log;
    max_skipped_duration = std::max(max_skipped_duration, result.skipped_duration);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(max_skipped_duration, 0s), "max_skipped_duration");
}

// Most seeders are on the side of the waiting broadcast, which cannot tell the split from a failure.
TEST(BroadcastTest, FileThatASplitHasDisplacedPublishesItsRest) {
  for (const Duration split_duration : {3s, 6s}) {
    const SuccessionResult result =
        simulate_succession({.publishers = {make_broadcast(2, kFile, 3s, 10s), make_broadcast(1, kFile, -1s, 25s)},
                             .duration = 50s,
                             .split_start_time = 8s,
                             .split_end_time = 8s + split_duration,
                             .viewer_outlives_stream = true,
                             .seeder_count = 7});
    EXPECT_EQ(sum_published_duration(result, 2), 10s) << result.log;
    EXPECT_GE(sum_published_duration(result, 1), 25s) << result.log;
    for (const std::size_t index : {0, 1}) EXPECT_EQ(result.exits.at(index).error, "") << result.log;
    std::map<std::uint32_t, std::int32_t> last_indexes;
    for (const auto& played : result.played_frames)
      EXPECT_GE(played.frame.index, std::exchange(last_indexes[played.frame.encoder], played.frame.index + 1));
    EXPECT_GE(sum_played_duration(result, 1) + sum_played_duration(result, 2) + result.skipped_duration, 35s);
    EXPECT_LE(result.skipped_duration, split_duration) << result.log;
  }
}

TEST(BroadcastTest, IdOfAStreamThatAnotherHasFollowedBeginsTheNextStream) {
  for (const Duration start_time : {7s, 12s, 50s}) {
    const SuccessionResult result =
        simulate_succession({.publishers = {make_broadcast(1, kFile, -1s, 4s), make_broadcast(2, kFile, 5s, 4s),
                                            make_broadcast(1, kFile, start_time, 4s)},
                             .duration = start_time + 14s,
                             .viewer_outlives_stream = true});
    EXPECT_EQ(sum_played_duration(result, 1), 8s) << result.log;
    EXPECT_EQ(result.exits.at(2).error, "");
  }
}

TEST(BroadcastTest, FileThatAnotherBroadcastHasDisplacedContinuesAfterThat) {
  for (const InputKind kind : {kFile, kPipe}) {
    SuccessionPlan plan{.publishers = {make_broadcast(1, kFile, 0s, 12s), make_broadcast(2, kind, 7s, 8s)},
                        .duration = 32s};
    plan.publishers[0].disconnect_time = 5700ms;
    plan.publishers[0].reconnect_time = 11s;
    const SuccessionResult result = simulate_succession(plan);
    EXPECT_EQ(sum_published_duration(result, 1), 12s) << result.log;
    EXPECT_EQ(sum_published_duration(result, 2), 8s) << result.log;
  }
}

// The other broadcast has more segments than a publisher remembers, and changes its publisher.
TEST(BroadcastTest, DisplacedFileContinuesAtItsNextByteAfterALongBroadcast) {
  SuccessionPlan plan{.publishers = {make_broadcast(1, kFile, 0s, 20s), make_broadcast(2, kFile, 7s, 560s),
                                     make_broadcast(2, kFile, 7s, 560s)},
                      .duration = 600s,
                      .viewer_outlives_stream = true};
  plan.publishers[0].disconnect_time = 11700ms;
  plan.publishers[0].reconnect_time = 17s;
  plan.publishers[1].kill_time = 24s;
  plan.publishers[2].is_standby = true;
  const SuccessionResult result = simulate_succession(plan);
  EXPECT_EQ(sum_published_duration(result, 1), 20s) << result.log;
  EXPECT_EQ(sum_played_duration(result, 1), 20s) << result.log;
  EXPECT_EQ(result.exits.at(0).error, "");
}

// The files start at any time, and some of their publishers are stopped.
TEST(BroadcastTest, RandomBroadcastsPlayEachPublishedFrameOnceAndExitTruthfully) {
  for (int seed = 1; seed <= get_seed_count(20); ++seed) {
    Random random(seed);
    SuccessionPlan plan{
        .duration = 60s, .viewer_live_delay = random.draw_between(4s, 10s), .viewer_outlives_stream = true};
    std::string description = fmt::format("seed={}\n", seed);
    for (const BroadcastId id : {1, 2, 3}) {
      PublisherPlan& publisher = plan.publishers.emplace_back(
          make_broadcast(id, kFile, random.draw_between(0s, 12s), 1s * (1 + random.draw_index(10))));
      const bool is_stopped = random.draw_bernoulli(0.3);
      if (is_stopped) publisher.shutdown_time = publisher.start_time + random.draw_between(1s, 8s);
      description += fmt::format("start_time={} input_duration={} shutdown_time={}\n", publisher.start_time / 1ms,
                                 publisher.input_duration / 1ms, is_stopped ? publisher.shutdown_time / 1ms : 0);
    }
    const SuccessionResult result = simulate_succession(plan);
    SCOPED_TRACE(description + result.log);
    for (std::size_t index = 0; index < plan.publishers.size(); ++index) {
      const PublisherPlan& publisher = plan.publishers[index];
      const Duration duration = sum_published_duration(result, publisher.encoder);
      EXPECT_EQ(sum_played_duration(result, publisher.encoder), duration);
      ASSERT_TRUE(result.exits.contains(index));
      EXPECT_EQ(result.exits.at(index).error.empty(),
                duration == publisher.input_duration || publisher.shutdown_time != kNoTime)
          << index;
    }
  }
}

}  // namespace
}  // namespace braidcast

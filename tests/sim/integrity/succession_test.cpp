// Takeovers, restarts and ends of a stream, for every kind of input and start time.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <set>

#include "common/random.h"
#include "sim/support/simulation_fixture.h"
#include "sim/support/succession_network.h"

namespace braidcast {
namespace {

using enum InputKind;
using testing::HasSubstr;

// The position in the source at which the stream begins.
Duration get_stream_origin(const SuccessionResult& result) {
  const Commit& commit = result.commits.at(0);
  return 1ms * (commit.end_timestamp / 90) - kFirstTimestamp - commit.get_end_position();
}

// The position from which the viewer accounts for the source. It need not report what precedes the first keyframe.
Duration get_start_position(const SuccessionResult& result) {
  const auto commit =
      std::ranges::find_if(result.commits, [](const Commit& each) { return each.flags.starts_with_keyframe; });
  const auto& [frame, skipped_duration, time] = result.played_frames.at(0);
  const Duration origin = get_stream_origin(result);
  return std::clamp(kFrameDuration * frame.index - skipped_duration, origin,
                    origin + commit->descriptor.position - result.commits[0].descriptor.position);
}

// For one encoder: each frame is played at most once, and the reports before it match the missing frames.
void expect_exact_reports(const SuccessionResult& result) {
  std::int64_t next_index = get_start_position(result) / kFrameDuration;
  for (const auto& [frame, skipped_duration, time] : result.played_frames) {
    const Duration missing_duration = kFrameDuration * (frame.index - std::exchange(next_index, frame.index + 1));
    ASSERT_GE(missing_duration, 0s) << "frame " << frame.index << '\n' << result.log;
    ASSERT_EQ(skipped_duration, missing_duration) << "frame " << frame.index << '\n' << result.log;
  }
}

// A successor without a lock may cause a gap from 0.
void expect_all_frames(const SuccessionResult& result, Duration duration = 12s) {
  expect_exact_reports(result);
  EXPECT_EQ(std::ssize(result.played_frames), duration / kFrameDuration) << result.log;
  EXPECT_EQ(result.skipped_duration, 0s) << result.log;
  for (const GapEvent& gap : result.gaps) EXPECT_EQ(gap.min_duration, 0s) << result.log;
}

void expect_whole_source(const SuccessionResult& result, Duration duration = 12s) {
  expect_all_frames(result, duration);
  EXPECT_THAT(result.gaps, testing::IsEmpty()) << result.log;
}

// The viewer reports one gap, whose bounds contain `missing_duration` and are at most `max_width` apart.
void expect_bounded_gap(const SuccessionResult& result, Duration missing_duration, Duration max_width) {
  ASSERT_EQ(result.gaps.size(), 1) << result.log;
  const GapEvent& gap = result.gaps[0];
  ASSERT_TRUE(gap.max_duration) << result.log;
  EXPECT_LE(gap.min_duration, missing_duration) << result.log;
  EXPECT_GE(gap.max_duration, missing_duration) << result.log;
  EXPECT_LE(gap.max_duration, gap.min_duration + max_width) << result.log;
}

void expect_clean_end(const SuccessionResult& result, std::size_t exit_count) {
  EXPECT_TRUE(result.has_viewer_finished) << result.log;
  EXPECT_EQ(result.exits.size(), exit_count) << result.log;
  for (const auto& [index, exit] : result.exits) EXPECT_EQ(exit.error, "") << result.log;
}

TEST(SuccessionTest, LateStandbyOnTheSameFileRepeatsNothing) {
  const SuccessionResult result =
      simulate_succession({{{.kind = kFile, .start_time = 0s, .input_duration = 50s},
                            {.kind = kFile, .start_time = 42s, .input_duration = 50s, .is_standby = true}},
                           56s});
  expect_whole_source(result, 50s);
  expect_clean_end(result, 2);
}

TEST(SuccessionTest, RestartContinuesTheSameFileAndPlaysAnotherFromItsStart) {
  SuccessionPlan plan{{{.kind = kFile, .start_time = 0s, .kill_time = 6500ms}, {.kind = kFile, .start_time = 7s}}, 25s};
  expect_whole_source(simulate_succession(plan));
  plan.publishers[1].encoder = 1;
  for (const Duration duration : {3s, 12s}) {
    plan.publishers[1].input_duration = duration;
    EXPECT_EQ(sum_played_duration(simulate_succession(plan), 1), duration);
  }
}

// The timeline begins with 3 s of another encoder. `file` follows, and its publisher is replaced after 15 s.
void expect_file_is_played_once(PublisherPlan file) {
  file.kind = kFile;
  file.input_duration = 21s;
  for (const Duration start_time : {16s, 20s}) {
    SuccessionPlan plan{{{.kill_time = 3500ms, .encoder = 1}, file, file}, 45s};
    plan.publishers[1].start_time = 4s;
    plan.publishers[1].kill_time = 19800ms;
    plan.publishers[2].start_time = start_time;
    const SuccessionResult result = simulate_succession(plan);
    EXPECT_EQ(sum_played_duration(result, 0), file.input_duration) << result.log;
    expect_clean_end(result, 1);
    EXPECT_LT(result.exits.at(2).time, 29s) << result.log;
  }
}

TEST(SuccessionTest, FileWithATimestampDiscontinuityContinuesAfterAnEarlierStream) {
  for (const Duration position : {3s, 10s, 14s, 15s, 18s})
    expect_file_is_played_once({.timestamp_reset_position = position});
}

TEST(SuccessionTest, SearchOfALongUnrelatedFileIsUnpaced) {
  const PublisherPlan file{
      .kind = kFile, .start_time = 4s, .input_duration = 200s, .encoder = 1, .is_read_in_batches = true};
  const SuccessionResult result = simulate_succession({{{.kill_time = 3500ms}, file}, 14s});
  EXPECT_GE(sum_played_duration(result, 1), 2s) << result.log;
}

TEST(SuccessionTest, ReadAheadOfASearchIsNotPublishedInABurst) {
  const PublisherPlan file{.kind = kFile, .input_duration = 30s, .timestamp_reset_position = 14s};
  SuccessionPlan plan{{{.kill_time = 3500ms, .encoder = 1}, file, file}, 45s};
  plan.publishers[1].start_time = 4s;
  plan.publishers[1].kill_time = plan.publishers[2].start_time = 19800ms;
  plan.publishers[2].is_read_in_batches = true;
  const SuccessionResult result = simulate_succession(plan);
  EXPECT_EQ(sum_played_duration(result, 0), file.input_duration) << result.log;
  for (std::size_t index = 1; index + 1 < result.commits.size(); ++index) {
    EXPECT_GE(result.commits[index].descriptor.ingest_time - result.commits[index - 1].descriptor.ingest_time, 500ms)
        << "commit " << index;
  }
}

TEST(SuccessionTest, LoopedFileContinuesInTheSameIterationAfterAnEarlierStream) {
  expect_file_is_played_once({.loop_duration = 7s});
}

// A file with five iterations of 5 s begins at a position of 4.4 s plus `delay`, and its publisher is restarted.
SuccessionResult simulate_looped_file_restart(Duration delay) {
  const PublisherPlan file{.kind = kFile, .input_duration = 25s, .loop_duration = 5s};
  SuccessionPlan plan{{{.kill_time = 3500ms, .encoder = 1}, file, file}, 42s};
  plan.publishers[1].start_time = 4s + delay;
  plan.publishers[1].kill_time = plan.publishers[2].start_time = 13800ms + delay;
  return simulate_succession(plan);
}

TEST(SuccessionTest, LoopedFileOmitsNoIterationAfterAnEarlierStream) {
  for (const Duration delay : {0s, 1s, 3s})
    EXPECT_EQ(sum_played_duration(simulate_looped_file_restart(delay), 0), 25s) << "delay " << delay / 1ms << " ms";
}

TEST(SuccessionTest, EarlierStreamOfExactlyOneIterationCostsNoIteration) {
  EXPECT_EQ(sum_played_duration(simulate_looped_file_restart(600ms), 0), 25s);
}

TEST(SuccessionTest, SecondSuccessorContinuesALoopedFileAfterAnEarlierStream) {
  const PublisherPlan file{.kind = kFile, .input_duration = 21s, .loop_duration = 7s};
  SuccessionPlan plan{{{.kill_time = 3500ms, .encoder = 1}, file, file, file}, 45s};
  plan.publishers[1].start_time = 4s;
  plan.publishers[1].kill_time = plan.publishers[2].start_time = 14s;
  plan.publishers[2].kill_time = plan.publishers[3].start_time = 18s;
  EXPECT_EQ(sum_played_duration(simulate_succession(plan), 0), 21s);
}

// A live feed of three iterations of 7 s is joined at 7 s minus `lag`, and a publisher on the file follows.
SuccessionResult simulate_looped_file_after_live_feed(Duration lag) {
  return simulate_succession(
      {{{.start_time = 7s, .lag = lag, .kill_time = 11'500ms, .input_duration = 21s, .loop_duration = 7s},
        {.kind = kFile, .start_time = 11'600ms, .input_duration = 21s, .loop_duration = 7s}},
       36s});
}

// A successor that omitted an iteration in the first history would lose it in the second.
TEST(SuccessionTest, LiveFeedsThatJoinDifferentIterationsGiveTheSameCommits) {
  const SuccessionResult second_iteration = simulate_looped_file_after_live_feed(0s);
  const SuccessionResult first_iteration = simulate_looped_file_after_live_feed(7s);
  EXPECT_EQ(second_iteration.commits, first_iteration.commits);
}

TEST(SuccessionTest, FileAfterALiveFeedOmitsOnlyTheMatchingBytesBehindAnUnknownGap) {
  for (const Duration lag : {0s, 7s}) {
    const SuccessionResult result = simulate_looped_file_after_live_feed(lag);
    EXPECT_EQ(sum_played_duration(result, 0), 21s);
    ASSERT_EQ(result.gaps.size(), 1) << result.log;
    EXPECT_EQ(result.gaps[0].max_duration, std::nullopt);
  }
}

// The live publisher starts at `start_time`, and is killed at 9.5 s.
SuccessionResult simulate_file_after_live_feed(Duration start_time, Duration file_start_time) {
  return simulate_succession({{{.start_time = start_time, .kill_time = 9500ms},
                               {.kind = kFile, .start_time = file_start_time, .is_standby = file_start_time < 9s}},
                              28s});
}

TEST(SuccessionTest, FileContinuesALiveFeedThatBeganWithItsFirstByte) {
  for (const Duration file_start_time : {2s, 10s}) {
    const SuccessionResult result = simulate_file_after_live_feed(-4s, file_start_time);
    expect_all_frames(result);
    expect_clean_end(result, 1);
  }
}

TEST(SuccessionTest, KnownIssueFileRepeatsALiveFeedThatWasJoinedLater) {
  EXPECT_EQ(sum_played_duration(simulate_file_after_live_feed(3s, 10s), 0), 6s + 12s);
  GTEST_SKIP() << "expected failure: the file plays from its start";
}

// The file has exactly the 9 s that the live publisher has committed.
TEST(SuccessionTest, CompleteRecordingOfAStoppedLiveFeedIsReplayed) {
  for (const Duration start_time : {10s, 20s, 60s}) {
    for (const bool is_standby : {false, true}) {
      const SuccessionResult result = simulate_succession(
          {{{.kill_time = 9500ms},
            {.kind = kFile, .start_time = start_time, .input_duration = 9s, .is_standby = is_standby}},
           start_time + 20s});
      EXPECT_EQ(sum_played_duration(result, 0), 9s + 9s) << result.log;
      expect_clean_end(result, 1);
    }
  }
}

TEST(SuccessionTest, RecordingIsReplayedBesideAnIdleLivePublisherAndContinuedByItsStandby) {
  const PublisherPlan file{.kind = kFile, .start_time = 20s, .input_duration = 9s};
  SuccessionPlan plan{{{.input_duration = 9s}, file, file}, 40s};
  plan.publishers[1].kill_time = 25500ms;
  plan.publishers[2].is_standby = true;
  const SuccessionResult result = simulate_succession(plan);
  EXPECT_EQ(sum_played_duration(result, 0), 9s + 9s) << result.log;
  expect_clean_end(result, 1);
}

// The file has 3 s more than the live publisher has committed.
TEST(SuccessionTest, LongerRecordingContinuesALiveFeedWithAWarningOnlySoonAfterItsEnd) {
  const SuccessionResult continuation = simulate_file_after_live_feed(-4s, 12s);
  EXPECT_EQ(sum_played_duration(continuation, 0), 12s) << continuation.log;
  EXPECT_THAT(continuation.log, HasSubstr("to replay the whole file"));
  for (const auto& [start_time, played_duration] : {std::pair(40s, 12s), {45s, 9s + 12s}}) {
    const SuccessionResult result =
        simulate_succession({{{.kill_time = 9500ms}, {.kind = kFile, .start_time = start_time}}, 65s});
    EXPECT_EQ(sum_played_duration(result, 0), played_duration) << result.log;
  }
}

TEST(SuccessionTest, KnownIssueLongerRecordingSoonAfterALiveFeedIsNotReplayedWhole) {
  const Duration played_duration = sum_played_duration(simulate_file_after_live_feed(-4s, 12s), 0);
  EXPECT_EQ(played_duration, 9s + 3s);
  GTEST_SKIP() << "expected failure: a replay omits the first 9 s of the file, as a takeover must";
}

TEST(SuccessionTest, FileThatAddsNothingOnlyEndsALiveStreamThatItHasFollowedOrThatItNames) {
  for (const auto& [start_time, broadcast_id] : {std::pair<Duration, BroadcastId>(2s, 0), {20s, 1}}) {
    const SuccessionResult result = simulate_succession(
        {{{.kill_time = 9500ms, .broadcast_id = broadcast_id},
          {.kind = kFile, .start_time = start_time, .input_duration = 9s, .broadcast_id = broadcast_id}},
         40s});
    expect_all_frames(result, 9s);
    expect_clean_end(result, 1);
  }
}

// The live stream has the feed from 3 to 20 s, and no end. The file ends with it or earlier.
TEST(SuccessionTest, FileThatEndsWithinAStoppedLiveStreamPlaysFromItsStart) {
  for (const Duration duration : {20s, 18s, 12s}) {
    SCOPED_TRACE(fmt::format("duration={}", duration / 1s));
    const SuccessionResult result =
        simulate_succession({{{.start_time = 3s, .shutdown_time = 24s, .input_duration = 20s},
                              {.kind = kFile, .start_time = 28s, .input_duration = duration}},
                             58s});
    EXPECT_EQ(sum_played_duration(result, 0), 17s + duration) << result.log;
    expect_clean_end(result, 2);
  }
}

// The first match has no end, so the second continues its timeline. Its publishers wait for their common feed.
TEST(SuccessionTest, TakeoverEarlyInASecondMatchOmitsNothing) {
  for (const InputKind kind : {kPipe, kNetwork}) {
    for (const Duration feed_start_time : {15s, 47s}) {
      for (const Duration kill_delay : {1500ms, 4200ms}) {
        const PublisherPlan feed{
            .kind = kind, .start_time = feed_start_time - 3s, .lag = feed_start_time, .encoder = 1};
        SuccessionPlan plan{{{.shutdown_time = 9s, .input_duration = 8s}, feed, feed}, feed_start_time + 18s};
        plan.publishers[1].kill_time = feed_start_time + kill_delay;
        plan.publishers[2].is_standby = true;
        const SuccessionResult result = simulate_succession(plan);
        EXPECT_EQ(sum_played_duration(result, 1), 12s) << result.log;
      }
    }
  }
}

TEST(SuccessionTest, SkipsAddUpToTheGapBeforeTheFirstKeyframeOfTheNextStream) {
  const SuccessionResult result =
      simulate_succession({.publishers = {{.kind = kFile, .start_time = 0s, .input_duration = 4s},
                                          {.start_time = 12400ms, .input_duration = 30s, .encoder = 1}},
                           .duration = 24s,
                           .keyframe_interval = 3s,
                           .viewer_outlives_stream = true});
  ASSERT_EQ(result.gaps.size(), 1U) << result.log;
  EXPECT_GT(result.gaps[0].min_duration, 1s);
  EXPECT_EQ(result.skipped_duration, result.gaps[0].min_duration) << result.log;
}

// The standby has just read its file unpaced, beyond the primary's last segment.
TEST(SuccessionTest, FileStandbyIsNotDueBeforeTheShortSegmentsOfItsPredecessor) {
  for (Duration start_time = 7s; start_time < 8s; start_time += 400ms) {
    for (const Duration kill_delay : {400ms, 560ms}) {
      const SuccessionResult result = simulate_succession(
          {{{.kind = kFile, .start_time = 0s, .kill_time = start_time + kill_delay, .segment_duration = 80ms},
            {.kind = kFile, .start_time = start_time, .is_standby = true}}});
      SCOPED_TRACE(fmt::format("start_time={} kill_delay={}", start_time / 1ms, kill_delay / 1ms));
      EXPECT_EQ(result.skipped_duration, 0s) << result.log;
      for (std::size_t index = 1; index < result.commits.size(); ++index) {
        const StreamTime previous_time = result.commits[index - 1].descriptor.ingest_time;
        EXPECT_GE(result.commits[index].descriptor.ingest_time - previous_time, -20ms) << "commit " << index;
      }
    }
  }
}

TEST(SuccessionTest, ShortSegmentsBeforeTheFirstKeyframeOfTheNextStreamAreSkips) {
  const PublisherPlan feed{.start_time = 12400ms, .input_duration = 30s, .encoder = 1, .segment_duration = 80ms};
  const SuccessionResult result =
      simulate_succession({.publishers = {{.kind = kFile, .start_time = 0s, .input_duration = 4s}, feed},
                           .duration = 24s,
                           .keyframe_interval = 3s,
                           .viewer_outlives_stream = true});
  ASSERT_EQ(result.gaps.size(), 1U) << result.log;
  EXPECT_GT(result.gaps[0].min_duration, 1s);
  EXPECT_LE(abs(result.skipped_duration - result.gaps[0].min_duration), 100ms) << result.log;
}

TEST(SuccessionTest, FallbackFileTakesOverFromALiveFeedWithoutDelay) {
  const SuccessionResult result =
      simulate_succession({{{.start_time = 3s, .kill_time = 9500ms},
                            {.kind = kFile, .start_time = 5s, .input_duration = 20s, .encoder = 1, .is_standby = true}},
                           30s});
  EXPECT_LE(result.skipped_duration, 700ms) << result.log;
}

TEST(SuccessionTest, OtherFileWithTheTimestampsOfALiveFeedPlaysFromItsStart) {
  const SuccessionResult result =
      simulate_succession({{{.start_time = 3s, .kill_time = 9500ms},
                            {.kind = kFile, .start_time = 10s, .input_duration = 20s, .encoder = 1}},
                           38s});
  EXPECT_EQ(sum_played_duration(result, 1), 20s) << result.log;
  expect_clean_end(result, 1);
}

TEST(SuccessionTest, LiveCopyContinuesAFileAtTheNextByteBehindAnUnknownGap) {
  const SuccessionResult result = simulate_succession(
      {{{.kind = kFile, .start_time = -400ms, .kill_time = 6500ms}, {.start_time = 0s, .is_standby = true}}});
  expect_all_frames(result);
  ASSERT_EQ(result.gaps.size(), 1) << result.log;
  EXPECT_EQ(result.gaps[0].max_duration, std::nullopt);
}

TEST(SuccessionTest, FileThatAnotherHasReplacedPlaysFromItsStart) {
  for (const Duration kill_time : {8s, 9s, 12s}) {
    const SuccessionResult result =
        simulate_succession({{{.kind = kFile, .start_time = 0s, .kill_time = 5800ms},
                              {.kind = kFile, .start_time = 6s, .kill_time = kill_time, .encoder = 1},
                              {.kind = kFile, .start_time = kill_time}},
                             32s});
    EXPECT_GT(sum_played_duration(result, 1), 0s);
    EXPECT_EQ(sum_played_duration(result, 0), 5s + 12s) << result.log;
    expect_clean_end(result, 1);
  }
}

TEST(SuccessionTest, FileIsPublishedAgainAfterItsStreamHasEnded) {
  for (const bool is_standby : {false, true}) {
    const SuccessionResult result =
        simulate_succession({{{.kind = kFile, .start_time = 0s, .input_duration = 3s},
                              {.kind = kFile, .start_time = 4s, .input_duration = 3s, .is_standby = is_standby}},
                             12s});
    EXPECT_EQ(result.commits.size(), 6);
    expect_clean_end(result, 2);
  }
}

TEST(SuccessionTest, FileOfAStandbyWaitsThroughAnOutageOfThePool) {
  const SuccessionResult result = simulate_succession(
      {.publishers = {{.kind = kFile, .start_time = 0s, .kill_time = 32s, .input_duration = 40s},
                      {.kind = kFile, .start_time = 200ms, .input_duration = 40s, .is_standby = true}},
       .duration = 40s,
       .outage_start_time = 6s,
       .outage_end_time = 26s});
  expect_exact_reports(result);
  EXPECT_THAT(result.log, testing::ContainsRegex("publisher 1: .* at the next byte"));
}

TEST(SuccessionTest, NewPublisherOnALaterFeedRepeatsNothing) {
  for (const Duration lag : {1200ms, 3000ms, 9000ms}) {
    expect_all_frames(simulate_succession({{{.kill_time = 10400ms}, {.start_time = 10600ms, .lag = lag}}, 17s + lag}));
  }
}

TEST(SuccessionTest, LaterCopyDoesNotDisplaceAStandbyThatHasTheNextByte) {
  for (const Duration start_time : {0ms, 10ms, 20ms, 30ms, 40ms}) {
    const SuccessionResult result = simulate_succession(
        {{{.kill_time = 8100ms}, {.is_standby = true}, {.start_time = start_time, .lag = 4600ms, .is_standby = true}},
         11s});
    EXPECT_EQ(sum_published_duration(result), 10s) << result.log;
  }
}

TEST(SuccessionTest, InputThatSharesNoCutYetContinuesAtTheNextByte) {
  for (const PublisherPlan& second :
       {PublisherPlan{.start_time = 3300ms}, PublisherPlan{.start_time = 6500ms, .lag = 3s}})
    expect_all_frames(simulate_succession({.publishers = {{.kill_time = 6300ms}, second}, .keyframe_interval = 10s}));
}

// All servers are killed at 6.5 s. The seeders return 0.5 s later, and a publisher at `start_time`.
SuccessionResult simulate_total_restart(InputKind kind, Duration start_time) {
  return simulate_succession({.publishers = {{.kind = kind, .start_time = -400ms, .kill_time = 6500ms},
                                             {.kind = kind, .start_time = start_time, .lag = 6s}},
                              .duration = 30s,
                              .outage_start_time = 6500ms,
                              .outage_end_time = 7s});
}

TEST(SuccessionTest, ViewersTellARestartedPoolWhereTheStreamHasStopped) {
  for (const InputKind kind : {kFile, kNetwork}) expect_exact_reports(simulate_total_restart(kind, 9s));
}

TEST(SuccessionTest, RestartOfAllServersAndViewersContinuesAFileFromItsCheckpoint) {
  const SuccessionResult result =
      simulate_succession({.publishers = {{.kind = kFile, .start_time = -400ms, .kill_time = 6500ms},
                                          {.kind = kFile, .start_time = 9s, .has_saved_epoch = true}},
                           .duration = 30s,
                           .outage_start_time = 6500ms,
                           .outage_end_time = 9s,
                           .viewer_start_time = 9s});
  EXPECT_EQ(sum_published_duration(result), 12s) << result.log;
  EXPECT_EQ(sum_played_duration(result, 0), 6s) << result.log;
  expect_clean_end(result, 1);
}

TEST(SuccessionTest, OldCheckpointContinuesOnlyANamedBroadcast) {
  for (const BroadcastId id : {0, 1}) {
    const SuccessionResult result = simulate_succession(
        {.publishers =
             {{.kind = kFile, .start_time = -400ms, .kill_time = 6500ms, .broadcast_id = id},
              {.kind = kFile, .start_time = 9s, .has_saved_epoch = true, .broadcast_id = id, .wall_clock_lead = 11min}},
         .duration = 30s,
         .outage_start_time = 6500ms,
         .outage_end_time = 9s,
         .viewer_start_time = 9s});
    EXPECT_EQ(sum_played_duration(result, 0), id == 0 ? 12s : 6s) << result.log;
  }
}

TEST(SuccessionTest, LogNamesTheReasonOfEachEpoch) {
  for (const auto& [primary, reason] : {std::pair(PublisherPlan{.kill_time = 5s}, EpochState::kReplacedSilentPublisher),
                                        {{.shutdown_time = 5s}, EpochState::kNamedSuccessor},
                                        {{.input_duration = 5s}, EpochState::kReplacedIdlePublisher}}) {
    const std::string log = simulate_succession({{primary, {.is_standby = true}}, 8s}).log;
    EXPECT_THAT(log, HasSubstr(describe_epoch_state(EpochState::kFirstPublisher)));
    EXPECT_THAT(log, HasSubstr(describe_epoch_state(reason)));
  }
}

TEST(SuccessionTest, RestartedRecorderTellsARestartedPoolWhereItsRecordingEnds) {
  SuccessionPlan plan{.publishers = {{.kind = kFile, .start_time = -400ms, .kill_time = 6500ms},
                                     {.kind = kFile, .start_time = 9s, .has_saved_epoch = true}},
                      .duration = 30s,
                      .outage_start_time = 6500ms,
                      .outage_end_time = 9s,
                      .viewer_start_time = 9s};
  const SuccessionResult new_audience = simulate_succession(plan);
  EXPECT_EQ(sum_played_duration(new_audience, 0), 6s);
  plan.recorded_commit = new_audience.commits.at(2);
  const SuccessionResult result = simulate_succession(plan);
  EXPECT_EQ(kFrameDuration * result.played_frames.at(0).frame.index, 3s) << result.log;
  EXPECT_EQ(sum_played_duration(result, 0), 9s);
  EXPECT_EQ(result.skipped_duration, 3s) << result.log;  // `watch` omits the recorded media from its events.
}

// The recorder has the first 3 s of a file's stream, and restarts with the seeders after its end.
SuccessionResult simulate_stale_recorder(Duration start_time, bool has_saved_epoch) {
  SuccessionPlan plan{.publishers = {{.kind = kFile, .start_time = -400ms},
                                     {.kind = kFile, .start_time = start_time, .has_saved_epoch = has_saved_epoch}},
                      .duration = 50s,
                      .outage_start_time = 20s,
                      .outage_end_time = 21s,
                      .viewer_start_time = 21s};
  plan.recorded_commit = simulate_succession(plan).commits.at(2);
  return simulate_succession(plan);
}

TEST(SuccessionTest, RecorderThatMissedTheEndDoesNotShortenTheNextStream) {
  for (const Duration start_time : {21s, 25s}) {
    const SuccessionResult result = simulate_stale_recorder(start_time, /*has_saved_epoch=*/true);
    EXPECT_EQ(sum_published_duration(result), 24s) << result.log;
    EXPECT_EQ(sum_played_duration(result, 0), 12s) << result.log;
  }
}

TEST(SuccessionTest, SeedersReplaceAStaleRecordersCommitWithTheSavedEnd) {
  const SuccessionResult result = simulate_stale_recorder(25s, /*has_saved_epoch=*/false);
  EXPECT_EQ(sum_played_duration(result, 0), 12s) << result.log;
}

// The second publisher must continue the file in the first history, and would have to begin it again in the second.
// The interrupted stream must continue at 3 s, and the one after an ended stream must begin at 0.
TEST(SuccessionTest, KnownIssueWithoutAnyStateAnEndedAndAnInterruptedStreamGiveTheSameCommits) {
  const auto list_later_commits = [](Duration kill_time) {
    SuccessionPlan plan{.publishers = {{.kind = kFile, .start_time = -400ms, .kill_time = kill_time},
                                       {.kind = kFile, .start_time = 25s}},
                        .duration = 40s,
                        .outage_start_time = 20s,
                        .outage_end_time = 21s,
                        .viewer_start_time = 21s,
                        .do_seeders_keep_state = false};
    plan.recorded_commit = simulate_succession(plan).commits.at(2);
    std::vector<Commit> commits = simulate_succession(plan).commits;
    std::erase_if(commits,
                  [&](const Commit& each) { return each.descriptor.epoch == plan.recorded_commit->descriptor.epoch; });
    return commits;
  };
  const std::vector<Commit> commits = list_later_commits(6500ms);
  EXPECT_EQ(commits.size(), 9);
  EXPECT_EQ(commits, list_later_commits(kNoTime));
  GTEST_SKIP() << "expected failure: the stream that follows an ended one lacks the first 3 s of its file";
}

TEST(SuccessionTest, FeedThatWaitsForItsComparisonWithARestartedPoolLosesNothing) {
  for (const Duration duration : {5s, 6s, 24s}) {
    const SuccessionResult result = simulate_succession(
        {.publishers =
             {{.kill_time = 6500ms},
              {.kind = kPipe, .start_time = 9500ms, .lag = 10500ms, .input_duration = duration, .encoder = 1}},
         .duration = 40s,
         .outage_start_time = 6500ms,
         .outage_end_time = 7s});
    EXPECT_EQ(sum_played_duration(result, 1), duration) << result.log;
    expect_clean_end(result, 1);
    EXPECT_LT(result.exits.at(1).time, 36s) << "the wait must not remain as delay";
  }
}

// All servers restart 8.5 s into a stream. Encoder 1 starts `feed_delay` after the new publisher.
SuccessionResult simulate_new_feed_after_restart(InputKind kind, Duration feed_delay, Duration viewer_start_time) {
  const PublisherPlan feed{
      .kind = kind, .start_time = 10500ms, .lag = 10500ms + feed_delay, .input_duration = 24s, .encoder = 1};
  return simulate_succession({.publishers = {{.kill_time = 8500ms}, feed},
                              .duration = 45s,
                              .outage_start_time = 8500ms,
                              .outage_end_time = 9s,
                              .viewer_start_time = viewer_start_time});
}

// A viewer that starts at 6 s lacks the digests of the first stream's start.
TEST(SuccessionTest, NewFeedAfterARestartOfAllServersIsCompleteForEarlyAndLateViewers) {
  for (const InputKind kind : {kPipe, kNetwork}) {
    for (const Duration feed_delay : {100ms, 1500ms}) {
      for (const Duration viewer_start_time : {-5s, 6s}) {
        SCOPED_TRACE(fmt::format("kind={} feed_delay={} viewer_start_time={}", static_cast<int>(kind), feed_delay / 1ms,
                                 viewer_start_time / 1s));
        const SuccessionResult result = simulate_new_feed_after_restart(kind, feed_delay, viewer_start_time);
        EXPECT_EQ(sum_played_duration(result, 1), 24s) << result.log;
      }
    }
  }
}

// The timestamps of the new feed are 29 s behind the stream's, so they need no comparison.
TEST(SuccessionTest, PipeThatStartsLongBeforeRestartedSeedersKeepsItsDeadlines) {
  const PublisherPlan feed{.kind = kPipe, .start_time = 29s, .lag = 29s, .input_duration = 20s, .encoder = 1};
  const SuccessionResult result = simulate_succession({.publishers = {{.kill_time = 26s, .input_duration = 30s}, feed},
                                                       .duration = 58s,
                                                       .outage_start_time = 26s,
                                                       .outage_end_time = 38s});
  EXPECT_GE(sum_played_duration(result, 1), 9s) << result.log;
  for (const auto& [frame, skipped_duration, time] : result.played_frames) {
    if (frame.encoder != 1) continue;
    ASSERT_LE(time, feed.lag + kFrameDuration * frame.index + 4100ms) << result.log;
  }
}

TEST(SuccessionTest, KnownIssueNewFeedAfterARestartOfAllServersPlaysLate) {
  const SuccessionResult result = simulate_new_feed_after_restart(kPipe, 1500ms, -5s);
  const auto first = std::ranges::find(result.played_frames, 1, [](const auto& each) { return each.frame.encoder; });
  ASSERT_NE(first, result.played_frames.end());
  EXPECT_GT(first->time - 12s, 4s);
  EXPECT_LT(first->time - 12s, 8s + 4s) << "the first stream's duration and the live delay";
  const auto& last = result.played_frames.back();
  EXPECT_LE(last.time - 12s - kFrameDuration * last.frame.index, 4s);
  GTEST_SKIP() << "expected failure: the new feed's start plays after its deadline";
}

// After a restart of all servers, two publishers get a new feed. The active one is killed before it has caught up.
TEST(SuccessionTest, StandbyContinuesANewFeedAfterARestartOfAllServers) {
  for (const auto& [duration, kill_time] : {std::pair(10s, 15500ms), {10s, 23500ms}, {24s, 23500ms}}) {
    const PublisherPlan feed{
        .kind = kPipe, .start_time = 10500ms, .lag = 11500ms, .input_duration = duration, .encoder = 1};
    SuccessionPlan plan{.publishers = {{.kill_time = 8500ms}, feed, feed},
                        .duration = 45s,
                        .outage_start_time = 8500ms,
                        .outage_end_time = 9s};
    plan.publishers[1].kill_time = kill_time;
    plan.publishers[2].is_standby = true;
    const SuccessionResult result = simulate_succession(plan);
    EXPECT_EQ(sum_played_duration(result, 1), duration) << result.log;
    expect_clean_end(result, 1);
  }
}

TEST(SuccessionTest, InputThatIsPastItsDeadlineCausesNoTakeover) {
  const SuccessionResult result =
      simulate_succession({.publishers = {{.input_duration = 12600ms}, {.input_duration = 12600ms, .is_standby = true}},
                           .duration = 30s,
                           .outage_start_time = 11500ms,
                           .outage_end_time = 17500ms,
                           .is_outage_pause = true});
  EXPECT_THAT(result.log, testing::Not(HasSubstr("taking over")));
}

TEST(SuccessionTest, StandbyPublishesTheRestOfAnEarlierFeedLongAfterItsEnd) {
  for (const InputKind kind : {kNetwork, kPipe}) {
    for (const Duration lag : {4s, 5s, 6s}) {
      SCOPED_TRACE(fmt::format("kind={} lag={}", static_cast<int>(kind), lag / 1ms));
      const PublisherPlan standby{.kind = kind, .start_time = lag + 500ms, .is_standby = true};
      const SuccessionResult result = simulate_succession({{{.lag = lag, .kill_time = lag + 10'500ms}, standby}, 32s});
      expect_all_frames(result);
      if (kind == kPipe) expect_clean_end(result, 1);
    }
  }
}

TEST(SuccessionTest, StandbyWithAnEarlierFeedAndNoCommonSegmentDiscardsNothing) {
  for (const InputKind kind : {kNetwork, kPipe}) {
    const SuccessionResult result =
        simulate_succession({{{.lag = 7s, .kill_time = 14'500ms},
                              {.kind = kind, .start_time = 8s, .input_duration = 20s, .is_standby = true}},
                             36s});
    expect_exact_reports(result);
    EXPECT_EQ(sum_played_duration(result, 0), 19s) << result.log;
  }
}

TEST(SuccessionTest, StandbyWhosePipeEndsAheadOfTheStreamStaysUntilItsEnd) {
  for (const Duration kill_time : {23'500ms, 25'500ms}) {
    const SuccessionResult result =
        simulate_succession({{{.kind = kPipe, .lag = 11s, .kill_time = kill_time, .input_duration = 16s},
                              {.kind = kPipe, .start_time = 12s, .input_duration = 16s, .is_standby = true}},
                             36s});
    expect_all_frames(result, 16s);
    expect_clean_end(result, 1);
  }
}

TEST(SuccessionTest, StandbyWithAnEarlierFeedLeavesTheLastSegmentToTheActivePublisher) {
  for (const InputKind kind : {kNetwork, kPipe}) {
    for (const Duration lag : {2000ms, 2200ms, 2400ms, 2600ms, 5000ms}) {
      SCOPED_TRACE(fmt::format("kind={} lag={}", static_cast<int>(kind), lag / 1ms));
      const PublisherPlan standby{.kind = kind, .start_time = 6s, .input_duration = 12200ms, .is_standby = true};
      expect_all_frames(simulate_succession({{{.lag = lag, .input_duration = 12200ms}, standby}, 25s}), 12200ms);
    }
  }
}

TEST(SuccessionTest, ImmediateRestartOfAllServersContinuesAFile) {
  for (const Duration restart_time : {6600ms, 7000ms, 8000ms, 12'000ms, 20'300ms, 41'100ms}) {
    SCOPED_TRACE(fmt::format("restart_time={}", restart_time / 1ms));
    const SuccessionResult result =
        simulate_succession({.publishers = {{.kind = kFile, .start_time = -400ms, .kill_time = 6500ms},
                                            {.kind = kFile, .start_time = restart_time, .has_saved_epoch = true}},
                             .duration = restart_time + 18s,
                             .outage_start_time = 6500ms,
                             .outage_end_time = restart_time});
    expect_exact_reports(result);
    expect_clean_end(result, 1);
  }
}

TEST(SuccessionTest, StandbyLetsAPrimaryStartThatWaitsForViewers) {
  for (const InputKind kind : {kFile, kPipe, kNetwork}) {
    for (const auto& [start_time, has_saved_epoch] : {std::pair(-1500ms, true), {0ms, false}, {0ms, true}}) {
      SCOPED_TRACE(fmt::format("kind={} start_time={} has_saved_epoch={}", static_cast<int>(kind), start_time / 1ms,
                               has_saved_epoch));
      const SuccessionResult result =
          simulate_succession({.publishers = {{.kill_time = -3s},
                                              {.kind = kFile, .start_time = 0s, .has_saved_epoch = true},
                                              {.kind = kind,
                                               .start_time = start_time,
                                               .encoder = 1,
                                               .is_standby = true,
                                               .has_saved_epoch = has_saved_epoch}},
                               .outage_start_time = -3s,
                               .outage_end_time = -2s});
      expect_whole_source(result);
      EXPECT_EQ(sum_played_duration(result, 0), 12s);
    }
  }
}

TEST(SuccessionTest, StandbyLetsThePrimaryStartTheNextStreamOfAPool) {
  for (const Duration kill_time : {kNoTime, Duration{-1500ms}}) {
    const SuccessionResult result = simulate_succession(
        {{{.kind = kFile, .kill_time = kill_time, .input_duration = 4s, .encoder = 2},
          {.kind = kFile, .start_time = 3s},
          {.kind = kFile, .start_time = 2s, .input_duration = 8s, .encoder = 1, .is_standby = true}}});
    EXPECT_THAT(result.log, HasSubstr("publisher 1: publishing"));
    EXPECT_THAT(result.log, testing::Not(HasSubstr("taking over")));
  }
}

// `plan` has the earlier publisher. A standby on encoder 1 starts at `start_time`, and a primary on a file 1 s later.
void expect_primary_starts_next_stream(SuccessionPlan plan, Duration start_time) {
  plan.duration = start_time + 19s;
  plan.viewer_outlives_stream = true;
  plan.publishers.push_back({.kind = kFile, .start_time = start_time + 1s});
  plan.publishers.push_back({.start_time = start_time, .lag = start_time, .encoder = 1, .is_standby = true});
  for (const InputKind kind : {kPipe, kNetwork}) {
    SCOPED_TRACE(fmt::format("kind={} start_time={}", static_cast<int>(kind), start_time / 1ms));
    plan.publishers.back().kind = kind;
    const SuccessionResult result = simulate_succession(plan);
    EXPECT_EQ(sum_played_duration(result, 0), 12s) << result.log;
    EXPECT_EQ(sum_played_duration(result, 1), 0s) << result.log;
  }
}

TEST(SuccessionTest, LiveStandbyLetsThePrimaryStartAfterAStreamWithoutAnEndMarker) {
  for (const Duration start_time : {6s, 13s, 19s})
    expect_primary_starts_next_stream({{{.shutdown_time = 4s, .encoder = 2}}}, start_time);
}

TEST(SuccessionTest, LiveStandbyLetsThePrimaryStartIfNoSeederCanDateACommit) {
  expect_primary_starts_next_stream({{{.shutdown_time = 4s, .input_duration = 0s}}}, 19s);
  expect_primary_starts_next_stream(
      {.publishers = {{.shutdown_time = 4s, .encoder = 2}}, .outage_start_time = 10s, .outage_end_time = 11s}, 19s);
}

// The seeders still report the earlier publisher as active.
TEST(SuccessionTest, StandbyLetsThePrimaryStartRightAfterTheExitOfAnotherPublisher) {
  for (const PublisherPlan& earlier : {PublisherPlan{.kind = kPipe, .input_duration = 4s, .encoder = 2},
                                       PublisherPlan{.shutdown_time = 3500ms, .encoder = 2}}) {
    const Duration exit_time = simulate_succession({{earlier}, 6s}).exits.at(0).time;
    for (const Duration delay : {0ms, 100ms, 200ms}) expect_primary_starts_next_stream({{earlier}}, exit_time + delay);
  }
}

TEST(SuccessionTest, PublisherThatStartsJustBeforeTheEndPublishesOnlyAnotherFile) {
  for (const Duration start_time : {5400ms, 5600ms, 5900ms}) {
    for (const std::uint32_t encoder : {0, 1}) {
      SCOPED_TRACE(fmt::format("start_time={} encoder={}", start_time / 1ms, encoder));
      const SuccessionResult result =
          simulate_succession({{{.kind = kFile, .start_time = 0s, .input_duration = 6s},
                                {.kind = kFile, .start_time = start_time, .input_duration = 6s, .encoder = encoder}}});
      EXPECT_EQ(result.commits.size(), 6 + 6 * encoder) << result.log;
      expect_clean_end(result, 2);
    }
  }
}

TEST(SuccessionTest, PipeThatStartsJustBeforeTheEndRepeatsNothing) {
  for (const Duration start_time : {5020ms, 5400ms}) {
    for (const Duration duration : {6s, 9s}) {
      SCOPED_TRACE(fmt::format("start_time={} duration={}", start_time / 1ms, duration / 1ms));
      const SuccessionResult result =
          simulate_succession({{{.kind = kPipe, .input_duration = 6s},
                                {.kind = kPipe, .start_time = start_time, .input_duration = duration}}});
      EXPECT_EQ(sum_published_duration(result), duration) << result.log;
      expect_clean_end(result, 2);
    }
  }
}

TEST(SuccessionTest, NextStreamIsNoErrorOfAStandbyThatHasSeenTheEnd) {
  const SuccessionResult result =
      simulate_succession({{{.kind = kFile, .start_time = -400ms, .input_duration = 8s},
                            {.kind = kFile,
                             .start_time = 20ms,
                             .disconnect_time = 4770ms,
                             .reconnect_time = 12'220ms,
                             .input_duration = 8s,
                             .is_standby = true},
                            {.kind = kFile, .start_time = 11'670ms, .input_duration = 4s, .encoder = 1}}});
  expect_clean_end(result, 3);
}

// At its return, the seeders no longer have the segments that it has read.
TEST(SuccessionTest, PublisherThatMissesAllCommitsOfItsFileRepeatsNothing) {
  for (const std::size_t index : {0, 1}) {
    SuccessionPlan plan{{{.kind = kFile, .start_time = -400ms, .input_duration = 40s},
                         {.kind = kFile, .start_time = -400ms, .input_duration = 40s, .is_standby = true}},
                        52s};
    plan.publishers[index].disconnect_time = 600ms;
    plan.publishers[index].reconnect_time = 45s;
    const SuccessionResult result = simulate_succession(plan);
    EXPECT_EQ(sum_published_duration(result), 40s) << result.log;
    expect_clean_end(result, 2);
  }
}

// Two publishers have one file, and one is cut off until the second stream runs, has ended, or the third has.
TEST(SuccessionTest, PublisherThatMissesTheEndOfItsFileRepeatsNothing) {
  for (const Duration reconnect_time : {17s, 21s, 30s}) {
    for (const std::size_t index : {0, 1}) {
      SCOPED_TRACE(fmt::format("reconnect_time={} index={}", reconnect_time / 1ms, index));
      SuccessionPlan plan{{{.kind = kFile, .start_time = -400ms},
                           {.kind = kFile, .start_time = 0s, .is_standby = true},
                           {.kind = kFile, .start_time = 14s, .input_duration = 4s, .encoder = 1},
                           {.kind = kFile, .start_time = 24s, .input_duration = 2s, .encoder = 2}},
                          42s};
      plan.publishers[index].disconnect_time = 3500ms;
      plan.publishers[index].reconnect_time = reconnect_time;
      const SuccessionResult result = simulate_succession(plan);
      EXPECT_EQ(sum_published_duration(result), 12s + 4s + 2s) << result.log;
      expect_clean_end(result, 4);
    }
  }
}

TEST(SuccessionTest, RestartedStandbyContinuesItsFileWithoutWaitingForAPrimary) {
  const SuccessionResult result = simulate_succession({{{.kind = kFile, .start_time = -400ms, .kill_time = 6800ms},
                                                        {.kind = kFile, .start_time = 7500ms, .is_standby = true}}});
  expect_whole_source(result);
  expect_clean_end(result, 1);
}

// The longest time from ingest to playback of a frame at or after `position`, for a feed without lag.
Duration compute_max_playback_delay(const SuccessionResult& result, Duration position = 0s) {
  Duration max_delay{};
  for (const auto& [frame, skipped_duration, time] : result.played_frames) {
    const Duration ingest_time = kFrameDuration * frame.index;
    if (ingest_time >= position) max_delay = std::max(max_delay, time - ingest_time);
  }
  return max_delay;
}

TEST(SuccessionTest, WaitForAnAbsentPrimaryCostsAFileNoSegmentAtAShortLiveDelay) {
  const SuccessionResult result = simulate_succession(
      {.publishers = {{.kind = kFile, .start_time = 0s, .is_standby = true}}, .viewer_live_delay = 2s});
  expect_whole_source(result);
  EXPECT_LE(compute_max_playback_delay(result), 3300ms);
}

// The wait of 2 s leaves no time for the first segment at a live delay of 2 s.
TEST(SuccessionTest, WaitForAnAbsentPrimaryMovesNoDeadlineOfALiveFeed) {
  for (const InputKind kind : {kPipe, kNetwork}) {
    for (const auto& [live_delay, expired_duration] : {std::pair(2s, 1s), {3s, 0s}, {4s, 0s}}) {
      SCOPED_TRACE(fmt::format("kind={} live_delay={}", static_cast<int>(kind), live_delay / 1s));
      const SuccessionResult result = simulate_succession(
          {.publishers = {{.kind = kind, .start_time = 0s, .is_standby = true}}, .viewer_live_delay = live_delay});
      expect_exact_reports(result);
      EXPECT_EQ(sum_played_duration(result, 0), 12s - expired_duration) << result.log;
      EXPECT_LE(compute_max_playback_delay(result), live_delay);
    }
  }
}

TEST(SuccessionTest, WaitForAnAbsentPrimaryDoesNotDelayAFeedWhoseStartHasExpired) {
  const SuccessionResult result = simulate_succession(
      {.publishers = {{.start_time = -1s, .is_standby = true}}, .outage_start_time = -4s, .outage_end_time = 6500ms});
  EXPECT_GE(sum_played_duration(result, 0), 5s);
  EXPECT_LE(compute_max_playback_delay(result), 4s);
}

TEST(SuccessionTest, StandbyPublishesAllUnexpiredInputThatWaitedForAFailedPrimary) {
  for (const InputKind kind : {kPipe, kNetwork}) {
    for (const auto& [kill_time, expired_duration] :
         {std::pair(2000ms, 0s), {3000ms, 1s}, {3500ms, 1s}, {4000ms, 2s}, {4400ms, 2s}}) {
      SCOPED_TRACE(fmt::format("kind={} kill_time={}", static_cast<int>(kind), kill_time / 1ms));
      const PublisherPlan primary{.kind = kFile, .start_time = 1500ms, .kill_time = kill_time, .has_saved_epoch = true};
      const SuccessionResult result = simulate_succession(
          {.publishers = {{.kill_time = -3s}, primary, {.kind = kind, .start_time = 0s, .is_standby = true}},
           .outage_start_time = -3s,
           .outage_end_time = -2s});
      EXPECT_EQ(sum_played_duration(result, 0), 12s - expired_duration) << result.log;
      EXPECT_EQ(result.skipped_duration, expired_duration) << result.log;
      EXPECT_LE(compute_max_playback_delay(result), 4s);
    }
  }
}

// The primary begins its epoch before it hears that the standby has ended its wait.
TEST(SuccessionTest, SimultaneousFirstEpochsPlayEachFrameOnce) {
  for (const InputKind kind : {kFile, kPipe}) {
    for (const Duration link_delay : {50ms, 140ms}) {
      for (Duration start_time = 1200ms; start_time < 1900ms; start_time += 30ms) {
        SCOPED_TRACE(fmt::format("kind={} link_delay={} start_time={}", static_cast<int>(kind), link_delay / 1ms,
                                 start_time / 1ms));
        const PublisherPlan primary{.kind = kind,
                                    .start_time = start_time,
                                    .lag = start_time + 300ms,
                                    .input_duration = 6s,
                                    .link_delay = link_delay};
        const SuccessionResult result = simulate_succession(
            {{primary, {.kind = kind, .start_time = 0s, .input_duration = 6s, .is_standby = true}}, 15s});
        expect_all_frames(result, 6s);
        expect_clean_end(result, 2);
      }
    }
  }
}

TEST(SuccessionTest, PrimaryThatBeginsTogetherWithAFallbackPublishesAllOfItsInput) {
  for (const InputKind kind : {kFile, kPipe}) {
    for (Duration start_time = 1410ms; start_time < 1550ms; start_time += 60ms) {
      SCOPED_TRACE(fmt::format("kind={} start_time={}", static_cast<int>(kind), start_time / 1ms));
      const PublisherPlan primary{
          .kind = kind, .start_time = start_time, .lag = start_time + 300ms, .input_duration = 6s, .link_delay = 140ms};
      const SuccessionResult result = simulate_succession(
          {{primary, {.kind = kind, .start_time = 0s, .input_duration = 6s, .encoder = 1, .is_standby = true}}, 15s});
      EXPECT_EQ(sum_played_duration(result, 0), 6s) << result.log;
    }
  }
}

TEST(SuccessionTest, StandbyWhoseInputHasEndedEarlierDoesNotEndTheStream) {
  for (const InputKind kind : {kFile, kPipe}) {
    for (const std::uint32_t encoder : {0, 1}) {
      const SuccessionResult result = simulate_succession(
          {{{.kill_time = 6500ms},
            {.kind = kind, .start_time = 0s, .input_duration = 5s, .encoder = encoder, .is_standby = true},
            {.start_time = 7500ms}}});
      EXPECT_FALSE(result.has_viewer_finished) << result.log;
      EXPECT_EQ(result.exits.at(1).error, "");
    }
  }
}

TEST(SuccessionTest, StandbyLeavesANewPrimaryTheTimeToOpenItsInput) {
  const SuccessionResult result = simulate_succession(
      {{{.start_time = 0s, .lag = 500ms}, {.start_time = -1s, .lag = -1s, .encoder = 1, .is_standby = true}}});
  expect_whole_source(result);
  EXPECT_EQ(sum_played_duration(result, 0), 12s);
}

// The publisher begins the file again before any viewer has informed the seeders, but under the same run.
TEST(SuccessionTest, ImmediateRestartOfAllServersWithoutStatePlaysAFileOnce) {
  const SuccessionResult result = simulate_total_restart(kFile, 7s);
  expect_exact_reports(result);
  EXPECT_EQ(sum_played_duration(result, 0) + result.skipped_duration, 12s) << result.log;
}

TEST(SuccessionTest, ImmediateRestartOfAllServersRepeatsNothingOfALaterLiveCopy) {
  for (const bool has_state : {false, true}) {
    SCOPED_TRACE(fmt::format("has_state={}", has_state));
    const SuccessionResult result = simulate_succession(
        {.publishers = {{.kill_time = 6500ms}, {.start_time = 7s, .lag = 6s, .has_saved_epoch = has_state}},
         .duration = 30s,
         .outage_start_time = 6500ms,
         .outage_end_time = 7s});
    expect_exact_reports(result);
    EXPECT_EQ(sum_played_duration(result, 0) + result.skipped_duration, 12s) << result.log;
  }
}

TEST(SuccessionTest, BroadcastIdDecidesWhetherARestartContinuesAFile) {
  for (const BroadcastId id : {0, 1, 2}) {
    const SuccessionResult result =
        simulate_succession({{{.kind = kFile, .start_time = -400ms, .kill_time = 6500ms, .broadcast_id = 1},
                              {.kind = kFile, .start_time = 7s, .broadcast_id = id}},
                             25s});
    EXPECT_EQ(sum_published_duration(result), id == 2 ? 6s + 12s : 12s) << result.log;
    EXPECT_EQ(result.commits.back().broadcast_id, std::max<BroadcastId>(id, 1));
    EXPECT_EQ(result.exits.at(1).error, "");
  }
}

TEST(SuccessionTest, NamedBroadcastThatHasEndedIsNotPublishedAgain) {
  const PublisherPlan file{.kind = kFile, .input_duration = 3s, .broadcast_id = 1};
  SuccessionPlan plan{{file, file}};
  plan.publishers[1].start_time = 8s;
  const SuccessionResult result = simulate_succession(plan);
  EXPECT_EQ(sum_published_duration(result), 3s) << result.log;
  expect_clean_end(result, 2);
}

TEST(SuccessionTest, GapBeforeAFeedWithAnotherLagIsMeasuredByTimestamps) {
  for (const Duration lag : {0s, 6s}) {
    const SuccessionResult result =
        simulate_succession({{{.lag = 3s, .kill_time = 6400ms}, {.start_time = 7s + lag, .lag = lag}}, 23s});
    expect_exact_reports(result);
    EXPECT_EQ(result.skipped_duration, 4s);
  }
}

// Only the digests of bytes that `successor` lacks show whether `predecessor` has had the same encoder.
void expect_same_observations(PublisherPlan predecessor, const PublisherPlan& successor, std::size_t commit_count) {
  const auto collect_commits = [&](std::uint32_t first_encoder) {
    predecessor.encoder = first_encoder;
    const SuccessionResult result = simulate_succession({{predecessor, successor}, 14s});
    EXPECT_EQ(result.played_frames.at(0).frame.encoder, first_encoder);
    std::vector<Commit> commits;
    for (Commit commit : result.commits) {
      if (commit.descriptor.epoch != result.commits[0].descriptor.epoch) break;
      EXPECT_LT(commit.get_end_position(), successor.start_time - successor.lag);
      commit.digest = commit.previous_digest = commit.head_digest = 0;
      commit.signature = {};
      commits.push_back(commit);
    }
    return commits;
  };
  const std::vector<Commit> commits = collect_commits(0);
  EXPECT_EQ(commits.size(), commit_count);
  EXPECT_EQ(commits, collect_commits(1));
}

// The successor has encoder 1 in both histories. If its predecessor had a later copy of that, 4 s are missing. If it
// had another encoder that started 3 s later, 1 s is.
TEST(SuccessionTest, EarlierCopyAndEncoderWithCloseTimestampsGiveTheSameObservations) {
  expect_same_observations({.lag = 3s, .kill_time = 6400ms}, {.start_time = 7s, .encoder = 1}, 3);
}

// A copy that lags by 5 s lacks 1 s. After another encoder, this one has started at 5 s, and 6 s are missing.
TEST(SuccessionTest, CopyThatLagsByTheWholeStreamAndRestartedEncoderGiveTheSameObservations) {
  expect_same_observations({.kill_time = 2500ms}, {.start_time = 8s, .lag = 5s, .encoder = 1}, 2);
}

// The publishers of `plan` receive one UDP flow, as with a restart at the same port or a multicast group.
SuccessionResult simulate_common_flow(SuccessionPlan plan) {
  for (PublisherPlan& publisher : plan.publishers) publisher.flow = "192.0.2.1:40000 to 239.1.1.1:5000";
  return simulate_succession(plan);
}

// Without a common flow, the successor of `plan` has the same input if its copy is `lead` early on a loop of
// `loop_duration`. The bounds must then cover `missing_duration` too.
void expect_loop_gives_same_commits(SuccessionPlan plan, Duration lead, Duration loop_duration,
                                    Duration missing_duration, Duration max_width) {
  const SuccessionResult result = simulate_succession(plan);
  expect_bounded_gap(result, missing_duration, max_width);
  const Duration predecessor_lag = plan.publishers[0].lag;
  plan.publishers[1].lag = predecessor_lag - lead;
  plan.publishers[1].input_duration = 60s;
  for (PublisherPlan& publisher : plan.publishers) publisher.loop_duration = loop_duration;
  const std::vector<Commit> commits = simulate_succession(plan).commits;
  const auto is_successor = [&](const Commit& each) { return each.descriptor.epoch != commits[0].descriptor.epoch; };
  const auto end = std::ranges::find_if(commits, is_successor);
  ASSERT_NE(end, commits.end());
  EXPECT_TRUE(std::equal(commits.begin(), end + 1, result.commits.begin()));
}

TEST(SuccessionTest, BoundsCoverAnEarlierCopyAndAnEncoderWithCloseTimestamps) {
  const SuccessionPlan plan{{{.lag = 3s, .kill_time = 6400ms}, {.start_time = 7s, .encoder = 1}}, 23s};
  for (const Duration missing_duration : {1s, 4s}) {
    expect_bounded_gap(simulate_common_flow(plan), missing_duration, 3800ms);
    expect_bounded_gap(simulate_succession(plan), missing_duration, 13'800ms);
  }
  expect_loop_gives_same_commits(plan, 12s, 9s, 13s, 13'800ms);
}

TEST(SuccessionTest, BoundsCoverACopyThatLagsByTheWholeStreamAndARestartedEncoder) {
  const SuccessionPlan plan{{{.kill_time = 2500ms}, {.start_time = 8s, .lag = 5s}}, 16s};
  for (const Duration missing_duration : {1s, 6s}) {
    expect_bounded_gap(simulate_common_flow(plan), missing_duration, 5800ms);
    expect_bounded_gap(simulate_succession(plan), missing_duration, 18'800ms);
  }
  expect_loop_gives_same_commits(plan, 12s, 17s, 18s, 18'800ms);
}

// The second publisher gets the bytes and times of a copy that lags by 11 s, and omits the 8 s that match.
TEST(SuccessionTest, OmissionOfAClipThatIsSentAgainWithinTheLagOfACopyIsReported) {
  const SuccessionPlan plan{{{.shutdown_time = 9s, .input_duration = 8s}, {.start_time = 10s, .lag = 11s}}, 30s};
  for (const auto& [result, max_width] :
       {std::pair(simulate_common_flow(plan), 11'800ms), {simulate_succession(plan), 23'800ms}}) {
    expect_all_frames(result);
    for (const Duration missing_duration : {0s, 11s}) expect_bounded_gap(result, missing_duration, max_width);
  }
  SuccessionPlan prompt_plan = plan;
  prompt_plan.publishers[1].start_time = 11s;
  expect_loop_gives_same_commits(prompt_plan, 12s, 23s, 23s, 23'800ms);
}

TEST(SuccessionTest, WarmStandbyProvesItsContinuationAtAnyLagAndWallClock) {
  for (const Duration lag : {-12'000ms, -2000ms, 0ms, 300ms, 3000ms, 12'000ms}) {
    for (const Duration clock_lead : {0h, 1h, -1h}) {
      SCOPED_TRACE(fmt::format("lag={} clock_lead={}", lag / 1ms, clock_lead / 1s));
      const Duration primary_lag = std::max<Duration>(-lag, 0s);
      const SuccessionResult result = simulate_succession(
          {{{.lag = primary_lag, .kill_time = primary_lag + 40'500ms, .input_duration = 56s},
            {.lag = primary_lag + lag, .input_duration = 56s, .is_standby = true, .wall_clock_lead = clock_lead}},
           74s});
      expect_whole_source(result, 56s);
      EXPECT_THAT(result.gaps, testing::IsEmpty()) << result.log;
      EXPECT_EQ(result.commits.back().run, result.commits.front().run) << result.log;
    }
  }
}

TEST(SuccessionTest, EncoderThatRestartsAtTheSameTimestampsLosesNothing) {
  for (const Duration time : {1400ms, 5400ms}) {
    const SuccessionResult result =
        simulate_succession({{{.kill_time = time}, {.start_time = time, .lag = time + 1s, .encoder = 1}}, 23s});
    EXPECT_EQ(sum_played_duration(result, 1), 12s) << result.log;
  }
}

TEST(SuccessionTest, ClipThatIsSentAgainBeyondTheLagOfACopyIsPublished) {
  const SuccessionResult result = simulate_succession(
      {{{.shutdown_time = 9s, .input_duration = 8s}, {.start_time = 10s, .lag = 13s, .input_duration = 8s}}, 26s});
  EXPECT_EQ(sum_played_duration(result, 0), 16s) << result.log;
}

// The second publisher is a standby, or starts after the failure.
TEST(SuccessionTest, CopyThatIsUpTo40SecondsLateRepeatsNothing) {
  for (const Duration lag : {14s, 20s, 35s, 40s}) {
    for (const Duration start_time : {-4000ms, 50'700ms}) {
      for (const Duration keyframe_interval : {1s, 4s}) {
        SCOPED_TRACE(fmt::format("lag={} start_time={} keyframe_interval={}", lag / 1s, start_time / 1ms,
                                 keyframe_interval / 1s));
        const SuccessionResult result = simulate_succession(
            {.publishers = {{.kill_time = 50'500ms, .input_duration = 56s},
                            {.start_time = start_time, .lag = lag, .input_duration = 56s, .is_standby = true}},
             .duration = 62s + lag,
             .keyframe_interval = keyframe_interval});
        expect_all_frames(result, 56s);
        expect_bounded_gap(result, 0s, lag + kUnknownLag.max + kFrameDuration);
      }
    }
  }
}

TEST(SuccessionTest, RestartedEncoderWithTheSameIntroLosesNoNewMedia) {
  for (const Duration time : {17'500ms, 24'500ms}) {
    for (const Duration intro_duration : {2s, 8s}) {
      const SuccessionResult result = simulate_succession({{{.kill_time = time, .input_duration = 30s},
                                                            {.start_time = time,
                                                             .lag = time + 1s,
                                                             .input_duration = 30s,
                                                             .encoder = 1,
                                                             .intro_duration = intro_duration}},
                                                           time + 40s});
      EXPECT_EQ(sum_played_duration(result, 1), 30s - intro_duration) << result.log;
    }
  }
}

TEST(SuccessionTest, VeryLateCopyReturnsTheStreamToAPrimaryThatRecovers) {
  const SuccessionResult result =
      simulate_succession({{{.disconnect_time = 30'500ms, .reconnect_time = 31'500ms, .input_duration = 40s},
                            {.lag = 25s, .input_duration = 40s, .is_standby = true}},
                           45s});
  EXPECT_THAT(result.log, HasSubstr("publisher 1: taking over"));
  expect_whole_source(result, 40s);
}

// Only a copy that is 30 to 42 s late has yet to reach the seeders' oldest commit.
TEST(SuccessionTest, OtherEncoderLosesOnlyWhatExpiresInTheComparisonWithAVeryLateCopy) {
  for (const auto& [lag, expired_duration] : {std::pair(14s, 0s), {35s, 2s}, {40s, 7s}, {50s, 0s}}) {
    SCOPED_TRACE(fmt::format("lag={}", lag / 1s));
    const SuccessionResult result =
        simulate_succession({{{.kill_time = 50'500ms, .input_duration = 60s},
                              {.start_time = 51s, .lag = lag, .input_duration = 81s - lag, .encoder = 1}},
                             90s});
    EXPECT_EQ(sum_played_duration(result, 1), 30s - expired_duration) << result.log;
    EXPECT_LT(abs(result.skipped_duration - 1s - expired_duration), 1ms) << result.log;
    for (const auto& [frame, skipped_duration, time] : result.played_frames)
      ASSERT_LE(time - kFrameDuration * frame.index, 4s + lag * frame.encoder) << result.log;
  }
}

// The backup encoder has its own clock, and delivers each event `lead` earlier.
SuccessionResult simulate_backup_encoder(Duration start_time, Duration lead, std::optional<Duration> feed_delay) {
  return simulate_succession({{{.kill_time = 20'500ms, .input_duration = 40s, .feed_delay = feed_delay},
                               {.start_time = start_time,
                                .lag = -lead,
                                .input_duration = 40s,
                                .encoder = 1,
                                .timestamp_offset = 1h,
                                .is_standby = true,
                                .feed_delay = feed_delay}},
                              28s});
}

TEST(SuccessionTest, BoundsCoverTheUndeclaredDelayOfAnotherEncoder) {
  for (const Duration lead : {0s, 2s, 10s}) {
    const SuccessionResult result = simulate_backup_encoder(1s, lead, std::nullopt);
    const auto first = std::ranges::find(result.played_frames, 1, [](const auto& each) { return each.frame.encoder; });
    ASSERT_NE(first, result.played_frames.end());
    expect_bounded_gap(result, kFrameDuration * first->frame.index - 20s, 1s + kUnknownLag.max);
  }
}

// A backup encoder that is 10 s faster, and was started at an event 10 s later, delivers equal bytes at equal times.
// Nothing is missing in the first history, and 10 s are in the second.
TEST(SuccessionTest, PunctualAndFasterBackupEncodersHaveEqualInputsAndNeedWideBounds) {
  const auto simulate_lead = [](Duration lead) {
    return simulate_succession({{{.kill_time = 20'500ms, .input_duration = 40s},
                                 {.start_time = 1s,
                                  .lag = -lead,
                                  .input_duration = 40s + lead,
                                  .encoder = 1,
                                  .timestamp_offset = 1h - lead,
                                  .is_standby = true,
                                  .encoder_start_position = lead}},
                                28s});
  };
  EXPECT_EQ(simulate_lead(0s).commits, simulate_lead(10s).commits);
  for (const Duration lead : {0s, 10s}) {
    const SuccessionResult result = simulate_lead(lead);
    const auto first = std::ranges::find(result.played_frames, 1, [](const auto& each) { return each.frame.encoder; });
    ASSERT_NE(first, result.played_frames.end());
    EXPECT_EQ(kFrameDuration * first->frame.index, 20s);
    expect_bounded_gap(result, lead, 1s + kUnknownLag.max);
  }
}

TEST(SuccessionTest, DeclaredDelayOfAnotherEncoderKeepsTheBoundsNarrow) {
  for (const Duration start_time : {-4s, 15s}) {
    const SuccessionResult result = simulate_backup_encoder(start_time, 0s, 0s);
    expect_bounded_gap(result, 0s, 1s + 2 * kDatingTolerance);
  }
}

// The standby starts within the loop's first iteration, or within the second if its copy is one iteration early.
TEST(SuccessionTest, TakeoverInTheFirstIterationOfALoopReportsAGapOnceTheLoopRepeats) {
  for (const Duration loop_duration : {8s, 10s, 12s}) {
    for (const Duration lead : {Duration{}, loop_duration}) {
      SCOPED_TRACE(fmt::format("loop_duration={} lead={}", loop_duration / 1s, lead / 1s));
      const PublisherPlan primary{.kill_time = 6500ms, .input_duration = 30s, .loop_duration = loop_duration};
      const PublisherPlan standby{
          .start_time = 1s, .lag = -lead, .input_duration = 30s, .loop_duration = loop_duration, .is_standby = true};
      const SuccessionResult result = simulate_succession({{primary, standby}, 36s});
      EXPECT_EQ(sum_played_duration(result, 0), 30s - lead) << result.log;
      expect_bounded_gap(result, lead, kUnknownLag.max + 1ms);
    }
  }
}

TEST(SuccessionTest, TakeoverByANewStandbyReportsNoGapOnAFeedThatDoesNotLoop) {
  expect_whole_source(simulate_succession({{{.kill_time = 6500ms, .input_duration = 30s},
                                            {.start_time = 1s, .input_duration = 30s, .is_standby = true}},
                                           36s}),
                      30s);
}

TEST(SuccessionTest, KnownIssueCopyBeyondTheComparedLagRepeatsMedia) {
  const SuccessionResult result = simulate_succession(
      {{{.kill_time = 6500ms, .input_duration = 8s}, {.start_time = 7s, .lag = 50s, .input_duration = 8s}}, 64s});
  EXPECT_EQ(sum_played_duration(result, 0), 6s + 8s);
  GTEST_SKIP() << "expected failure: the copy is played again";
}

// Neither side can tell the split from a failure of the other, after which it must continue.
TEST(SuccessionTest, KnownIssueSplitPublishesLaterMediaUnderLowerNumbers) {
  std::vector<Commit> commits = simulate_succession({.publishers = {{}, {.is_standby = true}},
                                                     .split_start_time = 3500ms,
                                                     .split_end_time = 9500ms,
                                                     .seeder_count = 6})
                                    .commits;
  std::ranges::sort(commits, {}, [](const Commit& each) { return each.descriptor.segment; });
  const auto steps_back = [](const Commit& earlier, const Commit& later) {
    return later.descriptor.position < earlier.descriptor.position;
  };
  ASSERT_NE(std::ranges::adjacent_find(commits, steps_back), commits.end());
  GTEST_SKIP() << "expected failure: the media steps back in the order of the numbers";
}

TEST(SuccessionTest, LoopedInputContinuesInTheSameIteration) {
  for (const InputKind kind : {kFile, kPipe}) {
    const SuccessionResult result =
        simulate_succession({{{.kind = kind, .start_time = -500ms, .kill_time = 9500ms, .loop_duration = 2s},
                              {.kind = kind,
                               .start_time = kind == kFile ? 7s : 0s,
                               .lag = 300ms,
                               .loop_duration = 2s,
                               .is_standby = true}}});
    EXPECT_EQ(sum_played_duration(result, 0), 12s) << result.log;
    EXPECT_EQ(result.skipped_duration, 0s);
  }
}

TEST(SuccessionTest, EndOfALoopThatIsOmittedAsAPossibleRepeatIsReported) {
  const SuccessionResult result =
      simulate_succession({{{.kind = kPipe, .start_time = -500ms, .kill_time = 9500ms, .loop_duration = 2s},
                            {.kind = kPipe, .start_time = 1s, .lag = 300ms, .loop_duration = 2s, .is_standby = true}}});
  EXPECT_LT(abs(sum_played_duration(result, 0) + result.skipped_duration - 12s), 100ms) << result.log;
}

// A standby joins a looped pipe of 45 s at `start_time`, and takes over at 27.6 s.
SuccessionResult simulate_late_standby_on_loop(Duration loop_duration, Duration start_time, Duration lag,
                                               std::optional<Duration> feed_delay = {},
                                               PublisherPlan feed = {.kind = kPipe}) {
  feed.input_duration = 45s;
  feed.loop_duration = loop_duration;
  SuccessionPlan plan{{feed, feed}, 62s};
  plan.publishers[0].kill_time = 27'600ms;
  plan.publishers[1].start_time = start_time;
  plan.publishers[1].lag = lag;
  plan.publishers[1].feed_delay = feed_delay;
  plan.publishers[1].is_standby = true;
  return simulate_succession(plan);
}

TEST(SuccessionTest, StandbyThatJoinsALoopedFeedContinuesInTheSameIteration) {
  for (const Duration loop_duration : {6s, 10s}) {
    for (const Duration lag : {-2000ms, 0ms, 300ms, 2000ms}) {
      const SuccessionResult result =
          simulate_late_standby_on_loop(loop_duration, 13'800ms, lag, abs(lag) > kDatingTolerance ? lag : 0s);
      SCOPED_TRACE(fmt::format("loop_duration={} lag={}\n{}", loop_duration / 1ms, lag / 1ms, result.log));
      EXPECT_EQ(sum_played_duration(result, 0), 45s);
      EXPECT_EQ(result.skipped_duration, 0s);
      EXPECT_THAT(result.gaps, testing::IsEmpty());
      expect_clean_end(result, 1);
    }
  }
}

TEST(SuccessionTest, StandbyWithAnUndeclaredDelayOnALoopRepeatsNothingAndReportsTrueBounds) {
  for (const auto& [loop_duration, lag] :
       {std::pair(4s, 2500ms), {2s, 2200ms}, {6s, -2000ms}, {6s, 2000ms}, {10s, -2000ms}, {10s, 2000ms}}) {
    const SuccessionResult result = simulate_late_standby_on_loop(loop_duration, 13'800ms, lag);
    SCOPED_TRACE(fmt::format("loop_duration={} lag={}", loop_duration / 1ms, lag / 1ms));
    expect_bounded_gap(result, 45s - sum_played_duration(result, 0), 2 * kUnknownLag.max);
    if (loop_duration == 4s) {
      EXPECT_THAT(result.log, HasSubstr("--feed-delay-ms"));
    }
  }
}

TEST(SuccessionTest, DeclaredDelayOfWholeIterationsKeepsTheIteration) {
  for (const auto& [start_time, lag] : {std::pair(-1000ms, 2200ms), {13'800ms, 2000ms}}) {
    const SuccessionResult result = simulate_late_standby_on_loop(2s, start_time, lag, lag);
    EXPECT_EQ(sum_played_duration(result, 0), 45s) << result.log;
  }
}

// Continuing at the match without a lag would be exact in the first history, and repeat an iteration in the second.
TEST(SuccessionTest, UndeclaredDelayOfOneIterationGivesTheSameCommits) {
  std::vector<Commit> without_delay = simulate_late_standby_on_loop(2s, 13'800ms, 0s).commits;
  std::vector<Commit> with_delay = simulate_late_standby_on_loop(2s, 13'800ms, 2s).commits;
  ASSERT_GT(without_delay.size(), 31);
  EXPECT_NE(without_delay[30].run, without_delay.front().run);
  without_delay.resize(31);
  with_delay.resize(31);
  EXPECT_EQ(without_delay, with_delay);
}

// The first history requires an exact takeover, which loses an iteration in the second. In the third and the fourth,
// a clip that is sent again must play, and a copy beyond the longest lag must not.
TEST(SuccessionTest, AmbiguitiesOfTheCheckerGiveTheSameCommits) {
  const auto list_commits = [](const PublisherPlan& first, const PublisherPlan& second, std::size_t count) {
    std::vector<Commit> commits = simulate_succession({{first, second}, second.start_time + 21s}).commits;
    EXPECT_GE(commits.size(), count);
    commits.resize(count);
    EXPECT_NE(commits.back().descriptor.epoch, commits.front().descriptor.epoch);
    return commits;
  };
  const PublisherPlan primary{.kill_time = 6500ms, .input_duration = 40s};
  EXPECT_EQ(list_commits(primary, {.start_time = 1s, .input_duration = 40s, .is_standby = true}, 9),
            list_commits(
                primary,
                {.start_time = 1s, .lag = -10s, .input_duration = 40s, .loop_duration = 10s, .is_standby = true}, 9));
  EXPECT_EQ(list_commits(primary, {.start_time = 44s, .input_duration = 80s, .loop_duration = 44s}, 9),
            list_commits(primary, {.start_time = 44s, .lag = 44s, .input_duration = 40s}, 9));
}

// Both publishers start within one iteration. The first history requires an exact takeover, which repeats an iteration
// in the second.
TEST(SuccessionTest, KnownIssueLateCopyOfALoopEqualsAPunctualOneUntilEitherPublisherHasSeenItRepeat) {
  const auto list_commits = [](Duration primary_lag, Duration loop_duration) {
    const PublisherPlan standby{
        .start_time = 11s, .lag = 10s, .input_duration = 40s, .loop_duration = loop_duration, .is_standby = true};
    PublisherPlan primary = standby;
    primary.lag = primary_lag;
    primary.kill_time = 16'500ms;
    primary.is_standby = false;
    std::vector<Commit> commits = simulate_succession({{primary, standby}, 19s}).commits;
    EXPECT_NE(commits.at(commits.size() - 1).descriptor.epoch, commits.at(0).descriptor.epoch);
    return commits;
  };
  EXPECT_EQ(list_commits(10s, 1h), list_commits(0s, 10s));
  GTEST_SKIP() << "expected failure: the late copy repeats an iteration";
}

// The early standby cannot be told from a punctual one, and passes over an iteration. The primary's return then adds
// exactly that iteration, so the stream is the encoder's.
TEST(SuccessionTest, TakeoverFromAnEarlyCopyOfALoopCompletesTheEncodersExactBytes) {
  const auto list_digests = [](const SuccessionResult& result) {
    std::vector<MediaDigest> digests;
    for (const Commit& commit : result.commits) {
      if (commit.media_size > 0) digests.push_back(commit.digest);
    }
    return digests;
  };
  PublisherPlan primary{.input_duration = 30s, .loop_duration = 10s};
  const SuccessionResult expected = simulate_succession({{primary}, 36s});
  primary.disconnect_time = 6500ms;
  primary.reconnect_time = 9s;
  const PublisherPlan standby{.start_time = 1s,
                              .lag = -10s,
                              .kill_time = 16'500ms,
                              .input_duration = 30s,
                              .loop_duration = 10s,
                              .is_standby = true};
  const SuccessionResult result = simulate_succession({{primary, standby}, 36s});
  std::set<SegmentNumber> epochs;
  for (const Commit& commit : result.commits) epochs.insert(commit.descriptor.epoch);
  EXPECT_EQ(epochs.size(), 3) << result.log;
  EXPECT_EQ(list_digests(result), list_digests(expected)) << result.log;
}

// A viewer that has only the descriptor at the deadline must report one duration for both.
TEST(SuccessionTest, ShortLastSegmentAndAWholeOneHaveTheSameDescriptor) {
  const auto find_commit = [](Duration input_duration) {
    return simulate_succession({{{.kind = kPipe, .input_duration = input_duration}}}).commits.at(5);
  };
  const Commit short_commit = find_commit(5320ms);
  const Commit whole_commit = find_commit(8s);
  EXPECT_EQ(short_commit.descriptor, whole_commit.descriptor);
  EXPECT_EQ(whole_commit.duration - short_commit.duration, 680ms);
}

TEST(SuccessionTest, StandbyThatJoinsALoopAtAnyPointLosesNothing) {
  for (Duration start_time = 17s; start_time < 19s; start_time += 160ms) {
    for (const SuccessionResult& result : {simulate_late_standby_on_loop(6s, start_time, 0s, {}, {.flow = "multicast"}),
                                           simulate_late_standby_on_loop(6s, start_time, 0s, {}, {.is_rtp = true}),
                                           simulate_late_standby_on_loop(6s, start_time, 0s, 0s)}) {
      EXPECT_EQ(sum_played_duration(result, 0), 45s) << result.log;
      EXPECT_THAT(result.gaps, testing::IsEmpty()) << result.log;
    }
  }
}

TEST(SuccessionTest, RtpNumbersMeasureAnyLagOnALoop) {
  for (const Duration loop_duration : {2s, 6s, 10s}) {
    for (const Duration lag : {-6000ms, -2000ms, 2000ms, 2500ms, 10'000ms, 12'000ms}) {
      const SuccessionResult result = simulate_late_standby_on_loop(loop_duration, 13'800ms, lag, {}, {.is_rtp = true});
      SCOPED_TRACE(fmt::format("loop_duration={} lag={}\n{}", loop_duration / 1ms, lag / 1ms, result.log));
      EXPECT_EQ(sum_played_duration(result, 0), 45s);
      EXPECT_THAT(result.gaps, testing::IsEmpty());
    }
  }
}

// The standby has seen the feed begin. The primary then learns its own lag from the run that the standby continues.
TEST(SuccessionTest, LagOnALoopOutlastsATakeoverAndALossOfTheFeed) {
  const PublisherPlan feed{.input_duration = 45s, .loop_duration = 5s};
  SuccessionPlan plan{{feed, feed}, 50s};
  plan.publishers[0].feed_loss_time = 13s;
  plan.publishers[0].feed_return_time = 22s;
  plan.publishers[1].lag = 200ms;
  plan.publishers[1].kill_time = 29'500ms;
  plan.publishers[1].is_standby = true;
  const SuccessionResult result = simulate_succession(plan);
  EXPECT_EQ(sum_played_duration(result, 0), 45s) << result.log;
  EXPECT_THAT(result.gaps, testing::IsEmpty()) << result.log;
}

// Both publishers join a running feed at the same byte of different iterations.
TEST(SuccessionTest, SimultaneousJoinOfARunningLoopIsNoCommonStart) {
  const PublisherPlan feed{.start_time = 4s, .input_duration = 45s, .loop_duration = 2s};
  SuccessionPlan plan{{feed, feed}, 52s};
  plan.publishers[0].kill_time = 20'500ms;
  plan.publishers[1].lag = 2s;
  plan.publishers[1].is_standby = true;
  const SuccessionResult result = simulate_succession(plan);
  expect_bounded_gap(result, 41s - sum_played_duration(result, 0), 2 * kUnknownLag.max);
}

TEST(SuccessionTest, RestartOnALoopAtTheSamePortOmitsOnlyItsDowntime) {
  const auto simulate_restart = [](Duration kill_time, Duration start_time) {
    return simulate_common_flow({{{.kill_time = kill_time, .input_duration = 45s, .loop_duration = 7s},
                                  {.start_time = start_time, .input_duration = 45s, .loop_duration = 7s}},
                                 62s});
  };
  const SuccessionResult result = simulate_restart(19'500ms, 22'300ms);
  expect_bounded_gap(result, 4s, 2 * kDatingTolerance);
  EXPECT_EQ(sum_played_duration(result, 0), 41s);
  EXPECT_LT(abs(result.skipped_duration - 4s), 100ms);
  const SuccessionResult early = simulate_restart(5500ms, 8300ms);
  expect_bounded_gap(early, 45s - sum_played_duration(early, 0), 7800ms);
}

TEST(SuccessionTest, RestartOnALoopedFeedReportsWhatItOmits) {
  const auto simulate_restart = [](Duration kill_time, Duration start_time, std::optional<Duration> feed_delay) {
    return simulate_succession({{{.kind = kPipe, .kill_time = kill_time, .input_duration = 45s, .loop_duration = 7s},
                                 {.kind = kPipe,
                                  .start_time = start_time,
                                  .input_duration = 45s,
                                  .loop_duration = 7s,
                                  .feed_delay = feed_delay}},
                                62s});
  };
  for (const std::optional<Duration> feed_delay : {std::optional<Duration>(0s), std::optional<Duration>()}) {
    const SuccessionResult result = simulate_restart(19'500ms, 22'300ms, feed_delay);
    expect_bounded_gap(result, 45s - sum_played_duration(result, 0), feed_delay ? 1500ms : 19'800ms);
    EXPECT_LT(abs(sum_played_duration(result, 0) + result.skipped_duration - 45s), 100ms);
    // Within the first iteration, nothing shows the loop.
    const SuccessionResult early = simulate_restart(5500ms, 8300ms, feed_delay);
    expect_bounded_gap(early, 45s - sum_played_duration(early, 0), feed_delay ? 7800ms : 19'800ms);
  }
}

SuccessionResult simulate_late_standby(Duration start_time, Duration kill_time) {
  return simulate_succession({{{.kill_time = kill_time, .input_duration = 44s},
                               {.start_time = start_time, .lag = 5s, .input_duration = 44s, .is_standby = true}},
                              60s});
}

// It has the stream from its first byte, or has searched the input that an early copy of a loop would have matched.
TEST(SuccessionTest, LateStandbyIsExactSoonAfterItsStart) {
  expect_whole_source(simulate_late_standby(-1s, 9500ms), 44s);
  expect_whole_source(simulate_late_standby(20s, 34'500ms), 44s);
}

// The standby's feed has lost 2 s, which passed for a splice. A third publisher starts after the first takeover.
TEST(SuccessionTest, ForwardTimestampJumpThatOnlyTheStandbyHadCausesNoGap) {
  for (const Duration start_time : {3s, 15s}) {
    for (const Duration kill_time : {24'500ms, 27'500ms}) {
      SCOPED_TRACE(fmt::format("start_time={} kill_time={}", start_time / 1s, kill_time / 1ms));
      const PublisherPlan standby{.start_time = start_time + 900ms,
                                  .lag = 300ms,
                                  .kill_time = kill_time + 5s,
                                  .input_duration = 40s,
                                  .is_standby = true,
                                  .feed_loss_time = start_time < 10s ? 17s : 16s,
                                  .feed_return_time = 19s,
                                  .is_feed_loss_detected = false};
      const PublisherPlan third{.start_time = kill_time + 1s, .input_duration = 40s, .is_standby = true};
      expect_whole_source(simulate_succession({{{.kill_time = kill_time, .input_duration = 40s}, standby, third}, 46s}),
                          40s);
    }
  }
}

// Its input is also that of a copy that is early by the rest of a loop that has just begun.
TEST(SuccessionTest, LateStandbyThatHasJustStartedLosesNothingAndReportsAGapFromZero) {
  const SuccessionResult result = simulate_late_standby(30s, 34'500ms);
  expect_all_frames(result, 44s);
  expect_bounded_gap(result, 0s, 5s + kUnknownLag.max + 1ms);
}

TEST(SuccessionTest, TakeoverBeforeTheFirstCommitLosesNothing) {
  for (const PublisherPlan& first : {PublisherPlan{.input_duration = 0s}, PublisherPlan{.kill_time = 500ms}}) {
    expect_whole_source(simulate_succession({.publishers = {first, {.is_standby = true}}, .keyframe_interval = 4s}));
  }
}

TEST(SuccessionTest, SeedersThatNameDifferentStandbysDoNotEndTheStream) {
  const PublisherPlan standby{.encoder = 1, .is_standby = true};
  const SuccessionResult result = simulate_succession({{{.kind = kPipe, .input_duration = 5480ms}, standby, standby}});
  EXPECT_FALSE(result.has_viewer_finished);
  EXPECT_EQ(sum_played_duration(result, 1), 6s) << result.log;
}

TEST(SuccessionTest, PipeThatEndsDuringAnOutageDoesNotEndTheStream) {
  const SuccessionResult result =
      simulate_succession({.publishers = {{.kind = kPipe, .input_duration = 5s}, {.encoder = 1, .is_standby = true}},
                           .outage_start_time = 3500ms,
                           .outage_end_time = 6s});
  EXPECT_FALSE(result.has_viewer_finished);
  EXPECT_GE(sum_played_duration(result, 1), 6s) << result.log;
}

TEST(SuccessionTest, StreamEndsWholeBesideAnyCopyThatStopsAtTheSameByte) {
  for (const auto& [kind, standby_kind] : {std::pair{kPipe, kPipe}, {kPipe, kNetwork}, {kNetwork, kPipe}}) {
    for (const Duration lag : {0ms, 300ms, 6000ms}) {
      SCOPED_TRACE(fmt::format("kind={} standby_kind={} lag={}", static_cast<int>(kind), static_cast<int>(standby_kind),
                               lag / 1ms));
      const SuccessionResult result =
          simulate_succession({{{.kind = kind}, {.kind = standby_kind, .lag = lag, .is_standby = true}}, 26s});
      expect_whole_source(result);
      expect_clean_end(result, kind == standby_kind ? 2 : 1);
    }
  }
}

TEST(SuccessionTest, OmissionOfAPipeAsAPossibleRepeatIsAnError) {
  for (const Duration duration : {1s, 2s, 8s}) {
    for (const PublisherPlan& first : {PublisherPlan{.shutdown_time = 10'500ms, .loop_duration = 3s},
                                       PublisherPlan{.shutdown_time = 10'500ms, .timestamp_reset_position = 5s},
                                       PublisherPlan{.shutdown_time = 10'500ms}}) {
      const SuccessionResult result = simulate_succession(
          {{first, {.kind = kPipe, .start_time = 11s, .lag = 11'800ms, .input_duration = duration, .encoder = 1}},
           32s});
      EXPECT_EQ(result.exits.at(1).outcome,
                sum_played_duration(result, 1) == duration ? InputOutcome::kComplete : InputOutcome::kIncomplete)
          << "duration=" << duration / 1s << " played=" << sum_played_duration(result, 1) / 1ms << '\n'
          << result.log;
    }
  }
}

TEST(SuccessionTest, LostStartOfAPipeThatPrecedesTheSeedersIsAnError) {
  for (const Duration seeder_start_time : {1s, 7s}) {
    const SuccessionResult result = simulate_succession({.publishers = {{.kind = kPipe, .start_time = -1s}},
                                                         .outage_start_time = -2s,
                                                         .outage_end_time = seeder_start_time});
    const bool is_lost = seeder_start_time > 3s;
    EXPECT_EQ(sum_published_duration(result) < 12s, is_lost) << result.log;
    EXPECT_EQ(result.exits.at(0).outcome, is_lost ? InputOutcome::kIncomplete : InputOutcome::kComplete) << result.log;
  }
}

TEST(SuccessionTest, LossOfAPipeIsAnErrorEvenIfNoCommitFollows) {
  const SuccessionResult result = simulate_succession(
      {.publishers = {{.kind = kPipe, .shutdown_time = 10s, .input_duration = 20s}}, .outage_start_time = 2s});
  EXPECT_THAT(result.exits.at(0).error, HasSubstr("the stream lacks"));
}

SuccessionResult simulate_pool_pause(std::vector<PublisherPlan> publishers, Duration start_time, Duration end_time) {
  return simulate_succession({.publishers = std::move(publishers),
                              .duration = 28s,
                              .outage_start_time = start_time,
                              .outage_end_time = end_time,
                              .is_outage_pause = true});
}

TEST(SuccessionTest, PauseOfAllSeedersIsAnErrorIfItCostsMedia) {
  for (const InputKind kind : {kFile, kPipe}) {
    const PublisherPlan publisher{.kind = kind, .start_time = -400ms};
    expect_clean_end(simulate_pool_pause({publisher}, 4s, 5500ms), 1);
    // Before a segment's quorum, and between that and the arrival of its commit.
    for (const Duration start_time : {4000ms, 4050ms}) {
      for (const Duration end_time : {6800ms, 7500ms, 10'000ms}) {
        SCOPED_TRACE(
            fmt::format("kind={} start_time={} end_time={}", static_cast<int>(kind), start_time / 1ms, end_time / 1ms));
        const SuccessionResult result = simulate_pool_pause({publisher}, start_time, end_time);
        EXPECT_GT(result.skipped_duration, 0s);
        EXPECT_THAT(result.exits.at(0).error, HasSubstr("bytes of the input"));
      }
    }
  }
}

TEST(SuccessionTest, ShutdownAfterALateSegmentIsNoError) {
  for (const InputKind kind : {kFile, kPipe}) {
    SCOPED_TRACE(fmt::format("kind={}", static_cast<int>(kind)));
    PublisherPlan publisher{.kind = kind, .start_time = -400ms};
    ASSERT_THAT(simulate_pool_pause({publisher}, 4050ms, 6800ms).exits.at(0).error, HasSubstr("too late"));
    publisher.shutdown_time = 9s;
    EXPECT_EQ(simulate_pool_pause({publisher}, 4050ms, 6800ms).exits.at(0).error, "");
  }
}

// An encoder that gets the same signal flushes its last frames, which may begin another segment.
TEST(SuccessionTest, InputThatEndsDuringAShutdownIsPublishedWhole) {
  const PublisherPlan publisher{.kind = kPipe, .shutdown_time = 4800ms, .input_duration = 5040ms};
  const SuccessionResult result = simulate_succession({{publisher}});
  expect_whole_source(result, 5040ms);
  expect_clean_end(result, 1);
  EXPECT_LT(result.exits.at(0).time, 5600ms);
  for (const Duration lag : {0ms, 300ms}) {
    const SuccessionResult continued = simulate_succession({{publisher, {.lag = lag, .is_standby = true}}});
    expect_whole_source(continued);
    EXPECT_FALSE(continued.has_viewer_finished);
    EXPECT_EQ(continued.exits.at(0).error, "");
  }
}

TEST(SuccessionTest, OnlyThePublisherOfALateSegmentReportsIt) {
  const SuccessionResult result =
      simulate_pool_pause({{.kind = kPipe}, {.kind = kPipe, .is_standby = true}}, 4050ms, 6800ms);
  EXPECT_THAT(result.log, testing::Not(HasSubstr("taking over")));
  EXPECT_GT(result.skipped_duration, 0s);
  EXPECT_THAT(result.exits.at(0).error, HasSubstr("too late"));
  EXPECT_EQ(result.exits.at(1).error, "");
}

TEST(SuccessionTest, StandbyThatContinuesAFileAfterItsDeadlineReportsAnError) {
  const SuccessionResult result = simulate_pool_pause(
      {{.kind = kFile, .start_time = -400ms, .kill_time = 6s}, {.kind = kFile, .start_time = 0s, .is_standby = true}},
      4s, 10s);
  EXPECT_GT(result.skipped_duration, 0s);
  EXPECT_THAT(result.exits.at(1).error, HasSubstr("too late"));
}

TEST(SuccessionTest, LossBeforeAnEmptyEndMarkerIsAnErrorOfTheStandbyToo) {
  const PublisherPlan standby{.kind = kPipe, .lag = 250ms, .input_duration = 12'360ms, .is_standby = true};
  const SuccessionResult result =
      simulate_pool_pause({{.kind = kPipe, .input_duration = 12'360ms}, standby}, 12'300ms, 18'400ms);
  EXPECT_EQ(sum_played_duration(result, 0), 12s);
  for (const std::size_t index : {0, 1}) EXPECT_THAT(result.exits.at(index).error, HasSubstr("lacks 1692 bytes"));
}

TEST(SuccessionTest, PublisherThatReturnsAfterTheEndReportsOnlyARealLoss) {
  // A standby that starts at 11 s lacks a segment. Beside a later copy, the end is an empty marker.
  for (const Duration start_time : {-4s, 11s}) {
    for (const bool has_later_copy : {false, true}) {
      SCOPED_TRACE(fmt::format("start_time={} has_later_copy={}", start_time / 1ms, has_later_copy));
      SuccessionPlan plan{{{.kind = kPipe, .disconnect_time = 10'500ms, .reconnect_time = 19s, .input_duration = 15s},
                           {.kind = kPipe, .start_time = start_time, .input_duration = 15s, .is_standby = true}},
                          26s};
      if (has_later_copy)
        plan.publishers.push_back({.start_time = 13s, .lag = 1s, .input_duration = 15s, .is_standby = true});
      const SuccessionResult result = simulate_succession(plan);
      EXPECT_EQ(result.commits.back().media_size == 0, has_later_copy);
      EXPECT_EQ(result.skipped_duration, start_time > 0s ? 1s : 0s) << result.log;
      EXPECT_EQ(result.exits.at(0).error.empty(), result.skipped_duration == 0s) << result.exits.at(0).error;
    }
  }
}

// The first stream ends at 12 s, and its last keyframe is at 8 s.
SuccessionResult simulate_start_near_end(Duration viewer_start_time, Duration next_start_time) {
  SuccessionResult result = simulate_succession(
      {.publishers = {{.kind = kPipe},
                      {.kind = kFile, .start_time = next_start_time, .input_duration = 6s, .encoder = 1}},
       .duration = 38s,
       .keyframe_interval = 4s,
       .viewer_start_time = viewer_start_time,
       .viewer_live_delay = 8s});
  EXPECT_TRUE(result.has_viewer_finished);
  EXPECT_EQ(result.skipped_duration, 0s);
  return result;
}

TEST(SuccessionTest, ViewerThatStartsJustBeforeAnEndPlaysTheRestOfThatStream) {
  EXPECT_EQ(sum_played_duration(simulate_start_near_end(11'800ms, 12'500ms), 0), 4s);
}

TEST(SuccessionTest, ViewerThatStartsJustAfterAnEndPlaysAllOfTheNextStream) {
  EXPECT_EQ(sum_played_duration(simulate_start_near_end(12'300ms, 12'500ms), 1), 6s);
  EXPECT_EQ(sum_played_duration(simulate_start_near_end(16'500ms, 21s), 1), 6s);
}

TEST(SuccessionTest, PublisherWithoutSeedersExits30SecondsAfterItsInput) {
  const SuccessionResult result = simulate_succession(
      {.publishers = {{.kind = kPipe, .input_duration = 4s}}, .duration = 35s, .outage_start_time = 2500ms});
  EXPECT_THAT(result.exits.at(0).error, HasSubstr("the stream lacks 9400 bytes"));
  EXPECT_NEAR(to_seconds(result.exits.at(0).time), 34, 0.1);
}

// Two or three publishers of one source. All but the last may fail, and the others start at any time.
SuccessionPlan draw_plan(Random& random, std::string& description) {
  constexpr Duration kSourceDuration = 24s;
  SuccessionPlan plan{.duration = 48s, .keyframe_interval = 1s * (1 << random.draw_index(3))};
  plan.publishers.resize(2 + random.draw_index(2));
  for (PublisherPlan& publisher : plan.publishers) {
    const bool is_first = &publisher == &plan.publishers.front();
    publisher.kind = std::array{kFile, kPipe, kNetwork}.at(random.draw_index(3));
    // A file does not continue a live feed, so only the second of two publishers may be live after a file.
    const bool is_file_plan = plan.publishers[0].kind == kFile;
    if (is_file_plan ? plan.publishers.size() > 2 : publisher.kind == kFile) publisher.kind = plan.publishers[0].kind;
    publisher.input_duration = kSourceDuration;
    publisher.lag = random.draw_between(0s, random.draw_bernoulli(0.5) ? 300ms : 6000ms);
    const Duration first_lag = plan.publishers.front().lag;
    if (!is_first) publisher.start_time = first_lag + random.draw_between(-2s, 10s);
    if (is_first && publisher.kind == kFile) publisher.start_time = first_lag;
    publisher.is_standby = !is_first && random.draw_bernoulli(0.5);
    const Duration failure_time = std::max(publisher.start_time, first_lag) + random.draw_between(2500ms, 9s);
    if (&publisher != &plan.publishers.back() && random.draw_bernoulli(0.8))
      (random.draw_bernoulli(0.6) ? publisher.kill_time : publisher.shutdown_time) = failure_time;
    description += fmt::format("kind={} start_time={} lag={} kill_time={} shutdown_time={} is_standby={}\n",
                               static_cast<int>(publisher.kind), publisher.start_time / 1ms, publisher.lag / 1ms,
                               publisher.kill_time / 1ms, publisher.shutdown_time / 1ms, publisher.is_standby);
  }
  return plan;
}

TEST(SuccessionTest, RandomPublishersOfOneSourcePlayOrReportEachFrameOnce) {
  for (int seed = 1; seed <= get_seed_count(30); ++seed) {
    Random random(seed);
    std::string description = fmt::format("seed={}\n", seed);
    const SuccessionPlan plan = draw_plan(random, description);
    const SuccessionResult result = simulate_succession(plan);
    SCOPED_TRACE(description + result.log);
    expect_exact_reports(result);
    const Duration origin = get_stream_origin(result);
    EXPECT_EQ(get_start_position(result) + sum_played_duration(result, 0) + result.skipped_duration,
              plan.publishers[0].input_duration);

    std::set<Duration> published_positions;
    for (const Commit& commit : result.commits) {
      for (Duration position = commit.descriptor.position; position < commit.get_end_position();
           position += kFrameDuration)
        published_positions.insert(origin + position);
    }
    bool has_input_ended = false;
    for (std::size_t index = 0; index < plan.publishers.size(); ++index) {
      const PublisherPlan& publisher = plan.publishers[index];
      if (publisher.kind == kNetwork || std::min(publisher.kill_time, publisher.shutdown_time) != kNoTime) continue;
      has_input_ended = true;
      ASSERT_TRUE(result.exits.contains(index));
      if (!result.exits.at(index).error.empty()) continue;
      // Its input counts from the first keyframe that the stream has.
      Duration position{};
      while (publisher.kind == kPipe && position < publisher.start_time - publisher.lag)
        position += plan.keyframe_interval;
      if (publisher.kind == kFile) position = std::max<Duration>(publisher.start_time, 0s) / 1s * 1s;
      position = *published_positions.lower_bound(position);
      for (; position < publisher.input_duration; position += kFrameDuration)
        ASSERT_TRUE(published_positions.contains(position)) << "publisher " << index << ", " << position / 1ms << " ms";
    }
    EXPECT_EQ(result.has_viewer_finished, has_input_ended);
    for (const auto& [index, exit] : result.exits)
      EXPECT_TRUE(exit.error.empty() || result.skipped_duration > 0s) << exit.error;
  }
}

}  // namespace
}  // namespace braidcast

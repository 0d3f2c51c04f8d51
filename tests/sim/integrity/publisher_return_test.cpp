// A publisher is cut off or stopped while the stream has a gap, ends, or is followed by the next.
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <set>

#include "common/random.h"
#include "sim/support/simulation_fixture.h"
#include "sim/support/succession_network.h"

namespace braidcast {
namespace {

using enum InputKind;

const PublisherPlan kNextStreamPublisher{.kind = kFile, .start_time = 14s, .input_duration = 2s, .encoder = 1};

// The primary is cut off at 3.5 s, within its fourth segment.
SuccessionResult simulate_pipe_return(Duration standby_start_time, Duration reconnect_time) {
  return simulate_succession({{{.kind = kPipe, .disconnect_time = 3500ms, .reconnect_time = reconnect_time},
                               {.kind = kPipe, .start_time = standby_start_time},
                               kNextStreamPublisher},
                              24s});
}

TEST(PublisherReturnTest, GapDuringTheOutageIsAnError) {
  for (const Duration reconnect_time : {7s, 9s, 13s, 15s, 20s}) {
    SCOPED_TRACE(fmt::format("reconnect_time={}", reconnect_time / 1ms));
    const SuccessionResult result = simulate_pipe_return(4500ms, reconnect_time);
    EXPECT_EQ(result.skipped_duration, 2s);
    EXPECT_THAT(result.exits.at(0).error, testing::HasSubstr("lacks 9400 bytes"));
  }
}

TEST(PublisherReturnTest, InputThatTheStandbyHasPublishedIsNoError) {
  for (const Duration reconnect_time : {7s, 13s, 15s, 20s}) {
    SCOPED_TRACE(fmt::format("reconnect_time={}", reconnect_time / 1ms));
    const SuccessionResult result = simulate_pipe_return(-2s, reconnect_time);
    EXPECT_EQ(sum_played_duration(result, 0), 12s);
    EXPECT_EQ(result.exits.at(0).error, "");
  }
}

// The seeders have evicted the commit that signs the gap.
TEST(PublisherReturnTest, ReturnAfterOver30SecondsIsAnErrorOnlyAfterAGap) {
  for (const Duration start_time : {-2000ms, 4500ms}) {
    const SuccessionResult result =
        simulate_succession({{{.kind = kPipe, .disconnect_time = 3500ms, .reconnect_time = 42s, .input_duration = 45s},
                              {.start_time = start_time, .input_duration = 45s}},
                             50s});
    ASSERT_EQ(result.skipped_duration, start_time > 0s ? 2s : 0s);
    EXPECT_EQ(result.exits.at(0).error.empty(), start_time < 0s) << result.exits.at(0).error;
  }
}

TEST(PublisherReturnTest, CommitThatReachedNoSeederIsAnError) {
  const SuccessionResult result = simulate_succession(
      {{{.kind = kPipe, .disconnect_time = 4030ms, .reconnect_time = 6s}, {.kind = kPipe, .start_time = 3800ms}}});
  ASSERT_EQ(sum_published_duration(result), 12s);
  ASSERT_EQ(result.skipped_duration, 1s);
  EXPECT_THAT(result.exits.at(0).error, testing::HasSubstr("4700 bytes"));
}

TEST(PublisherReturnTest, SegmentWithoutAKeyframeAfterAGapIsAnError) {
  const SuccessionResult result =
      simulate_succession({.publishers = {{.kind = kPipe, .disconnect_time = 3600ms, .reconnect_time = 6s},
                                          {.kind = kPipe, .start_time = 3s, .input_duration = 4s}},
                           .keyframe_interval = 2s});
  ASSERT_EQ(result.skipped_duration, 1s) << result.log;
  EXPECT_THAT(result.exits.at(0).error, testing::HasSubstr("4700 bytes"));
}

TEST(PublisherReturnTest, InputThatAnotherEncoderHasReplacedIsAnError) {
  const SuccessionResult result = simulate_succession(
      {{{.kind = kPipe, .disconnect_time = 3500ms, .reconnect_time = 5s}, {.encoder = 1, .is_standby = true}}});
  EXPECT_THAT(result.exits.at(0).error, testing::HasSubstr("42300 bytes"));
}

TEST(PublisherReturnTest, PartOfAFileThatAFallbackHasReplacedIsAnError) {
  const SuccessionResult result = simulate_succession(
      {{{.kind = kFile, .start_time = -400ms, .disconnect_time = 3500ms, .reconnect_time = 5s},
        {.kind = kFile, .start_time = 0s, .input_duration = 8s, .encoder = 1, .is_standby = true}}});
  ASSERT_EQ(result.commit_encoders.back(), 0);
  EXPECT_THAT(result.exits.at(0).error, testing::HasSubstr("the stream lacks"));
}

TEST(PublisherReturnTest, StandbyWhoseInputEndsWithinASegmentHasNoError) {
  for (const InputKind kind : {kFile, kPipe}) {
    const SuccessionResult result =
        simulate_succession({{{}, {.kind = kind, .start_time = 0s, .input_duration = 5480ms, .is_standby = true}}});
    EXPECT_EQ(result.exits.at(1).error, "");
  }
}

// The second publisher reaches no seeder until 3 s after the end of the first stream.
SuccessionResult simulate_late_contact(PublisherPlan publisher) {
  publisher.disconnect_time = 0s;
  publisher.reconnect_time = 9s;
  publisher.input_duration = 6s;
  SuccessionResult result =
      simulate_succession({{{.kind = publisher.kind, .start_time = -400ms, .input_duration = 6s}, publisher}});
  EXPECT_EQ(result.exits.at(1).error, "");
  return result;
}

TEST(PublisherReturnTest, FirstContactAfterTheEndRepeatsNothing) {
  for (const InputKind kind : {kFile, kPipe}) {
    for (const bool is_standby : {false, true}) {
      SCOPED_TRACE(fmt::format("kind={} is_standby={}", static_cast<int>(kind), is_standby));
      const PublisherPlan publisher{.kind = kind, .start_time = 0s, .is_standby = is_standby};
      EXPECT_EQ(sum_published_duration(simulate_late_contact(publisher)), 6s);
    }
  }
}

TEST(PublisherReturnTest, FirstContactAfterTheEndPublishesAnotherFileOrALaterReplay) {
  EXPECT_EQ(sum_published_duration(simulate_late_contact({.kind = kFile, .start_time = 0s, .encoder = 1})), 12s);
  EXPECT_EQ(sum_published_duration(simulate_late_contact({.kind = kFile, .start_time = 6s})), 12s);
}

// The primary is cut off after 3 s of its file. Another file of 5 s ends that stream, and two streams follow.
SuccessionResult simulate_fallback(Duration input_duration, Duration reconnect_time) {
  return simulate_succession({{{.kind = kFile,
                                .start_time = -400ms,
                                .disconnect_time = 3500ms,
                                .reconnect_time = reconnect_time,
                                .input_duration = input_duration},
                               {.kind = kFile, .start_time = 4s, .input_duration = 5s, .encoder = 2},
                               kNextStreamPublisher,
                               {.kind = kFile, .start_time = 19s, .input_duration = 2s, .encoder = 2}},
                              reconnect_time + input_duration + 2s});
}

TEST(PublisherReturnTest, FileContinuesIfTheEndedStreamWasTooShortForIt) {
  for (const Duration reconnect_time : {17s, 23s}) {
    SCOPED_TRACE(fmt::format("reconnect_time={}", reconnect_time / 1ms));
    const SuccessionResult result = simulate_fallback(30s, reconnect_time);
    EXPECT_EQ(result.commits.back().get_end_position(), 27s) << result.log;
    EXPECT_EQ(result.exits.at(0).error, "");
  }
}

TEST(PublisherReturnTest, FinalCommitShowsThatTheEndedStreamLacksTheRestOfAFile) {
  const SuccessionResult result = simulate_fallback(12s, 23s);
  EXPECT_EQ(result.commits.back().get_end_position(), 9s) << result.log;
  EXPECT_EQ(result.exits.at(0).error, "");
}

TEST(PublisherReturnTest, PipeThatIsEmptyUntilTheEndIsTheNextStream) {
  for (const bool is_standby : {false, true}) {
    const SuccessionResult result = simulate_succession(
        {{{.kind = kPipe, .input_duration = 6s},
          {.kind = kPipe, .start_time = 2s, .lag = 8s, .input_duration = 6s, .is_standby = is_standby}}});
    EXPECT_EQ(sum_published_duration(result), 12s) << result.log;
  }
}

TEST(PublisherReturnTest, NextPipeWithOverlappingTimestampsKeepsItsFirstKeyframe) {
  for (const auto& [start_time, lag] : {std::pair(2000ms, 8000ms), {5600ms, 6200ms}}) {
    const PublisherPlan next{.kind = kPipe,
                             .start_time = start_time,
                             .lag = lag,
                             .input_duration = 6s,
                             .encoder = 1,
                             .timestamp_offset = 5960ms};
    const SuccessionResult result = simulate_succession({{{.kind = kPipe, .input_duration = 6s}, next}});
    EXPECT_EQ(sum_published_duration(result), 12s) << result.log;
  }
}

// The primary is cut off before its first commit, and by default returns when the seeders have evicted the standby's
// stream.
SuccessionResult simulate_missed_stream(std::uint32_t standby_encoder, Duration reconnect_time = 48s) {
  return simulate_succession(
      {{{.kind = kFile, .start_time = -400ms, .disconnect_time = 600ms, .reconnect_time = reconnect_time},
        {.kind = kFile, .start_time = -400ms, .encoder = standby_encoder, .is_standby = true},
        kNextStreamPublisher},
       62s});
}

// A primary that omitted its file in the first history would lose it in the second.
TEST(PublisherReturnTest, CommitsOfTheNextStreamDoNotIdentifyTheEndedFile) {
  const SuccessionResult same_file = simulate_missed_stream(0);
  const SuccessionResult other_file = simulate_missed_stream(2);
  for (const std::size_t index : {12, 13}) {
    EXPECT_EQ(same_file.commits.at(index).history.ended_position, 12s);
    EXPECT_EQ(same_file.commits.at(index), other_file.commits.at(index));
  }
  EXPECT_EQ(sum_published_duration(other_file), 12s + 2s + 12s);
}

TEST(PublisherReturnTest, FinalCommitIdentifiesAWhollyMissedFile) {
  const SuccessionResult result = simulate_missed_stream(0);
  EXPECT_EQ(sum_published_duration(result), 12s + 2s) << result.log;
  EXPECT_EQ(result.exits.at(0).error, "");
}

TEST(PublisherReturnTest, WhollyMissedFileIsNotRepeatedWhileTheSeedersHaveIt) {
  for (const Duration reconnect_time : {15500ms, 17000ms, 21000ms}) {
    SCOPED_TRACE(fmt::format("reconnect_time={}", reconnect_time / 1ms));
    const SuccessionResult result = simulate_missed_stream(0, reconnect_time);
    EXPECT_EQ(sum_published_duration(result), 12s + 2s) << result.log;
    EXPECT_EQ(result.exits.at(0).error, "");
  }
  EXPECT_EQ(sum_published_duration(simulate_missed_stream(2, 21s)), 12s + 2s + 12s);
}

TEST(PublisherReturnTest, LaterLiveCopyAddsOnlyWhatTheEndedStreamLacks) {
  for (const Duration input_duration : {12s, 15s}) {
    const PublisherPlan standby{.kind = kPipe,
                                .lag = 9s,
                                .disconnect_time = 11s,
                                .reconnect_time = 15s,
                                .input_duration = input_duration,
                                .is_standby = true};
    const SuccessionResult result = simulate_succession({.publishers = {{.kind = kPipe}, standby, kNextStreamPublisher},
                                                         .duration = 30s,
                                                         .viewer_outlives_stream = true});
    EXPECT_EQ(sum_played_duration(result, 0), input_duration) << result.log;
    EXPECT_EQ(result.skipped_duration, 0s);
    EXPECT_EQ(result.exits.at(1).error, "");
  }
}

TEST(PublisherReturnTest, LaterLiveCopyRepeatsNoMediaInALargePool) {
  const PublisherPlan standby{
      .kind = kPipe, .lag = 9s, .disconnect_time = 11s, .reconnect_time = 16s, .is_standby = true};
  const SuccessionResult result = simulate_succession(
      {.publishers = {{.kind = kPipe}, standby, kNextStreamPublisher}, .duration = 24s, .seeder_count = 140});
  EXPECT_EQ(sum_published_duration(result), 12s + 2s) << result.log;
}

TEST(PublisherReturnTest, WhollyMissedFileIsNotRepeatedInALargePool) {
  const SuccessionResult result = simulate_succession(
      {.publishers = {{.kind = kFile, .start_time = -400ms, .disconnect_time = 600ms, .reconnect_time = 17s},
                      {.kind = kFile, .start_time = -400ms, .is_standby = true},
                      kNextStreamPublisher},
       .duration = 32s,
       .seeder_count = 140});
  EXPECT_EQ(sum_published_duration(result), 12s + 2s) << result.log;
}

TEST(PublisherReturnTest, LongerFileAddsOnlyWhatTheEndedStreamLacks) {
  const SuccessionResult result =
      simulate_succession({.publishers = {{.kind = kFile,
                                           .start_time = -400ms,
                                           .disconnect_time = 7500ms,
                                           .reconnect_time = 21s,
                                           .input_duration = 14s},
                                          {.kind = kFile, .start_time = -400ms, .is_standby = true},
                                          kNextStreamPublisher},
                           .duration = 36s,
                           .viewer_outlives_stream = true});
  EXPECT_EQ(sum_played_duration(result, 0), 14s) << result.log;
  EXPECT_EQ(result.skipped_duration, 0s);
  EXPECT_EQ(result.exits.at(0).error, "");
}

TEST(PublisherReturnTest, LongerFileContinuesWithinTheSegmentInWhichTheStreamHasEnded) {
  const SuccessionResult result = simulate_succession(
      {{{.kind = kFile, .start_time = -400ms, .input_duration = 10'480ms},
        {.kind = kFile, .start_time = -400ms, .disconnect_time = 8s, .reconnect_time = 20s, .is_standby = true},
        kNextStreamPublisher},
       30s});
  EXPECT_EQ(sum_published_duration(result), 12s + 2s) << result.log;
  EXPECT_EQ(result.exits.at(1).outcome, InputOutcome::kIncomplete) << "no viewer plays before the first keyframe";
}

TEST(PublisherReturnTest, PublisherOfAnEndedStreamDoesNotEndTheNext) {
  for (const InputKind kind : {kFile, kPipe}) {
    for (const Duration kill_time : {16'500ms, 18'500ms}) {
      SCOPED_TRACE(fmt::format("kind={} kill_time={}", static_cast<int>(kind), kill_time / 1ms));
      const SuccessionResult result = simulate_succession(
          {.publishers = {{.kind = kind, .start_time = -400ms, .disconnect_time = 4500ms, .reconnect_time = 17s},
                          {.kind = kind, .start_time = -400ms, .is_standby = true},
                          {.kind = kFile, .start_time = 14s, .kill_time = kill_time, .encoder = 1},
                          {.kind = kFile, .start_time = 20s, .encoder = 1}},
           .duration = 36s,
           .viewer_outlives_stream = true});
      EXPECT_EQ(sum_published_duration(result), 24s) << result.log;
      EXPECT_EQ(std::ranges::count_if(result.commits, [](const Commit& each) { return each.flags.is_end_of_stream; }),
                2);
      EXPECT_EQ(result.exits.at(0).error, "");
    }
  }
}

TEST(PublisherReturnTest, PublisherWithoutInputDoesNotDisplaceOneThatReturnsInTime) {
  const SuccessionResult result = simulate_succession(
      {{{.disconnect_time = 4500ms, .reconnect_time = 6300ms}, {.kind = kPipe, .start_time = 1s, .lag = 1h}}});
  EXPECT_THAT(result.log, testing::Not(testing::HasSubstr("taking over")));
  EXPECT_EQ(sum_played_duration(result, 0), 12s);
}

TEST(PublisherReturnTest, PublisherWhoseFeedHasStoppedDoesNotDisplaceOneThatReturnsInTime) {
  const SuccessionResult result = simulate_succession({{{.disconnect_time = 8500ms, .reconnect_time = 10'300ms},
                                                        {.start_time = 1s, .input_duration = 3s, .encoder = 1}}});
  EXPECT_THAT(result.log, testing::Not(testing::HasSubstr("taking over")));
  EXPECT_EQ(sum_played_duration(result, 0), 12s);
}

TEST(PublisherReturnTest, PublisherWithoutInputWaitsLongerAtALongerLiveDelay) {
  const SuccessionResult result = simulate_succession(
      {.publishers = {{.disconnect_time = 4500ms, .reconnect_time = 9s}, {.kind = kPipe, .start_time = 1s, .lag = 1h}},
       .duration = 24s,
       .viewer_live_delay = 8s,
       .publisher_live_delay = 8s});
  EXPECT_THAT(result.log, testing::Not(testing::HasSubstr("taking over")));
  EXPECT_EQ(sum_played_duration(result, 0), 12s);
}

TEST(PublisherReturnTest, PipeThatBeginsJustBeforeTheEndKeepsItsStart) {
  const SuccessionResult result =
      simulate_succession({{{.kind = kPipe, .input_duration = 6s},
                            {.kind = kPipe, .start_time = 2s, .lag = 5900ms, .input_duration = 6s, .encoder = 1}}});
  EXPECT_EQ(sum_published_duration(result), 12s) << result.log;
}

// The pipe of `standby` is 480 ms longer than that of `primary`.
SuccessionResult simulate_remainder(PublisherPlan primary, PublisherPlan standby) {
  primary.kind = standby.kind = kPipe;
  primary.input_duration = 5240ms;
  standby.input_duration = 5720ms;
  standby.is_standby = true;
  return simulate_succession({.publishers = {primary, standby}, .duration = 14s, .viewer_outlives_stream = true});
}

TEST(PublisherReturnTest, RemainderOfAStoppedStandbyIsAnError) {
  const SuccessionResult result = simulate_remainder({.shutdown_time = 5200ms}, {.shutdown_time = 5680ms});
  EXPECT_EQ(sum_played_duration(result, 0), 5240ms);
  EXPECT_THAT(result.exits.at(1).error, testing::HasSubstr("2256 bytes"));
}

TEST(PublisherReturnTest, RemainderThatBeginsAStreamWithoutAKeyframeIsAnError) {
  const SuccessionResult result = simulate_remainder({}, {.disconnect_time = 4500ms, .reconnect_time = 8500ms});
  EXPECT_EQ(sum_played_duration(result, 0), 5240ms);
  EXPECT_THAT(result.exits.at(1).error, testing::HasSubstr("lacks 2256 bytes"));
}

TEST(PublisherReturnTest, RemainderAfterAnEmptyEndMarkerIsPlayed) {
  const SuccessionResult result = simulate_succession(
      {{{.kind = kPipe, .input_duration = 10'480ms},
        {.kind = kPipe, .lag = 260ms, .disconnect_time = 11'200ms, .reconnect_time = 11'950ms, .is_standby = true}}});
  ASSERT_EQ(result.commits.at(11).media_size, 0);
  EXPECT_EQ(sum_played_duration(result, 0), 12s) << result.log;
}

TEST(PublisherReturnTest, StopOfAStandbyBesideARunningStreamIsNoError) {
  for (const Duration primary_lag : {0s, 3s}) {
    for (const Duration input_duration : {8400ms, 12'000ms}) {
      const SuccessionResult result = simulate_succession({{{.lag = primary_lag},
                                                            {.kind = kPipe,
                                                             .start_time = 3500ms,
                                                             .shutdown_time = 8200ms,
                                                             .input_duration = input_duration,
                                                             .is_standby = true}}});
      EXPECT_EQ(result.exits.at(1).error, "");
      EXPECT_LE(result.exits.at(1).time, input_duration == 12s ? 8750ms : 10'300ms);
      EXPECT_THAT(result.log, testing::Not(testing::HasSubstr("taking over")));
    }
  }
}

// Two pipes or files of one source, whose lengths may differ. One is cut off, and the other may fail and be replaced.
SuccessionPlan draw_outage_plan(Random& random) {
  SuccessionPlan plan{.duration = 75s, .keyframe_interval = 1s * (1 + random.draw_index(2))};
  plan.viewer_outlives_stream = true;
  const InputKind kind = random.draw_bernoulli(0.7) ? kPipe : kFile;
  for (const bool is_standby : {false, true}) {
    const int frame_count = random.draw_bernoulli(0.6) ? 300 : 240 + static_cast<int>(random.draw_index(120));
    plan.publishers.push_back(
        {.kind = kind,
         .start_time = kind == kFile ? -400ms : -4s,
         .lag = is_standby ? random.draw_between(0s, random.draw_bernoulli(0.7) ? 300ms : 9s) : 0s,
         .input_duration = kFrameDuration * frame_count,
         .is_standby = is_standby});
  }
  const std::size_t index = random.draw_index(2);
  plan.publishers[index].disconnect_time = random.draw_between(3s, 13s);
  plan.publishers[index].reconnect_time = plan.publishers[index].disconnect_time + random.draw_between(500ms, 15s);
  if (random.draw_bernoulli(0.3)) {
    const Duration kill_time = plan.publishers[1 - index].kill_time = random.draw_between(3s, 11s);
    plan.publishers.push_back({.kind = kind, .start_time = kill_time + random.draw_between(0s, 900ms)});
  }
  if (random.draw_bernoulli(0.5)) {
    plan.publishers.push_back(kNextStreamPublisher);
    plan.publishers.back().start_time += random.draw_between(0s, 4s);
  }
  return plan;
}

TEST(PublisherReturnTest, RandomOutagesGiveStatus0OnlyIfTheWholeInputIsPublished) {
  for (int seed = 1; seed <= get_seed_count(30); ++seed) {
    Random random(seed);
    const SuccessionPlan plan = draw_outage_plan(random);
    const SuccessionResult result = simulate_succession(plan);
    std::set<std::int64_t> frame_indexes;
    for (std::size_t index = 0; index < result.commits.size(); ++index) {
      if (result.commit_encoders[index] != 0) continue;
      const Commit& commit = result.commits[index];
      const Duration end_position = 1ms * (commit.end_timestamp / 90) - kFirstTimestamp;
      for (Duration position = end_position - commit.duration; position < end_position; position += kFrameDuration)
        frame_indexes.insert(position / kFrameDuration);
    }
    for (const std::size_t index : {0, 1}) {
      const PublisherPlan& publisher = plan.publishers[index];
      if (publisher.kill_time != kNoTime || !result.exits.at(index).error.empty()) continue;
      for (int frame_index = 0; frame_index < publisher.input_duration / kFrameDuration; ++frame_index)
        ASSERT_TRUE(frame_indexes.contains(frame_index)) << "seed=" << seed << " index=" << index << '\n' << result.log;
    }
  }
}

TEST(PublisherReturnTest, OutageThatDelaysOnlyTheConfirmationOfACommitIsNoError) {
  for (const auto& [time, outage] : {std::pair(10'050ms, 2200ms), {12'020ms, 2200ms}, {12'020ms, 5000ms}}) {
    SCOPED_TRACE(fmt::format("time={} outage={}", time / 1ms, outage / 1ms));
    const SuccessionResult result =
        simulate_succession({{{.kind = kPipe, .disconnect_time = time, .reconnect_time = time + outage}}});
    EXPECT_EQ(sum_played_duration(result, 0), 12s);
    EXPECT_EQ(result.exits.at(0).error, "");
  }
}

// The primary is cut off before the commit of a segment that the viewer has heard of.
TEST(PublisherReturnTest, SkippedSegmentThatALaterCopyPublishesIsAnError) {
  for (const int seed : {1703, 3038, 3643}) {
    Random random(seed);
    const SuccessionResult result = simulate_succession(draw_outage_plan(random));
    EXPECT_GT(result.skipped_duration, 0s) << seed;
    EXPECT_THAT(result.exits.at(1).error, testing::HasSubstr("too late")) << seed;
  }
}

TEST(PublisherReturnTest, TakeoverByALaterCopyIsAnErrorOnlyAfterASkip) {
  int skip_count = 0;
  for (const Duration lag : {1s, 6s}) {
    for (Duration kill_time = 7980ms; kill_time < 8100ms; kill_time += 10ms) {
      const SuccessionResult result = simulate_succession(
          {{{.kind = kPipe, .kill_time = kill_time}, {.kind = kPipe, .lag = lag, .is_standby = true}}, 30s});
      skip_count += result.skipped_duration > 0s;
      EXPECT_EQ(result.exits.at(1).error.empty(), result.skipped_duration == 0s) << result.log;
    }
  }
  EXPECT_GT(skip_count, 0);
}

// The standby has begun to read while it waited for a primary.
TEST(PublisherReturnTest, FileOfAStandbyWaitsDuringAnOutageBeforeTheFirstCommit) {
  for (const bool follows_stream : {false, true}) {
    const Duration start_time = follows_stream ? 8s : 0s;
    SuccessionPlan plan{.publishers = {{.kind = kFile,
                                        .start_time = start_time,
                                        .disconnect_time = start_time + 900ms,
                                        .reconnect_time = start_time + 16s,
                                        .input_duration = 20s,
                                        .is_standby = true}},
                        .duration = 55s,
                        .viewer_outlives_stream = true};
    if (follows_stream) plan.publishers.push_back({.kind = kPipe, .input_duration = 3s, .encoder = 1});
    const SuccessionResult result = simulate_succession(plan);
    EXPECT_EQ(sum_played_duration(result, 0), 20s) << result.log;
    EXPECT_EQ(result.skipped_duration, 0s);
    EXPECT_EQ(result.exits.at(0).error, "");
  }
}

// The standby takes over on its side of a split at 10 s, and skips 4 s of overdue media.
SuccessionResult simulate_late_takeover_in_split(bool does_split_include_viewer) {
  const PublisherPlan standby{
      .kind = kPipe, .disconnect_time = 4500ms, .reconnect_time = 10s, .input_duration = 20s, .is_standby = true};
  return simulate_succession({.publishers = {{.kind = kPipe, .input_duration = 20s}, standby},
                              .duration = 30s,
                              .split_start_time = 5s,
                              .split_end_time = 14s,
                              .seeder_count = 7,
                              .does_split_include_viewer = does_split_include_viewer});
}

TEST(PublisherReturnTest, ViewerOnTheStandbysSideOfASplitSkipsWhatOnlyTheOtherSidePublished) {
  const SuccessionResult result = simulate_late_takeover_in_split(/*does_split_include_viewer=*/true);
  EXPECT_EQ(result.commits, simulate_late_takeover_in_split(/*does_split_include_viewer=*/false).commits);
  EXPECT_EQ(result.skipped_duration, 4s) << result.log;
  EXPECT_THAT(result.exits.at(1).error, testing::HasSubstr("lacks 18800 bytes"));
}

// The previous test shows that no status agrees with the viewers of both sides, so each publisher speaks for its own.
TEST(PublisherReturnTest, KnownIssueStatusAfterASplitIsThatOfThePublishersOwnSide) {
  const SuccessionResult result = simulate_late_takeover_in_split(/*does_split_include_viewer=*/false);
  EXPECT_EQ(sum_played_duration(result, 0), 20s) << result.log;
  const InputOutcome outcome = result.exits.at(1).outcome;
  EXPECT_EQ(outcome, InputOutcome::kIncomplete);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(outcome, InputOutcome::kComplete), "outcome");
}

TEST(PublisherReturnTest, RestartBeforeTheFirstCommitOfAFileIsNoGap) {
  Duration max_excess{};
  for (Duration kill_time = 1200ms; kill_time < 1600ms; kill_time += 10ms) {
    const SuccessionResult result = simulate_succession(
        {{{.kind = kFile, .start_time = 0s, .kill_time = kill_time}, {.kind = kFile, .start_time = 7s}}, 26s});
    if (sum_played_duration(result, 0) == 12s) {
      for (const GapEvent& gap : result.gaps) EXPECT_EQ(gap.min_duration, 0s) << result.log;
    }
    max_excess = std::max(max_excess, sum_played_duration(result, 0) + result.skipped_duration - 12s);
  }
  EXPECT_LE(max_excess, 2s);
}

// The primary is cut off within its first segment.
SuccessionPlan make_early_takeover_plan(Duration standby_start_time, Duration reconnect_time) {
  return {{{.kind = kPipe, .start_time = -2s, .disconnect_time = 600ms, .reconnect_time = reconnect_time},
           {.kind = kPipe, .start_time = standby_start_time, .is_standby = true}},
          24s};
}

TEST(PublisherReturnTest, PrimaryWithoutACommitFailsOnlyIfTheStreamLacksItsStart) {
  for (const Duration start_time : {-2000ms, 40ms, 3000ms}) {
    for (const Duration reconnect_time : {7s, 13s, 16s}) {
      const SuccessionResult result = simulate_succession(make_early_takeover_plan(start_time, reconnect_time));
      ASSERT_EQ(sum_published_duration(result), 12s - std::max<Duration>(start_time, 0s)) << result.log;
      EXPECT_EQ(result.exits.at(0).error.empty(), start_time < 0s) << result.log;
    }
  }
}

TEST(PublisherReturnTest, PrimaryWithoutACommitFailsAfterAGapBeforeItsReturn) {
  for (const Duration reconnect_time : {11s, 13s, 16s}) {
    SuccessionPlan plan = make_early_takeover_plan(-2s, reconnect_time);
    plan.publishers[1].disconnect_time = 4500ms;
    plan.publishers[1].reconnect_time = 10s;
    const SuccessionResult result = simulate_succession(plan);
    ASSERT_EQ(sum_published_duration(result), 9s) << result.log;
    EXPECT_THAT(result.exits.at(0).error, testing::HasSubstr("lacks 14100 bytes")) << result.log;
  }
}

TEST(PublisherReturnTest, PrimaryWithoutACommitFailsIfAnotherEncoderReplacesItsInput) {
  SuccessionPlan plan = make_early_takeover_plan(-2s, 3s);
  plan.publishers[1].encoder = 1;
  EXPECT_THAT(simulate_succession(plan).exits.at(0).error, testing::HasSubstr("56400 bytes"));
}

TEST(PublisherReturnTest, PrimaryThatHasSteppedDownFailsIfNothingIsPublished) {
  const SuccessionResult result =
      simulate_succession({.publishers = {{.kind = kPipe, .start_time = -400ms}, {.kind = kPipe, .start_time = -390ms}},
                           .outage_start_time = 500ms});
  ASSERT_THAT(result.log, testing::HasSubstr("publisher 0: another publisher has a higher epoch"));
  ASSERT_THAT(result.commits, testing::IsEmpty());
  EXPECT_THAT(result.exits.at(0).error, testing::HasSubstr("no seeder has reported"));
}

TEST(PublisherReturnTest, StandbyFailsIfNothingIsPublished) {
  for (const InputKind kind : {kPipe, kFile}) {
    for (const bool follows_stream : {false, true}) {
      SuccessionPlan plan{
          .publishers = {{.kind = kind, .start_time = 8s, .lag = 8s, .input_duration = 2s, .is_standby = true}},
          .duration = 42s,
          .outage_start_time = 8500ms};
      if (follows_stream) plan.publishers.push_back({.kind = kPipe, .input_duration = 2s});
      const SuccessionResult result = simulate_succession(plan);
      ASSERT_EQ(sum_published_duration(result), follows_stream ? 2s : 0s) << result.log;
      EXPECT_THAT(result.exits.at(0).error, testing::HasSubstr("no seeder has reported")) << result.log;
    }
  }
}

// The pipe has only the last four frames, which match no commit.
TEST(PublisherReturnTest, PipeThatIsFirstReadAfterTheEndOfItsStreamIsNoError) {
  const SuccessionResult result =
      simulate_succession({{{.kind = kPipe, .start_time = 840ms, .disconnect_time = 1630ms, .input_duration = 1s},
                            {.kind = kPipe, .start_time = 110ms, .input_duration = 1s, .link_delay = 50ms}},
                           36s});
  ASSERT_EQ(sum_published_duration(result), 920ms) << result.log;
  EXPECT_EQ(result.exits.at(0).error, "") << result.log;
}

TEST(PublisherReturnTest, PrimaryWithoutACommitFailsAfterAGapOver30SecondsBeforeItsReturn) {
  SuccessionPlan plan = make_early_takeover_plan(-2s, 44s);
  plan.duration = 56s;
  for (PublisherPlan& publisher : plan.publishers) publisher.input_duration = 50s;
  plan.publishers[1].disconnect_time = 4500ms;
  plan.publishers[1].reconnect_time = 10s;
  const SuccessionResult result = simulate_succession(plan);
  ASSERT_EQ(sum_published_duration(result), 47s) << result.log;
  ASSERT_TRUE(result.exits.contains(0)) << result.log;
  EXPECT_EQ(result.exits.at(0).outcome, InputOutcome::kIncomplete) << result.exits.at(0).error;
}

TEST(PublisherReturnTest, FileWhoseOnlyCommitReachedNoSeederFailsAfterAGap) {
  const SuccessionResult result = simulate_succession({{{.kind = kFile,
                                                         .start_time = 2130ms,
                                                         .disconnect_time = 3520ms,
                                                         .reconnect_time = 5660ms,
                                                         .input_duration = 5s},
                                                        {.kind = kPipe, .start_time = 2700ms, .input_duration = 5s}}});
  ASSERT_EQ(sum_played_duration(result, 0), 2s) << result.log;
  ASSERT_TRUE(result.exits.contains(0)) << result.log;
  EXPECT_EQ(result.exits.at(0).outcome, InputOutcome::kUnknown) << result.exits.at(0).error;
}

TEST(PublisherReturnTest, FileThatReturnsAfterTheNextStreamFailsAfterAGap) {
  const SuccessionResult result =
      simulate_succession({{{.kind = kFile,
                             .start_time = 740ms,
                             .disconnect_time = 2230ms,
                             .reconnect_time = 31'430ms,
                             .input_duration = 25s},
                            {.kind = kPipe, .start_time = 2680ms, .input_duration = 25s},
                            {.kind = kFile, .start_time = 28'260ms, .input_duration = 3s, .encoder = 1}},
                           40s});
  ASSERT_GT(result.skipped_duration, 1s) << result.log;
  ASSERT_TRUE(result.exits.contains(0)) << result.log;
  EXPECT_EQ(result.exits.at(0).outcome, InputOutcome::kUnknown) << result.exits.at(0).error;
}

// A viewer that is cut off from 3 s to 30 s gets the same records after both streams.
TEST(PublisherReturnTest, CommitsAfterARestartOfAllSeedersDoNotDependOnTheEarlierStreamsLength) {
  const auto list_later_commits = [](Duration input_duration) {
    const SuccessionResult result =
        simulate_succession({.publishers = {{.kind = kPipe, .input_duration = input_duration},
                                            {.kind = kFile, .start_time = 22s, .input_duration = 4s, .encoder = 1},
                                            {.kind = kFile, .start_time = 30s, .input_duration = 2s, .encoder = 2}},
                             .duration = 34s,
                             .outage_start_time = 20s,
                             .outage_end_time = 21s});
    return std::vector(result.commits.begin() + input_duration / 1s, result.commits.end());
  };
  const std::vector<Commit> commits = list_later_commits(4s);
  EXPECT_EQ(commits.size(), 6);
  EXPECT_EQ(commits, list_later_commits(12s));
}

// No status agrees with both viewers.
TEST(PublisherReturnTest, SameLateCommitIsPlayedOrSkippedDependingOnTheViewer) {
  SuccessionPlan plan{{{.kind = kPipe, .disconnect_time = 11'500ms, .reconnect_time = 14'400ms}}};
  const SuccessionResult played = simulate_succession(plan);
  plan.viewer_live_delay = 3300ms;
  const SuccessionResult skipped = simulate_succession(plan);
  EXPECT_EQ(played.commits, skipped.commits);
  EXPECT_EQ(sum_played_duration(played, 0), 12s);
  EXPECT_EQ(sum_played_duration(skipped, 0), 11s);
  EXPECT_THAT(skipped.exits.at(0).error, testing::HasSubstr("too late"));
}

// The previous test shows that the publisher cannot tell whether viewers have played a late segment.
TEST(PublisherReturnTest, ShortOutageHasTheLateStatusUnlessViewersPlayEverything) {
  int late_count = 0;
  for (Duration outage = 1s; outage <= 3s; outage += 250ms) {
    for (Duration time = 11s; time < 13s; time += 250ms) {
      const SuccessionResult result = simulate_succession(
          {.publishers = {{.kind = InputKind::kPipe, .disconnect_time = time, .reconnect_time = time + outage}},
           .duration = 30s});
      const InputOutcome outcome = result.exits.at(0).outcome;
      late_count += outcome == InputOutcome::kLate;
      EXPECT_EQ(outcome == InputOutcome::kIncomplete, sum_published_duration(result) < 12s) << result.log;
      EXPECT_TRUE(outcome != InputOutcome::kComplete || sum_played_duration(result, 0) == 12s) << result.log;
    }
  }
  EXPECT_GT(late_count, 0);
}

}  // namespace
}  // namespace braidcast

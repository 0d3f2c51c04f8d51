// A publisher is cut off or stopped while the stream has a gap, ends, or is followed by the next.
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "sim/succession_network.h"

namespace braidcast {
namespace {

using enum InputKind;

constexpr PublisherPlan kNextStreamPublisher{.kind = kFile, .start_time = 14s, .input_duration = 2s, .encoder = 1};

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

// Expected failure: the seeders have evicted the commit that signs the gap.
TEST(PublisherReturnTest, KnownIssueGapOver30SecondsBeforeTheReturnIsNoError) {
  const SuccessionResult result =
      simulate_succession({{{.kind = kPipe, .disconnect_time = 3500ms, .reconnect_time = 42s, .input_duration = 45s},
                            {.start_time = 4500ms, .input_duration = 45s}},
                           50s});
  ASSERT_EQ(result.skipped_duration, 2s);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(result.exits.at(0).error, ""), "error");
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

TEST(PublisherReturnTest, OmissionOfAFileWithoutEvidenceIsAnError) {
  EXPECT_THAT(simulate_fallback(12s, 23s).exits.at(0).error, testing::HasSubstr("lacks 42300 bytes"));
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

// The primary is cut off before its first commit, and returns when the seeders have evicted the standby's stream.
SuccessionResult simulate_missed_stream(std::uint32_t standby_encoder) {
  return simulate_succession({{{.kind = kFile, .start_time = -400ms, .disconnect_time = 600ms, .reconnect_time = 48s},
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

// Expected failure: the previous test shows that the primary cannot tell whether the ended stream had its file.
TEST(PublisherReturnTest, KnownIssueFileRepeatsAfterAWhollyMissedStreamAndAnother) {
  const Duration published_duration = sum_published_duration(simulate_missed_stream(0));
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(published_duration, 12s + 2s), "published_duration");
}

// Expected failure: the standby takes its feed for another encoder of the next stream.
TEST(PublisherReturnTest, KnownIssueLaterLiveCopyOfAnEndedStreamContinuesTheNext) {
  const PublisherPlan standby{
      .kind = kPipe, .lag = 9s, .disconnect_time = 11s, .reconnect_time = 15s, .is_standby = true};
  const Duration published_duration =
      sum_published_duration(simulate_succession({{{.kind = kPipe}, standby, kNextStreamPublisher}, 24s}));
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(published_duration, 12s + 2s), "published_duration");
}

// The pipe of `standby` is 480 ms longer than that of `primary`. Its status is 0, although no viewer plays that media.
void expect_unreported_remainder(PublisherPlan primary, PublisherPlan standby) {
  primary.kind = standby.kind = kPipe;
  primary.input_duration = 5240ms;
  standby.input_duration = 5720ms;
  standby.is_standby = true;
  const SuccessionResult result =
      simulate_succession({.publishers = {primary, standby}, .duration = 14s, .viewer_outlives_stream = true});
  const Duration played_duration = sum_played_duration(result, 0);
  ASSERT_GE(played_duration, primary.input_duration);
  const bool has_error = !result.exits.at(1).error.empty();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_error || played_duration == standby.input_duration), "played_duration");
}

// Expected failure: a standby exits at once on SIGTERM, before its pipe ends.
TEST(PublisherReturnTest, KnownIssueStoppedStandbyExitsWithoutItsRemainder) {
  expect_unreported_remainder({.shutdown_time = 5200ms}, {.shutdown_time = 5680ms});
}

// Expected failure: the remainder becomes a stream without a keyframe.
TEST(PublisherReturnTest, KnownIssueStandbyThatMissesTheEndPublishesAnUnplayableRemainder) {
  expect_unreported_remainder({}, {.disconnect_time = 4500ms, .reconnect_time = 8500ms});
}

}  // namespace
}  // namespace braidcast

#include "viewer/stream_status.h"

#include <gtest/gtest.h>

namespace braidcast {
namespace {

using enum StreamState;

class StreamStatusTest : public testing::Test {
 protected:
  // Each level includes the ones before it.
  enum Activity : std::uint8_t { kSilence, kContact, kPublication, kPlayback };

  StreamStatus run_seconds(int count, Activity activity) {
    StreamStatus status;
    for (; count > 0; --count) {
      now += 1s;
      if (activity >= kContact) statistics.contact_time = now;
      if (activity >= kPublication) ++statistics.newest_commit.descriptor.segment;
      if (activity == kPublication && !is_source_late) {
        ++statistics.skipped_count;
        tracker.record_skip(now, skip_reason);
      }
      if (activity >= kPlayback) tracker.record_play(now);
      status = tracker.update_status(now, statistics);
    }
    return status;
  }

  TimePoint now;
  bool is_source_late = false;  // No published segment is due.
  SkipReason skip_reason = SkipReason::kIncomplete;
  ViewerStatistics statistics{.senders = {{.rtt = 100ms}}, .newest_commit = {.ingest_duration = 1020ms}};
  StreamStatusTracker tracker{now, 4s};
};

TEST_F(StreamStatusTest, TellsAStoppedSourceFromDeadSeeders) {
  EXPECT_EQ(run_seconds(1, kSilence).state, kConnecting);
  EXPECT_EQ(run_seconds(3, kSilence).state, kNoSeeder);
  EXPECT_EQ(run_seconds(1, kContact).state, kNotStarted);
  EXPECT_EQ(run_seconds(1, kPublication).state, kStarting);
  EXPECT_EQ(run_seconds(5, kPlayback).state, kPlaying);
  EXPECT_EQ(run_seconds(3, kContact).state, kSourceStopped);
  EXPECT_EQ(run_seconds(3, kPublication).state, kStarting);
  EXPECT_EQ(run_seconds(3, kSilence).state, kNoSeeder);
}

TEST_F(StreamStatusTest, BlamesTheLiveDelayOnlyIfItIsTooShortForTheRoundTrip) {
  run_seconds(5, kPlayback);
  EXPECT_EQ(run_seconds(3, kPublication).state, kSkipping);
  tracker = StreamStatusTracker(now, 1100ms);
  const StreamStatus status = run_seconds(6, kPublication);
  EXPECT_EQ(status.state, kDelayTooShort);
  EXPECT_EQ(status.suggested_live_delay, 2s);
}

// The publisher's timeouts publish the rest of the input during the stall, so the commits have no long pause.
TEST_F(StreamStatusTest, DoesNotBlameTheConnectionForAnEncoderStall) {
  run_seconds(10, kPlayback);
  is_source_late = true;
  EXPECT_EQ(run_seconds(4, kPublication).state, kStarting);
  is_source_late = false;
  EXPECT_EQ(run_seconds(1, kPublication).state, kSkipping);
}

TEST_F(StreamStatusTest, BlamesTheConnectionForAWaitForAKeyframeOnlyAfterAFailedFetch) {
  for (const SkipReason first_reason : {SkipReason::kIncomplete, SkipReason::kUnpublished}) {
    run_seconds(10, kPlayback);
    skip_reason = first_reason;
    run_seconds(1, kPublication);
    skip_reason = SkipReason::kNoKeyframe;
    EXPECT_EQ(run_seconds(9, kPublication).state, first_reason == SkipReason::kIncomplete ? kSkipping : kStarting);
  }
}

// A viewer that misses the commits of its segments calls them unpublished.
TEST_F(StreamStatusTest, BlamesTheConnectionForSkipsThatOutlastAnyKeyframeInterval) {
  run_seconds(10, kPlayback);
  skip_reason = SkipReason::kUnpublished;
  EXPECT_EQ(run_seconds(13, kPublication).state, kSkipping);
}

TEST_F(StreamStatusTest, NamesAFullPoolBetweenRetries) {
  statistics.is_waiting = true;
  run_seconds(1, kContact);
  EXPECT_EQ(run_seconds(5, kSilence).state, kPoolFull);
  statistics.is_waiting = false;
  EXPECT_EQ(run_seconds(1, kPublication).state, kPoolFull);
}

TEST_F(StreamStatusTest, StaysEndedUntilTheNextStreamIsPublished) {
  run_seconds(5, kPlayback);
  tracker.record_end();
  EXPECT_EQ(run_seconds(1, kContact).state, kEnded);
  EXPECT_EQ(run_seconds(3, kSilence).state, kNoSeeder);
  EXPECT_EQ(run_seconds(60, kContact).state, kEnded);
  EXPECT_EQ(run_seconds(1, kPublication).state, kStarting);
}

TEST_F(StreamStatusTest, IsEndedForAViewerThatStartsAfterTheEnd) {
  statistics.newest_commit.flags.is_end_of_stream = true;
  EXPECT_EQ(run_seconds(1, kPublication).state, kEnded);
  EXPECT_EQ(run_seconds(10, kContact).state, kEnded);
}

}  // namespace
}  // namespace braidcast

// A recorder that continues from the cursor of an earlier process.
#include <gtest/gtest-spi.h>

#include "unit/viewer/playout_fixture.h"

namespace braidcast {
namespace {

// The viewer joins a stream that has run for 20 s. Source segment `index` begins at that many seconds.
class ResumedRecordingTest : public PlayoutTest {
 protected:
  static constexpr int kJoinIndex = 20;

  // The senders of the fixture grant nothing, which keeps only a viewer that is not admitted from playing.
  ResumedRecordingTest() : PlayoutTest(10s) { fetcher.report_segment(true); }

  static Segment seal_source_segment(int index) {
    const auto seal_index = [](int each) {
      SegmentDescriptor descriptor = describe_segment(each, kOldEpoch + each);
      descriptor.ingest_time -= 1s * kJoinIndex;
      return seal_segment(descriptor);
    };
    Segment segment = seal_index(index);
    segment.commit.previous_digest = seal_index(index - 1).commit.digest;
    return segment;
  }
  static PlaybackCursor make_cursor(int last_index, const std::optional<GapEvent>& missed_gap = {}) {
    return make_cursor_after({seal_source_segment(last_index).commit, kStartTime + 1s * (last_index - kJoinIndex)},
                             missed_gap);
  }
  // The first segment of a timeline that begins when the viewer joins.
  static Segment seal_next_stream() {
    return seal_segment({kNewEpoch, kNewEpoch, 0, StreamTime{kStartTime.time_since_epoch()}, kNewEpoch, 0s});
  }
  static Segment seal_next_broadcast(SegmentNumber predecessor) {
    Segment segment =
        seal_segment({kNewEpoch, kNewEpoch, predecessor, StreamTime{kStartTime.time_since_epoch()}, kNewEpoch, 0s});
    segment.commit.broadcast_id = 2;
    return segment;
  }

  // Only the even segments start with a keyframe.
  void deliver_four_segments() {
    for (int index = kJoinIndex; index < kJoinIndex + 4; ++index) {
      Segment segment = seal_source_segment(index);
      segment.commit.flags.starts_with_keyframe = index % 2 == 0;
      deliver_segment(segment);
    }
  }
};

TEST_F(ResumedRecordingTest, ContinuesAtTheNextByteWithoutAKeyframe) {
  playout.resume_from_cursor(make_cursor(kJoinIndex));
  deliver_four_segments();
  EXPECT_EQ(sum_reports_until(20s), 0s);
  EXPECT_EQ(playout.get_played_count(), 3);
  EXPECT_TRUE(output.get_events<GapEvent>().empty());
}

TEST_F(ResumedRecordingTest, ReportsOnceWhatEarlierProcessesHaveNotReported) {
  PlaybackCursor cursor = make_cursor(9);
  cursor.record_skip(2s);
  playout.resume_from_cursor(cursor);
  deliver_four_segments();
  EXPECT_EQ(sum_reports_until(20s), 8s);
  EXPECT_THAT(output.get_events<SkippedEvent>(),
              testing::ElementsAre(testing::Field(&SkippedEvent::precedes_start, true)));
  expect_one_gap(10s, 0s);
}

TEST_F(ResumedRecordingTest, RecordsNothingThatAnEarlierProcessReported) {
  PlaybackCursor cursor = make_cursor(kJoinIndex - 1);
  cursor.record_skip(1500ms);
  playout.resume_from_cursor(cursor);
  deliver_four_segments();
  EXPECT_EQ(sum_reports_until(20s), 500ms);
  expect_one_gap(2s, 0s);
}

TEST_F(ResumedRecordingTest, GapIncludesWhatTheEarlierOutputDropped) {
  playout.resume_from_cursor(make_cursor(kJoinIndex, make_exact_gap(3s)));
  deliver_four_segments();
  EXPECT_EQ(sum_reports_until(20s), 1s);
  expect_one_gap(4s, 0s);
}

TEST_F(ResumedRecordingTest, GapIsExactIfTheFirstSegmentContinuesADroppedOne) {
  playout.resume_from_cursor(make_cursor(kJoinIndex - 1, make_exact_gap(3s)));
  deliver_four_segments();
  EXPECT_EQ(sum_reports_until(20s), 0s);
  expect_one_gap(3s, 0s);
}

TEST_F(ResumedRecordingTest, GapOverAnEndOmitsTheIdleTime) {
  playout.resume_from_cursor(make_cursor(9));
  Segment segment = seal_next_stream();
  segment.commit.history = {kOldEpoch, 13s};
  deliver_segment(segment);
  EXPECT_EQ(sum_reports_until(20s), 3s);
  expect_one_gap(3s, 0s);
}

TEST_F(ResumedRecordingTest, ReportsTheRestOfAnUnendedBroadcastBeforeTheNext) {
  playout.resume_from_cursor(make_cursor(2));
  playout.add_commit(now, seal_source_segment(5).commit);
  Segment segment = seal_next_stream();
  segment.commit.broadcast_id = 2;
  deliver_segment(segment);
  EXPECT_EQ(sum_reports_until(20s), 3s);
  EXPECT_EQ(playout.get_played_count(), 1);
  EXPECT_EQ(output.get_events<GapEvent>().at(0).min_duration, 3s);
}

TEST_F(ResumedRecordingTest, EstimatesTheRestOfAnUnendedBroadcastByTheNumberThatTheNextNames) {
  playout.resume_from_cursor(make_cursor(2));
  deliver_segment(seal_next_broadcast(kOldEpoch + 5));
  EXPECT_EQ(sum_reports_until(20s), 3s);
  EXPECT_TRUE(output.get_events<SkippedEvent>().at(0).is_estimate);
  EXPECT_EQ(playout.get_played_count(), 1);
}

TEST_F(ResumedRecordingTest, EstimatesTheRestOfAnUnendedBroadcastByItsMeanSegmentDuration) {
  Commit commit = seal_source_segment(2).commit;
  commit.descriptor.segment = kOldEpoch + 5;  // Six segments have 3 s.
  playout.resume_from_cursor(make_cursor_after({commit, kStartTime - 18s}));
  deliver_segment(seal_next_broadcast(kOldEpoch + 9));
  EXPECT_EQ(sum_reports_until(20s), 2s);
}

TEST_F(ResumedRecordingTest, KnownIssueShortFirstSegmentLowersTheEstimate) {
  Commit commit = seal_source_segment(2).commit;
  commit.descriptor.position = 1200ms;  // The first segment has 200 ms.
  playout.resume_from_cursor(make_cursor_after({commit, kStartTime - 18s}));
  deliver_segment(seal_next_broadcast(kOldEpoch + 6));
  const Duration reported_duration = sum_reports_until(20s);
  EXPECT_GT(reported_duration, 2500ms);
  EXPECT_LE(reported_duration, 4s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(reported_duration, 4s), "reported_duration");
}

// The predecessor's number is in an epoch that the recorder has never seen.
TEST_F(ResumedRecordingTest, KnownIssueRestOfAnUnendedBroadcastWithATakeoverHasNoSkip) {
  playout.resume_from_cursor(make_cursor(2));
  deliver_segment(seal_next_broadcast(kNewEpoch - 1));
  const Duration reported_duration = sum_reports_until(20s);
  EXPECT_LE(reported_duration, 17s);
  EXPECT_EQ(output.get_events<GapEvent>().at(0).max_duration, std::nullopt);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(reported_duration, 0s), "reported_duration");
}

TEST_F(ResumedRecordingTest, FileThatStartsOverIsAnUnknownGapAndNoSkip) {
  PlaybackCursor cursor = make_cursor(9);
  cursor.record_skip(1s);
  playout.resume_from_cursor(cursor);
  Segment segment = seal_next_stream();
  segment.commit.file_fingerprint = 1;
  deliver_segment(segment);
  EXPECT_EQ(sum_reports_until(20s), 0s);
  EXPECT_EQ(output.get_events<GapEvent>().at(0).min_duration, 0s);
  EXPECT_EQ(output.get_events<GapEvent>().at(0).max_duration, std::nullopt);
}

TEST_F(ResumedRecordingTest, ReportsTheRestOfAStreamThatEndedBeforeItsStart) {
  playout.resume_from_cursor(make_cursor(2));
  Commit end = seal_source_segment(5).commit;
  end.flags.is_end_of_stream = true;
  announce_commit(end);
  EXPECT_EQ(sum_reports_until(11s), 3s);
  EXPECT_TRUE(playout.get_cursor().has_stream_ended);
}

TEST_F(ResumedRecordingTest, SkipOfTheNextStreamEndsTheTimeBetweenTwoStreams) {
  PlaybackCursor cursor = make_cursor(9);
  cursor.has_stream_ended = cursor.reference.value().commit.flags.is_end_of_stream = true;
  playout.resume_from_cursor(cursor);
  announce_commit(seal_next_stream().commit);
  EXPECT_EQ(sum_reports_until(20s), 1s);
  EXPECT_FALSE(playout.get_cursor().has_stream_ended);
}

}  // namespace
}  // namespace braidcast

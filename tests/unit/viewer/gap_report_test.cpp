#include "unit/viewer/playout_fixture.h"

namespace braidcast {
namespace {

class GapReportTest : public PlayoutTest {
 protected:
  // A segment of the old epoch that is ingested at `time_s`, whatever its position.
  static Segment seal_at_position(int time_s, int number, Duration position) {
    SegmentDescriptor descriptor = describe_segment(time_s, kOldEpoch + number);
    descriptor.position = position;
    return seal_segment(descriptor);
  }
};

// The publisher of a file abandons the numbers 1 to 6, and offers their media again.
TEST_F(GapReportTest, AbandonedNumbersWaitForTheRecordOfTheRetry) {
  deliver_segment(seal_at_position(0, 0, 0s));
  deliver_segment(seal_at_position(11, 8, 2s));
  advance_time(12'300ms);
  deliver_segment(seal_at_position(10, 7, 1s));
  EXPECT_EQ(sum_reports_until(16s), 0s);
  EXPECT_EQ(playout.get_played_count(), 3);
}

TEST_F(GapReportTest, SkipsASegmentThatAnEstimateHasCovered) {
  for (const int index : {0, 3}) deliver_segment(seal_at_position(index, index, 1s * index));
  advance_time(5700ms);
  Segment segment = seal_at_position(2, 2, 1500ms);
  segment.commit.duration = 1500ms;
  deliver_segment(segment);
  EXPECT_EQ(sum_reports_until(8s), 2s);
  EXPECT_EQ(playout.get_played_count(), 2);
}

TEST_F(GapReportTest, ShortFirstSegmentDoesNotInflateTheNextGap) {
  Segment first = seal_at_position(0, 0, 0s);
  first.commit.duration = 200ms;
  deliver_segment(first);
  deliver_segment(seal_at_position(9, 9, 9s));
  advance_time(10'800ms);
  deliver_segment(seal_at_position(8, 8, 8s));
  EXPECT_EQ(sum_reports_until(14s), 7800ms);
  EXPECT_EQ(playout.get_played_count(), 3);
}

TEST_F(GapReportTest, TimestampOfASkippedSegmentRelatesTwoTimelines) {
  Commit first = seal_at_position(0, 0, 0s).commit;
  first.end_timestamp = 90'000;
  announce_commit(first);
  SegmentDescriptor descriptor = describe_segment(5, kNewEpoch);
  descriptor.ingest_time += 500ms;
  descriptor.timeline = kNewEpoch;
  descriptor.position = 0s;
  Segment segment = seal_segment(descriptor);
  segment.commit.end_timestamp = 6 * 90'000;
  deliver_segment(segment);
  EXPECT_EQ(sum_reports_until(10s), 5s);
}

TEST_F(GapReportTest, GapOfTheInputIsUnpublishedAndCountsByItsDuration) {
  deliver_segment(seal_at_position(0, 0, 0s));
  advance_time(14'100ms);
  fetcher.remove_segment(now, kOldEpoch + 1);  // A published segment without a download would be `late`.
  announce_commit(seal_at_position(11, 2, 11s).commit);
  const SkippedEvent event = output.get_events<SkippedEvent>().at(0);
  EXPECT_EQ(event.reason, SkipReason::kUnpublished);
  EXPECT_EQ(event.segment_count, 10);
}

TEST_F(GapReportTest, ReportsAReplacedSegmentThatTheNewEpochNeverReaches) {
  deliver_segment(seal_at_position(0, 0, 0s));
  playout.add_edge(now, describe_segment(1, kOldEpoch + 1));
  announce_segment(0, kNewEpoch);
  EXPECT_EQ(sum_reports_until(5100ms), 1s);
}

TEST_F(GapReportTest, LaggingSideOfASplitDoesNotDelayReports) {
  deliver_segment(seal_at_position(0, 0, 0s));
  announce_segment(3, kOldEpoch + 3);
  announce_segment(1, kNewEpoch, kOldEpoch);
  EXPECT_EQ(sum_reports_until(8s), 3s);
  announce_segment(2, kNewEpoch + 1, kOldEpoch);
  deliver_segment(seal_segment(describe_segment(7, kNewEpoch + 6, kOldEpoch)));
  EXPECT_EQ(sum_reports_until(12s), 6s);
  EXPECT_EQ(playout.get_played_count(), 2);
}

TEST_F(GapReportTest, LaggingSideOfASplitPlaysIfItCatchesUpBeforeTheDeadline) {
  deliver_segment(seal_at_position(0, 0, 0s));
  announce_segment(3, kOldEpoch + 3);
  announce_segment(1, kNewEpoch, kOldEpoch);
  advance_time(5800ms);
  for (const int index : {2, 3})
    deliver_segment(seal_segment(describe_segment(index, kNewEpoch + index - 1, kOldEpoch)));
  EXPECT_EQ(sum_reports_until(9s), 1s);
  EXPECT_EQ(playout.get_played_count(), 3);
}

// A viewer that resumes in a split hears of overdue media from the higher epoch first, and then from the lower one.
TEST_F(GapReportTest, LowerSideOfASplitDoesNotRestartTheWaitForRecords) {
  deliver_segment(seal_at_position(0, 0, 0s));
  announce_segment(7, kNewEpoch + 6, kOldEpoch);
  advance_time(8500ms);
  announce_segment(7, kOldEpoch + 7);
  EXPECT_GE(sum_reports_until(9s), 3s);
}

TEST_F(GapReportTest, ReportsNothingBetweenConsecutiveBytesWhosePositionsHaveShifted) {
  const Segment first = seal_at_position(0, 0, 0s);
  deliver_segment(first);
  Segment second = seal_at_position(1, kNewEpoch - kOldEpoch, 1005ms);
  second.commit.offset = first.commit.get_end_offset();
  second.commit.previous_digest = first.commit.digest;
  deliver_segment(second);
  EXPECT_EQ(sum_reports_until(6s), 0s);
  EXPECT_FALSE(output.get_events<PlayedEvent>().at(1).follows_gap);
  EXPECT_TRUE(output.get_events<GapEvent>().empty());
}

TEST_F(GapReportTest, GapWithinARunIsExact) {
  for (const int index : {0, 3}) deliver_segment(seal_at_position(index, index, 1s * index));
  EXPECT_EQ(sum_reports_until(8s), 2s);
  expect_one_gap(2s, 0s);
  EXPECT_EQ(output.get_events<GapEvent>().at(0).segment, kOldEpoch + 3);
}

TEST_F(GapReportTest, SkipsBeforeTheFirstPlayedSegmentHaveAGap) {
  announce_segment(1, kOldEpoch + 1);
  deliver_segment(seal_at_position(3, 3, 3s));
  EXPECT_EQ(sum_reports_until(8s), 3s);
  expect_one_gap(3s, 0s);
}

TEST_F(GapReportTest, UnprovenNextByteIsAGapWithoutASkipOrAKeyframe) {
  const Segment first = seal_at_position(0, 0, 0s);
  deliver_segment(first);
  Segment second = seal_at_position(1, kNewEpoch - kOldEpoch, 1s);
  second.commit.previous_run = std::exchange(second.commit.run, kNewEpoch);
  second.commit.previous_digest = first.commit.digest;
  second.commit.position_error.max_deficit = 3s;
  second.commit.flags.starts_with_keyframe = false;
  deliver_segment(second);
  EXPECT_EQ(sum_reports_until(6s), 0s);
  EXPECT_FALSE(output.get_events<PlayedEvent>().at(1).follows_gap);
  expect_one_gap(0s, 3s);
  expect_one_gap(3s, 3s);
}

TEST_F(GapReportTest, WarnsOnceOfAnUnverifiedInput) {
  for (const int index : {0, 1}) {
    Segment segment = seal_at_position(index, index, 1s * index);
    segment.commit.flags.is_unverified = true;
    deliver_segment(segment);
  }
  advance_time(6s);
  EXPECT_THAT(output.get_events<LogEvent>(),
              testing::ElementsAre(testing::Field(&LogEvent::message, testing::HasSubstr("unverified"))));
}

}  // namespace
}  // namespace braidcast

// Skip reports near segments that are shorter than the others.
#include "unit/viewer/playout_fixture.h"

namespace braidcast {
namespace {

using ShortSegmentReportTest = PlayoutTest;

// Seeders that return from an outage announce the segment before they have its commit.
TEST_F(ShortSegmentReportTest, OverdueLastSegmentWaitsForItsCommit) {
  deliver_segment(seal_segment(describe_segment(0, kOldEpoch)));
  Commit commit = seal_segment(describe_segment(1, kOldEpoch + 1)).commit;
  commit.duration = 320ms;
  commit.flags.is_end_of_stream = true;
  advance_time(7s);
  playout.add_edge(now, commit.descriptor);
  advance_time(7500ms);
  playout.add_commit(now, commit);
  EXPECT_EQ(sum_reports_until(7500ms), 320ms);
}

TEST_F(ShortSegmentReportTest, OverdueSegmentWithoutACommitIsReportedInTime) {
  deliver_segment(seal_segment(describe_segment(0, kOldEpoch)));
  advance_time(7s);
  playout.add_edge(now, describe_segment(1, kOldEpoch + 1));
  EXPECT_EQ(sum_reports_until(7700ms), 1s);
}

// The report is due before the commit arrives, and until then a segment of 1 s gives the same records.
TEST_F(ShortSegmentReportTest, ReportBeforeTheCommitIsMarkedAsAnEstimate) {
  deliver_segment(seal_segment(describe_segment(0, kOldEpoch)));
  Commit commit = seal_segment(describe_segment(1, kOldEpoch + 1)).commit;
  commit.duration = 320ms;
  playout.add_edge(now, commit.descriptor);
  advance_time(7s);
  playout.add_commit(now, commit);
  SegmentDescriptor next = describe_segment(7, kOldEpoch + 2);
  next.position = commit.get_end_position();
  deliver_segment(seal_segment(next));
  next = describe_segment(8, kOldEpoch + 3);
  next.position = commit.get_end_position() + 1s;
  deliver_segment(seal_segment(next));
  EXPECT_EQ(sum_reports_until(13s), 1320ms);
  EXPECT_TRUE(output.get_events<SkippedEvent>().at(0).is_estimate);
  EXPECT_FALSE(output.get_events<SkippedEvent>().at(1).is_estimate);
  expect_one_gap(1320ms, 0s);
}

// A site that restarts in a split network begins its timeline 1 ms before a keyframe.
TEST_F(ShortSegmentReportTest, PlayedMediaOnAnotherTimelineIsNotReported) {
  const auto deliver_with_timestamp = [&](Segment segment, MediaTimestamp end_timestamp) {
    segment.commit.end_timestamp = end_timestamp;
    deliver_segment(segment);
  };
  deliver_with_timestamp(seal_segment(describe_segment(0, kOldEpoch)), 90'000);
  SegmentDescriptor descriptor = describe_segment(1, kNewEpoch + 1);
  descriptor.timeline = kNewEpoch;
  descriptor.position = 1ms;
  Segment fragment = seal_segment({kNewEpoch, kNewEpoch, 0, descriptor.ingest_time - 1ms, kNewEpoch, 0s});
  fragment.commit.duration = 1ms;
  fragment.commit.flags.starts_with_keyframe = false;
  deliver_with_timestamp(fragment, 90'000);
  deliver_with_timestamp(seal_segment(descriptor), 180'000);
  advance_time(6s);
  for (const SkippedEvent& event : output.get_events<SkippedEvent>()) EXPECT_NE(event.reason, SkipReason::kNoKeyframe);
  EXPECT_EQ(sum_reports_until(6s), 0s);
  EXPECT_EQ(playout.get_played_count(), 2U);
}

}  // namespace
}  // namespace braidcast

// Skip reports near segments that are shorter than the others.
#include <gtest/gtest-spi.h>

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

// Expected failure: a report cannot be corrected, and this one is due before the commit arrives.
TEST_F(ShortSegmentReportTest, KnownIssueLastSegmentWithALateCommitIsOverstated) {
  deliver_segment(seal_segment(describe_segment(0, kOldEpoch)));
  Commit commit = seal_segment(describe_segment(1, kOldEpoch + 1)).commit;
  commit.duration = 320ms;
  playout.add_edge(now, commit.descriptor);
  advance_time(7s);
  playout.add_commit(now, commit);
  const Duration reported_duration = sum_reports_until(8s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(reported_duration, 320ms), "reported_duration");
}

// A site that restarts in a split network begins its timeline 1 ms before a keyframe.
TEST_F(ShortSegmentReportTest, PlayedMediaOnAnotherTimelineIsNotReported) {
  deliver_segment(seal_segment(describe_segment(0, kOldEpoch)));
  SegmentDescriptor descriptor = describe_segment(1, kNewEpoch + 1);
  descriptor.timeline = kNewEpoch;
  descriptor.position = 1ms;
  Segment fragment = seal_segment({kNewEpoch, kNewEpoch, 0, descriptor.ingest_time - 1ms, kNewEpoch, 0s});
  fragment.commit.duration = 1ms;
  fragment.commit.flags.starts_with_keyframe = false;
  deliver_segment(fragment);
  deliver_segment(seal_segment(descriptor));
  advance_time(6s);
  for (const SkippedEvent& event : output.get_events<SkippedEvent>()) EXPECT_NE(event.reason, SkipReason::kNoKeyframe);
  EXPECT_EQ(sum_reports_until(6s), 0s);
  EXPECT_EQ(playout.get_played_count(), 2U);
}

}  // namespace
}  // namespace braidcast

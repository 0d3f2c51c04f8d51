// A viewer that changes between the sides of a split, whose copies of one feed are seconds apart.
#include <gtest/gtest-spi.h>

#include "unit/viewer/playout_fixture.h"

namespace braidcast {
namespace {

struct Side {
  SegmentNumber epoch = kOldEpoch;
  SegmentNumber timeline = epoch;
  int lag_s = 0;
  int first_index = 0;  // The source segment that begins the epoch.
  Duration first_position{};
};

class SplitPlayoutTest : public PlayoutTest {
 protected:
  static Segment seal_copy(int index, const Side& side = {}, int loop_length = 100) {
    SegmentDescriptor descriptor = describe_segment(index + side.lag_s, side.epoch + index - side.first_index);
    descriptor.timeline = side.timeline;
    descriptor.position = side.first_position + 1s * (index - side.first_index);
    const int content = (index + 12) % loop_length;
    Segment segment = seal_media(sample::generate_media(kMediaSize, content), descriptor);
    segment.commit.end_timestamp = 90'000 * (content + 1);
    segment.commit.previous_digest =
        seal_media(sample::generate_media(kMediaSize, (index + 11) % loop_length), descriptor).commit.digest;
    return segment;
  }

  // The viewer moves to `higher` after 5 s, and still hears of the lower epoch's segments.
  void deliver_both_sides(const Side& higher, int higher_segment_count) {
    for (int index = 0; index < 5; ++index) deliver_segment(seal_copy(index));
    for (int index = 0; index < 20; ++index) {
      if (index < higher_segment_count) deliver_segment(seal_copy(index, higher));
      advance_time(1s * (index + 6));
      if (index < 15) playout.add_edge(now, seal_copy(index + 5).commit.descriptor);
    }
  }
};

TEST_F(SplitPlayoutTest, PlaysTheLaterCopyWhileTheLowerEpochAnnouncesItsSegments) {
  deliver_both_sides({.epoch = kNewEpoch, .timeline = kOldEpoch, .lag_s = 5}, 20);
  EXPECT_EQ(sum_reports_until(40s), 0s);
  EXPECT_EQ(playout.get_played_count(), 20);
}

TEST_F(SplitPlayoutTest, PlaysTheLaterCopyOnItsOwnTimeline) {
  deliver_both_sides({.epoch = kNewEpoch, .lag_s = 5}, 20);
  EXPECT_EQ(sum_reports_until(40s), 0s);
  EXPECT_EQ(playout.get_played_count(), 20);
}

TEST_F(SplitPlayoutTest, ReportsTheLowerEpochsSegmentsOnceTheLaterCopyStops) {
  deliver_both_sides({.epoch = kNewEpoch, .timeline = kOldEpoch, .lag_s = 5}, 7);
  EXPECT_EQ(sum_reports_until(29s), 12s);  // Up to the start of the last announced segment.
  EXPECT_EQ(playout.get_played_count(), 7);
}

TEST_F(SplitPlayoutTest, DoesNotPlayTheCopyOfAReportedSegment) {
  for (int index = 0; index < 5; ++index) deliver_segment(seal_copy(index));
  playout.add_edge(now, seal_copy(5).commit.descriptor);
  for (int index = 0; index < 10; ++index) deliver_segment(seal_copy(index, {.epoch = kNewEpoch, .lag_s = 5}));
  const Duration reported_duration = sum_reports_until(40s);
  EXPECT_LE(reported_duration, 1s);
  EXPECT_EQ(playout.get_played_count(), 10 - reported_duration / 1s);
}

TEST_F(SplitPlayoutTest, SidesThatJoinedTheFeedAtDifferentPointsRepeatNothing) {
  for (int index = 0; index < 6; ++index) deliver_segment(seal_copy(index));
  for (int index = 4; index < 10; ++index) {
    Segment segment = seal_copy(index, {.epoch = kNewEpoch, .lag_s = 2, .first_index = -2});
    segment.commit.previous_digest = seal_copy(index - 1).commit.digest;
    deliver_segment(segment);
  }
  EXPECT_EQ(sum_reports_until(40s), 0s);
  EXPECT_EQ(playout.get_played_count(), 10);
  EXPECT_FALSE(output.get_events<PlayedEvent>().at(6).follows_gap);
}

TEST_F(SplitPlayoutTest, SegmentWhosePositionHasOtherMediaOnTheOtherSideIsPlayed) {
  const Side higher{.epoch = kNewEpoch, .lag_s = 1, .first_index = -1};
  for (int index = 0; index < 6; ++index) deliver_segment(seal_copy(index));
  announce_commit(seal_copy(3, higher).commit);
  playout.add_edge(now, seal_copy(4, higher).commit.descriptor);
  for (int index = 5; index < 10; ++index) deliver_segment(seal_copy(index, higher));
  const Duration reported_duration = sum_reports_until(40s);
  EXPECT_EQ(playout.get_played_count(), 10 - reported_duration / 1s);
  EXPECT_EQ(reported_duration, 0s);
}

struct LoopCase {
  int loop_length = 0;
  int played_count = 0;  // From the lower side.
  int first_index = 0;   // Of the higher side's timeline.
  int first_delivered_index = 0;
};

class SplitLoopTest : public SplitPlayoutTest, public testing::WithParamInterface<LoopCase> {};

// The other side's next iteration equals a copy that lags by one iteration, so it is omitted and the gap covers both.
TEST_P(SplitLoopTest, RepeatsNothingAndBoundsWhatItOmits) {
  constexpr int kCount = 30;
  const auto [loop_length, played_count, first_index, first_delivered_index] = GetParam();
  for (int index = 0; index < played_count; ++index) deliver_segment(seal_copy(index, {}, loop_length));
  for (int index = first_delivered_index; index < kCount; ++index)
    deliver_segment(seal_copy(index, {.epoch = kNewEpoch, .first_index = first_index}, loop_length));
  const Duration reported_duration = sum_reports_until(50s);
  const Duration missing_duration = 1s * (kCount - static_cast<int>(playout.get_played_count()));
  EXPECT_LE(missing_duration, kMaxCopyLag + 1s);
  EXPECT_NEAR(reported_duration / 1.0s, missing_duration / 1.0s, 0.1);
  for (const Duration duration : {missing_duration, reported_duration}) expect_one_gap(duration, 2 * kUnknownLag.max);
}

TEST_P(SplitLoopTest, CommonFlowOmitsAtMostOneSegment) {
  constexpr int kCount = 30;
  flow = 1;
  const auto [loop_length, played_count, first_index, first_delivered_index] = GetParam();
  const auto deliver_copy = [&](int index, const Side& side) {
    Segment segment = seal_copy(index, side, GetParam().loop_length);
    segment.commit.end_timestamp = 0;  // A publisher signs none on a loop.
    segment.commit.flags.has_irregular_timestamps = true;
    deliver_segment(segment);
  };
  for (int index = 0; index < played_count; ++index) deliver_copy(index, {});
  for (int index = first_delivered_index; index < kCount; ++index)
    deliver_copy(index, {.epoch = kNewEpoch, .first_index = first_index});
  const Duration reported_duration = sum_reports_until(50s);
  const Duration missing_duration = 1s * (kCount - static_cast<int>(playout.get_played_count()));
  EXPECT_LE(missing_duration, 1s * (first_delivered_index - played_count + 1));
  EXPECT_NEAR(reported_duration / 1.0s, missing_duration / 1.0s, 0.1);
  expect_one_gap(missing_duration, 2 * kDatingTolerance);
}

// The other side delivers the very next segment, so the viewer has all of the feed.
TEST_F(SplitPlayoutTest, KnownIssueChangeOfSidesOnALoopOmitsIntactMedia) {
  constexpr int kCount = 30;
  for (int index = 0; index < kCount; ++index) {
    const Side side = index < 6 ? Side{} : Side{.epoch = kNewEpoch, .first_index = 2};
    deliver_segment(seal_copy(index, side, /*loop_length=*/3));
  }
  advance_time(50s);
  const int omitted_count = kCount - static_cast<int>(playout.get_played_count());
  EXPECT_LE(omitted_count, 13);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(omitted_count, 0), "omitted_count");
}

INSTANTIATE_TEST_SUITE_P(Loops, SplitLoopTest,
                         testing::Values(LoopCase{3, 6, 2, 6}, LoopCase{8, 8, 0, 8}, LoopCase{5, 3, 0, 6},
                                         LoopCase{3, 3, 1, 3}, LoopCase{3, 6, 0, 6}));

TEST_F(SplitPlayoutTest, LateCopyOfALoopWithoutTimestampsRepeatsNothing) {
  constexpr int kCount = 20;
  const auto deliver_copy = [&](int index, const Side& side) {
    Segment segment = seal_copy(index, side, /*loop_length=*/4);
    segment.commit.end_timestamp = 0;
    segment.commit.flags.has_irregular_timestamps = true;
    deliver_segment(segment);
  };
  for (int index = 0; index < 10; ++index) deliver_copy(index, {});
  for (int index = 3; index < kCount; ++index) deliver_copy(index, {.epoch = kNewEpoch, .lag_s = 7});
  advance_time(50s);
  expect_one_gap(1s * (kCount - static_cast<int>(playout.get_played_count())), 2 * kUnknownLag.max);
}

TEST_F(SplitPlayoutTest, ReportsOmittedMediaThatEndsBeforeItReachesThePlayedTimestamp) {
  for (int index = 0; index < 6; ++index) deliver_segment(seal_copy(index, {}, 6));
  for (int index = 6; index < 9; ++index) {
    Segment segment = seal_copy(index, {.epoch = kNewEpoch}, 6);
    segment.commit.flags.is_end_of_stream = index == 8;
    deliver_segment(segment);
  }
  EXPECT_NEAR(sum_reports_until(20s) / 1.0s, 3, 0.1);
  EXPECT_TRUE(playout.is_finished());
}

TEST_F(SplitPlayoutTest, WaitsForTheCommitOfASegmentThatIsPublishedAgain) {
  const Side higher{.epoch = kNewEpoch, .lag_s = 5, .first_index = 4, .first_position = 4s};
  for (int index = 0; index < 8; ++index) deliver_segment(seal_copy(index));
  advance_time(11'900ms);
  playout.add_edge(now, seal_copy(4, higher).commit.descriptor);
  advance_time(12'300ms);
  for (int index = 4; index < 12; ++index) deliver_segment(seal_copy(index, higher));
  EXPECT_EQ(sum_reports_until(40s), 0s);
  EXPECT_EQ(playout.get_played_count(), 12);
}

TEST_F(SplitPlayoutTest, AnnouncedSegmentShowsThatTheTimelinesAreConcurrent) {
  for (int index = 0; index < 4; ++index) deliver_segment(seal_copy(index));
  const auto epoch = static_cast<SegmentNumber>((kStartTime + 5s).time_since_epoch() / kOldEpoch / 1us) * kOldEpoch;
  fetcher.add_sender(now, make_offer(now, 3, epoch), DataRate::from_mbps(5));
  advance_time(6s);
  playout.add_edge(now, seal_copy(6).commit.descriptor);
  for (int index = 0; index < 10; ++index) deliver_segment(seal_copy(index, {.epoch = epoch, .lag_s = 5}));
  const Duration reported_duration = sum_reports_until(40s);
  EXPECT_LE(reported_duration, 3s);
  EXPECT_EQ(playout.get_played_count(), 10 - reported_duration / 1s);
}

// Expected failure: entries leave in the order of their numbers, and the later copy's last one is due after the others.
TEST_F(SplitPlayoutTest, KnownIssueReturnToTheEarlierCopyIsReportedLate) {
  for (int index = 0; index < 4; ++index) deliver_segment(seal_copy(index, {.lag_s = 5}));
  for (int index = 7; index < 10; ++index)
    deliver_segment(seal_segment(describe_segment(index, kNewEpoch + index - 7)));
  const Duration reported_duration = sum_reports_until(11s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(reported_duration, 3s), "reported_duration");
  EXPECT_GE(sum_reports_until(16s), 3s);
}

TEST_F(SplitPlayoutTest, CopyThatPrecedesAllKnownSegmentsIsNotRepeated) {
  for (int index = 0; index < 2; ++index) deliver_segment(seal_copy(index));
  for (int index = -6; index < 5; ++index)
    deliver_segment(seal_copy(index, {.epoch = kNewEpoch, .lag_s = 8, .first_index = -6}));
  advance_time(40s);
  EXPECT_EQ(playout.get_played_count(), 5);
  expect_one_gap(0s, 9s + kMaxCopyLag);
}

}  // namespace
}  // namespace braidcast

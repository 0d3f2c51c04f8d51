#include "unit/viewer/playout_fixture.h"

namespace braidcast {
namespace {

using testing::ElementsAre;

// Source segments 1 to 5 arrive in one burst, and so share a deadline. The viewer lacks segment 2.
class BurstWithGapTest : public PlayoutTest {
 protected:
  static Segment seal_burst_segment(int index) {
    SegmentDescriptor descriptor = describe_segment(index, kOldEpoch + index);
    descriptor.ingest_time = describe_segment(std::min(index, 1), kOldEpoch).ingest_time;
    return seal_segment(descriptor);
  }
  void deliver_segments(std::initializer_list<int> indices) {
    for (const int index : indices) deliver_segment(seal_burst_segment(index));
  }
};

// The input resumes after a gap, and a successor publishes the first segment again. The parameters are the length of
// the gap and the difference of the two publishers' estimates, in microseconds.
class TakeoverAfterGapTest : public PlayoutTest, public testing::WithParamInterface<std::tuple<int, int>> {};

TEST_P(TakeoverAfterGapTest, PlaysTheSegmentAndReportsOnlyTheGap) {
  const auto [gap_s, difference_us] = GetParam();
  deliver_segment(seal_segment(describe_segment(0, kOldEpoch)));
  advance_time(1s * (1 + gap_s));
  playout.add_edge(now, describe_segment(1 + gap_s, kOldEpoch + 2));
  playout.process_timeouts(now);
  advance_time(1s * (1 + gap_s) + 50ms);
  for (const int index : {0, 1}) {
    SegmentDescriptor descriptor = describe_segment(1 + gap_s + index, kNewEpoch + index, kOldEpoch);
    descriptor.position += 1us * difference_us;
    playout.add_edge(now, descriptor);
    playout.process_timeouts(now);
    deliver_segment(seal_segment(descriptor));
  }
  EXPECT_LE(abs(sum_reports_until(20s) - 1s * gap_s), 1ms);
  EXPECT_EQ(output.get_events<SkippedEvent>().size(), 1U);
  EXPECT_EQ(playout.get_played_count(), 3U);
}

INSTANTIATE_TEST_SUITE_P(Estimates, TakeoverAfterGapTest,
                         testing::Combine(testing::Values(3, 6), testing::Values(-300, 0, 300)));

TEST_F(BurstWithGapTest, UnusedNumberDoesNotDelayTheLaterSegments) {
  deliver_segments({0, 1, 3, 4, 5});
  EXPECT_THAT(list_reports_until(4650ms), ElementsAre(kOldEpoch + 2));
  EXPECT_EQ(playout.get_played_count(), 3U);
  EXPECT_EQ(sum_reports_until(5s), 1s);
  EXPECT_EQ(playout.get_played_count(), 5U);
}

TEST_F(BurstWithGapTest, IncompleteSegmentDoesNotCostTheLaterOnes) {
  deliver_segments({0, 1});
  announce_commit(seal_burst_segment(2).commit);
  Segment next = seal_burst_segment(3);
  next.commit.previous_digest = seal_burst_segment(2).commit.digest;
  deliver_segment(next);
  deliver_segments({4, 5});
  EXPECT_EQ(sum_reports_until(4900ms), 0s);
  EXPECT_THAT(list_reports_until(5s), ElementsAre(kOldEpoch + 2));
  EXPECT_EQ(playout.get_played_count(), 5U);
}

// The viewer joins after source segment 3, and the input lacks source segment 8.
class JoinBeforeGapTest : public PlayoutTest {
 protected:
  // The senders of the fixture grant nothing, which keeps only a viewer that is not admitted from playing.
  JoinBeforeGapTest() : PlayoutTest(20s) { fetcher.report_segment(true); }

  static Segment seal_shifted_segment(int index) {
    SegmentDescriptor descriptor = describe_segment(index, kOldEpoch + index);
    descriptor.ingest_time -= 4s;
    Segment segment = seal_segment(descriptor);
    if (index > 8) segment.commit.history.resume_position = 9s;
    return segment;
  }
};

TEST_F(JoinBeforeGapTest, PlaysTheSegmentsThatItHasFromBeforeTheGap) {
  for (const int index : {4, 5, 6, 7, 9, 10}) deliver_segment(seal_shifted_segment(index));
  EXPECT_THAT(list_reports_until(26s), ElementsAre(kOldEpoch + 8));
  EXPECT_EQ(playout.get_played_count(), 6U);
}

TEST_F(PlayoutTest, ViewerThatJoinsInAnEncoderStallHasNotWaitedForTheStream) {
  SegmentDescriptor before_stall = describe_segment(2, kOldEpoch + 2);
  before_stall.ingest_time -= 4s;
  SegmentDescriptor after_stall = describe_segment(3, kOldEpoch + 3);
  after_stall.ingest_time += 2s;
  static const DeadlineSchedule kSchedule(4s);
  StartSelector selector(kSchedule, fetcher);
  selector.add_welcome(now, {.newest_commit = seal_segment(before_stall).commit});
  EXPECT_FALSE(selector.find_awaited_origin(now, before_stall));
  EXPECT_FALSE(selector.find_awaited_origin(now + 6s, after_stall));
}

}  // namespace
}  // namespace braidcast

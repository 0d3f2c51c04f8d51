#include "unit/viewer/playout_fixture.h"

namespace braidcast {
namespace {

using testing::IsEmpty;

// The first stream has three segments. The second begins at 5 s, and has two.
class TwoStreamTest : public PlayoutTest {
 protected:
  explicit TwoStreamTest(Duration live_delay = 4s, bool outlives_stream = true)
      : PlayoutTest(live_delay, outlives_stream) {}

  static Segment seal_first_stream(int index) {
    Segment segment = seal_segment(describe_segment(index, kOldEpoch + index));
    segment.commit.flags.is_end_of_stream = index == 2;
    return segment;
  }
  static Segment seal_second_stream(int index, int start_time_s = 5) {
    SegmentDescriptor descriptor = describe_segment(start_time_s + index, kNewEpoch + index, kOldEpoch + 2);
    descriptor.timeline = kNewEpoch;
    descriptor.position = 1s * index;
    Segment segment = seal_segment(descriptor, 1);
    segment.commit.history = {kOldEpoch, 3s};
    segment.commit.flags.is_end_of_stream = index == 1;
    return segment;
  }
  void deliver_both_streams() {
    for (const int index : {0, 1, 2}) deliver_segment(seal_first_stream(index));
    for (const int index : {0, 1}) deliver_segment(seal_second_stream(index));
  }
  [[nodiscard]] std::size_t count_ends() const { return output.get_events<StreamEndedEvent>().size(); }
};

TEST_F(TwoStreamTest, PlaysEachSegmentAndEndOnceAndReportsNothingBetween) {
  deliver_both_streams();
  advance_time(20s);
  deliver_both_streams();
  EXPECT_THAT(list_reports_until(30s), IsEmpty());
  EXPECT_EQ(playout.get_played_count(), 5);
  EXPECT_TRUE(output.get_events<PlayedEvent>().at(3).follows_gap);
  EXPECT_EQ(count_ends(), 2);
  EXPECT_FALSE(playout.is_finished());
  EXPECT_THAT(fetcher.get_state().subscription.downloads, IsEmpty());
}

TEST_F(TwoStreamTest, ReportsTheMissedStartOfTheNextStream) {
  for (const int index : {0, 1, 2}) deliver_segment(seal_first_stream(index));
  deliver_segment(seal_second_stream(1));
  EXPECT_EQ(sum_reports_until(20s), 1s);
  EXPECT_EQ(playout.get_played_count(), 4);
}

TEST_F(TwoStreamTest, IgnoresAnEndThatASecondPublisherRepeats) {
  for (const int index : {0, 1, 2}) deliver_segment(seal_first_stream(index));
  SegmentDescriptor descriptor = describe_segment(10, kNewEpoch, kOldEpoch + 2);
  descriptor.position = 3s;
  announce_commit({.descriptor = descriptor, .flags = {.is_end_of_stream = true}});
  EXPECT_THAT(list_reports_until(20s), IsEmpty());
  EXPECT_EQ(count_ends(), 1);
}

// The first stream had 3 s, the second 2 s and the third 4 s.
Segment follow_missed_streams(Segment segment) {
  Commit end{.descriptor = {.timeline = kOldEpoch}, .duration = 3s, .flags = {.is_end_of_stream = true}};
  for (const auto& [timeline, duration] : {std::pair(kNewEpoch - 400'000, 2s), std::pair(kNewEpoch - 200'000, 4s)}) {
    Commit next{.descriptor = {.timeline = timeline}, .duration = duration, .flags = end.flags};
    next.history = compute_stream_history(end, next);
    end = next;
  }
  segment.commit.history = compute_stream_history(end, segment.commit);
  return segment;
}

// Its stream had 9 s more, but the seeders then restarted, so no commit leads back to it.
TEST_F(TwoStreamTest, RestOfAStreamIsUnknownAfterARestartAndAnotherEnd) {
  deliver_segment(seal_first_stream(0));
  Segment next = seal_second_stream(0, 30);
  next.commit.history = {kNewEpoch - 200'000, 4s};
  deliver_segment(next);
  EXPECT_EQ(sum_reports_until(40s), 6s);  // Two numbers that the next epoch names, and the missed stream.
  EXPECT_TRUE(output.get_events<SkippedEvent>().at(0).is_estimate);
  EXPECT_LE(output.get_events<GapEvent>().at(0).min_duration, 13s);
  EXPECT_EQ(output.get_events<GapEvent>().at(0).max_duration, std::nullopt);
}

// The first stream ended after 3 s, but no server has saved that.
TEST_F(TwoStreamTest, IdleTimeAfterAnUnknownEndIsNotCertainlyMissing) {
  deliver_segment(seal_first_stream(0));
  Segment next = seal_second_stream(0, 30);
  next.commit.history = {};
  deliver_segment(next);
  advance_time(40s);
  expect_one_gap(2s, 30s + kMaxCopyLag);
}

TEST_F(TwoStreamTest, IdleTimeAfterAnUnknownEndLimitsTheGapOnACommonFlow) {
  flow = 1;
  deliver_segment(seal_first_stream(0));
  Segment next = seal_second_stream(0, 30);
  next.commit.history = {};
  deliver_segment(next);
  advance_time(40s);
  expect_one_gap(2s, 30s);
}

// A broadcast without an end leaves no history.
TEST_F(TwoStreamTest, GapIsUnknownAfterAMissedBroadcastWithoutAnEnd) {
  for (const int index : {0, 1, 2}) deliver_segment(seal_first_stream(index));
  SegmentDescriptor descriptor = seal_second_stream(0, 30).commit.descriptor;
  descriptor.previous_epoch_last_segment = kNewEpoch - 200'000;
  deliver_segment(seal_segment(descriptor, 1));
  EXPECT_EQ(sum_reports_until(40s), 0s);
  EXPECT_EQ(playout.get_played_count(), 4);
  EXPECT_EQ(output.get_events<GapEvent>().at(0).max_duration, std::nullopt);
}

TEST_F(TwoStreamTest, ReportsTheRestOfItsStreamAndTheStreamsThatItMissed) {
  deliver_segment(seal_first_stream(0));
  deliver_segment(follow_missed_streams(seal_second_stream(0, 30)));
  EXPECT_EQ(sum_reports_until(40s), 8s);
  EXPECT_EQ(playout.get_played_count(), 2);
}

TEST_F(TwoStreamTest, ReportsTwoStreamsThatItMissedAfterAnEnd) {
  for (const int index : {0, 1, 2}) deliver_segment(seal_first_stream(index));
  deliver_segment(follow_missed_streams(seal_second_stream(0, 30)));
  EXPECT_EQ(sum_reports_until(40s), 6s);
  EXPECT_EQ(playout.get_played_count(), 4);
}

// Restarted seeders have no commit, so the open segment comes first.
TEST_F(TwoStreamTest, ReportsMissedStreamsAfterTheNextOneHasBeenAnnounced) {
  for (const int index : {0, 1, 2}) deliver_segment(seal_first_stream(index));
  const Segment next = follow_missed_streams(seal_second_stream(0, 30));
  advance_time(30'100ms);
  playout.add_descriptor(now, next.commit.descriptor);
  playout.process_timeouts(now);
  deliver_segment(next);
  EXPECT_EQ(sum_reports_until(40s), 6s);
  EXPECT_EQ(playout.get_played_count(), 4);
}

TEST_F(TwoStreamTest, ReportsTheAnnouncedStartOfAMissedStreamOnce) {
  for (const int index : {0, 1, 2}) deliver_segment(seal_first_stream(index));
  constexpr SegmentNumber kTimeline = kNewEpoch - 400'000;
  fetcher.add_sender(now, make_offer(now, 3, kTimeline), DataRate::from_mbps(5));
  advance_time(8s);
  playout.add_descriptor(now, {kTimeline, kTimeline, kOldEpoch + 2, StreamTime{now.time_since_epoch()}, kTimeline, 0s});
  ASSERT_EQ(sum_reports_until(20s), 1s);
  deliver_segment(follow_missed_streams(seal_second_stream(0, 30)));
  EXPECT_EQ(sum_reports_until(40s), 6s);
}

// Both sides of a split began the feed on a timeline of their own, and the one that remains is `lag` behind.
class LaggingTimelineTest : public PlayoutTest, public testing::WithParamInterface<int> {
 protected:
  static Segment seal_feed(int index, SegmentNumber timeline, int lag_s, int first_index = 0) {
    SegmentDescriptor descriptor = describe_segment(index + lag_s, timeline + index - first_index);
    descriptor.timeline = timeline;
    descriptor.position = 1s * (index - first_index);
    Segment segment = seal_media(sample::generate_media(kMediaSize, index), descriptor);
    segment.commit.end_timestamp = 90'000 * (index + 2);
    segment.commit.previous_digest =
        seal_media(sample::generate_media(kMediaSize, index - 1), descriptor).commit.digest;
    return segment;
  }
};

TEST_P(LaggingTimelineTest, PlaysEachSegmentOnce) {
  const int lag_s = GetParam();
  for (int index = 0; index < 14; ++index) deliver_segment(seal_feed(index, kOldEpoch, 0));
  for (int index = 14 - lag_s; index < 17; ++index) deliver_segment(seal_feed(index, kNewEpoch, lag_s));
  EXPECT_EQ(sum_reports_until(40s), 0s);
  EXPECT_EQ(playout.get_played_count(), 17);
}

TEST_F(LaggingTimelineTest, GapBeforeALeadingTimelineIsMeasuredByItsTimestamps) {
  for (int index = 0; index < 3; ++index) deliver_segment(seal_feed(index, kOldEpoch, 6));
  // The first arrives within the dating tolerance of the played media.
  for (const int index : {9, 10}) deliver_segment(seal_feed(index, kNewEpoch, 0));
  EXPECT_EQ(sum_reports_until(40s), 7s);
  EXPECT_EQ(playout.get_played_count(), 4);
  expect_one_gap(7s, 7s + kMaxCopyLag);
}

TEST_F(LaggingTimelineTest, LaggingTimelineWithOtherPositionsRepeatsNothing) {
  for (int index = 0; index < 8; ++index) deliver_segment(seal_feed(index, kOldEpoch, 0));
  for (int index = 5; index < 10; ++index) deliver_segment(seal_feed(index, kNewEpoch, 3, /*first_index=*/1));
  advance_time(40s);
  EXPECT_EQ(playout.get_played_count(), 10);
  expect_one_gap(0s, 4s + kMaxCopyLag);
}

class ResentClipTest : public LaggingTimelineTest {};

// It equals a copy that is 9 s late. The parameter is the flow of both publishers.
TEST_P(ResentClipTest, OmitsAndReportsAClipThatIsSentAgain) {
  flow = GetParam();
  for (int index = 0; index < 5; ++index) deliver_segment(seal_feed(index, kOldEpoch, 0));
  const auto timeline =
      static_cast<SegmentNumber>((kStartTime + 8s).time_since_epoch() / kOldEpoch / 1us + 1) * kOldEpoch;
  fetcher.add_sender(now, make_offer(now, 3, timeline), DataRate::from_mbps(5));
  for (int index = 0; index < 7; ++index) deliver_segment(seal_feed(index, timeline, 9));
  advance_time(40s);
  EXPECT_EQ(playout.get_played_count(), 7);
  for (const Duration duration : {0s, 5s}) expect_one_gap(duration, flow != 0 ? 10s : 10s + kMaxCopyLag);
}

INSTANTIATE_TEST_SUITE_P(Flows, ResentClipTest, testing::Values(0, 1));

INSTANTIATE_TEST_SUITE_P(Lags, LaggingTimelineTest, testing::Values(2, 5, 11));

TEST_F(TwoStreamTest, PlaysTheSameBytesAgainAsTheNextStream) {
  for (const int start_time_s : {0, 5}) {
    for (const int index : {0, 1, 2}) {
      const SegmentNumber timeline = start_time_s == 0 ? kOldEpoch : kNewEpoch;
      SegmentDescriptor descriptor = describe_segment(start_time_s + index, timeline + index);
      descriptor.timeline = timeline;
      descriptor.position = 1s * index;
      Segment segment = seal_segment(descriptor);
      segment.commit.end_timestamp = 90'000 * (index + 2);
      segment.commit.flags.is_end_of_stream = index == 2;
      if (start_time_s > 0) segment.commit.history = {kOldEpoch, 3s};
      deliver_segment(segment);
    }
  }
  EXPECT_EQ(sum_reports_until(20s), 0s);
  EXPECT_EQ(playout.get_played_count(), 6);
}

TEST_F(TwoStreamTest, OtherSidesCopyOfAShortStreamIsNoNextStream) {
  for (const SegmentNumber timeline : {kOldEpoch, kNewEpoch}) {
    SegmentDescriptor descriptor = describe_segment(0, timeline);
    descriptor.timeline = timeline;
    Segment segment = seal_segment(descriptor);
    segment.commit.end_timestamp = 90'000;
    segment.commit.flags.is_end_of_stream = true;
    deliver_segment(segment);
  }
  EXPECT_THAT(list_reports_until(20s), IsEmpty());
  EXPECT_EQ(playout.get_played_count(), 1);
  EXPECT_EQ(count_ends(), 1);
}

TEST_F(TwoStreamTest, OtherSideOfASplitIsNoNextStream) {
  for (const int index : {0, 1, 2}) deliver_segment(seal_first_stream(index));
  SegmentDescriptor descriptor = describe_segment(2, kNewEpoch + 2);
  descriptor.timeline = kNewEpoch;
  Segment copy = seal_segment(descriptor);
  copy.commit.flags.is_end_of_stream = true;
  deliver_segment(copy);
  EXPECT_THAT(list_reports_until(20s), IsEmpty());
  EXPECT_EQ(playout.get_played_count(), 3);
  EXPECT_EQ(count_ends(), 1);
}

// The first stream began in a split, so the other side has it on a timeline of its own.
TEST_F(TwoStreamTest, OtherSideOfASplitIsNotRepeatedWhenTheNextStreamFollowsAtOnce) {
  for (const int index : {0, 1, 2}) deliver_segment(seal_first_stream(index));
  SegmentDescriptor descriptor = describe_segment(2, kOldEpoch + 3);
  descriptor.timeline = kOldEpoch + 3;
  Segment copy = seal_segment(descriptor);
  copy.commit.flags.is_end_of_stream = true;
  deliver_segment(copy);
  for (const int index : {0, 1}) deliver_segment(seal_second_stream(index, 4));
  EXPECT_THAT(list_reports_until(20s), IsEmpty());
  EXPECT_EQ(playout.get_played_count(), 5);
  EXPECT_EQ(count_ends(), 2);
}

TEST_F(TwoStreamTest, EndedTimelineThatIsLongerThanTheTimeBetweenTheStreamsIsACopy) {
  for (const int index : {0, 1, 2}) deliver_segment(seal_first_stream(index));
  for (const int index : {0, 1}) {
    Segment segment = seal_second_stream(index);
    segment.commit.history = {kOldEpoch + 3, 90min};
    deliver_segment(segment);
  }
  EXPECT_THAT(list_reports_until(20s), IsEmpty());
  EXPECT_EQ(playout.get_played_count(), 5);
  EXPECT_EQ(count_ends(), 2);
}

class RecorderTest : public TwoStreamTest {
 protected:
  RecorderTest() : TwoStreamTest(15s, false) {}
};

TEST_F(RecorderTest, FinishesAtTheFirstOfTwoEndsWithinItsLiveDelay) {
  deliver_both_streams();
  EXPECT_THAT(list_reports_until(30s), IsEmpty());
  EXPECT_EQ(playout.get_played_count(), 3);
  EXPECT_TRUE(playout.is_finished());
}

TEST_F(RecorderTest, LearnsOfAMissedEndFromTheNextStream) {
  deliver_segment(seal_first_stream(0));
  deliver_segment(seal_second_stream(0));
  EXPECT_EQ(sum_reports_until(30s), 2s);
  EXPECT_EQ(playout.get_played_count(), 1);
  EXPECT_TRUE(playout.is_finished());
}

TEST_F(RecorderTest, EndFromWhichAStandbyContinuedDoesNotApplyToALaterRestart) {
  for (const int index : {0, 1, 2}) deliver_segment(seal_first_stream(index));
  deliver_segment(seal_segment(describe_segment(3, kOldEpoch + 3)));
  Segment restarted = seal_second_stream(0);
  restarted.commit.history = {};
  deliver_segment(restarted);
  advance_time(30s);
  EXPECT_EQ(playout.get_played_count(), 5);
  EXPECT_FALSE(playout.is_finished());
}

TEST_F(RecorderTest, PlaysABufferedSegmentAfterTheClockOfItsEpochIsForgotten) {
  deliver_segment(seal_first_stream(0));
  for (const SegmentNumber epoch : {3 * kOldEpoch, 4 * kOldEpoch, 5 * kOldEpoch}) {
    const ConnectionOffer offer = make_offer(now, kOldEpoch, epoch);
    fetcher.remove_sender(now, offer.endpoint);
    fetcher.add_sender(now, offer, DataRate::from_mbps(5));
  }
  ASSERT_FALSE(fetcher.get_clock_offset(now, kOldEpoch));
  EXPECT_THAT(list_reports_until(16s), IsEmpty());
  EXPECT_EQ(playout.get_played_count(), 1);
}

TEST_F(PlayoutTest, ViewerThatWaitedDuringAPauseOfTheInputReportsFromItsEnd) {
  SegmentDescriptor descriptor = describe_segment(9, kOldEpoch + 50);
  descriptor.position = 104s;
  Segment segment = seal_segment(descriptor);
  segment.commit.history.resume_position = 100s;
  deliver_segment(segment);
  EXPECT_EQ(sum_reports_until(14s), 4s);
  EXPECT_EQ(playout.get_played_count(), 1);
}

TEST_F(PlayoutTest, HoldsASegmentUntilAReadingConfirmsADoubtfulClock) {
  deliver_segment(seal_segment(describe_segment(0, kOldEpoch)));
  playout.require_clock_confirmation(now);
  advance_time(3900ms);
  EXPECT_EQ(playout.get_played_count(), 0);
  fetcher.add_sender(now, make_offer(now, 1, kOldEpoch), DataRate::from_mbps(5));
  EXPECT_THAT(list_reports_until(4s), IsEmpty());
  EXPECT_EQ(playout.get_played_count(), 1);
}

}  // namespace
}  // namespace braidcast

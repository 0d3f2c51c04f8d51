
#include "unit/viewer/playout_fixture.h"

namespace braidcast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST_F(PlayoutTest, FetchesEachSegmentUntilItsDeadline) {
  announce_segment(0, kOldEpoch);
  advance_time(3900ms);
  EXPECT_TRUE(fetcher.has_segment(kOldEpoch));
  advance_time(4s);
  EXPECT_FALSE(fetcher.has_segment(kOldEpoch));
  EXPECT_TRUE(fetcher.has_segment(kOldEpoch + 1));
}

TEST_F(PlayoutTest, StopsFetchingTheOldEpochWhereTheNewOneCarriesTheSameMedia) {
  for (const int index : {0, 1, 2}) announce_segment(index, kOldEpoch + index);
  announce_segment(2, kNewEpoch, kOldEpoch);
  EXPECT_TRUE(fetcher.has_segment(kOldEpoch + 1));
  EXPECT_FALSE(fetcher.has_segment(kOldEpoch + 2));
  EXPECT_TRUE(fetcher.has_segment(kNewEpoch));
}

TEST_F(PlayoutTest, FetchesThePredecessorsThatTheNewEpochNames) {
  announce_segment(0, kOldEpoch);
  announce_segment(3, kNewEpoch, kOldEpoch + 2);
  EXPECT_TRUE(fetcher.has_segment(kOldEpoch + 1));
  EXPECT_TRUE(fetcher.has_segment(kOldEpoch + 2));
  EXPECT_FALSE(fetcher.has_segment(kOldEpoch + 3));
}

// The numbers account for 2 s less than the gap. If that time follows them, all were due when the viewer learned of
// them.
TEST_F(PlayoutTest, ReportsUntimedNumbersInTimeWhereverTheirGapIs) {
  deliver_segment(seal_segment(describe_segment(0, kOldEpoch)));
  announce_segment(11, kOldEpoch + 9);
  EXPECT_THAT(list_reports_until(13s), testing::SizeIs(8));
  EXPECT_EQ(sum_reports_until(13s), 10s);
}

TEST_F(PlayoutTest, BackfillStartsBeforeTheLastTakeoverWithTheClockOfAnotherPlayout) {
  deliver_segment(seal_segment(describe_segment(0, kOldEpoch)));
  advance_time(12s);
  ASSERT_EQ(playout.get_played_count(), 1U);
  const Commit newest = seal_segment(describe_segment(10, kNewEpoch + 2, kOldEpoch + 7)).commit;
  for (const bool adopts_epochs : {false, true}) {
    Playout backfill(9s, derive_content_secret(sample::kPublisherKey), fetcher, output);
    if (adopts_epochs) backfill.adopt_played_epochs(playout);
    backfill.add_welcome(now, {.newest_commit = newest});
    backfill.add_commit(now, newest);
    backfill.process_timeouts(now);
    EXPECT_EQ(fetcher.has_segment(kOldEpoch + 4), adopts_epochs);
    EXPECT_FALSE(fetcher.has_segment(kOldEpoch + 2));
  }
}

// The viewer plays 1 s of a file, and 1 s of another broadcast. The parameter is the second at which the file resumes.
class DisplacedFileTest : public PlayoutTest, public testing::WithParamInterface<int> {};

TEST_P(DisplacedFileTest, ReportsWhatOnlyTheOtherSideOfASplitHasHad) {
  constexpr SegmentNumber kLastEpoch = 3 * kOldEpoch;
  fetcher.add_sender(now, make_offer(now, 3, kLastEpoch), DataRate::from_mbps(5));
  const auto deliver_file = [&](SegmentNumber epoch, int source_index, BroadcastId id, int file_index) {
    Segment segment = seal_segment({epoch, epoch, 0, describe_segment(source_index, epoch).ingest_time, epoch, 0s}, id);
    segment.commit.file_fingerprint = segment.commit.broadcast_id = id;
    segment.commit.offset = kMediaSize * file_index;
    segment.commit.end_timestamp = 90'000 * (file_index + 1);
    deliver_segment(segment);
  };
  deliver_file(kOldEpoch, 0, 1, 0);
  deliver_file(kNewEpoch, 4, 2, 0);
  deliver_file(kLastEpoch, 8, 1, GetParam());
  EXPECT_EQ(sum_reports_until(13s), 1s * (GetParam() - 1));
  EXPECT_EQ(playout.get_played_count(), 3U);
}

INSTANTIATE_TEST_SUITE_P(Offsets, DisplacedFileTest, testing::Values(1, 9));

TEST_F(PlayoutTest, EndMarkerWithoutACommitIsNoSkip) {
  deliver_segment(seal_segment(describe_segment(0, kOldEpoch)));
  const auto deliver_without_commit = [&](const Segment& segment) {
    playout.add_descriptor(now, segment.commit.descriptor);
    playout.add_part(now, segment.parts.front());
  };
  advance_time(2s);
  deliver_without_commit(seal_segment(describe_segment(1, kOldEpoch + 1)));
  deliver_without_commit(seal_media({}, describe_segment(2, kOldEpoch + 2)));
  EXPECT_THAT(list_reports_until(10s), ElementsAre(kOldEpoch + 1));
  EXPECT_EQ(sum_reports_until(10s), 1s);
}

// A publisher that knew no predecessor starts a new timeline, which only the viewer's clock relates to the old one.
TEST_F(PlayoutTest, MeasuresTheGapToANewTimelineOnlyWithItsClock) {
  constexpr SegmentNumber kUntimedEpoch = 3 * kOldEpoch;
  const auto seal_new_segment = [](int index) {
    SegmentDescriptor descriptor = describe_segment(10 + index, kUntimedEpoch + index);
    descriptor.timeline = kUntimedEpoch;
    descriptor.position = 1s * index;
    return seal_segment(descriptor);
  };
  deliver_segment(seal_segment(describe_segment(0, kOldEpoch)));
  advance_time(17s);
  announce_commit(seal_new_segment(0).commit);
  EXPECT_THAT(list_reports_until(19s), ElementsAre(kUntimedEpoch));

  fetcher.add_sender(now, make_offer(now, static_cast<int>(kUntimedEpoch), kUntimedEpoch), DataRate::from_mbps(5));
  deliver_segment(seal_new_segment(10));
  EXPECT_NEAR(to_seconds(sum_reports_until(24s)), 19, 0.1);
  EXPECT_EQ(playout.get_played_count(), 2U);
}

// All servers restart after source segment 0, and the viewer has no sender with the new clock.
class NewTimelineTest : public PlayoutTest {
 protected:
  static constexpr SegmentNumber kEpoch = 3 * kOldEpoch;

  NewTimelineTest() {
    Segment played = seal_segment(describe_segment(0, kOldEpoch));
    played.commit.end_timestamp = 90'000;
    deliver_segment(played);
    SegmentDescriptor descriptor = describe_segment(10, kEpoch);
    descriptor.ingest_time += 138ms;  // The error of a measurement by arrival times.
    descriptor.timeline = kEpoch;
    descriptor.position = 0s;
    segment = seal_segment(descriptor);
    segment.commit.end_timestamp = 11 * 90'000;
  }
  void add_sender() { fetcher.add_sender(now, make_offer(now, 3, kEpoch), DataRate::from_mbps(5)); }

  Segment segment;
};

TEST_F(NewTimelineTest, SegmentThatOnlyAWelcomeDatesIsNotSkippedBeforeItsDeadline) {
  announce_commit(segment.commit);
  playout.add_offer(make_offer(now, 3, kEpoch));
  advance_time(13s);
  add_sender();
  deliver_segment(segment);
  EXPECT_THAT(list_reports_until(15s), ElementsAre(kEpoch - 1));
  EXPECT_EQ(playout.get_played_count(), 2U);
}

TEST_F(NewTimelineTest, ViewerWithoutASenderReportsEachNumberOnce) {
  announce_commit(segment.commit);
  playout.add_offer(make_offer(now, 3, kEpoch));
  EXPECT_THAT(list_reports_until(15s), ElementsAre(kEpoch - 1, kEpoch));
  EXPECT_EQ(sum_reports_until(15s), 10s);
}

TEST_F(NewTimelineTest, GapIsMeasuredByTimestampsThatContinue) {
  advance_time(10'500ms);
  add_sender();
  playout.add_descriptor(now, segment.commit.descriptor);
  deliver_segment(segment);
  EXPECT_EQ(sum_reports_until(15s), 9s);
}

TEST_F(NewTimelineTest, GapAfterAnEncoderRestartIsMeasuredByTheClock) {
  add_sender();
  segment.commit.end_timestamp = 300 * 90'000;
  deliver_segment(segment);
  EXPECT_NEAR(to_seconds(sum_reports_until(15s)), 9.138, 0.02);
}

TEST_F(NewTimelineTest, BoundsCoverALateCopyAndARestartedEncoderWithCloseTimestamps) {
  add_sender();
  segment.commit.end_timestamp = 3 * 90'000;
  deliver_segment(segment);
  EXPECT_EQ(sum_reports_until(15s), 1s);
  for (const Duration duration : {1000ms, 9138ms}) expect_one_gap(duration, 10s + kMaxCopyLag);
}

TEST_F(NewTimelineTest, AnotherEncoderWithPlayedTimestampsPlaysAfterATrueSkip) {
  add_sender();
  segment = seal_segment(segment.commit.descriptor, /*encoder=*/1);
  segment.commit.end_timestamp = 90'000;
  deliver_segment(segment);
  EXPECT_NEAR(to_seconds(sum_reports_until(16s)), 9.138, 0.02);
  EXPECT_EQ(playout.get_played_count(), 2U);
}

TEST_F(PlayoutTest, ViewerThatWaitedReportsTheStartOfTheStreamIfItMissesIt) {
  announce_segment(1, kOldEpoch + 1);
  EXPECT_THAT(list_reports_until(5s), ElementsAre(kOldEpoch, kOldEpoch + 1));
  EXPECT_EQ(sum_reports_until(5s), 2s);
}

// The viewer has received the old epoch's first segment, which it plays at 3.8 s.
class SkipReportTest : public PlayoutTest {
 protected:
  SkipReportTest() { deliver_segment(seal_segment(describe_segment(0, kOldEpoch))); }

  void add_edge(Duration time, int source_index, SegmentNumber segment) {
    advance_time(time);
    playout.add_descriptor(now, describe_segment(source_index, segment));
  }
};

TEST_F(SkipReportTest, ReportsEveryAnnouncedSegmentWithinASecondOfItsDeadline) {
  for (const int index : {1, 2, 3}) add_edge(500ms + 1s * index, index, kOldEpoch + index);
  EXPECT_THAT(list_reports_until(4900ms), IsEmpty());
  EXPECT_THAT(list_reports_until(5900ms), ElementsAre(kOldEpoch + 1));
  EXPECT_THAT(list_reports_until(6900ms), ElementsAre(kOldEpoch + 1, kOldEpoch + 2));
  EXPECT_THAT(list_reports_until(7900ms), ElementsAre(kOldEpoch + 1, kOldEpoch + 2, kOldEpoch + 3));
  announce_segment(8, kOldEpoch + 4);
  EXPECT_EQ(list_reports_until(10s).size(), 3);
}

TEST_F(SkipReportTest, ReportsShortSegmentsThatOnlyALaterEdgeShowsInTime) {
  // The six segments before the edge last 0.5 s each, so the fourth is due at 6.5 s.
  add_edge(4500ms, 4, kOldEpoch + 7);
  EXPECT_THAT(list_reports_until(7400ms), testing::Contains(kOldEpoch + 4));
}

TEST_F(SkipReportTest, ReportsAnOverdueSegmentWithinASecondOfItsAnnouncement) {
  add_edge(20s, 1, kOldEpoch + 1);
  EXPECT_THAT(list_reports_until(20900ms), ElementsAre(kOldEpoch + 1));
}

TEST_F(SkipReportTest, WaitsForASegmentThatIsAnnouncedAfterAnEncoderStall) {
  add_edge(20200ms, 20, kOldEpoch + 1);
  EXPECT_THAT(list_reports_until(23900ms), IsEmpty());
  EXPECT_THAT(list_reports_until(24900ms), ElementsAre(kOldEpoch + 1));
}

TEST_F(SkipReportTest, ReportsAnUnseenSegmentThatMayPrecedeAStall) {
  announce_segment(20, kOldEpoch + 2);
  EXPECT_THAT(list_reports_until(21900ms), ElementsAre(kOldEpoch + 1));
}

TEST_F(SkipReportTest, ReportsASegmentOfAnEpochWithoutAClock) {
  constexpr SegmentNumber kEpoch = 2 * kNewEpoch;
  announce_segment(1, kEpoch, kOldEpoch);
  EXPECT_THAT(list_reports_until(5900ms), ElementsAre(kEpoch));
}

TEST_F(SkipReportTest, ReportsAnAnnouncedSegmentOfANewEpochAndTheGapBeforeIt) {
  add_edge(6500ms, 6, kNewEpoch);
  EXPECT_EQ(sum_reports_until(7s), 5s);
  EXPECT_THAT(list_reports_until(10900ms), ElementsAre(kNewEpoch - 1, kNewEpoch));
}

TEST_F(SkipReportTest, ReportsAllMediaOfAnEpochThatItMissed) {
  announce_segment(20, kNewEpoch, (kOldEpoch + kNewEpoch) / 2);
  EXPECT_EQ(sum_reports_until(21900ms), 19s);
}

TEST_F(SkipReportTest, ReportsAGapOnceWhicheverNumbersItHearsOfLater) {
  add_edge(1500ms, 1, kOldEpoch + 1);
  deliver_segment(seal_segment(describe_segment(12, kNewEpoch, kOldEpoch)));
  for (const int index : {3, 2, 3}) add_edge(14s, index, kOldEpoch + index);
  EXPECT_EQ(sum_reports_until(20s), 11s);
  EXPECT_EQ(playout.get_played_count(), 2);
}

TEST_F(SkipReportTest, WaitsForTheExactDurationBeforeASegmentThatItCanStillPlay) {
  // The numbers before the edge last 1 s, 1 s, and 4 s with a gap.
  add_edge(5100ms, 1, kOldEpoch + 1);
  SegmentDescriptor edge = describe_segment(5, kOldEpoch + 4);
  edge.position = 7s;
  playout.add_edge(now, edge);
  advance_time(5200ms);
  deliver_segment(seal_segment(describe_segment(2, kOldEpoch + 2)));
  EXPECT_EQ(sum_reports_until(5900ms), 1s);
  EXPECT_EQ(playout.get_played_count(), 2);
}

TEST_F(SkipReportTest, ReportsADistantEdgeOnTheWordOfOneSeeder) {
  add_edge(20s, 10, kOldEpoch + 100);
  EXPECT_EQ(list_reports_until(25s).size(), 100);
}

TEST_F(SkipReportTest, ReportsTheWholeDurationOfALongSeparation) {
  deliver_segment(seal_segment(describe_segment(1000, kOldEpoch + 1000)));
  EXPECT_EQ(sum_reports_until(1005s), 999s);
}

TEST_F(SkipReportTest, NeverPlaysMediaThatItReported) {
  add_edge(2s, 1, kOldEpoch + 1);
  // The publisher of a file offers media again after it has waited for its quorum.
  for (const int index : {1, 2}) {
    SegmentDescriptor descriptor = describe_segment(index, kOldEpoch + index + 1);
    descriptor.ingest_time += 20s;
    deliver_segment(seal_segment(descriptor));
  }
  EXPECT_THAT(list_reports_until(26s), ElementsAre(kOldEpoch + 1));
  EXPECT_EQ(playout.get_played_count(), 2);
}

TEST_F(SkipReportTest, PlaysMediaThatTwoPublishersCommittedOnceAndReportsNothing) {
  for (const int index : {1, 2}) {
    deliver_segment(seal_segment(describe_segment(index, kOldEpoch + index)));
    deliver_segment(seal_segment(describe_segment(index, kNewEpoch + index - 1, kOldEpoch)));
  }
  EXPECT_THAT(list_reports_until(10s), IsEmpty());
  EXPECT_EQ(playout.get_played_count(), 3);
}

TEST_F(SkipReportTest, PlaysTheNewCopyOfASegmentBeforeTheOldCopyOfTheNext) {
  announce_segment(1, kOldEpoch + 1);
  deliver_segment(seal_segment(describe_segment(2, kOldEpoch + 2)));
  for (const int index : {1, 2})
    deliver_segment(seal_segment(describe_segment(index, kNewEpoch + index - 1, kOldEpoch)));
  EXPECT_THAT(list_reports_until(10s), IsEmpty());
  EXPECT_EQ(playout.get_played_count(), 3);
}

TEST_F(SkipReportTest, CompletesTheOldCopyWhenASplitHeals) {
  for (const int index : {1, 2}) deliver_segment(seal_segment(describe_segment(index, kOldEpoch + index)));
  const Segment segment = seal_segment(describe_segment(3, kOldEpoch + 3));
  announce_commit(segment.commit);
  announce_segment(3, kNewEpoch + 2, kOldEpoch);
  advance_time(6500ms);
  EXPECT_TRUE(fetcher.has_segment(kOldEpoch + 3));
  deliver_segment(segment);
  EXPECT_THAT(list_reports_until(10s), IsEmpty());
  EXPECT_EQ(playout.get_played_count(), 4);
}

TEST_F(SkipReportTest, FinishesWhenTheLastCommitArrivesAfterItsDeadline) {
  add_edge(2s, 1, kOldEpoch + 1);
  EXPECT_THAT(list_reports_until(10s), ElementsAre(kOldEpoch + 1));
  playout.add_commit(now, {.descriptor = describe_segment(1, kOldEpoch + 1), .flags = {.is_end_of_stream = true}});
  EXPECT_TRUE(playout.is_finished());
}

// The viewer also has the first two parts of source segment 1, which a successor publishes again.
class PartReuseTest : public SkipReportTest {
 protected:
  PartReuseTest() {
    playout.add_descriptor(now, open_segment.commit.descriptor);
    for (const int index : {0, 1}) playout.add_part(now, open_segment.parts.at(index));
  }

  void expect_played_media(std::uint64_t seed, std::size_t size = kMediaSize) {
    EXPECT_THAT(list_reports_until(6s), IsEmpty());
    Bytes media;
    decrypt_segment(output.get_events<PlayedEvent>().at(1).segment, derive_content_secret(sample::kPublisherKey),
                    media);
    EXPECT_TRUE(media == sample::generate_media(size, seed));
  }

  const Segment open_segment = seal_segment(describe_segment(1, kOldEpoch + 1));
  const SegmentDescriptor new_descriptor = describe_segment(1, kNewEpoch, kOldEpoch);
};

TEST_F(PartReuseTest, NeedsOnlyTheRemainingPartFromTheSuccessor) {
  const Segment segment = seal_segment(new_descriptor);
  announce_commit(segment.commit);
  playout.add_part(now, segment.parts.at(2));
  expect_played_media(1);
}

TEST_F(PartReuseTest, FetchesEverythingAgainIfTheMediaDiffers) {
  const Segment segment = seal_segment(new_descriptor, 1);
  announce_commit(segment.commit);
  playout.add_part(now, segment.parts.at(2));
  advance_time(3s);
  deliver_segment(segment);
  expect_played_media(101);
}

TEST_F(PartReuseTest, PrefersTheWholeSegmentToOneThatALostFeedCutShort) {
  deliver_segment(open_segment);
  deliver_segment(seal_segment(new_descriptor, 0, 2 * kMediaSize));
  expect_played_media(1, 2 * kMediaSize);
}

TEST_F(PartReuseTest, PlaysAReplacementWithFewerPartsThanWereReused) {
  playout.add_descriptor(now, new_descriptor);
  deliver_segment(seal_segment(new_descriptor, 0, kPartMediaSize / 2));
  expect_played_media(1, kPartMediaSize / 2);
}

TEST_F(PlayoutTest, ReleasesEarlierAfterALateTimeoutSoThatTheNextStallCostsNothing) {
  deliver_segment(seal_segment(describe_segment(0, kOldEpoch)));
  playout.process_timeouts(now);
  playout.process_timeouts(now = playout.get_next_timeout() + 150ms);
  advance_time(3500ms);
  playout.process_timeouts(now = kStartTime + 4100ms);
  EXPECT_EQ(output.get_events<PlayedEvent>().size(), 1U);
}

TEST_F(PlayoutTest, PauseBeforeTheStartDoesNotStartThePlayerEarly) {
  announce_segment(0, kOldEpoch);
  playout.process_timeouts(now = kStartTime + 5s);
  deliver_segment(seal_segment(describe_segment(4, kOldEpoch + 4)));
  advance_time(7750ms);
  EXPECT_EQ(playout.get_played_count(), 0U);
  advance_time(8s);
  EXPECT_EQ(playout.get_played_count(), 1U);
}

TEST_F(PlayoutTest, SpreadsTheReleasesOfSegmentsThatShareADeadline) {
  for (int index = 0; index < 12; ++index) {
    SegmentDescriptor descriptor = describe_segment(index, kOldEpoch + index);
    descriptor.ingest_time = describe_segment(std::min(index, 1), kOldEpoch).ingest_time;
    deliver_segment(seal_segment(descriptor));
  }
  for (std::uint64_t index = 1; index < 12; ++index) {
    advance_time(3750ms + static_cast<int>(index) * 100ms);
    EXPECT_EQ(playout.get_played_count(), index + 1);
  }
}

TEST_F(PlayoutTest, ReleasesNoEarlierThanItMustWhenTimeoutsArePunctual) {
  deliver_segment(seal_segment(describe_segment(0, kOldEpoch)));
  deliver_segment(seal_segment(describe_segment(1, kOldEpoch + 1)));
  advance_time(4750ms);
  EXPECT_EQ(output.get_events<PlayedEvent>().size(), 1U);
}

}  // namespace
}  // namespace braidcast

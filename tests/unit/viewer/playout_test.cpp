#include "viewer/playout.h"

#include "support/sample_segment.h"
#include "unit/viewer/viewer_fixture.h"

namespace braidcast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr SegmentNumber kOldEpoch = 1'000'000;
constexpr SegmentNumber kNewEpoch = 2'000'000;

// Source segment i is ingested from kStartTime + i s. The old epoch starts with source segment 0.
class PlayoutTest : public ViewerFixture {
 protected:
  PlayoutTest() {
    for (const SegmentNumber epoch : {kOldEpoch, kNewEpoch}) {
      fetcher.add_sender(kStartTime, make_ticket(kStartTime, static_cast<int>(epoch), epoch), DataRate::from_mbps(5));
    }
    fetcher.process_timeouts(kStartTime);
  }

  // Runs until source segment `source_index` has been ingested, and announces it under a number.
  void announce_segment(int source_index, SegmentNumber segment, SegmentNumber epoch, SegmentNumber predecessor = 0) {
    advance_time(1s * (source_index + 1));
    const StreamTime ingest_time{kStartTime.time_since_epoch() + 1s * source_index};
    playout.add_commit(now, {.descriptor = {segment, epoch, predecessor, ingest_time}, .ingest_duration = 1s});
    playout.process_timeouts(now);
  }
  void advance_time(Duration time) {
    while (playout.get_next_timeout() <= kStartTime + time) playout.process_timeouts(now = playout.get_next_timeout());
    now = kStartTime + time;
  }

  TimePoint now = kStartTime;
  Playout playout{4s, fetcher, output};
};

TEST_F(PlayoutTest, FetchesEachSegmentUntilItsDeadline) {
  announce_segment(0, kOldEpoch, kOldEpoch);
  advance_time(3900ms);
  EXPECT_TRUE(fetcher.has_segment(kOldEpoch));
  advance_time(4s);
  EXPECT_FALSE(fetcher.has_segment(kOldEpoch));
  EXPECT_TRUE(fetcher.has_segment(kOldEpoch + 1));
}

TEST_F(PlayoutTest, StopsFetchingTheOldEpochWhereTheNewOneCarriesTheSameMedia) {
  for (const int index : {0, 1, 2}) announce_segment(index, kOldEpoch + index, kOldEpoch);
  announce_segment(2, kNewEpoch, kNewEpoch, kOldEpoch);
  EXPECT_TRUE(fetcher.has_segment(kOldEpoch + 1));
  EXPECT_FALSE(fetcher.has_segment(kOldEpoch + 2));
  EXPECT_TRUE(fetcher.has_segment(kNewEpoch));
}

TEST_F(PlayoutTest, FetchesThePredecessorsThatTheNewEpochNames) {
  announce_segment(0, kOldEpoch, kOldEpoch);
  announce_segment(3, kNewEpoch, kNewEpoch, kOldEpoch + 2);
  EXPECT_TRUE(fetcher.has_segment(kOldEpoch + 1));
  EXPECT_TRUE(fetcher.has_segment(kOldEpoch + 2));
  EXPECT_FALSE(fetcher.has_segment(kOldEpoch + 3));
}

// The viewer has received the old epoch's first segment, which it plays at 3.8 s.
class SkipReportTest : public PlayoutTest {
 protected:
  SkipReportTest() { deliver_segment(0, kOldEpoch); }

  static StreamTime get_ingest_time(int source_index) {
    return StreamTime{kStartTime.time_since_epoch() + 1s * source_index};
  }
  void deliver_segment(int source_index, SegmentNumber number) {
    advance_time(1s * (source_index + 1));
    const Segment segment =
        sample::seal_segment(sample::generate_media(100), {number, kOldEpoch, 0, get_ingest_time(source_index)});
    playout.add_commit(now, segment.commit);
    playout.process_timeouts(now);
    playout.add_commit(now, segment.commit);
    playout.add_part(now, segment.parts.at(0));
  }
  void add_edge(Duration time, int source_index, SegmentNumber segment, SegmentNumber epoch = kOldEpoch) {
    advance_time(time);
    playout.add_edge(now, {.segment = segment, .epoch = epoch, .ingest_time = get_ingest_time(source_index)});
  }
  std::vector<SegmentNumber> list_reports_until(Duration time) {
    advance_time(time);
    std::vector<SegmentNumber> segments;
    for (const SkippedEvent& event : output.get_events<SkippedEvent>()) segments.push_back(event.segment);
    return segments;
  }
};

TEST_F(SkipReportTest, ReportsEveryAnnouncedSegmentWithinASecondOfItsDeadline) {
  for (const int index : {1, 2, 3}) add_edge(500ms + 1s * index, index, kOldEpoch + index);
  EXPECT_THAT(list_reports_until(5s), IsEmpty());
  EXPECT_THAT(list_reports_until(5900ms), ElementsAre(kOldEpoch + 1));
  EXPECT_THAT(list_reports_until(6900ms), ElementsAre(kOldEpoch + 1, kOldEpoch + 2));
  EXPECT_THAT(list_reports_until(7900ms), ElementsAre(kOldEpoch + 1, kOldEpoch + 2, kOldEpoch + 3));
  announce_segment(8, kOldEpoch + 4, kOldEpoch);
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
  EXPECT_THAT(list_reports_until(24s), IsEmpty());
  EXPECT_THAT(list_reports_until(24900ms), ElementsAre(kOldEpoch + 1));
}

TEST_F(SkipReportTest, ReportsAnUnseenSegmentThatMayPrecedeAStall) {
  announce_segment(20, kOldEpoch + 2, kOldEpoch);
  EXPECT_THAT(list_reports_until(21900ms), ElementsAre(kOldEpoch + 1));
}

TEST_F(SkipReportTest, ReportsASegmentOfAnEpochWithoutAClock) {
  constexpr SegmentNumber kEpoch = 2 * kNewEpoch;
  announce_segment(1, kEpoch, kEpoch, kOldEpoch);
  EXPECT_THAT(list_reports_until(5900ms), ElementsAre(kEpoch));
}

TEST_F(SkipReportTest, ReportsAnAnnouncedSegmentOfANewEpoch) {
  add_edge(6500ms, 6, kNewEpoch, kNewEpoch);
  EXPECT_THAT(list_reports_until(10900ms), ElementsAre(kNewEpoch));
}

TEST_F(SkipReportTest, ReportsThePredecessorFromAnEpochThatItMissed) {
  constexpr SegmentNumber kPredecessor = (kOldEpoch + kNewEpoch) / 2;
  announce_segment(20, kNewEpoch, kNewEpoch, kPredecessor);
  EXPECT_THAT(list_reports_until(21900ms), ElementsAre(kPredecessor));
}

TEST_F(SkipReportTest, ReportsASegmentOfAnEarlierEpochThatIsAnnouncedAfterTheNewOne) {
  announce_segment(5, kNewEpoch, kNewEpoch, kOldEpoch);
  add_edge(6100ms, 1, kOldEpoch + 1);
  EXPECT_THAT(list_reports_until(7s), ElementsAre(kOldEpoch + 1));
}

TEST_F(SkipReportTest, ReportsEachSegmentOfAnEpochThatItHasPassedOnce) {
  announce_segment(5, kNewEpoch, kNewEpoch, kOldEpoch);
  for (const int index : {2, 1, 2}) add_edge(10s, index, kOldEpoch + index);
  EXPECT_THAT(list_reports_until(10s), ElementsAre(kNewEpoch, kOldEpoch + 1, kOldEpoch + 2));
}

TEST_F(SkipReportTest, ReportsADistantEdgeOnTheWordOfOneSeeder) {
  add_edge(20s, 10, kOldEpoch + 100);
  EXPECT_EQ(list_reports_until(25s).size(), 100);
}

TEST_F(SkipReportTest, NeverPlaysASegmentThatItReported) {
  add_edge(5s, 1, kOldEpoch + 1);
  // Only a wrong clock estimate makes a reported segment playable again.
  for (const int index : {1, 2}) deliver_segment(20 + index, kOldEpoch + index);
  EXPECT_THAT(list_reports_until(26s), ElementsAre(kOldEpoch + 1));
  EXPECT_EQ(playout.get_played_count(), 2);
}

TEST_F(SkipReportTest, FinishesWhenTheLastCommitArrivesAfterItsDeadline) {
  const SegmentDescriptor descriptor{kOldEpoch + 1, kOldEpoch, 0, get_ingest_time(1)};
  advance_time(2s);
  playout.add_descriptor(now, descriptor);
  EXPECT_THAT(list_reports_until(10s), ElementsAre(kOldEpoch + 1));
  playout.add_commit(now, {.descriptor = descriptor, .flags = {.is_end_of_stream = true}});
  playout.process_timeouts(now);
  EXPECT_TRUE(playout.is_finished());
}

}  // namespace
}  // namespace braidcast

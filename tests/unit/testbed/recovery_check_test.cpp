#include "checker_fixture.h"
#include "testbed/check/run_timeline.h"

namespace braidcast {
namespace {

// The viewer's sender fails at 10.5 s.
class RecoveryCheckTest : public PromiseCheckerTest {
 protected:
  RecoveryCheckTest() { fail_seeder(0, 10500ms); }

  double count_exempt_skips(const std::string& exemption) {
    return check_records().diagnostics.at("exempt_skips/recovery/" + exemption);
  }
  void skip_segment_published_at(int index, RecordTime publish_time) {
    skip_segment(index);
    records.publishers[0].segments[index].publish_time = publish_time;
  }
};

TEST_F(RecoveryCheckTest, AllowsTwoEarlySkips) {
  skip_segment(9);
  skip_segment(11);
  EXPECT_EQ(count_violations(Promise::kRecovery), 0);
  EXPECT_EQ(check_records().total.recovery_checked_count, 1);
}

TEST_F(RecoveryCheckTest, ForbidsAThirdSkip) {
  for (const int index : {7, 9, 11}) skip_segment(index);
  EXPECT_EQ(count_violations(Promise::kRecovery), 1);
}

TEST_F(RecoveryCheckTest, ForbidsALateSkipUnlessTheViewerIsExempt) {
  skip_segment(12);
  EXPECT_EQ(count_violations(Promise::kRecovery), 1);

  get_viewer().profile.downlink_rate = DataRate::from_mbps(5.2);  // 1.25 times the demand is 5.25 Mbit/s.
  EXPECT_EQ(count_violations(Promise::kRecovery), 0);
  EXPECT_EQ(check_records().total.recovery_checked_count, 0);
  get_viewer().profile.downlink_rate = DataRate::from_mbps(5.3);
  EXPECT_EQ(count_violations(Promise::kRecovery), 1);

  for (SeederRecord& seeder : records.seeders) seeder.profile.uplink_rate = DataRate::from_mbps(0.9);
  EXPECT_EQ(count_violations(Promise::kRecovery), 0);
}

TEST_F(RecoveryCheckTest, CountsAReportedSkipOfTheLastSegment) {
  skip_segment(12, -15ms);
  get_viewer().played_runs.pop_back();
  get_viewer().end_time = 15985ms;
  EXPECT_EQ(count_violations(Promise::kRecovery), 1);
}

TEST_F(RecoveryCheckTest, NarrowLinkExemptsNoEarlierSkip) {
  skip_segment(12);
  limit_link(NodeRole::kViewer, 0, 16s, 20s, 5);
  EXPECT_EQ(count_violations(Promise::kRecovery), 1);
  records.faults.back().start_time = 15999ms;
  EXPECT_EQ(count_violations(Promise::kRecovery), 0);
  EXPECT_EQ(count_exempt_skips("viewer_link"), 1);
}

TEST_F(RecoveryCheckTest, SegmentWithoutAKeyframeSharesOnlyTheExemptionOfASkippedPredecessor) {
  config.source = {segment_sizes, {.segments_per_keyframe = 2}};
  limit_link(NodeRole::kViewer, 0, 8s, 12500ms, 1);
  const ViewerRecord viewer = get_viewer();
  skip_segment(13);
  EXPECT_EQ(count_violations(Promise::kRecovery), 1);
  get_viewer() = viewer;
  for (const int index : {12, 13}) skip_segment(index);
  EXPECT_EQ(count_violations(Promise::kRecovery), 0);
}

TEST_F(RecoveryCheckTest, OverlappingLinkFaultsCombine) {
  skip_segment(12);
  limit_link(NodeRole::kViewer, 0, 11s, 20s, 5.5);
  EXPECT_EQ(count_violations(Promise::kRecovery), 1);
  records.faults.push_back({12s, 20s, NodeRole::kViewer, 0, FaultRecord::Effect::kDegraded, std::nullopt, 0.1F});
  EXPECT_EQ(count_violations(Promise::kRecovery), 0);
}

TEST_F(RecoveryCheckTest, OverloadExemptsOnlyTheSegmentsThatItOverlaps) {
  skip_segment(12);
  for (int index = 1; index < 6; ++index) limit_link(NodeRole::kSeeder, index, 16s, 20s, 0.9);
  EXPECT_EQ(count_violations(Promise::kRecovery), 1);
  for (FaultRecord& fault : std::span(records.faults).subspan(1)) fault.start_time = 15999ms;
  EXPECT_EQ(count_violations(Promise::kRecovery), 0);
  EXPECT_EQ(count_exempt_skips("utilization"), 1);
}

TEST_F(RecoveryCheckTest, UtilizationFollowsTheSizesOfTheSegmentsWithinOneLiveDelay) {
  skip_segment(12);
  for (SeederRecord& seeder : records.seeders) seeder.profile.uplink_rate = DataRate::from_mbps(0.95);  // 88%.
  for (const int index : {8, 16}) set_segment_size(index, kSegmentSize * 2);
  EXPECT_EQ(count_violations(Promise::kRecovery), 1);
  set_segment_size(15, kSegmentSize * 1.3);
  EXPECT_EQ(count_violations(Promise::kRecovery), 0);

  for (SeederRecord& seeder : records.seeders) seeder.profile.uplink_rate = DataRate::from_mbps(0.92);  // 91%.
  set_segment_size(9, kSegmentSize * 0.7);
  EXPECT_EQ(count_violations(Promise::kRecovery), 0);
  set_segment_size(15, kSegmentSize);
  EXPECT_EQ(count_violations(Promise::kRecovery), 1);
}

TEST_F(RecoveryCheckTest, LostAndCorruptPacketsUseASeedersCapacity) {
  skip_segment(12);
  for (SeederRecord& seeder : records.seeders) seeder.profile.uplink_rate = DataRate::from_kbps(1005);  // 84%.
  records.seeders[1].profile.loss = 0.2F;
  FaultRecord& fault = add_fault(NodeRole::kSeeder, 2, 5s, 20s);
  fault.effect = FaultRecord::Effect::kDegraded;
  fault.corrupt_ratio = 0.12F;
  EXPECT_EQ(count_violations(Promise::kRecovery), 1);
  fault.corrupt_ratio = 0.15F;
  EXPECT_EQ(count_violations(Promise::kRecovery), 0);
}

TEST_F(RecoveryCheckTest, PausedViewerAddsNoUtilization) {
  skip_segment(12);
  for (SeederRecord& seeder : records.seeders) seeder.profile.uplink_rate = DataRate::from_mbps(1.5);
  records.viewers.push_back({.profile = {.index = 1, .downlink_rate = DataRate::from_mbps(50)}, .end_time = kEndTime});
  EXPECT_EQ(count_violations(Promise::kRecovery), 0);
  add_fault(NodeRole::kViewer, 1, 5s, 30s);
  EXPECT_EQ(count_violations(Promise::kRecovery), 1);
}

TEST_F(RecoveryCheckTest, DrainingSeederCountsAsCapacityUntilItsProcessEnds) {
  skip_segment(12);
  for (int index = 1; index < 6; ++index) {
    add_fault(NodeRole::kSeeder, index, 15s, 20s).process_state = FaultRecord::ProcessState::kEnded;
    records.seeders[index].end_time = 16s;
  }
  EXPECT_EQ(count_violations(Promise::kRecovery), 1);
  for (SeederRecord& seeder : records.seeders) seeder.end_time = 15999ms;
  EXPECT_EQ(count_exempt_skips("utilization"), 1);
}

TEST_F(RecoveryCheckTest, UtilizationIncludesTheCopiesThatIsolatedSeedersNeedForTheQuorum) {
  skip_segment(12);
  for (SeederRecord& seeder : records.seeders) seeder.profile.uplink_rate = DataRate::from_mbps(1.8);  // 47%.
  isolate_seeder(1, 5s, 20s);  // Four of the five live seeders reach the publisher, which is the quorum.
  EXPECT_EQ(count_violations(Promise::kRecovery), 1);
  isolate_seeder(2, 5s, 20s);
  EXPECT_EQ(count_exempt_skips("utilization"), 1);
}

TEST_F(RecoveryCheckTest, NarrowLinkExemptsNoSegmentThatIsIngestedAfterItsEnd) {
  skip_segment(12);
  limit_link(NodeRole::kViewer, 0, 8s, 12s, 1);
  EXPECT_EQ(count_violations(Promise::kRecovery), 1);
  records.faults.back().end_time = 12001ms;
  EXPECT_EQ(count_exempt_skips("viewer_link"), 1);
}

TEST_F(RecoveryCheckTest, PathLossUsesNoneOfTheViewersLink) {
  skip_segment(12);
  get_viewer().profile.downlink_rate = DataRate::from_mbps(5.3);
  get_viewer().profile.loss = get_viewer().profile.path_loss = 0.02F;
  EXPECT_EQ(count_violations(Promise::kRecovery), 1);
  get_viewer().profile.path_loss = 0;
  EXPECT_EQ(count_exempt_skips("viewer_link"), 1);
}

// The segment needs 50 ms for one way, 50 ms for the uncertainty of the viewer's clock, and 80 ms for the transfer.
TEST_F(RecoveryCheckTest, PublisherOutageExemptsOnlyASegmentThatCannotArriveInTime) {
  get_viewer().profile.rtt = 100ms;
  skip_segment_published_at(12, 15990ms);
  add_fault(NodeRole::kPublisher, 0, 11s, 15819ms);
  EXPECT_EQ(count_violations(Promise::kRecovery), 1);
  records.faults.back().end_time = 15822ms;
  EXPECT_EQ(count_violations(Promise::kRecovery), 0);
  EXPECT_EQ(count_exempt_skips("publication_outage"), 1);
}

// The mean loss requires 1.11 copies, which take 89 ms. A delivery that is merely improbable is not exempt.
TEST_F(RecoveryCheckTest, LossProlongsTheTransferOnlyByItsMean) {
  get_viewer().profile.rtt = 300ms;
  get_viewer().profile.loss = 0.1F;
  skip_segment_published_at(12, 15690ms);
  add_fault(NodeRole::kPublisher, 0, 11s, 15609ms);
  EXPECT_EQ(count_violations(Promise::kRecovery), 1);
  records.faults.back().end_time = 15614ms;
  EXPECT_EQ(count_violations(Promise::kRecovery), 0);
}

// From 15 s to 17 s, the link carries 12 of the 14 Mbit of the segments 12 and 13. It can carry either alone.
TEST_F(RecoveryCheckTest, BacklogThatTheLinkCannotCarryExemptsOnlyItsFirstSegment) {
  get_viewer().profile.downlink_rate = DataRate::from_mbps(6);
  set_segment_size(13, kSegmentSize * 2.5);
  add_fault(NodeRole::kPublisher, 0, 11s, 15s);
  skip_segment_published_at(12, 15100ms);
  EXPECT_EQ(count_violations(Promise::kRecovery), 0);
  skip_segment_published_at(13, 15100ms);
  EXPECT_EQ(count_violations(Promise::kRecovery), 1);
  EXPECT_EQ(count_exempt_skips("publication_outage"), 1);
}

// Five seeders of 10 Mbit/s need 400 ms to send a segment to five viewers, and must finish a round trip early.
TEST_F(RecoveryCheckTest, PoolShortageAfterAnOutageExemptsNoViewer) {
  for (SeederRecord& seeder : records.seeders) seeder.profile.uplink_rate = DataRate::from_mbps(10);
  get_viewer().profile.rtt = 100ms;
  skip_segment_published_at(12, 15990ms);
  for (int index = 1; index < 5; ++index) records.viewers.emplace_back(get_viewer()).profile.index = index;
  add_fault(NodeRole::kPublisher, 0, 11s, 15499ms);
  EXPECT_EQ(count_violations(Promise::kRecovery), 5);
  records.faults.back().end_time = 15501ms;
  EXPECT_EQ(count_violations(Promise::kRecovery), 5);
  EXPECT_EQ(count_exempt_skips("publication_outage"), 0);
}

// The segment needs 150 ms for one way, 10 ms for the uncertainty of the viewer's clock, and 80 ms for the transfer.
TEST_F(RecoveryCheckTest, ClockUncertaintyIsThatOfTheShortestEarlierRoundTrip) {
  get_viewer().profile.rtt = 20ms;
  skip_segment_published_at(12, 15990ms);
  limit_link(NodeRole::kViewer, 0, 5s, 20s, 50);
  records.faults.back().rtt = 300ms;
  add_fault(NodeRole::kPublisher, 0, 11s, 15759ms);
  EXPECT_EQ(count_violations(Promise::kRecovery), 1);
  records.faults.back().end_time = 15762ms;
  EXPECT_EQ(count_violations(Promise::kRecovery), 0);
}

TEST_F(RecoveryCheckTest, ArrivalAfterAnOutageUsesTheRoundTripOfSetLink) {
  skip_segment_published_at(12, 15990ms);
  add_fault(NodeRole::kPublisher, 0, 11s, 15800ms);
  EXPECT_EQ(count_violations(Promise::kRecovery), 1);
  limit_link(NodeRole::kViewer, 0, 5s, 20s, 50);
  records.faults.back().rtt = 300ms;
  EXPECT_EQ(count_exempt_skips("publication_outage"), 1);
}

TEST_F(RecoveryCheckTest, OutageExplainsNothingIfItBeginsAfterTheSegmentWasPublishable) {
  skip_segment_published_at(12, kNoRecordTime);
  add_fault(NodeRole::kPublisher, 0, 13500ms, 20s);
  EXPECT_EQ(count_violations(Promise::kRecovery), 1);
  records.faults.back().start_time = 13499ms;
  EXPECT_EQ(count_exempt_skips("publication_outage"), 1);
}

TEST_F(RecoveryCheckTest, OutageThatEndsBeforeASegmentsIngestDoesNotExemptIt) {
  skip_segment_published_at(12, kNoRecordTime);
  add_fault(NodeRole::kPublisher, 0, 10s, 11001ms);
  EXPECT_EQ(count_violations(Promise::kRecovery), 1);
  records.publishers[0].segments.erase(records.publishers[0].segments.begin() + 12);
  records.faults.back().end_time = 12s;
  EXPECT_EQ(count_violations(Promise::kRecovery), 1);
  records.faults.back().end_time = 12001ms;
  EXPECT_EQ(count_violations(Promise::kRecovery), 0);
}

TEST_F(RecoveryCheckTest, OutageDoesNotExemptASegmentThatIsPublishedOnTime) {
  get_viewer().profile.rtt = 3s;
  skip_segment(12);
  add_fault(NodeRole::kPublisher, 0, 12500ms, 12510ms);
  EXPECT_EQ(count_violations(Promise::kRecovery), 1);
}

TEST_F(RecoveryCheckTest, ShortOutageExemptsAnUnpublishedSegmentOnlyIfItsEpochEnds) {
  skip_segment_published_at(12, kNoRecordTime);
  add_fault(NodeRole::kPublisher, 0, 12500ms, 12510ms);
  EXPECT_EQ(count_violations(Promise::kRecovery), 1);
  records.publishers[0].segments.resize(13);
  add_epoch(kSecondEpoch, kFirstNumber + 11, 13);
  switch_epoch(12, {kSecondEpoch, kSegmentCount - 13}, 14s);
  EXPECT_EQ(count_violations(Promise::kRecovery), 0);
}

TEST_F(RecoveryCheckTest, FailedStandbyIsNoOutage) {
  skip_segment_published_at(12, kNoRecordTime);
  add_fault(NodeRole::kPublisher, 1, 5s, 20s);
  EXPECT_EQ(count_violations(Promise::kRecovery), 1);
}

TEST_F(RecoveryCheckTest, PoolOutageNeedsUnderThreeLiveSeedersAtOnce) {
  skip_segment_published_at(12, kNoRecordTime);
  for (int index = 1; index < 3; ++index) fail_seeder(index, 12s, 17s);
  EXPECT_EQ(count_violations(Promise::kRecovery), 1);
  fail_seeder(3, 12s, 15999ms);
  EXPECT_EQ(count_violations(Promise::kRecovery), 1);
  records.faults.back().end_time = 16001ms;
  EXPECT_EQ(count_violations(Promise::kRecovery), 0);
}

TEST_F(RecoveryCheckTest, IsolationIsAnOutageOnlyIfNoSeederReachesThePublisher) {
  skip_segment_published_at(12, kNoRecordTime);
  for (int index = 1; index < 6; ++index) {
    EXPECT_EQ(count_violations(Promise::kRecovery), 1);
    isolate_seeder(index, 12s, 20s);
  }
  EXPECT_EQ(count_violations(Promise::kRecovery), 0);
}

}  // namespace
}  // namespace braidcast

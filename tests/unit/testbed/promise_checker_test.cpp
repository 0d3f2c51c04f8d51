// The edges of each rule, on records that are written by hand. tests/sim has the checks against broken nodes.
#include <nlohmann/json.hpp>

#include "checker_fixture.h"

namespace braidcast {
namespace {

// An unreported gap counts once, besides each of its segments that the viewer learned of.
constexpr int kGapViolation = 1;

TEST_F(PromiseCheckerTest, CleanRunPasses) {
  const Report report = check_records();
  EXPECT_TRUE(report.has_passed()) << format_report_summary(report);
  EXPECT_EQ(report.total.viewer_segments, kSegmentCount);
  EXPECT_EQ(report.total.startup_ms.p99, 2800);
}

TEST_F(PromiseCheckerTest, ViewerThatNeverStartsSkipsFromFiveSecondsAfterItsJoin) {
  get_viewer().played_runs.clear();
  get_viewer().join_time = 10500ms;
  config.viewer_groups[0].limits.max_skip_ratio = 0.5;
  config.viewer_groups[0].expects_refusals = true;
  const Report report = check_records();
  EXPECT_EQ(report.total.skipped_segments, kSegmentCount - 12);
  EXPECT_THAT(report.violations.examples, testing::IsEmpty());
  EXPECT_THAT(report.exceeded_limits, testing::ElementsAre("home: skip_ratio is 1; max_skip_ratio is 0.5"));
}

TEST_F(PromiseCheckerTest, ViewerThatNeverStartsFailsTheRunUnlessRefusalsAreExpected) {
  get_viewer().played_runs.clear();
  EXPECT_EQ(check_records().total.unstarted_viewers, 1);
  EXPECT_THAT(check_records().exceeded_limits,
              testing::ElementsAre(testing::HasSubstr("1 of 1 viewers never started")));
  config.viewer_groups[0].expects_refusals = true;
  EXPECT_TRUE(check_records().has_passed());
}

TEST_F(PromiseCheckerTest, CrashedViewerSkipsTheRest) {
  get_viewer().played_runs[0].count = 10;
  get_viewer().end_time = 13500ms;
  EXPECT_EQ(check_records().total.skips_by_reason.at("viewer_down"), kSegmentCount - 10);
  EXPECT_EQ(count_violations(Promise::kDeadline), 0);
}

TEST_F(PromiseCheckerTest, UnpublishedSegmentNeedsAReportIfTheViewerLearnedOfIt) {
  records.publishers[0].segments[20].publish_time = kNoRecordTime;
  skip_segment(20, std::nullopt);
  EXPECT_EQ(count_violations(Promise::kDeadline), 1 + kGapViolation);
  records.publishers[0].segments.erase(records.publishers[0].segments.begin() + 20);
  EXPECT_EQ(check_records().total.skips_by_reason.at("never_published"), 1);
  EXPECT_EQ(count_violations(Promise::kDeadline), kGapViolation);
  get_viewer().skips = {{kFirstNumber + 20, 25s, SkipReason::kUnpublished, 1s, kFirstNumber + 19}};
  EXPECT_TRUE(check_records().has_passed());
}

TEST_F(PromiseCheckerTest, SkipReportIsDueOneSecondAfterTheDeadlineOrAfterTheViewerLearns) {
  skip_segment(20, 1000ms);
  skip_segment(22, 1001ms);
  EXPECT_EQ(count_violations(Promise::kDeadline), 1);
  get_viewer().known_segments.back().learn_time = 27s;
  EXPECT_EQ(count_violations(Promise::kDeadline), 0);
}

TEST_F(PromiseCheckerTest, PauseDelaysASkipReportAndAPartitionDoesNot) {
  skip_segment(20, 6s);
  FaultRecord& fault = add_fault(NodeRole::kViewer, 0, 22s, 29s);
  EXPECT_EQ(count_violations(Promise::kDeadline), 0);
  fault.process_state = FaultRecord::ProcessState::kRunning;
  EXPECT_EQ(count_violations(Promise::kDeadline), 1);
}

TEST_F(PromiseCheckerTest, ViewerThatStopsTryingIsNotCutOff) {
  get_viewer().played_runs[0].count = 20;
  EXPECT_EQ(count_violations(Promise::kDeadline), 0);
  get_viewer().last_send_time = 23500ms;
  EXPECT_EQ(count_violations(Promise::kDeadline), kSegmentCount - 20);
}

TEST_F(PromiseCheckerTest, SegmentThatTheNextEpochFollowsNeedsAReport) {
  records.publishers[0].segments.resize(21);
  add_epoch(kSecondEpoch, kFirstNumber + 20, 21);
  switch_epoch(19, {kSecondEpoch, 19}, 22s);
  EXPECT_EQ(count_violations(Promise::kDeadline), 2 + kGapViolation);
}

TEST_F(PromiseCheckerTest, SupersededSegmentNeedsAReportIfTheViewerLearnedOfIt) {
  records.publishers[0].segments.resize(21);
  add_epoch(kSecondEpoch, kFirstNumber + 19, 21);
  switch_epoch(20, {kSecondEpoch, 19}, 22s);
  EXPECT_EQ(count_violations(Promise::kDeadline), kGapViolation);
  EXPECT_EQ(check_records().diagnostics.at("exempt_skips/deadline/never_learned"), 1);
  get_viewer().known_segments.push_back({kFirstNumber + 20, 20300ms});
  EXPECT_EQ(count_violations(Promise::kDeadline), 1 + kGapViolation);
}

TEST_F(PromiseCheckerTest, ViewerThatReceivesNothingIsCutOffOnlyByAFault) {
  get_viewer().played_runs[0].count = 10;
  EXPECT_EQ(count_violations(Promise::kDeadline), 10);
  // The last segment is due at 43 s.
  add_fault(NodeRole::kViewer, 0, 11s, 23s).process_state = FaultRecord::ProcessState::kRunning;
  EXPECT_EQ(count_violations(Promise::kDeadline), 10);
  records.faults.back().end_time = 23001ms;
  EXPECT_EQ(count_violations(Promise::kDeadline), 0);
  records.faults.clear();
  records.publishers[0].segments[25].publish_time = kNoRecordTime;
  EXPECT_EQ(count_violations(Promise::kDeadline), 0);
}

TEST_F(PromiseCheckerTest, OfAnEpochThatTheViewerMissedOnlyTheLastSegmentIsKnown) {
  records.publishers[0].segments.resize(10);
  add_epoch(kSecondEpoch, kFirstNumber + 9, 10, 20);
  add_epoch(2 * kSecondEpoch, kSecondEpoch + 9, 20);
  switch_epoch(10, {2 * kSecondEpoch, 20}, 21s);
  EXPECT_EQ(count_violations(Promise::kDeadline), 1 + kGapViolation);
  get_viewer().known_segments.push_back({kSecondEpoch, 10300ms});
  EXPECT_EQ(count_violations(Promise::kDeadline), 10 + kGapViolation);
}

TEST_F(PromiseCheckerTest, MediaWithTwoNumbersIsPlayedUnderOneAndSkippedUnderTheOther) {
  records.publishers[0].segments.resize(21);
  add_epoch(kSecondEpoch, kFirstNumber + 19, 20);
  switch_epoch(21, {kSecondEpoch + 1, 19}, 22s);
  get_viewer().skips = {{kSecondEpoch, 24s}};
  EXPECT_TRUE(check_records().has_passed()) << format_report_summary(check_records());
  EXPECT_EQ(check_records().total.skipped_segments, 0);
  get_viewer().skips.push_back({kFirstNumber + 20, 24s});
  EXPECT_EQ(count_violations(Promise::kDeadline), 1);
}

TEST_F(PromiseCheckerTest, MediaWithTwoNumbersMustNotBePlayedTwice) {
  records.publishers[0].segments.resize(21);
  add_epoch(kSecondEpoch, kFirstNumber + 19, 20);
  switch_epoch(21, {kSecondEpoch, 20}, 22s);
  EXPECT_EQ(count_violations(Promise::kIntegrity), 1);
}

TEST_F(PromiseCheckerTest, MediaWithTwoNumbersNeedsHoldersOfEach) {
  records.publishers[0].segments.resize(21);
  add_epoch(kSecondEpoch, kFirstNumber + 19, 20);
  for (int index = 0; index < 2; ++index) records.seeders[index].holdings[kSegmentCount].start_time += 1s;
  EXPECT_EQ(count_violations(Promise::kReplication), 1);
}

TEST_F(PromiseCheckerTest, ContentIsComparedWithTheSourceOnTheTrueClock) {
  records.contents = {{kFirstNumber + 1, kFirstNumber, {1}, 2100ms, 5000ms, 1}};
  records.contents[0].media = make_range(1);
  EXPECT_TRUE(check_records().has_passed());
  records.contents[0].latest_play_time = 5001ms;
  EXPECT_EQ(count_violations(Promise::kLiveEdge), 1);
  records.contents[0].earliest_play_time = 2099ms;
  EXPECT_EQ(count_violations(Promise::kReplication), 1);
  records.contents[0].media_sha256 = {2};
  EXPECT_EQ(count_violations(Promise::kIntegrity), 1);
}

TEST_F(PromiseCheckerTest, RestartedPublisherMustNotReuseANumber) {
  records.publishers.push_back({{make_segment(39, kFirstNumber + 3, kFirstNumber)}});
  records.viewers.clear();
  EXPECT_EQ(count_violations(Promise::kIntegrity), 1);
}

TEST_F(PromiseCheckerTest, PublicationNeedsAllButOneOfSixLiveSeeders) {
  records.seeders[0].holdings[7].start_time += 1s;
  EXPECT_EQ(count_violations(Promise::kReplication), 0);
  records.seeders[1].holdings[7].start_time += 1s;
  EXPECT_EQ(count_violations(Promise::kReplication), 1);
  config.unobserved_seeder_count = 1;
  EXPECT_EQ(check_records().diagnostics.at("segments_with_unverified_replication"), 1);
}

TEST_F(PromiseCheckerTest, SeederRaisesTheQuorumOnceItHasHadTimeToRegister) {
  for (int index = 0; index < 2; ++index) records.seeders[index].holdings[7].start_time += 1s;
  fail_seeder(0, 6s, 6601ms);
  EXPECT_EQ(count_violations(Promise::kReplication), 0);
  records.faults[0].end_time = 6600ms;
  EXPECT_EQ(count_violations(Promise::kReplication), 1);
}

TEST_F(PromiseCheckerTest, IsolatedSeedersRaiseTheQuorum) {
  for (int index = 0; index < 2; ++index) {
    records.seeders[index].holdings[7].start_time += 1s;
    isolate_seeder(index, 2s, 20s);
  }
  EXPECT_EQ(count_violations(Promise::kReplication), 1);
}

TEST_F(PromiseCheckerTest, RestartedSeederAcknowledgesOnce) {
  for (int index = 0; index < 2; ++index) records.seeders[index].holdings[7].start_time += 1s;
  records.seeders.push_back({records.seeders[2].profile, 7500ms, 8s, {{kFirstNumber + 7, 7900ms}}});
  EXPECT_EQ(count_violations(Promise::kReplication), 1);
}

TEST_F(PromiseCheckerTest, PublisherKeepsItsCopyUntilItsProcessEnds) {
  records.publishers[0].segments.resize(1);
  for (int index = 0; index < 6; ++index) {
    const SeederProfile profile = records.seeders[index].profile;
    records.seeders[index].end_time = 20s;
    records.seeders.push_back({profile, 21s, kEndTime});
  }
  FaultRecord& fault = add_fault(NodeRole::kPublisher, 0, 10s, 12s);
  EXPECT_EQ(count_violations(Promise::kReplication), 1);
  fault.process_state = FaultRecord::ProcessState::kEnded;
  EXPECT_EQ(count_violations(Promise::kReplication), 0);
  fault.index = 1;
  EXPECT_EQ(count_violations(Promise::kReplication), 1);
  records.publishers[0].finish_time = 23001ms;
  EXPECT_EQ(count_violations(Promise::kReplication), 1);
  records.publishers[0].finish_time = 23s;
  EXPECT_EQ(count_violations(Promise::kReplication), 0);
}

TEST_F(PromiseCheckerTest, HoldersMustBeRestoredWithinTwoSecondsIfThreeSeedersExist) {
  for (int index = 0; index < 3; ++index) fail_seeder(index, 20s);
  records.seeders[5].holdings[7].start_time = 22000ms;
  EXPECT_EQ(count_violations(Promise::kReplication), 0);
  records.seeders[5].holdings[7].start_time = 22001ms;
  EXPECT_EQ(count_violations(Promise::kReplication), 1);
  fail_seeder(4, 21s, 21100ms);
  records.publishers[0].segments.resize(8);
  EXPECT_EQ(count_violations(Promise::kReplication), 0);
}

TEST_F(PromiseCheckerTest, OverheadOfUnknownViewersIsSplitByOfferedBytes) {
  config.viewer_groups.push_back({"far"});
  records.group_totals = {{0, {.played_bytes = 1000, .offered_bytes = 1000}},
                          {1, {.played_bytes = 2000, .offered_bytes = 3000}}};
  records.seeders[0].sent_bytes_by_peer_group = {{kUnknownViewerPeerGroup, 4400}, {kServerPeerGroup, 9999}};
  const Report report = check_records();
  EXPECT_NEAR(report.groups.at("home").overhead_ratio.value_or(0), 0.1, 1e-9);
  EXPECT_NEAR(report.groups.at("far").overhead_ratio.value_or(0), 0.65, 1e-9);
}

TEST_F(PromiseCheckerTest, ReportHasEveryFieldOfTheInterfaceAndEscapesNames) {
  config.viewer_groups[0].name = "<script>";
  skip_segment(20);
  const Report report = check_records();
  const nlohmann::json json = nlohmann::json::parse(format_report_json(report));
  for (const char* field : {"/viewer_segments", "/skipped_segments", "/skip_ratio", "/startup_ms/p50",
                            "/startup_ms/p99", "/overhead_ratio", "/sender_changes_per_viewer_s", "/active_senders/p1",
                            "/stall_ms", "/tcp_share_ratio", "/recovery_checked_count"}) {
    EXPECT_TRUE(json.at(nlohmann::json::json_pointer(field)).is_number()) << field;
    EXPECT_TRUE(json.at("groups").at("<script>").at(nlohmann::json::json_pointer(field)).is_number()) << field;
  }
  EXPECT_EQ(json.at("violations").size(), kPromiseNames.size());
  EXPECT_EQ(json.at("first_skips").at(0).at("segment"), kFirstNumber + 20);
  EXPECT_THAT(format_report_html(report),
              testing::AllOf(testing::HasSubstr("<svg"), testing::Not(testing::HasSubstr("<script"))));
}

}  // namespace
}  // namespace braidcast

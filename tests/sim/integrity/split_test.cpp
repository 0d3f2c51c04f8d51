// A split between two sites, and a second failure at the site with the higher epoch.
#include <gtest/gtest-spi.h>

#include <set>

#include "fetch/handshaker.h"
#include "sim/support/pool_fixture.h"

namespace braidcast {
namespace {

SimulationResult simulate_sites(const std::string& faults, SimulationOptions options = {}) {
  return simulate_scenario(R"(duration_s = 26
      stream = {bitrate_kbps = 1000}
      publisher = {standby = true, site = "east", standby_site = "west"}
      seeders = [{name = "near", site = "east", count = 5, upload_cap_mbps = 50},
                 {name = "far", site = "west", count = 5, upload_cap_mbps = 50}]
      viewers = [{name = "home", count = 8, loss_percent = 2, rtt_ms = 60}]
      faults = [)" + faults + "]",
                           std::move(options));
}

TEST(SplitTest, ViewersContinueIfTheHigherSideFailsAroundItsFirstCommit) {
  for (const double at_s : {6.8, 6.9, 7.0}) {
    SCOPED_TRACE(fmt::format("at_s={}", at_s));
    expect_continued_playback(simulate_sites(fmt::format(R"({{action = "split", target = "west", at_s = 6.1}},
        {{action = "kill", target = "west", at_s = {}}})",
                                                         at_s)),
                              2);
  }
}

TEST(SplitTest, ViewersContinueIfARestartedSiteFails) {
  expect_continued_playback(simulate_sites(R"({action = "split", target = "west", at_s = 4.5},
      {action = "kill", target = "west", at_s = 4.6, duration_s = 0.5},
      {action = "partition", target = "east", at_s = 9, duration_s = 3},
      {action = "kill", target = "west", at_s = 16})"),
                            3);
}

TEST(SplitTest, ViewersWithoutSendersRaiseTheEpochOfARestartedPool) {
  const SimulationResult result = simulate_sites(R"({action = "kill", target = "east", at_s = 5.5},
      {action = "kill", target = "far", count = "all", at_s = 5.5, duration_s = 1},
      {action = "kill", target = "standby", at_s = 5.5, duration_s = 6})",
                                                 {.publisher_clock_leads = {60s, 0s}});
  EXPECT_EQ(result.report.total.skipped_segments, 8 * 7);  // Each viewer lacks the seven segments without a publisher.
}

// Neither side of a split knows the other's numbers, so the lower epoch publishes later media.
TEST(SplitTest, EachViewersNumbersAscendAlthoughThoseOfTheTwoSidesInterleave) {
  const SimulationResult result = simulate_sites(R"({action = "split", target = "west", at_s = 6.1},
      {action = "partition", target = "home", count = "all", at_s = 6, duration_s = 8},
      {action = "kill", target = "west", at_s = 11})");
  expect_ordered_playback(result);
}

// The side with the lower epoch must publish if the other has failed, and has no record of it in either history.
TEST(SplitTest, SplitAndFailureOfTheOtherSideGiveTheSameNumbers) {
  const auto simulate_fault = [](std::string_view action) {
    return simulate_sites(fmt::format(R"({{action = "{}", target = "west", at_s = 6.1}},
        {{action = "partition", target = "home", count = "all", at_s = 6, duration_s = 8}})",
                                      action));
  };
  const SimulationResult split = simulate_fault("split");
  const auto segments = split.list_published_segments(0, 13s);
  ASSERT_GT(segments.size(), 10U);
  EXPECT_EQ(segments, simulate_fault("kill").list_published_segments(0, 13s));
  EXPECT_LT(segments.back().first, split.list_published_segments(1, 13s).at(0).first);
}

std::int64_t count_recovery_violations(int seed, std::string_view viewer_keys, std::string_view faults) {
  const SimulationResult result = simulate_scenario(fmt::format(R"(seed = {}
      duration_s = 36
      stream = {{keyframe_interval_s = 2}}
      publisher = {{standby = true, standby_offset_ms = [-300, 300], site = "east", standby_site = "west"}}
      seeders = [{{name = "near", site = "east", count = 5, upload_cap_mbps = 100, rtt_ms = [0, 20]}},
                 {{name = "far", site = "west", count = 5, upload_cap_mbps = 100, rtt_ms = [0, 20]}}]
      viewers = [{{name = "home", count = 15, join_s = [0, 2], {}}}]
      faults = [{}])",
                                                                seed, viewer_keys, faults));
  return result.report.violations.counts[static_cast<int>(Promise::kRecovery)];
}

TEST(SplitTest, SegmentsOfAStoppedEpochArePublishedAgain) {
  EXPECT_EQ(count_recovery_violations(132, "loss_percent = [0, 10], rtt_ms = [173.48, 242.6]", R"(
      {action = "split", target = "west", at_s = 6.12, duration_s = 3.62},
      {action = "pause", target = "home", count = 5, at_s = 7.35, duration_s = 1.74},
      {action = "kill", target = "west", at_s = 7.19, duration_s = 3.44},
      {action = "partition", target = "west", at_s = 15.11, duration_s = 4.74})"),
            0);
}

TEST(SplitTest, SameFeedOnTheTimelineOfARestartedSiteNeedsNoKeyframe) {
  EXPECT_EQ(count_recovery_violations(193, "loss_percent = [5.55, 8.14], rtt_ms = [80.7, 289.45]", R"(
      {action = "split", target = "west", at_s = 7.86, duration_s = 7.45},
      {action = "pause", target = "home", count = 5, at_s = 7.08, duration_s = 0.77},
      {action = "kill", target = "west", at_s = 9.81, duration_s = 2.25},
      {action = "stop", target = "west", at_s = 16.47})"),
            0);
}

TEST(SplitTest, RestartedStandbyKeepsTheDeadlinesOfARunningStream) {
  const SimulationResult result = simulate_scenario(R"(seed = 57
      duration_s = 36
      publisher = {standby = true, standby_offset_ms = [-300, 300], site = "east", standby_site = "west"}
      seeders = [{name = "near", count = 5, upload_cap_mbps = 100, rtt_ms = [0, 20]},
                 {name = "far", site = "west", count = 5, upload_cap_mbps = 100, rtt_ms = [0, 20]}]
      viewers = [{name = "home", count = 15, join_s = [0, 2], loss_percent = [0, 10], rtt_ms = [192.93, 266.16]}]
      faults = [{action = "split", target = "west", at_s = 7.79},
                {action = "kill", target = "west", at_s = 9.12, duration_s = 0.28}])");
  EXPECT_EQ(result.report.violations.counts[static_cast<int>(Promise::kLiveEdge)], 0);
}

// Expected failure: distant viewers skip over two segments when the site that they have just joined restarts.
TEST(SplitTest, KnownIssueSecondFailureBreaksRecovery) {
  std::int64_t violation_count = 0;
  for (int seed = 19; seed < 57 && violation_count == 0; ++seed) {
    const SimulationResult result = simulate_scenario("seed = " + std::to_string(seed) + R"(
      duration_s = 36
      publisher = {standby = true, standby_offset_ms = [-300, 300], site = "east", standby_site = "west"}
      seeders = [{name = "near", count = 5, upload_cap_mbps = 100, rtt_ms = [0, 20]},
                 {name = "far", site = "west", count = 5, upload_cap_mbps = 100, rtt_ms = [0, 20]}]
      viewers = [{name = "home", count = 15, join_s = [0, 2], loss_percent = [0, 10], rtt_ms = [192.93, 266.16]}]
      faults = [{action = "split", target = "west", at_s = 7.79},
                {action = "kill", target = "west", at_s = 9.12, duration_s = 0.28}])");
    violation_count = result.report.violations.counts[static_cast<int>(Promise::kRecovery)];
  }
  EXPECT_LE(violation_count, 15 * 4);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(violation_count, 0), "");
}

// Expected failure, but not a strict one, because only a few seeds show it: a viewer resumes with a number whose
// position it lacks, and reports it just over 1 s later.
TEST(SplitTest, KnownIssueViewerThatResumesBesideARestartedSiteReportsLate) {
  for (const int seed : {118, 119, 120, 121, 122, 123, 124, 125, 5840004}) {
    const SimulationResult result = simulate_scenario("seed = " + std::to_string(seed) + R"(
      duration_s = 20
      publisher = {standby = true, standby_offset_ms = [-300, 300], site = "east", standby_site = "west"}
      seeders = [{name = "near", count = 5, upload_cap_mbps = 100},
                 {name = "far", site = "west", count = 5, upload_cap_mbps = 100}]
      viewers = [{name = "home", count = 15, join_s = [0, 2], loss_percent = [5.64, 8.08], rtt_ms = [99.29, 262.76]}]
      faults = [{action = "split", target = "west", at_s = 6.62},
                {action = "pause", target = "home", count = 5, at_s = 8.35, duration_s = 5.83},
                {action = "kill", target = "west", at_s = 7.87, duration_s = 0.94}])");
    EXPECT_EQ(result.report.violations.counts[static_cast<int>(Promise::kLiveEdge)], 0) << "seed " << seed;
    const std::int64_t late_count = result.report.violations.counts[static_cast<int>(Promise::kDeadline)];
    ASSERT_LE(late_count, 2 * 5) << "seed " << seed;  // Five viewers are paused.
    if (late_count > 0) GTEST_SKIP() << "expected failure: deadline is violated with seed " << seed;
  }
}

// A modified viewer: it probes every seeder, and sends an EpochReport to those below the highest epoch, which is still
// live.
class FalseEpochReportSender : public WrappedNode {
 public:
  FalseEpochReportSender(const NodeContext& context, NodeOutput& output, bool has_valid_token)
      : WrappedNode(context, output), handshaker_(make_credential(context.world, has_valid_token), Secret{}, output) {}

  void receive_datagram(TimePoint now, const Datagram& datagram) override {
    WrappedNode::receive_datagram(now, datagram);
    seeders_.insert(datagram.source);
    if (now >= next_probe_time_) {
      next_probe_time_ = now + 500ms;
      for (const Endpoint& seeder : seeders_) handshaker_.send_hello(now, seeder, 0, false);
    }
    const auto welcome = decode_message<Welcome>(datagram.payload);
    if (!welcome || !welcome->newest_commit) return;
    const Commit& commit = *welcome->newest_commit;
    if (commit.descriptor.segment > newest_commit_.descriptor.segment) newest_commit_ = commit;
    if (commit.descriptor.epoch < newest_commit_.descriptor.epoch)
      handshaker_.send_epoch_report(datagram.source, {.recipient = welcome->process_id, .commit = newest_commit_});
  }

 private:
  static Credential make_credential(const World& world, bool is_valid) {
    Credential credential = issue_viewer_token(world.derive_publisher_key(), 1, 0).credential;
    if (!is_valid) credential.secret = {};
    return credential;
  }

  Handshaker handshaker_;
  std::set<Endpoint> seeders_;
  Commit newest_commit_;
  TimePoint next_probe_time_ = kDistantPast;
};

std::size_t count_epochs_with_false_epoch_reports(bool has_valid_token) {
  const NodeWrapper wrap_viewer = wrap_group<FalseEpochReportSender>("home", has_valid_token);
  const auto wrap_first_viewer = [&](const NodeContext& context, const NodeFactory& create_node, NodeOutput& output) {
    return context.index == context.world.get_viewers().begin ? wrap_viewer(context, create_node, output)
                                                              : create_node(output);
  };
  const SimulationResult result =
      simulate_sites(R"({action = "split", target = "west", at_s = 6.1})", {.wrap_node = wrap_first_viewer});
  std::set<SegmentNumber> epochs;
  for (const NodeIndex publisher : {0, 1}) {
    for (const auto& [time, event] : result.find_events<PublishedEvent>(publisher))
      epochs.insert(event.commit.descriptor.epoch);
  }
  return epochs.size();
}

TEST(SplitTest, EpochReportsWithoutAValidTokenStartNoEpoch) {
  EXPECT_EQ(count_epochs_with_false_epoch_reports(/*has_valid_token=*/false), 2);  // One for each side.
}

// Expected failure: a seeder cannot verify a viewer's claim that the higher epoch has stopped.
TEST(SplitTest, KnownIssueViewerWithAValidTokenForcesNewEpochs) {
  const std::size_t epoch_count = count_epochs_with_false_epoch_reports(/*has_valid_token=*/true);
  EXPECT_LE(epoch_count, 22);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(epoch_count, 2), "epoch_count");
}

TEST(SplitTest, SiteThatIsCutOffWithItsFeedCostsNothing) {
  for (const char* action : {"split", "partition"}) {
    for (const double duration_s : {9.1, 9.5, 9.9}) {
      const SimulationResult result = simulate_sites(fmt::format(R"(
          {{action = "lose_feed", target = "standby", at_s = 6.75, duration_s = {1}}},
          {{action = "{0}", target = "west", at_s = 6.75, duration_s = {1}}})",
                                                                 action, duration_s));
      EXPECT_EQ(result.report.total.skipped_segments, 0) << action << " for " << duration_s << " s";
    }
  }
}

TEST(SplitTest, PublisherThatOnlyTwoSeedersReachTakesOver) {
  for (const char* duration : {"", ", duration_s = 1"}) {
    expect_continued_playback(simulate_sites(fmt::format(R"(
        {{action = "isolate_from_publisher", target = "near", count = "all", at_s = 4}},
        {{action = "isolate_from_publisher", target = "far", count = 3, at_s = 4}},
        {{action = "kill", target = "publisher", at_s = 10.5{}}})",
                                                         duration)),
                              1);
  }
}

}  // namespace
}  // namespace braidcast

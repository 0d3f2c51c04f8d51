// Open bugs, as expected failures. Each test fails once its bug is fixed: then remove it from docs/known-issues.md.
#include <gtest/gtest-spi.h>

#include "sim/support/lying_seeder.h"
#include "sim/support/restoration_bound.h"

namespace braidcast {
namespace {

// A bug counts as fixed only if this many seeds pass, so that no test depends on one seed.
constexpr int kSeedCount = 8;

// Returns the first failure of `check_seed`.
testing::AssertionResult check_all_seeds(const std::function<testing::AssertionResult(int)>& check_seed) {
  for (int seed = 1; seed <= kSeedCount; ++seed) {
    if (testing::AssertionResult result = check_seed(seed); !result) return result << ", with seed " << seed;
  }
  return testing::AssertionSuccess();
}

void expect_known_issue(const std::function<testing::AssertionResult(int)>& check_seed) {
  const testing::AssertionResult result = check_all_seeds(check_seed);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(result), "with seed");
}

testing::AssertionResult check_promise(const Report& report, Promise promise) {
  return testing::AssertionResult(report.violations.counts.at(static_cast<std::size_t>(promise)) == 0)
         << format_report_summary(report);
}

// No known issue of this file excuses a violation of the promises that this checks.
SimulationResult simulate_seed(int seed, std::string_view toml_text, SimulationOptions options = {}) {
  SimulationResult result = simulate_scenario(fmt::format("seed = {}\n{}", seed, toml_text), std::move(options));
  for (const Promise promise : {Promise::kIntegrity, Promise::kDeadline, Promise::kUploadCap, Promise::kLiveEdge})
    EXPECT_TRUE(check_promise(result.report, promise)) << "seed " << seed;
  return result;
}

struct RecoveryCase {
  std::string name;
  std::string stream_keys;
  std::string viewer_keys;
  std::string seeder_keys = "count = 12, upload_cap_mbps = 80";
  std::string kill_keys = "count = 2, duration_s = 3, repeat_every_s = 6.3";
  std::string other_fault;
  double max_skip_ratio = 0.12;
};

void PrintTo(const RecoveryCase& recovery_case, std::ostream* stream) { *stream << recovery_case.name; }

class KnownIssueRecoveryTest : public testing::TestWithParam<RecoveryCase> {};

// Expected failure: at 10% loss and 300 ms, each of these leaves too few repair rounds.
TEST_P(KnownIssueRecoveryTest, ViewersKeepSkippingAfterASeederFails) {
  const RecoveryCase& keys = GetParam();
  const std::string toml_text =
      fmt::format(R"(duration_s = 30
      stream = {{{}}}
      seeders = [{{name = "edge", {}}}]
      viewers = [{{name = "home", join_s = [0, 3], loss_percent = 10, rtt_ms = 300, {}}}]
      faults = [{{action = "kill", target = "edge", at_s = 8.4, {}}}, {}])",
                  keys.stream_keys, keys.seeder_keys, keys.viewer_keys, keys.kill_keys, keys.other_fault);
  expect_known_issue([&](int seed) {
    const Report report = simulate_seed(seed, toml_text).report;
    EXPECT_LE(report.total.skip_ratio, keys.max_skip_ratio) << "seed " << seed;
    return check_promise(report, Promise::kRecovery);
  });
}

INSTANTIATE_TEST_SUITE_P(
    Cases, KnownIssueRecoveryTest,
    testing::Values(
        RecoveryCase{.name = "LiveDelayOfTwoSeconds",
                     .stream_keys = "live_delay_ms = 2000, size_variation = 0.5",
                     .viewer_keys = "count = 10, loss_burst_packets = 4, downlink_mbps = 8.5"},
        RecoveryCase{.name = "LiveDelayOfThreeSeconds",
                     .stream_keys = "live_delay_ms = 3000, size_variation = 0.5",
                     .viewer_keys = "count = 10, loss_burst_packets = 4, downlink_mbps = 6"},
        RecoveryCase{.name = "NarrowLink",
                     .stream_keys = "size_variation = 0.5",
                     .viewer_keys = "count = 10, downlink_mbps = 5.9, queue_ms = 5, jitter_ms = 30",
                     .max_skip_ratio = 0.25},
        RecoveryCase{.name = "SmallCaps",
                     .stream_keys = "size_variation = 0.5",
                     .viewer_keys = "count = 5, loss_burst_packets = 4",
                     .seeder_keys = "count = 40, upload_cap_mbps = 1, rtt_ms = [20, 50]",
                     .kill_keys = "count = 10, duration_s = 3, repeat_every_s = 6.3",
                     .max_skip_ratio = 0.35},
        RecoveryCase{
            .name = "FallOfMostSeedersUplinks",
            .viewer_keys = "count = 20, jitter_ms = 20",
            .seeder_keys = "count = 30, upload_cap_mbps = 18, queue_ms = 80, rtt_ms = [0, 60]",
            .kill_keys = "count = 8, duration_s = 1",
            .other_fault = R"({action = "set_link", target = "edge", count = 24, uplink_mbps = 0.7, at_s = 13})"},
        RecoveryCase{.name = "PublisherReturnsShortlyBeforeADeadline",
                     .viewer_keys = "count = 20",
                     .seeder_keys = "count = 8, upload_cap_mbps = 40",
                     .kill_keys = "count = 1",
                     .other_fault = R"({action = "partition", target = "publisher", at_s = 9.5, duration_s = 4.1})"},
        RecoveryCase{.name = "PublisherReturnsUnderASecondBeforeADeadline",
                     .viewer_keys = "count = 20",
                     .seeder_keys = "count = 8, upload_cap_mbps = 40",
                     .kill_keys = "count = 1",
                     .other_fault = R"({action = "partition", target = "publisher", at_s = 9.5, duration_s = 3.8})"}),
    testing::PrintToStringParamName());

// Expected failure: the link carries 1.37 times the demand, but a segment arrives too late for a delay of 2 s.
TEST(KnownIssueTest, SlowStreamNeverStartsOnANarrowLinkAtALiveDelayOfTwoSeconds) {
  expect_known_issue([](int seed) {
    const SimulationResult result = simulate_seed(seed, R"(duration_s = 20
        stream = {live_delay_ms = 2000, bitrate_kbps = 500}
        seeders = [{name = "edge", count = 12, upload_cap_mbps = 80}]
        viewers = [{name = "home", count = 10, loss_percent = 10, rtt_ms = 300, downlink_mbps = 0.8}])");
    return testing::AssertionResult(result.report.total.unstarted_viewers == 0);
  });
}

// Expected failure: the sole holder's link could carry the copies in 2 s, but the protocol takes longer.
TEST(KnownIssueTest, RestorationThatNeedsMostOfTheLinkIsLate) {
  expect_known_issue([](int seed) {
    const SimulationResult result = simulate_seed(seed, R"(duration_s = 38
        seeders = [{name = "edge", count = 3, upload_cap_mbps = 64, rtt_ms = 30}]
        faults = [{at_s = 31.5, action = "kill", target = "publisher"},
                  {at_s = 31.5, action = "kill", target = "edge", count = 2, duration_s = 0.2}])");
    const RestorationBound bound(result);
    for (const Deficit& deficit : bound.find_deficits()) EXPECT_LT(bound.compute_load(deficit.start_time, {}), 1);
    EXPECT_LE(result.report.violations.counts.at(static_cast<std::size_t>(Promise::kReplication)), 15);
    return check_promise(result.report, Promise::kReplication);
  });
}

// Expected failure: behind a bucket of seven packets, a viewer takes about four TCP shares per sender.
TEST(KnownIssueTest, ViewerIsNotTcpFriendlyBehindAPolicer) {
  expect_known_issue([](int seed) {
    const Report report =
        run_simulation(World(load_project_scenario("shared_policer", {.seed = seed, .scale = 0.5, .duration_s = 60})));
    for (const std::string& limit : report.exceeded_limits)
      EXPECT_TRUE(limit.starts_with("small_bucket: tcp_share_ratio")) << limit;
    EXPECT_EQ(report.violations.counts, ViolationLog{}.counts);
    EXPECT_LE(report.groups.at("small_bucket").tcp_share_ratio, 5);
    return check_report(report);
  });
}

// Expected failure: the evidence of such rare misbehavior takes over 5 s to accumulate.
TEST(KnownIssueTest, SlightlyDishonestSeederKeepsOverATenthOfItsTraffic) {
  for (const Lie& lie :
       {Lie{.withheld_packets = 0x0401'0040'1004'0100, .overstates_capacity = true},
        Lie{.fault_keys = "action = 'corrupt', corrupt_percent = 0.01", .overstates_capacity = true}}) {
    SCOPED_TRACE(lie.fault_keys);
    const std::string toml_text = R"(duration_s = 26
        seeders = [{name = "liar", count = 1, upload_cap_mbps = 100},
                   {name = "honest", count = 7, upload_cap_mbps = 100, rtt_ms = [5, 20]}]
        viewers = [{name = "home", count = 21, join_s = [0, 5], loss_percent = [0, 10], rtt_ms = [20, 200]}]
        )" + format_faults(lie);
    expect_known_issue([&](int seed) {
      Observations observations;
      simulate_seed(seed, toml_text, {.wrap_node = wrap_group<LyingSeeder>("liar", lie, &observations)});
      auto& counts = observations.packet_counts;
      EXPECT_LE(counts[kLiePeriodIndex + 1], counts[kLiePeriodIndex - 1] * (lie.withheld_packets != 0 ? 0.4 : 2));
      return testing::AssertionResult(counts[kLiePeriodIndex + 1] <= counts[kLiePeriodIndex - 1] / 10);
    });
  }
}

// Expected failure: a new viewer starts in the newest epoch, whose first segment is due almost a live delay later.
TEST(KnownIssueTest, JoinAfterATakeoverWaitsForMostOfALongLiveDelay) {
  const Report report = simulate_seed(1, R"(duration_s = 24
      stream = {bitrate_kbps = 300, live_delay_ms = 10000}
      publisher = {standby = true}
      seeders = [{name = "edge", count = 6, upload_cap_mbps = 20}]
      viewers = [{name = "home", count = 1, join_s = [14, 14], rtt_ms = 40}]
      faults = [{at_s = 12.5, action = "kill", target = "publisher"}])")
                            .report;
  EXPECT_LE(report.total.skipped_segments, 4);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(report.total.skipped_segments, 0), "skipped_segments");
}

// Expected failure, but not a strict one, because only some seeds show it: the backlog of a takeover costs a distant
// viewer a segment.
TEST(KnownIssueTest, TakeoverCanCostASegment) {
  const testing::AssertionResult result = check_all_seeds([](int seed) {
    const Report report = simulate_seed(seed, R"(duration_s = 32
        publisher = {standby = true, standby_offset_ms = 300, site = "east", standby_site = "west"}
        seeders = [{name = "near", site = "east", count = 3, upload_cap_mbps = 20},
                   {name = "far", site = "west", count = 3, upload_cap_mbps = 20},
                   {name = "other", count = 3, upload_cap_mbps = 20}]
        viewers = [{name = "home", count = 21, join_s = [0, 3], rtt_ms = 300, loss_percent = 10, downlink_mbps = 6}]
        faults = [{at_s = 8.98, action = "kill", target = "east", duration_s = 4},
                  {at_s = 22.28, action = "kill", target = "west"}])")
                              .report;
    EXPECT_LE(report.total.skipped_segments, 21);
    return testing::AssertionResult(report.total.skipped_segments == 0) << report.total.skipped_segments << " skips";
  });
  if (!result) GTEST_SKIP() << "expected failure: " << result.message();
}

}  // namespace
}  // namespace braidcast

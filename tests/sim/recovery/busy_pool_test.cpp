// Faults of all seeders of a busy pool. Most strike 40 ms before a segment begins, so that viewers can drop the least.
#include <fmt/core.h>
#include <gtest/gtest-spi.h>

#include <ranges>
#include <utility>

#include "sim/support/simulation_fixture.h"

namespace braidcast {
namespace {

constexpr int kSeedCount = 8;

struct PoolFaultCase {
  std::string_view name;
  std::string_view seeder_keys = "count = 8, cpu_cores = 0.03, receive_buffer_datagrams = 2000";
  int viewer_count = 600;
  std::string_view fault_keys;
  double min_utilization = 0.65;
  // The violations of the first failing seed up to which a failure is the known one. The mean of all seeds may have
  // three quarters of them. A viewer counts once for each of its four senders.
  int max_recovery_count = 3 * 4;
  int max_replication_count = 0;
  int first_seed = 1;
  int seed_count = kSeedCount;
  bool is_strict = false;  // Whether an expected failure must occur with one of those seeds.

  [[nodiscard]] auto list_seeds() const { return std::views::iota(first_seed, first_seed + seed_count); }
};

void PrintTo(const PoolFaultCase& test_case, std::ostream* stream) { *stream << test_case.name; }

Report simulate_pool_fault(const PoolFaultCase& keys, int seed) {
  const std::string toml_text = fmt::format(R"(seed = {}
      duration_s = 20
      publisher = {{standby = true}}
      seeders = [{{name = "edge", upload_cap_mbps = 2e4, {}}}]
      viewers = [{{name = "home", count = {}, join_s = [0, 6], rtt_ms = [20, 280], loss_percent = [0, 10]}}]
      faults = [{{at_s = 13.96, target = "edge", count = "all", {}}}])",
                                            seed, keys.seeder_keys, keys.viewer_count, keys.fault_keys);
  Report report = simulate_scenario(toml_text).report;
  EXPECT_GT(report.diagnostics.at("cpu/timeline/00012/utilization"), keys.min_utilization);
  return report;
}

constexpr std::string_view kSharedCoreKeys = "count = 6, cpu_cores = 0.3, cpu_share_percent = 16.67";
constexpr std::string_view kStallKeys = R"(action = "pause", duration_s = 1)";
constexpr std::string_view kLongStallKeys = R"(action = "pause", duration_s = 2)";
constexpr std::string_view kTwoStallsKeys = R"(action = "pause", duration_s = 1.2},
    {at_s = 16.5, target = "edge", count = "all", action = "pause", duration_s = 1.2)";
constexpr std::string_view kRestartKeys = R"(action = "kill", duration_s = 0.2)";

class BusyPoolTest : public testing::TestWithParam<PoolFaultCase> {};

TEST_P(BusyPoolTest, FaultOfAllSeedersBreaksNoPromise) {
  for (const int seed : GetParam().list_seeds())
    EXPECT_TRUE(check_report(simulate_pool_fault(GetParam(), seed))) << "seed " << seed;
}

INSTANTIATE_TEST_SUITE_P(
    Cases, BusyPoolTest,
    testing::Values(PoolFaultCase{.name = "TwoStalls", .fault_keys = kTwoStallsKeys, .seed_count = 1},
                    PoolFaultCase{"StallOnASharedCore", kSharedCoreKeys, 860, kStallKeys},
                    PoolFaultCase{"RestartOnASharedCore", kSharedCoreKeys, 860, kRestartKeys},
                    PoolFaultCase{"LongStallOnASharedCore", "count = 6, cpu_cores = 0.15, cpu_share_percent = 16.67",
                                  290, kLongStallKeys}),
    testing::PrintToStringParamName());

class KnownIssueBusyPoolTest : public testing::TestWithParam<PoolFaultCase> {};

// Expected failure. More violations than the case permits, or others, fail the test.
TEST_P(KnownIssueBusyPoolTest, FaultOfAllSeedersCanBreakAPromise) {
  const PoolFaultCase& keys = GetParam();
  std::string first_summary;  // Of a seed with a violation.
  std::int64_t recovery_sum = 0;
  std::int64_t replication_sum = 0;
  for (const int seed : keys.list_seeds()) {
    const Report report = simulate_pool_fault(keys, seed);
    const std::string summary = format_report_summary(report);
    auto counts = report.violations.counts;
    const auto recovery_count = std::exchange(counts.at(static_cast<std::size_t>(Promise::kRecovery)), 0);
    const auto replication_count = std::exchange(counts.at(static_cast<std::size_t>(Promise::kReplication)), 0);
    ASSERT_EQ(counts, ViolationLog{}.counts) << summary;
    ASSERT_LE(report.total.unstarted_viewers, 2) << summary;
    recovery_sum += recovery_count;
    replication_sum += replication_count;
    if (!first_summary.empty() || recovery_count + replication_count == 0) continue;
    ASSERT_LE(recovery_count, keys.max_recovery_count) << summary;
    ASSERT_LE(replication_count, keys.max_replication_count) << summary;
    first_summary = summary;
  }
  ASSERT_LE(recovery_sum, keys.max_recovery_count * keys.seed_count * 3 / 4);
  ASSERT_LE(replication_sum, keys.max_replication_count * keys.seed_count * 3 / 4);
  if (!first_summary.empty()) GTEST_SKIP() << "expected failure: " << first_summary;
  EXPECT_FALSE(keys.is_strict) << "no seed violates a promise";
}

INSTANTIATE_TEST_SUITE_P(
    Cases, KnownIssueBusyPoolTest,
    testing::Values(PoolFaultCase{.name = "Stall", .fault_keys = kStallKeys},
                    PoolFaultCase{.name = "LongStall", .fault_keys = kLongStallKeys},
                    PoolFaultCase{
                        .name = "TwoStalls", .fault_keys = kTwoStallsKeys, .max_recovery_count = 8, .first_seed = 2},
                    PoolFaultCase{.name = "RestartOnASharedCore",
                                  .seeder_keys = kSharedCoreKeys,
                                  .viewer_count = 860,
                                  .fault_keys = kRestartKeys,
                                  .first_seed = 9},
                    PoolFaultCase{.name = "Restart",
                                  .fault_keys = kRestartKeys,
                                  .max_recovery_count = 450 * 4,
                                  .max_replication_count = 5,
                                  .is_strict = true},
                    PoolFaultCase{.name = "ReplicationAfterARestart",
                                  .viewer_count = 360,
                                  .fault_keys = kRestartKeys,
                                  .min_utilization = 0.45,
                                  .max_recovery_count = 18 * 4,
                                  .max_replication_count = 5}),
    testing::PrintToStringParamName());

// Expected failure: the last browsers in the queues get their first session too late. All sessions would take 4 s.
TEST(KnownIssueCpuShortageTest, RestartCostsSomeBrowsersSegments) {
  const Report report = simulate_scenario(R"(duration_s = 28
      seeders = [{name = "edge", count = 8, upload_cap_mbps = 2e4, cpu_cores = 0.12}]
      viewers = [{name = "home", count = 1400, join_s = [0, 16], rtt_ms = 40, transport = "webtransport"}]
      faults = [{at_s = 21.96, target = "edge", count = "all", action = "kill", duration_s = 0.2}])")
                            .report;
  EXPECT_EQ(report.skips_by_second.at(30), 0);
  // Media precedes the handshakes of further sessions, so most browsers skip nothing.
  for (const std::int64_t skip_count : report.skips_by_second) EXPECT_LT(skip_count, 1400 / 10);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(report.total.skipped_segments, 0), "skipped_segments");
}

class CpuShortageTest : public testing::TestWithParam<int> {};

TEST_P(CpuShortageTest, ShedViewersPlayEachSegmentThatBeginsOverASecondAfterItsEnd) {
  const SimulationResult result = simulate_scenario("seed = " + std::to_string(GetParam()) + R"(
      duration_s = 18
      seeders = [{name = "edge", count = 6, upload_cap_mbps = 2e4, cpu_cores = 0.05, receive_buffer_datagrams = 1000}]
      viewers = [{name = "home", count = 880, join_s = [0, 5], rtt_ms = [10, 40], expects_refusals = true}]
      faults = [{at_s = 9, duration_s = 5, action = "set_cpu", target = "edge", count = 6, cpu_share_percent = 50}])");
  EXPECT_TRUE(check_report(result.report));
  EXPECT_GT(result.report.total.skipped_segments, 0);
  constexpr int kLastExemptDeadlineS = 14 + 1 + 4;
  for (std::size_t second = kLastExemptDeadlineS + 1; second < result.report.skips_by_second.size(); ++second)
    EXPECT_EQ(result.report.skips_by_second[second], 0) << second;
}

INSTANTIATE_TEST_SUITE_P(Seeds, CpuShortageTest, testing::Range(1, 9));

// Skips the test at the first seed for which `count_skips` is above 0. Over `max_count`, or a violation, fails it.
void skip_at_first_failing_seed(std::string_view toml_text, std::int64_t max_count,
                                const std::function<std::int64_t(const Report&)>& count_skips) {
  for (int seed = 1; seed <= kSeedCount; ++seed) {
    const Report report = simulate_scenario(fmt::format("seed = {}\n{}", seed, toml_text)).report;
    const std::int64_t skip_count = count_skips(report);
    ASSERT_EQ(report.violations.counts, ViolationLog{}.counts) << format_report_summary(report);
    ASSERT_LE(skip_count, max_count) << format_report_summary(report);
    if (skip_count > 0) GTEST_SKIP() << "expected failure with seed " << seed << ": " << skip_count << " skips";
  }
}

std::int64_t count_skips_since(const Report& report, int first_second) {
  std::int64_t skip_count = 0;
  for (const std::int64_t count : report.skips_by_second | std::views::drop(first_second)) skip_count += count;
  return skip_count;
}

// Expected failure, but not a strict one: on a shared core at 87%, the last shed viewers find no grants for 4 s.
TEST(KnownIssueCpuShortageTest, ShedViewersOfASharedCoreReturnLate) {
  skip_at_first_failing_seed(R"(duration_s = 20
      seeders = [{name = "edge", count = 6, upload_cap_mbps = 2e4, cpu_cores = 0.15, cpu_share_percent = 16.67}]
      viewers = [{name = "home", count = 420, join_s = [0, 5], rtt_ms = [4, 10]}]
      faults = [{at_s = 9, duration_s = 5, action = "set_cpu", target = "edge", count = 6, cpu_share_percent = 8.33}])",
                             20, [](const Report& report) { return count_skips_since(report, 20); });
}

// Expected failure, but not a strict one: the slower core would carry the early viewers at 72%, yet they skip too.
TEST(KnownIssueCpuShortageTest, SlowdownOfAFullCoreCostsEarlyViewersSegments) {
  skip_at_first_failing_seed(R"(duration_s = 26
      seeders = [{name = "edge", count = 6, upload_cap_mbps = 2e4, cpu_cores = 0.15, cpu_share_percent = 16.67}]
      viewers = [{name = "early", count = 260, join_s = [0, 2], rtt_ms = [4, 10]},
                 {name = "late", count = 1100, join_s = [4, 9], rtt_ms = [4, 10], expects_refusals = true}]
      faults = [{at_s = 14, action = "set_cpu", target = "edge", count = "all", cpu_cores = 0.115}])",
                             3 * 260, [](const Report& report) { return report.groups.at("early").skipped_segments; });
}

// Expected failure, but not a strict one: the viewers' host runs them for 0.1 of every 0.4 s while all roles start.
TEST(KnownIssueCpuShortageTest, ViewersThatLackCpuTimeAtTheirStartSkip) {
  std::string toml_text = R"(duration_s = 16
      seeders = [{name = "edge", count = 8, upload_cap_mbps = 400}]
      faults = [{at_s = 0, action = "kill", target = "edge", count = "all", duration_s = 8})";
  for (int index = 0; index < 8; ++index) {
    toml_text +=
        fmt::format(R"(, {{at_s = {:.1f}, action = "pause", target = "home", count = "all", duration_s = 0.3}})",
                    8.5 + 0.4 * index);
  }
  toml_text += R"(]
      [[viewers]]
      name = "home"
      count = 100
      join_s = 8
      downlink_mbps = [12, 100]
      loss_percent = [0, 10]
      rtt_ms = [20, 290])";
  skip_at_first_failing_seed(toml_text, 20, [](const Report& report) { return count_skips_since(report, 0); });
}

TEST(ShortLiveDelayTest, TakeoverInABusyPoolCostsFewViewersASegment) {
  const SimulationResult result = simulate_scenario(R"(duration_s = 19
      stream = {live_delay_ms = 2000}
      publisher = {standby = true}
      seeders = [{name = "edge", count = 8, upload_cap_mbps = 2e4, cpu_cores = 0.03, receive_buffer_datagrams = 2000}]
      viewers = [{name = "home", count = 450, join_s = [0, 6], rtt_ms = [20, 100], loss_percent = [1, 3]}]
      faults = [{at_s = 13.3, action = "kill", target = "active_publisher"}])");
  EXPECT_TRUE(check_report(result.report));
  EXPECT_LT(result.report.total.skipped_segments, 450 / 5);
}

}  // namespace
}  // namespace braidcast

// Faults of all seeders of a busy pool. Most strike 40 ms before a segment begins, so that viewers can drop the least.
#include <fmt/core.h>

#include <utility>

#include "sim/simulation_fixture.h"

namespace braidcast {
namespace {

struct PoolFaultCase {
  std::string_view name;
  std::string_view seeder_keys = "count = 8, cpu_cores = 0.03, receive_buffer_datagrams = 2000";
  int viewer_count = 600;
  std::string_view fault_keys;
  int max_viewer_percent = 1;
};

void PrintTo(const PoolFaultCase& test_case, std::ostream* stream) { *stream << test_case.name; }

class BusyPoolTest : public testing::TestWithParam<PoolFaultCase> {};

TEST_P(BusyPoolTest, FewViewersSkipARequiredSegment) {
  const PoolFaultCase& keys = GetParam();
  const std::string toml_text = fmt::format(R"(duration_s = 20
      publisher = {{standby = true}}
      seeders = [{{name = "edge", upload_cap_mbps = 2e4, {}}}]
      viewers = [{{name = "home", count = {}, join_s = [0, 6], rtt_ms = [20, 280], loss_percent = [0, 10]}}]
      faults = [{{at_s = 13.96, target = "edge", count = "all", {}}}])",
                                            keys.seeder_keys, keys.viewer_count, keys.fault_keys);
  const Report report = simulate_scenario(toml_text).report;
  auto counts = report.violations.counts;
  // A viewer counts once for each of its four senders. KnownIssueBusyPoolTest shows that the count is not always 0.
  const auto recovery_count = std::exchange(counts.at(static_cast<std::size_t>(Promise::kRecovery)), 0);
  EXPECT_LE(recovery_count, 4 * keys.viewer_count * keys.max_viewer_percent / 100);
  for (const auto count : counts) EXPECT_EQ(count, 0) << format_report_summary(report);
  EXPECT_GT(report.diagnostics.at("cpu/timeline/00012/utilization"), 0.65);
}

constexpr std::string_view kSharedCoreKeys = "count = 6, cpu_cores = 0.3, cpu_share_percent = 16.67";

INSTANTIATE_TEST_SUITE_P(
    Cases, BusyPoolTest,
    testing::Values(PoolFaultCase{.name = "Stall", .fault_keys = R"(action = "pause", duration_s = 1)"},
                    PoolFaultCase{.name = "LongStall", .fault_keys = R"(action = "pause", duration_s = 2)"},
                    PoolFaultCase{.name = "TwoStalls",
                                  .fault_keys = R"(action = "pause", duration_s = 1.2},
            {at_s = 16.5, target = "edge", count = "all", action = "pause", duration_s = 1.2)",
                                  .max_viewer_percent = 0},
                    PoolFaultCase{"StallOnASharedCore", kSharedCoreKeys, 860, R"(action = "pause", duration_s = 1)"},
                    PoolFaultCase{"RestartOnASharedCore", kSharedCoreKeys, 860, R"(action = "kill", duration_s = 0.2)"},
                    PoolFaultCase{"LongStallOnASharedCore", "count = 6, cpu_cores = 0.15, cpu_share_percent = 16.67",
                                  290, R"(action = "pause", duration_s = 2)"}),
    testing::PrintToStringParamName());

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

// Faults of a pool that has spare CPU time. It reports a backlog while it catches up, which viewers must not drop.
#include <fmt/core.h>
#include <gtest/gtest-spi.h>

#include <utility>

#include "sim/support/simulation_fixture.h"

namespace braidcast {
namespace {

constexpr std::string_view kSharedCoreKeys = "count = 6, cpu_cores = 0.15, cpu_share_percent = 16.67";

struct SpareCpuCase {
  std::string_view name;
  std::string_view seeder_keys = "count = 8, cpu_cores = 0.03, receive_buffer_datagrams = 2000";
  std::string_view viewer_keys = "count = 220, rtt_ms = [20, 100], loss_percent = [1, 3]";
  int live_delay_s = 4;
  std::string_view fault_keys;
};

void PrintTo(const SpareCpuCase& test_case, std::ostream* stream) { *stream << test_case.name; }

Report simulate_case(const SpareCpuCase& keys, int seed = 1) {
  return simulate_scenario(fmt::format(R"(seed = {}
      duration_s = {}
      stream = {{live_delay_ms = {}}}
      seeders = [{{name = "edge", upload_cap_mbps = 2e4, {}}}]
      viewers = [{{name = "home", join_s = [0, 4], {}}}]
      faults = [{{at_s = 8.3, count = "all", {}}}])",
                                       seed, 16 + keys.live_delay_s, 1000 * keys.live_delay_s, keys.seeder_keys,
                                       keys.viewer_keys, keys.fault_keys))
      .report;
}

class SpareCpuTest : public testing::TestWithParam<SpareCpuCase> {};

TEST_P(SpareCpuTest, FaultCostsNoSkip) {
  const Report report = simulate_case(GetParam());
  EXPECT_TRUE(check_report(report));
  EXPECT_GT(report.diagnostics.at("cpu/timeline/00007/utilization"), 0.3);
  EXPECT_EQ(report.total.skipped_segments, 0);
}

INSTANTIATE_TEST_SUITE_P(
    Cases, SpareCpuTest,
    testing::Values(SpareCpuCase{.name = "Restart",
                                 .fault_keys = R"(target = "edge", action = "kill", duration_s = 1)"},
                    SpareCpuCase{.name = "Stall", .fault_keys = R"(target = "edge", action = "pause", duration_s = 2)"},
                    SpareCpuCase{.name = "TwoRestarts",
                                 .seeder_keys = "count = 6, cpu_cores = 0.05",
                                 .viewer_keys = "count = 300, rtt_ms = [20, 100], loss_percent = [1, 3]",
                                 .fault_keys = R"(target = "edge", action = "kill", duration_s = 1},
                                     {at_s = 12.3, count = "all", target = "edge", action = "kill", duration_s = 1)"},
                    SpareCpuCase{.name = "LongStall",
                                 .live_delay_s = 10,
                                 .fault_keys = R"(target = "edge", action = "pause", duration_s = 6.5)"},
                    SpareCpuCase{.name = "LinkOutageWithASharedCore",
                                 .seeder_keys = kSharedCoreKeys,
                                 .viewer_keys = "count = 160, rtt_ms = 40, loss_percent = 1, downlink_mbps = 50",
                                 .fault_keys = R"(target = "home", action = "partition", duration_s = 2.2)"}),
    testing::PrintToStringParamName());

// Expected failure of `replication` alone: the restarted seeders restore the oldest segments of a long window too late.
TEST(KnownIssueSpareCpuTest, LongRestartCostsNoSkipButDelaysReplication) {
  std::int64_t replication_count = 0;
  for (int seed = 1; seed <= 8 && replication_count == 0; ++seed) {
    const Report report =
        simulate_case({.live_delay_s = 20, .fault_keys = R"(target = "edge", action = "kill", duration_s = 8)"}, seed);
    EXPECT_EQ(report.total.skipped_segments, 0);
    auto counts = report.violations.counts;
    replication_count = std::exchange(counts.at(static_cast<std::size_t>(Promise::kReplication)), 0);
    for (const auto count : counts) EXPECT_EQ(count, 0) << format_report_summary(report);
  }
  EXPECT_LE(replication_count, 10);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(replication_count, 0), "replication_count");
}

// Expected failure: the viewers that reconnect last skip a segment.
TEST(KnownIssueSpareCpuTest, RestartOnASharedCoreCostsAFewViewersASegment) {
  std::int64_t skipped_count = 0;
  for (int seed = 1; seed <= 8 && skipped_count == 0; ++seed) {
    skipped_count = simulate_case({.seeder_keys = kSharedCoreKeys,
                                   .viewer_keys = "count = 160, rtt_ms = [20, 100], loss_percent = [1, 3]",
                                   .fault_keys = R"(target = "edge", action = "kill", duration_s = 1)"},
                                  seed)
                        .total.skipped_segments;
  }
  EXPECT_LT(skipped_count, 20);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(skipped_count, 0), "skipped_count");
}

}  // namespace
}  // namespace braidcast

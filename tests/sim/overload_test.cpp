// Skips are exempt while the seeders are above 90% utilization, and must end as soon as they no longer are.
#include <fmt/core.h>

#include "sim/simulation_fixture.h"

namespace braidcast {
namespace {

void expect_promises_hold(const Report& report) {
  EXPECT_EQ(report.violations.counts, ViolationLog{}.counts) << format_report_summary(report);
  EXPECT_GT(report.total.recovery_checked_count, 100);
}

TEST(OverloadTest, RecoversFromRepeatedShortOverloads) {
  for (const std::uint64_t seed : {20, 21}) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    expect_promises_hold(
        simulate_scenario(load_project_scenario("near_saturation", {.seed = seed, .duration_s = 45})).report);
  }
}

class MassFailureTest : public testing::TestWithParam<const char*> {};

// Utilization is 72%, then 145% for 4 s, and 87% after the second fault.
TEST_P(MassFailureTest, RecoversWhenHalfOfThePoolReturns) {
  expect_promises_hold(simulate_scenario(fmt::format(
                                             R"(duration_s = 30
         seeders = [{{name = "edge", count = 6, upload_cap_mbps = 103, rtt_ms = [0, 10]}}]
         viewers = [{{name = "home", count = 100, join_s = [0, 5], loss_percent = [0, 10], rtt_ms = [20, 290]}}]
         faults = [{{at_s = 10.3, action = "{}", target = "edge", count = 3, duration_s = 4.1}},
                   {{at_s = 17.5, action = "kill", target = "edge"}}])",
                                             GetParam()))
                           .report);
}

INSTANTIATE_TEST_SUITE_P(Actions, MassFailureTest, testing::Values("kill", "pause", "partition"));

}  // namespace
}  // namespace braidcast

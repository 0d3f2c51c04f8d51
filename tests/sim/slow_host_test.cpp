// Seeders that take 200 us per message, which spaces their uplink probes as a link of 50 Mbit/s would.
#include "sim/simulation_fixture.h"

namespace braidcast {
namespace {

TEST(SlowHostTest, TimePerMessageDoesNotLimitTheUplinkEstimate) {
  const SimulationResult result = simulate_scenario(R"(duration_s = 14
      cpu_costs = {send_us = 200}
      seeders = [{name = "edge", count = 4, upload_cap_mbps = 1000, cpu_cores = 1}]
      viewers = [{name = "home", count = 60, join_s = [2, 5], rtt_ms = 20}])");
  EXPECT_TRUE(check_report(result.report));
  EXPECT_EQ(result.report.total.unstarted_viewers, 0);
  EXPECT_EQ(result.report.total.skipped_segments, 0);
}

}  // namespace
}  // namespace braidcast

#include <gtest/gtest-spi.h>

#include "sim/support/simulation_fixture.h"

namespace braidcast {
namespace {

// Expected failure: the end of a split follows a stall of the pool, so some viewers date their backlog too late and
// drop segments that `recovery` covers. See journal/bugs/backlog-cutoff-after-a-split.md.
TEST(KnownIssueTest, BacklogAtTheEndOfASplitBreaksRecovery) {
  Scenario scenario = parse_scenario(R"(duration_s = 30
      stream = {size_variation = 0.2}
      faults = [{action = "split", target = "east", at_s = 17.75, duration_s = 2.81},
                {action = "stop", target = "edge1", count = 2, duration_s = 1.03, at_s = 4.76},
                {action = "pause", target = "edge0", count = "all", duration_s = 0.7, at_s = 18.7},
                {action = "pause", target = "edge1", count = "all", duration_s = 0.7, at_s = 18.7},
                {action = "pause", target = "edge2", count = "all", duration_s = 0.7, at_s = 18.7},
                {action = "pause", target = "edge1", duration_s = 9.85, at_s = 16.22}]
      seeders = [{name = "edge0", site = "east", count = 7, cpu_cores = 0.0396, upload_cap_mbps = 42.69, rtt_ms = [0, 20]},
                 {name = "edge1", site = "west", count = 7, cpu_cores = 0.0396, upload_cap_mbps = 42.69, rtt_ms = [1, 10]},
                 {name = "edge2", site = "north", count = 7, cpu_cores = 0.0396, upload_cap_mbps = 42.69, rtt_ms = [0, 20]}]
      viewers = [{name = "home", count = 57, join_s = [0, 2], loss_percent = 10, rtt_ms = [80, 300]}]
      [publisher]
      standby = true
      standby_offset_ms = [-300, 300]
      site = "east"
      standby_site = "west"
      input_queue_s = 8
      cpu_cores = 1)");
  std::int64_t violation_count = 0;
  for (scenario.seed = 8830058; scenario.seed < 8830058 + 16 && violation_count == 0; ++scenario.seed) {
    const Report report = run_simulation(World(scenario));
    EXPECT_LT(report.total.skipped_segments, 57);
    violation_count = report.violations.counts.at(static_cast<std::size_t>(Promise::kRecovery));
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(violation_count, 0), "violation_count");
}

}  // namespace
}  // namespace braidcast

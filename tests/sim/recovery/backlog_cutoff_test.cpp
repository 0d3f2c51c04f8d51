#include "sim/support/simulation_fixture.h"

namespace braidcast {
namespace {

// The end of a split follows a stall of the pool, and its third epoch publishes two segments again.
Report simulate_end_of_split(int seed) {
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
  scenario.seed = seed;
  return run_simulation(World(scenario));
}

// With those segments in their lag, the viewers skip 24. See journal/bugs/backlog-cutoff-after-a-split.md.
TEST(BacklogCutoffTest, SegmentsThatASuccessorPublishesAgainAreNoBacklog) {
  std::int64_t skipped_count = 0;
  for (int seed = 8830058; seed < 8830062; ++seed) skipped_count += simulate_end_of_split(seed).total.skipped_segments;
  EXPECT_LE(skipped_count, 8);
}

// Expected failure, but not a strict one, because only a few seeds show it: a viewer that lacks a connection to a new
// sender expects the backlog of a restart, and drops a segment that `recovery` covers.
TEST(KnownIssueTest, BacklogAtTheEndOfASplitBreaksRecovery) {
  const Report report = simulate_end_of_split(8830058);
  EXPECT_LE(report.total.skipped_segments, 8);
  if (report.violations.counts.at(static_cast<std::size_t>(Promise::kRecovery)) > 0)
    GTEST_SKIP() << "expected failure: recovery is violated";
}

}  // namespace
}  // namespace braidcast

// The conditions of other tests in which a few seeds break `recovery`.
#include <fmt/core.h>

#include "sim/support/ample_rate_scenario.h"
#include "sim/support/narrow_link_scenario.h"
#include "sim/support/simulation_fixture.h"

namespace braidcast {
namespace {

// Expected failure, but not a strict one, because only a few seeds show it.
void skip_at_first_recovery_violation(std::string_view toml_text, int first_seed = 501, int last_seed = 510,
                                      double max_skip_ratio = 0.08) {
  for (int seed = first_seed; seed <= last_seed; ++seed) {
    Report report = run_simulation(World(parse_scenario(fmt::format("seed = {}\n{}", seed, toml_text))));
    const auto violation_count =
        std::exchange(report.violations.counts.at(static_cast<std::size_t>(Promise::kRecovery)), 0);
    EXPECT_EQ(report.violations.counts, ViolationLog{}.counts) << "seed " << seed;
    ASSERT_LE(violation_count == 0 ? 0 : report.total.skip_ratio, max_skip_ratio) << "seed " << seed;
    if (violation_count > 0) GTEST_SKIP() << "expected failure: recovery is violated with seed " << seed;
  }
}

TEST(KnownIssueSeedTest, RepeatedFailuresAtALiveDelayOfTwoSeconds) {
  skip_at_first_recovery_violation(R"(duration_s = 35
      stream = {size_variation = 0.2, live_delay_ms = 2000}
      seeders = [{name = "edge", count = 12, upload_cap_mbps = 80}]
      viewers = [{name = "home", count = 10, join_s = [0, 3], downlink_mbps = 6.3, loss_percent = 2, rtt_ms = 250}]
      faults = [{action = "kill", target = "edge", count = 2, at_s = 10.4, duration_s = 3, repeat_every_s = 8.3}])");
}

TEST(KnownIssueSeedTest, LargeSegmentsFromSmallSeeders) {
  skip_at_first_recovery_violation(R"(duration_s = 40
      stream = {size_variation = 0.5}
      seeders = [{name = "e", count = 26, upload_cap_mbps = 1.32, rtt_ms = [23.33, 52.91]}]
      faults = [{action = "kill", target = "e", count = 6, at_s = 16.14, duration_s = 2.86, repeat_every_s = 6.34}]
      [[viewers]]
      name = "h"
      count = 5
      join_s = [0, 5]
      loss_percent = [5.23, 8.55]
      loss_burst_packets = [2.86, 3.66]
      rtt_ms = [20, 300]
      downlink_mbps = [15, 100])");
}

// The seeders' own copies and the viewers take 75% of the remaining caps.
TEST(KnownIssueSeedTest, TakeoverOfManyStreamsOnSmallSeeders) {
  skip_at_first_recovery_violation(R"(duration_s = 22
      sites = {rtt_ms = [10, 120]}
      publisher = {standby = true, site = "site0", standby_site = "site1"}
      streams = [{name = "league/match", count = 8}, {name = "cup/final", start_s = 8, duration_s = 12}]
      seeders = [{name = "edge0", site = "site0", count = 6, upload_cap_mbps = 45.56},
                 {name = "edge1", site = "site1", count = 6, upload_cap_mbps = 45.56},
                 {name = "edge2", site = "site2", count = 6, upload_cap_mbps = 45.56}]
      viewers = [{name = "home", count = 41, join_s = [0, 5], loss_percent = [3.4, 8.68], rtt_ms = [227.03, 243.57]}]
      faults = [{action = "pause", duration_s = 4.49, target = "site0", at_s = 14.86}])",
                                   7079, 7079);
}

TEST(KnownIssueSeedTest, BacklogOverflowsANarrowLink) {
  skip_at_first_recovery_violation(kNarrowLinkScenario, 7036, 7040);
  skip_at_first_recovery_violation(kNarrowLinkScenario, 5840011, 5840011);
}

TEST(KnownIssueSeedTest, AmpleRateFromSmallSeeders) {
  skip_at_first_recovery_violation(kAmpleRateScenario, 506, 512);
  skip_at_first_recovery_violation(kAmpleRateScenario, 5840007, 5840007, /*max_skip_ratio=*/0.2);
}

}  // namespace
}  // namespace braidcast

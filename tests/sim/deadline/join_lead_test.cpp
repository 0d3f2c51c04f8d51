// Paced viewers that join a stream whose keyframes are 2 s apart.
#include <fmt/core.h>

#include "sim/support/simulation_fixture.h"

namespace braidcast {
namespace {

ViewerMetrics simulate_joins(std::string_view stream_keys, std::string_view link_keys, std::string_view faults = "") {
  const Report report = run_simulation(World(parse_scenario(fmt::format(R"(duration_s = 20
      stream = {{{}}}
      publisher = {{standby = true}}
      seeders = [{{name = "edge", count = 8, upload_cap_mbps = 200}}]
      viewers = [{{name = "home", count = 40, join_s = [5, 7], {}}}]
      faults = [{}])",
                                                                        stream_keys, link_keys, faults))));
  EXPECT_TRUE(check_report(report));
  EXPECT_EQ(report.total.skipped_segments, 0);
  return report.total;
}

TEST(JoinLeadTest, ViewersStartWithinTwoSecondsAndNeverStall) {
  for (const char* faults : {"", "{at_s = 12.3, action = 'kill', target = 'edge', count = 2}",
                             "{at_s = 12.3, action = 'kill', target = 'publisher', count = 1}"}) {
    const ViewerMetrics metrics =
        simulate_joins("keyframe_interval_s = 2", "downlink_mbps = 20, loss_percent = 2, rtt_ms = 100", faults);
    EXPECT_LT(metrics.startup_ms.max, 2000) << faults;
    EXPECT_EQ(metrics.stall_ms, 0) << faults;
  }
}

TEST(JoinLeadTest, ViewersThatNeedTheirWholeDelayTakeNoLead) {
  EXPECT_EQ(simulate_joins("keyframe_interval_s = 2", "downlink_mbps = 12, loss_percent = 10, rtt_ms = 300").stall_ms,
            0);
}

TEST(JoinLeadTest, LongOutageStallsForLessThanTheLeadAndOnlyWithSparseKeyframes) {
  const char* link_keys = "downlink_mbps = 50, rtt_ms = 40";
  const char* outage = "{at_s = 12.3, action = 'partition', target = 'home', count = 'all', duration_s = 2.5}";
  EXPECT_EQ(simulate_joins("keyframe_interval_s = 1", link_keys, outage).stall_ms, 0);
  EXPECT_LT(simulate_joins("keyframe_interval_s = 2", link_keys, outage).stall_ms, 40 * 50);
}

}  // namespace
}  // namespace braidcast

// `recovery` on narrow links when little time is left: a short live delay, a slow stream, or a link that changes.
#include <fmt/core.h>

#include "sim/support/simulation_fixture.h"

namespace braidcast {
namespace {

Report simulate_link(std::string_view stream_keys, std::string_view link_keys, std::string_view link_fault = "") {
  return run_simulation(World(parse_scenario(fmt::format(R"(duration_s = 35
      stream = {{{}}}
      seeders = [{{name = "edge", count = 12, upload_cap_mbps = 80}}]
      viewers = [{{name = "home", count = 10, join_s = [0, 3], {}}}]
      faults = [{{action = "kill", target = "edge", count = 2, at_s = 10.4, duration_s = 3, repeat_every_s = 8.3}}, {}])",
                                                         stream_keys, link_keys, link_fault))));
}

TEST(PacedLinkTest, ShortQueueIsPacedAtALiveDelayOfThreeSeconds) {
  EXPECT_TRUE(check_report(
      simulate_link("size_variation = 0.2, live_delay_ms = 3000",
                    "downlink_mbps = 5.9, loss_percent = 4, rtt_ms = 300, path_rtt_ms = 40, queue_ms = 6")));
}

TEST(PacedLinkTest, PartsAreRequestedBeforeTheirAnnouncementAtALiveDelayOfTwoSeconds) {
  EXPECT_TRUE(check_report(simulate_link("size_variation = 0.2, live_delay_ms = 2000",
                                         "downlink_mbps = 6.3, loss_percent = 2, rtt_ms = 250")));
}

TEST(PacedLinkTest, JitterDoesNotLowerTheRateBelowTheLinks) {
  EXPECT_TRUE(check_report(simulate_link("size_variation = 0.2, live_delay_ms = 3000",
                                         "downlink_mbps = 6.1, loss_percent = 10, rtt_ms = 300, jitter_ms = 29")));
}

TEST(PacedLinkTest, LimitsEndWhenTheLinkCarriesTheStreamAgain) {
  for (const std::string_view link : {"downlink_mbps = 6.5", "downlink_mbps = 30"}) {
    EXPECT_TRUE(check_report(simulate_link(
        "", fmt::format("{}, loss_percent = 4, rtt_ms = 200", link),
        R"({action = "set_link", target = "home", count = "all", at_s = 11, duration_s = 6.5, downlink_mbps = 1.5})")));
  }
}

}  // namespace
}  // namespace braidcast

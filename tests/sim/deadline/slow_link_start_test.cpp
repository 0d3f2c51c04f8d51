// New viewers whose links are slower than the stream, or leave no time for repairs.
#include <fmt/core.h>

#include "sim/support/simulation_fixture.h"

namespace braidcast {
namespace {

SimulationResult simulate_join(std::string_view stream_keys, std::string_view link_keys) {
  return simulate_scenario(fmt::format(R"(duration_s = 32
      stream = {{{}}}
      seeders = [{{name = "edge", count = 6, upload_cap_mbps = 500}}]
      viewers = [{{name = "home", count = 30, join_s = [6, 8], {}}}])",
                                       stream_keys, link_keys));
}

TEST(SlowLinkStartTest, EveryViewerStartsAndPlaysMostOfWhatItsLinkCarries) {
  constexpr double kWireRateMbps = 4.3;
  for (const char* stream_keys : {"", "keyframe_interval_s = 2", "live_delay_ms = 10000"}) {
    for (const char* queue_keys : {"queue_ms = 100", "queue_ms = 2000", "queue_type = 'policer'"}) {
      for (const int rate_mbps : {2, 3}) {
        const std::string link_keys = fmt::format("rtt_ms = 30, downlink_mbps = {}, {}", rate_mbps, queue_keys);
        SCOPED_TRACE(fmt::format("{}; {}", stream_keys, link_keys));
        const Report report = simulate_join(stream_keys, link_keys).report;
        EXPECT_TRUE(check_report(report));
        EXPECT_LT(report.total.startup_ms.max, 12'000);
        EXPECT_GT(1 - report.total.skip_ratio, 0.9 * rate_mbps / kWireRateMbps);
      }
    }
  }
}

// Jitter makes the capacity uncertain. A viewer that paces above it begins segments that just fail.
TEST(SlowLinkStartTest, LossAndJitterLeaveMostOfWhatTheLinkCarries) {
  const Report report = simulate_join("", "downlink_mbps = 1.5, loss_percent = 3, rtt_ms = 150, jitter_ms = 10").report;
  EXPECT_GT(1 - report.total.skip_ratio, 0.2);  // The link carries 34%.
}

// A segment is one part, so no moment leaves the repair rounds that a new viewer prefers.
TEST(SlowLinkStartTest, ViewerStartsWithoutAReserveIfNoMomentOffersOne) {
  const SimulationResult result =
      simulate_join("live_delay_ms = 2000, bitrate_kbps = 500", "loss_percent = 10, rtt_ms = 300, downlink_mbps = 2");
  EXPECT_EQ(result.report.total.unstarted_viewers, 0);
}

TEST(SlowLinkStartTest, ViewerThatCannotStartLogsTheCause) {
  for (const auto& [stream_keys, link_keys] :
       {std::pair{"", "downlink_mbps = 0.8"},
        {"", "downlink_mbps = 0.3, queue_ms = 2000"},
        {"", "downlink_mbps = 0.8, queue_type = 'policer'"},
        {"live_delay_ms = 2000, bitrate_kbps = 500", "loss_percent = 10, rtt_ms = 300, downlink_mbps = 0.8"}}) {
    const SimulationResult result = simulate_join(stream_keys, link_keys);
    const NodeRange viewers = result.world.get_viewers();
    const auto is_warning = [](const auto& event) { return event.second.message.starts_with("cannot start"); };
    for (NodeIndex viewer = viewers.begin; viewer < viewers.end; ++viewer)
      EXPECT_TRUE(std::ranges::any_of(result.find_events<LogEvent>(viewer), is_warning)) << link_keys;
  }
}

}  // namespace
}  // namespace braidcast

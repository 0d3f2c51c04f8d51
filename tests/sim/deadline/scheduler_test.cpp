// What the viewer's scheduler gains on ordinary links: outages, startup, and the seeders' messages.
#include <fmt/core.h>

#include "sim/support/simulation_fixture.h"

namespace braidcast {
namespace {

Report simulate_viewers(int duration_s, std::string_view viewer_keys, std::string_view fault = "") {
  Report report = run_simulation(World(parse_scenario(fmt::format(R"(duration_s = {}
      stream = {{size_variation = 0.15}}
      seeders = [{{name = "edge", count = 6, upload_cap_mbps = 400}}]
      viewers = [{{name = "home", {}}}]
      faults = [{}])",
                                                                  duration_s, viewer_keys, fault))));
  EXPECT_TRUE(check_report(report));
  EXPECT_EQ(report.total.skipped_segments, 0);
  return report;
}

// Bursts and requests.
double count_messages_per_segment(const Report& report) {
  const auto& values = report.diagnostics;
  return values.at("media_packet_count") / values.at("mean_burst_packets") /
             static_cast<double>(report.total.viewer_segments) +
         values.at("requests_per_viewer_s");
}

// Ten outages, each a tenth of a segment later in its segment than the last.
std::string format_outages(double duration_s) {
  return fmt::format(
      R"({{action = "partition", target = "home", count = "all", at_s = 6, duration_s = {}, repeat_every_s = 6.1}})",
      duration_s);
}

TEST(SchedulerTest, SkipsNothingInAnOutageOfTheHomeLink) {
  simulate_viewers(66, "count = 4, downlink_mbps = 50, loss_percent = 1, rtt_ms = 40", format_outages(2.5));
  simulate_viewers(66, "count = 4, downlink_mbps = 12, loss_percent = 3, rtt_ms = 80", format_outages(1.5));
}

TEST(SchedulerTest, StartsWithinASegmentOfItsFirstTransfer) {
  const Report report = simulate_viewers(11, "count = 60, join_s = [5, 7], rtt_ms = 30");
  EXPECT_LT(report.total.startup_ms.p50, 900);
  EXPECT_LT(report.total.startup_ms.max, 1400);
  EXPECT_EQ(report.total.stall_ms, 0);
}

TEST(SchedulerTest, LongLiveDelayDoesNotDelayTheStartFromSmallSenders) {
  const Report report = simulate_scenario(R"(duration_s = 24
      stream = {live_delay_ms = 10000}
      seeders = [{name = "edge", count = 12, upload_cap_mbps = 6}]
      viewers = [{name = "home", count = 6, join_s = [10, 14], loss_percent = 5, rtt_ms = 200}])")
                            .report;
  EXPECT_TRUE(check_report(report));
  EXPECT_EQ(report.total.skipped_segments, 0);
  EXPECT_LT(report.total.startup_ms.max, 5000);
}

// An eighth of the viewers have all four senders in that site.
TEST(SchedulerTest, SkipsNothingWhenAllSendersAreCutOffFromThePublisher) {
  for (const double time_s : {6.1, 6.5}) {
    const Report report = simulate_scenario(fmt::format(R"(duration_s = 11
        publisher = {{site = "east"}}
        seeders = [{{name = "near", site = "east", count = 12, upload_cap_mbps = 60}},
                   {{name = "far", site = "north", count = 18, upload_cap_mbps = 60}}]
        viewers = [{{name = "home", count = 40, join_s = [0, 2], loss_percent = 6, rtt_ms = 250}}]
        faults = [{{action = "split", target = "north", at_s = {}}}])",
                                                        time_s))
                              .report;
    EXPECT_TRUE(check_report(report));
    EXPECT_EQ(report.total.skipped_segments, 0);
  }
}

TEST(SchedulerTest, CleanLinkNeedsFewMessages) {
  EXPECT_LT(count_messages_per_segment(simulate_viewers(40, "count = 8, rtt_ms = [20, 300]")), 13.5);
}

TEST(SchedulerTest, LossAtAllSeedersDoesNotMultiplyTheMessages) {
  const Report report = simulate_viewers(
      30, "count = 8, rtt_ms = [20, 100]",
      R"({action = "set_link", target = "edge", count = "all", at_s = 8, duration_s = 3, loss_percent = 30})");
  EXPECT_LT(count_messages_per_segment(report), 20);
}

}  // namespace
}  // namespace braidcast

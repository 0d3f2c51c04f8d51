// Tests the simulator's CPU model, not the protocol's response to overload.
#include "sim/support/simulation_fixture.h"

namespace braidcast {
namespace {

const std::string kScenario = R"(
duration_s = 10
seeders = [{name = "edge", count = 4, upload_cap_mbps = 1000, cpu_cores = 0.05}]
viewers = [{name = "home", count = 40, join_s = [0, 1], rtt_ms = [20, 100], loss_percent = 1}]
)";

TEST(CpuLimitTest, ChargesEachMessageAndReportsAFaultInTheTimeline) {
  const Report report = simulate_scenario(kScenario + R"(
    cpu_costs = {receive_us = 0, send_us = 20, packet_us = 0, handshake_us = 0}
    faults = [{at_s = 6, duration_s = 2, action = "set_cpu", target = "edge", count = "all", cpu_cores = 0.025}])")
                            .report;
  EXPECT_TRUE(check_report(report));
  for (const auto& [second, core_count] : {std::pair("00005", 0.05), {"00007", 0.025}, {"00009", 0.05}}) {
    const std::string prefix = std::string("cpu/timeline/") + second;
    const double expected_utilization =
        report.diagnostics.at(prefix + "/sent_messages_per_viewer_s") * 40 * 20e-6 / (4 * core_count);
    EXPECT_GT(expected_utilization, 0.02);
    EXPECT_NEAR(report.diagnostics.at(prefix + "/utilization"), expected_utilization, expected_utilization * 0.1);
  }
}

TEST(CpuLimitTest, ChargesABrowserForItsOwnTransport) {
  const auto measure_utilization = [](const std::string& transport) {
    std::string scenario = kScenario + R"(
      cpu_costs = {webtransport = {packet_us = 1, ack_us = 0}, websocket = {packet_us = 0, ack_us = 10}})";
    scenario.insert(scenario.find("join_s"), "transport = '" + transport + "', ");
    const Report report = simulate_scenario(scenario).report;
    EXPECT_TRUE(check_report(report));
    return report.diagnostics.at("cpu/timeline/00007/utilization");
  };
  const double native_utilization = measure_utilization("native");
  const double utilization_per_packet_us = 40 * 450 * 1e-6 / (4 * 0.05);
  EXPECT_NEAR((measure_utilization("webtransport") - native_utilization) / utilization_per_packet_us, 1, 0.2);
  EXPECT_NEAR((measure_utilization("websocket") - native_utilization) / utilization_per_packet_us, 3, 0.6);
}

TEST(CpuLimitTest, GivesTheSameReportForAnyThreadCount) {
  const std::string scenario = kScenario + R"(
    publisher = {cpu_cores = 1, stall_ms = 20, stall_every_s = 1}
    faults = [
      {at_s = 3, action = "set_cpu", target = "edge", count = 2, stall_ms = [5, 80], stall_every_s = 0.5},
      {at_s = 4, duration_s = 3, action = "set_cpu", target = "edge", count = "all", cpu_share_percent = 0.2},
      {at_s = 5, duration_s = 1, action = "pause", target = "edge"},
      {at_s = 6, duration_s = 1, action = "kill", target = "edge"}])";
  const Report expected_report = simulate_scenario(scenario).report;
  EXPECT_GT(expected_report.diagnostics.at("cpu/timeline/00007/message_age_ms"), 100);
  EXPECT_EQ(format_report_json(simulate_scenario(scenario, {.thread_count = 3, .server_shard_count = 2}).report),
            format_report_json(expected_report));
}

}  // namespace
}  // namespace braidcast

// A site fails with the publisher, and its browsers must move to seeders for which each session costs a handshake.
#include <fmt/core.h>

#include <set>

#include "sim/support/simulation_fixture.h"

namespace braidcast {
namespace {

SimulationResult simulate_sites(int viewer_count, std::string_view fault_keys) {
  std::string toml_text = fmt::format(R"(duration_s = 17
      stream = {{keyframe_interval_s = 2}}
      publisher = {{standby = true, site = "east", standby_site = "west"}}
      sites = {{rtt_ms = 40}}
      faults = [{{at_s = 12.4, {}}}])",
                                      fault_keys);
  for (const char* site : {"east", "west", "north", "south"}) {
    toml_text += fmt::format(R"(
        [[seeders]]
        name = "{0}_edge"
        site = "{0}"
        count = 5
        upload_cap_mbps = 400
        cpu_cores = 0.05
        [[viewers]]
        name = "{0}_home"
        site = "{0}"
        count = {1}
        join_s = [0, 8]
        transport = "webtransport"
        loss_percent = [0, 10]
        rtt_ms = [20, 260])",
                             site, viewer_count);
  }
  return simulate_scenario(toml_text);
}

TEST(SiteLossTest, BrowsersOfABusyPoolSkipNothing) {
  const Report report = simulate_sites(120, R"(action = "kill", target = "east")").report;
  EXPECT_GT(report.diagnostics.at("cpu/timeline/00011/utilization"), 0.35);
  EXPECT_TRUE(check_report(report));
  EXPECT_EQ(report.total.skipped_segments, 0);
}

// The first seeders with the successor's segment must copy it to the others, so no viewer may ask one for all of it.
TEST(SiteLossTest, ViewersOfALargePoolSkipNothing) {
  const Report report = simulate_scenario(R"(duration_s = 15
      publisher = {standby = true, site = "near", standby_site = "distant"}
      seeders = [{name = "near_edge", site = "near", count = 50, upload_cap_mbps = 100, rtt_ms = 2},
                 {name = "distant_edge", site = "distant", count = 100, upload_cap_mbps = 100, rtt_ms = 40}]
      viewers = [{name = "home", count = 1660, join_s = [2, 5], loss_percent = [0, 10], rtt_ms = [20, 220]}]
      faults = [{at_s = 12.4, action = "kill", target = "near"}])")
                            .report;
  EXPECT_TRUE(check_report(report));
  EXPECT_EQ(report.total.skipped_segments, 0);
}

// The seeders are above the utilization at which they report a shortage of CPU time.
SimulationResult simulate_switch_in_busy_pool(std::string_view faults) {
  return simulate_scenario(fmt::format(R"(duration_s = 20
      stream = {{keyframe_interval_s = 2}}
      sites = {{rtt_ms = 40}}
      streams = [{{name = "match", count = 2, site = "west"}}]
      seeders = [{{name = "east_edge", site = "east", count = 5, upload_cap_mbps = 400, cpu_cores = 0.025}},
                 {{name = "west_edge", site = "west", count = 10, upload_cap_mbps = 400, cpu_cores = 0.1}}]
      faults = [{}]
      [[viewers]]
      name = "home"
      site = "east"
      count = 100
      join_s = [0, 6]
      streams = "match1"
      transport = "webtransport"
      releases_early = true
      rtt_ms = 60)",
                                       faults));
}

TEST(SiteLossTest, SwitchOfStreamsDoesNotDelayTheDetection) {
  const SimulationResult result = simulate_switch_in_busy_pool(R"({at_s = 14, action = "kill", target = "east"},
      {at_s = 14, action = "switch", stream = "match2", spread_s = 0.6})");
  EXPECT_GT(result.report.diagnostics.at("cpu/timeline/00012/group_utilization/east_edge"), 0.6);
  EXPECT_TRUE(check_report(result.report));
  EXPECT_LT(result.report.diagnostics.at("switch_to_first_segment_ms/max"), 2500);
}

TEST(SiteLossTest, SwitchFetchesNoPrerollFromSendersThatAreShortOfCpuTime) {
  const SimulationResult result =
      simulate_switch_in_busy_pool(R"({at_s = 14, action = "switch", stream = "match2", spread_s = 2})");
  EXPECT_TRUE(check_report(result.report));
  const auto is_later_preroll = [](const auto& event) { return event.first > 14s && event.second.is_preroll; };
  int preroll_viewer_count = 0;
  for (NodeIndex viewer = result.world.get_viewers().begin; viewer < result.world.get_viewers().end; ++viewer)
    preroll_viewer_count += std::ranges::any_of(result.find_events<PlayedEvent>(viewer), is_later_preroll);
  // The seeders' utilization fluctuates around the limit.
  EXPECT_LE(preroll_viewer_count, 10);
}

TEST(SiteLossTest, SwitchInABusyPoolStartsAtAPublishedKeyframe) {
  const Report report =
      simulate_switch_in_busy_pool(R"({at_s = 14, action = "switch", stream = "match2", spread_s = 4})").report;
  EXPECT_EQ(report.total.skipped_segments, 0);
  EXPECT_LT(report.diagnostics.at("switch_to_first_segment_ms/p99"), 1200);
}

// Each browser has a fourth sender in the other site, and the takeover outdates the offers of its spares.
TEST(SiteLossTest, BrowsersWithARemoteSenderLeaveTheSiteDuringATakeover) {
  const SimulationResult result = simulate_scenario(R"(duration_s = 19
      stream = {keyframe_interval_s = 2}
      sites = {rtt_ms = 40}
      publisher = {standby = true, site = "east", standby_site = "west"}
      seeders = [{name = "east_edge", site = "east", count = 3, upload_cap_mbps = 400, cpu_cores = 0.03},
                 {name = "west_edge", site = "west", count = 8, upload_cap_mbps = 400, cpu_cores = 0.1}]
      faults = [{at_s = 14.4, action = "kill", target = "east"}]
      [[viewers]]
      name = "home"
      site = "east"
      count = 100
      join_s = [0, 4]
      transport = "webtransport"
      loss_percent = 10
      rtt_ms = 60)");
  EXPECT_TRUE(check_report(result.report));
  int recovered_count = 0;
  for (NodeIndex viewer = result.world.get_viewers().begin; viewer < result.world.get_viewers().end; ++viewer) {
    std::set<NodeIndex> senders;
    for (const auto& [time, event] : result.find_events<SenderEvent>(viewer)) {
      if (time > 16s) break;
      senders.erase(find_simulated_node(event.sender));
      if (event.is_added) senders.insert(find_simulated_node(event.sender));
    }
    recovered_count += senders.size() >= 3 && *senders.begin() >= result.world.get_seeders().begin + 3;
  }
  EXPECT_GE(recovered_count, 95);
}

// Repairs keep the near sender answering, long before the distant site's polls time out. About half as many viewers
// remove two senders at once if only its latest answer counts.
TEST(SiteLossTest, ViewersRemoveADistantSiteBesideABusyNearSender) {
  int site_removal_count = 0;
  for (int seed = 1; seed <= 3; ++seed) {
    const SimulationResult result = simulate_scenario(fmt::format("seed = {}\n", seed) + R"(duration_s = 13
        sites = {rtt_ms = 200}
        publisher = {site = "east"}
        seeders = [{name = "east_edge", site = "east", count = 1, upload_cap_mbps = 400},
                   {name = "west_edge", site = "west", count = 3, upload_cap_mbps = 400},
                   {name = "north_edge", site = "north", count = 2, upload_cap_mbps = 400}]
        viewers = [{name = "home", site = "east", count = 60, join_s = [0, 3], rtt_ms = 20, loss_percent = 10}]
        faults = [{at_s = 8.4, action = "kill", target = "west"}])");
    for (NodeIndex viewer = result.world.get_viewers().begin; viewer < result.world.get_viewers().end; ++viewer) {
      auto removals = result.find_events<SenderEvent>(viewer);
      std::erase_if(removals, [](const auto& event) { return event.second.is_added || event.first < 8400ms; });
      site_removal_count += removals.size() > 1 && removals[0].first == removals[1].first;
    }
  }
  EXPECT_GE(site_removal_count, 45);
}

// The loss of a site would remove all four.
TEST(SiteLossTest, OutageOfTheHomeLinkOrOfThePublisherRemovesNoSite) {
  for (const char* fault_keys : {R"(action = "partition", target = "east_home", count = "all", duration_s = 1.2)",
                                 R"(action = "kill", target = "publisher")"}) {
    const SimulationResult result = simulate_sites(20, fault_keys);
    for (NodeIndex viewer = result.world.get_viewers().begin; viewer < result.world.get_viewers().end; ++viewer) {
      const auto is_removal = [](const auto& event) {
        return !event.second.is_added && event.first > 12'400ms && event.first < 15s;
      };
      EXPECT_LT(std::ranges::count_if(result.find_events<SenderEvent>(viewer), is_removal), 4) << fault_keys;
    }
  }
}

}  // namespace
}  // namespace braidcast

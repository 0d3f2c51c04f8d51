// Pools in several sites.
#include "seeder/seeder.h"
#include "sim/support/pool_fixture.h"

namespace braidcast {
namespace {

// Each site has 10 viewers. The publisher is in site0, and its standby in site1.
Scenario make_site_scenario(const std::vector<int>& site_sizes, double duration_s) {
  Scenario scenario{.name = "sites", .duration_s = duration_s, .has_standby_publisher = true};
  scenario.publisher.sites = {"site0", "site1"};
  scenario.sites = {.rtt_ms = {80}};
  for (std::size_t index = 0; index < site_sizes.size(); ++index) {
    const std::string site = fmt::format("site{}", index);
    scenario.seeders.push_back(
        {.name = fmt::format("edge{}", index), .count = site_sizes[index], .upload_cap_mbps = {100}, .site = site});
    scenario.viewers.push_back({.name = fmt::format("home{}", index),
                                .count = 10,
                                .join_s = {0, 2},
                                .loss_percent = {0, 5},
                                .rtt_ms = {20, 150},
                                .limits = {.max_skip_ratio = 0},
                                .site = site});
  }
  return scenario;
}

Fault make_site_fault(double at_s, FaultAction action, const std::string& target) {
  return {.at_s = at_s, .action = action, .target = target, .count = std::nullopt};
}

TEST(SiteTest, ThreeCopiesEnterEachSiteAndThreeHoldersAreOutsideAnyOne) {
  for (const int site_size : {4, 50}) {
    SCOPED_TRACE(site_size);
    Scenario scenario = make_site_scenario({site_size, site_size, site_size}, 10);
    scenario.sites.value().limits = {.max_copies_per_site = 3.1, .max_remote_traffic_ratio = 0.1};
    const Report report = run_simulation(World(scenario));
    EXPECT_TRUE(check_report(report));
    EXPECT_GE(report.diagnostics.at("sites/copies_between_sites"), 6);
    EXPECT_GE(report.diagnostics.at("sites/min_holders_after_site_loss"), 3);
  }
}

TEST(SiteTest, OnlySeederOfTheSecondSiteHoldsEveryPublishedSegment) {
  const Report report = run_simulation(World(make_site_scenario({10, 1}, 10)));
  EXPECT_TRUE(check_report(report));
  EXPECT_EQ(report.diagnostics.at("sites/min_holders_after_site_loss"), 1);
}

TEST(SiteTest, LossOfAnySiteCostsNoSegment) {
  for (const char* site : {"site0", "site2"}) {
    Scenario scenario = make_site_scenario({6, 6, 6}, 16);
    scenario.faults = {make_site_fault(7.9, FaultAction::kKill, site)};
    EXPECT_TRUE(check_report(run_simulation(World(scenario)))) << site;
  }
}

TEST(SiteTest, SiteThatCannotReachThePublisherFetchesThroughItsGateways) {
  Scenario scenario = make_site_scenario({6, 6, 20}, 20);
  scenario.sites.value().limits.max_copies_per_site = 4;
  scenario.faults = {make_site_fault(5.4, FaultAction::kIsolateFromPublisher, "edge2")};
  const SimulationResult result = simulate_scenario(scenario);
  EXPECT_TRUE(check_report(result.report));
  for (const NodeIndex seeder : result.world.list_target_nodes("edge2"))
    EXPECT_EQ(result.find_events<StoredEvent>(seeder).size(), 20) << seeder;
}

// The failed seeders are much nearer to the standby, and most are registered for 1.75 s more.
TEST(SiteTest, StandbyOfALargePoolFeedsNoFailedSeeder) {
  Scenario scenario = make_site_scenario({50, 100}, 12);
  scenario.sites.reset();
  scenario.seeders[1].rtt_ms = {40};
  scenario.faults = {make_site_fault(7.9, FaultAction::kKill, "site0")};
  const Report report = run_simulation(World(scenario));
  EXPECT_TRUE(check_report(report));
  EXPECT_LT(report.diagnostics.at("publication_delay_ms/max"), 1300);
}

TEST(SiteTest, CheckerReportsSeedersThatDoNotKnowTheirSites) {
  Scenario scenario = make_site_scenario({8, 8}, 10);
  scenario.sites.value().limits = {.max_copies_per_site = 3.1, .max_remote_traffic_ratio = 0.01};
  const NodeWrapper omit_site = [](const NodeContext& context, const NodeFactory& create_node,
                                   NodeOutput& output) -> std::unique_ptr<Node> {
    if (!context.world.get_seeders().contains_node(context.index)) return create_node(output);
    return std::make_unique<Seeder>(SeederConfig{.key = derive_seeder_key(context.world.derive_publisher_key()),
                                                 .entropy = context.world.derive_entropy(context.index, 0),
                                                 .publishers = {make_simulated_endpoint(0), make_simulated_endpoint(1)},
                                                 .upload_cap = context.world.get_node(context.index).upload_cap},
                                    output);
  };
  const Report report = run_simulation(World(scenario), {.wrap_node = omit_site});
  EXPECT_THAT(report.exceeded_limits, testing::SizeIs(2));
  EXPECT_THAT(format_report_summary(report), testing::HasSubstr("with all holders in site \"site0\""));
}

}  // namespace
}  // namespace braidcast

#include "testbed/scenario/fault_schedule.h"

#include <gmock/gmock.h>

#include <set>

#include "common/error.h"

namespace braidcast {
namespace {

using testing::ElementsAre;
using testing::UnorderedElementsAre;

// The seeders are nodes 1 to 5.
World make_world(std::string_view lines) {
  return World(parse_scenario(std::string(R"(
    duration_s = 10
    seeders = [{name = "edge", count = 5, upload_cap_mbps = 100, loss_percent = 1}]
    viewers = [{name = "home", count = 20, join_s = [0, 8]}]
  )")
                                  .append(lines)));
}

// Returns the nodes on which a fault began. A higher index is busier.
std::vector<NodeIndex> apply_changes(FaultSchedule& schedule, Duration now) {
  std::vector<NodeIndex> nodes;
  for (const FaultChange& change :
       schedule.apply_due_changes(now, [](NodeIndex node) { return DataRate::from_mbps(node); })) {
    if (!change.is_undo) nodes.push_back(change.node);
  }
  return nodes;
}

TEST(FaultScheduleTest, RepeatsOnTheBusiestSeederThatIsUpUntilTheStreamEnds) {
  const World world = make_world(
      "faults = [{at_s = 1, action = 'kill', target = 'edge', select = 'busiest', duration_s = 4, repeat_every_s = "
      "2}]");
  FaultSchedule schedule(world);
  EXPECT_EQ(schedule.get_next_time(), 1s);
  EXPECT_THAT(apply_changes(schedule, 60s), ElementsAre(5, 4, 5, 4, 5));
  EXPECT_FALSE(schedule.is_down(5));
  EXPECT_EQ(schedule.get_next_time(), std::nullopt);
}

TEST(FaultScheduleTest, CombinesOverlappingLinkChanges) {
  const World world = make_world(R"(faults = [
    {at_s = 1, action = "set_link", target = "edge", count = "all", loss_percent = 25, duration_s = 2},
    {at_s = 2, action = "set_link", target = "edge", count = "all", rtt_ms = 50, duration_s = 2}])");
  FaultSchedule schedule(world);
  std::vector<std::pair<double, Duration>> links;
  for (const Duration now : {1s, 2s, 3s, 4s}) {
    apply_changes(schedule, now);
    links.emplace_back(schedule.get_condition(3).link.loss_ratio, schedule.get_condition(3).link.rtt);
  }
  EXPECT_THAT(links,
              ElementsAre(std::pair(0.25, 0ms), std::pair(0.25, 50ms), std::pair(0.01, 50ms), std::pair(0.01, 0ms)));
}

TEST(FaultScheduleTest, DrawsOnlyViewersThatHaveJoined) {
  const World world = make_world("faults = [{at_s = 4, action = 'pause', target = 'home', count = 20}]");
  FaultSchedule schedule(world);
  const std::vector<NodeIndex> nodes = apply_changes(schedule, 4s);
  for (NodeIndex viewer = world.get_viewers().begin; viewer < world.get_viewers().end; ++viewer) {
    EXPECT_EQ(std::ranges::count(nodes, viewer), world.get_node(viewer).join_time < 4s);
  }
}

TEST(FaultScheduleTest, BootstrapsFromThreeSeedersThatAreUp) {
  const World world =
      make_world("faults = [{at_s = 0, action = 'stop', target = 'edge', select = 'busiest', count = 2}]");
  FaultSchedule schedule(world);
  std::set<NodeIndex> first_seeders;
  for (NodeIndex viewer = 6; viewer < 26; ++viewer) first_seeders.insert(schedule.draw_bootstrap_seeders(viewer).at(0));
  EXPECT_EQ(first_seeders.size(), 5);
  apply_changes(schedule, 0s);
  for (NodeIndex viewer = 6; viewer < 26; ++viewer) {
    EXPECT_THAT(schedule.draw_bootstrap_seeders(viewer), UnorderedElementsAre(1, 2, 3));
  }
}

TEST(FaultScheduleTest, BootstrapsFromTheNamedSeederGroup) {
  const std::string prefix = R"(
    duration_s = 10
    seeders = [{name = "a", count = 5, upload_cap_mbps = 10}, {name = "b", count = 2, upload_cap_mbps = 10}]
    viewers = [{name = "home", count = 1, bootstrap_group = )";
  const World world(parse_scenario(prefix + "'b'}]"));
  EXPECT_THAT(FaultSchedule(world).draw_bootstrap_seeders(8), UnorderedElementsAre(6, 7));
  EXPECT_THROW(parse_scenario(prefix + "'home'}]"), UserError);
}

TEST(FaultScheduleTest, SiteFaultsHitAllServersOfTheSiteAndASplitAlsoThoseThatAreDown) {
  const World world(parse_scenario(R"(
    duration_s = 10
    publisher = {standby = true, site = "east", standby_site = "west"}
    seeders = [{name = "a", count = 2, upload_cap_mbps = 10, site = "west"},
               {name = "b", count = 2, upload_cap_mbps = 10, site = "east"}]
    viewers = [{name = "home", count = 1}]
    faults = [{at_s = 1, action = "kill", target = "east"}, {at_s = 2, action = "split", target = "east"},
              {at_s = 3, action = "lose_feed", target = "active_publisher"}])"));
  FaultSchedule schedule(world);
  schedule.apply_due_changes(3s, [](NodeIndex /*node*/) { return DataRate{}; });
  for (NodeIndex node = 0; node < world.get_nodes().size(); ++node) {
    const bool is_east = node == 0 || node == 4 || node == 5;
    EXPECT_EQ(schedule.is_down(node), is_east) << node;
    EXPECT_EQ(schedule.get_condition(node).is_split, is_east) << node;
    EXPECT_EQ(world.is_server_of_other_site(0, node), !is_east && node != 6) << node;
    EXPECT_EQ(schedule.get_condition(node).has_lost_feed, node == 1) << node;
  }
}

TEST(FaultScheduleTest, ActivePublisherIsTheOneThatSendsMore) {
  const World world = make_world(R"(
    publisher = {standby = true}
    faults = [{at_s = 1, action = "pause", target = "active_publisher"}])");
  for (const NodeIndex active : {0, 1}) {
    const auto get_send_rate = [active](NodeIndex node) { return DataRate::from_mbps(node == active ? 20 : 1); };
    EXPECT_EQ(FaultSchedule(world).apply_due_changes(1s, get_send_rate).at(0).node, active);
  }
}

}  // namespace
}  // namespace braidcast

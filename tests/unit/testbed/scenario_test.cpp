#include "testbed/scenario/scenario.h"

#include <gmock/gmock.h>

#include "common/error.h"
#include "testbed/scenario/world.h"

namespace braidcast {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr std::string_view kBaseScenario = R"(duration_s = 10
[[seeders]]
name = "edge"
count = 4
upload_cap_mbps = [100, 200]
[[viewers]]
name = "home"
count = 100
)";

Scenario parse_extended_scenario(std::string_view lines) {
  return parse_scenario(std::string(kBaseScenario).append(lines), "test.toml");
}

TEST(ScenarioTest, LoadsEveryProjectScenario) {
  int scenario_count = 0;
  for (const auto& entry : std::filesystem::directory_iterator(BRAIDCAST_SOURCE_DIRECTORY "/scenarios")) {
    if (entry.is_directory()) continue;
    EXPECT_EQ(load_scenario(entry.path()).name, entry.path().stem());
    ++scenario_count;
  }
  EXPECT_GT(scenario_count, 10);
}

TEST(ScenarioTest, AppliesTheDocumentedDefaults) {
  const World world(parse_extended_scenario(""));
  const NodeProfile& seeder = world.get_node(world.get_seeders().begin);
  EXPECT_DOUBLE_EQ(seeder.link.uplink / seeder.upload_cap, 1.1);
  EXPECT_EQ(seeder.link.queue_limit, 20ms);
  const NodeProfile& viewer = world.get_node(world.get_viewers().begin);
  EXPECT_EQ(viewer.link.downlink, DataRate::from_mbps(50));
  EXPECT_EQ(viewer.link.uplink, DataRate::from_mbps(5));
  EXPECT_EQ(viewer.link.queue_limit, 100ms);
  EXPECT_GT(viewer.exit_time, 24h);
  EXPECT_EQ(world.get_live_delay(), 4s);
}

TEST(ScenarioTest, OnlyTheExcessAudienceOfAnOverloadExpectsRefusalsByDefault) {
  const auto expects_refusals = [](const std::string& keys) {
    return parse_extended_scenario("[[viewers]]\nname = 'late'\n" + keys).viewers.back().expects_refusals;
  };
  EXPECT_TRUE(expects_refusals("count = 101\njoin_s = 5\nmax_skip_ratio = 0.5"));
  EXPECT_FALSE(expects_refusals("count = 101\njoin_s = 5\nmax_skip_ratio = 0.5\nexpects_refusals = false"));
  EXPECT_FALSE(expects_refusals("count = 100\njoin_s = 5\nmax_skip_ratio = 0.5"));
  EXPECT_FALSE(expects_refusals("count = 101\njoin_s = 0\nmax_skip_ratio = 0.5"));
  EXPECT_FALSE(expects_refusals("count = 101\njoin_s = 5\nmax_skip_ratio = 0.4"));
  EXPECT_FALSE(parse_extended_scenario("max_skip_ratio = 0.9").viewers.back().expects_refusals);
}

TEST(ScenarioTest, AcceptsAByteOrderMarkAndCrlf) {
  const Scenario scenario = parse_scenario(
      "\xEF\xBB\xBF"
      "duration_s = 5\r\n[[seeders]]\r\nname = 'edge' \r\ncount = 3\r\nupload_cap_mbps = 9\r\n");
  EXPECT_EQ(scenario.seeders.at(0).upload_cap_mbps.high, 9);
}

TEST(ScenarioTest, AcceptsAnEmptyArrayOfFaultsButNotOfSeeders) {
  EXPECT_TRUE(parse_scenario("faults = []\n" + std::string(kBaseScenario)).faults.empty());
  EXPECT_THAT([] { parse_scenario("duration_s = 5\nseeders = []"); },
              ThrowsMessage<UserError>(HasSubstr("seeders is []; expected at least one group")));
}

TEST(ScenarioTest, NamesTheKeyAndTheValueOfAnError) {
  const std::string fault = "[[faults]]\nat_s = 1\n";
  const std::vector<std::pair<std::string, std::string>> cases{
      {"los_percent = 1", "test.toml:9: unknown key viewers[0].los_percent"},
      {"loss_percent = 100.1", "test.toml:9: viewers[0].loss_percent is 100.1; expected a number or"},
      {"loss_percent = nan", "loss_percent is nan"},
      {"rtt_ms = [300, 20]", "rtt_ms is [300, 20]; expected a number or an ascending pair"},
      {"rtt_ms = [1, 2, 3]", "rtt_ms is [1, 2, 3]"},
      {"rtt_ms = '20'", "rtt_ms is \"20\""},
      {"tcp_flows = 1.5", "tcp_flows is 1.5; expected an integer"},
      {"tcp_flows = true", "tcp_flows is true"},
      {"queue_type = 'red'", R"(queue_type is "red"; expected one of "drop_tail", "codel", "policer")"},
      {"policy = 'fastest'", "policy is \"fastest\""},
      {"leave_s = 5", "return_s"},
      {"leave_s = [5, 9]\nreturn_s = 8", "return_s is 8; expected times after all of leave_s"},
      {"[[encoder]]\naction = 'loop'\nat_s = 1\nduration_s = 5", "period_s"},
      {"[[encoder]]\naction = 'still'\nat_s = 1\nduration_s = 5\n[[encoder]]\naction = 'filler'\nat_s = 5\nduration_s "
       "= 1",
       "at_s is 5; expected a period that overlaps no other loop, still picture or filler"},
      {"[publisher]\nstandby_offset_ms = 300", "standby_offset_ms is 300; expected standby = true beside it"},
      {"[publisher]\nsite = 'edge'", "seeders[0].name is \"edge\""},
      {fault + "action = 'split'\ntarget = 'edge'", "expected a site"},
      {fault + "action = 'lose_feed'\ntarget = 'edge'", "expected a publisher"},
      {"count = 2", "test.toml:9: "},
      {"[[viewers]]\nname = 'edge'\ncount = 1", "viewers[1].name is \"edge\""},
      {"[[viewers]]\nname = 'far'", "viewers[1].count is missing"},
      {"[[stream]]\nbitrate_kbps = 1", "expected one table, written [stream]"},
      {"[stream]\nbitrate_kbps = 1e6", "stream.bitrate_kbps is 1000000"},
      {"[faults]\nat_s = 1", "faults is a table; expected tables written [[faults]]"},
      {fault + "action = 'crash'\ntarget = 'edge'", "faults[0].action is \"crash\""},
      {fault + "action = 'kill'\ntarget = 'standby'",
       R"(is "standby"; expected one of "active_publisher", "edge", "home", "publisher")"},
      {fault + "action = 'kill'\ntarget = 'edge'\ncount = 'most'", "count is \"most\""},
      {fault + "action = 'kill'\ntarget = 'edge'\nloss_percent = 5", "unknown key faults[0].loss_percent"},
      {fault + "action = 'rebind'\ntarget = 'edge'", "expected a viewer group for action \"rebind\""},
      {fault + "action = 'set_link'\ntarget = 'edge'", "expected loss_percent, rtt_ms"},
      {fault + "action = 'corrupt'\ntarget = 'edge'", "faults[0].corrupt_percent is missing"}};
  for (const auto& error_case : cases) {
    EXPECT_THAT([&] { parse_extended_scenario(error_case.first); },
                ThrowsMessage<UserError>(HasSubstr(error_case.second)));
  }
  EXPECT_THAT([] { load_scenario("absent.toml"); }, ThrowsMessage<UserError>(HasSubstr("absent.toml")));
}

TEST(ScenarioTest, ScalesViewersAndSeederRatesAlsoInFaults) {
  const Scenario scenario = apply_overrides(parse_extended_scenario(R"([[faults]]
    at_s = 1
    action = "rebind"
    target = "home"
    count = 50
    [[faults]]
    at_s = 1
    action = "set_link"
    target = "edge"
    count = 2
    uplink_mbps = 80)"),
                                            {.seed = 7, .scale = 0.1});
  EXPECT_EQ(scenario.seed, 7);
  EXPECT_EQ(scenario.viewers[0].count, 10);
  EXPECT_EQ(scenario.seeders[0].count, 4);
  EXPECT_DOUBLE_EQ(scenario.seeders[0].upload_cap_mbps.high, 20);
  EXPECT_EQ(scenario.faults[0].count, 5);
  EXPECT_EQ(scenario.faults[1].count, 2);
  EXPECT_DOUBLE_EQ(scenario.faults[1].uplink_mbps.value_or(ValueRange{}).low, 8);
  EXPECT_THAT([&] { apply_overrides(scenario, {.scale = 0}); }, ThrowsMessage<UserError>(HasSubstr("--scale is 0")));
}

TEST(WorldTest, DrawsEachViewerAndEachPairFromTheSeed) {
  const Scenario scenario = parse_extended_scenario("rtt_ms = [20, 300]\npath_rtt_ms = [0, 10]");
  const World world(scenario);
  const World reseeded_world(apply_overrides(scenario, {.seed = 2}));
  const NodeIndex seeder = world.get_seeders().begin;
  Duration rtt_sum{};
  for (NodeIndex viewer = world.get_viewers().begin; viewer < world.get_viewers().end; ++viewer) {
    const Duration rtt = world.get_node(viewer).link.rtt;
    rtt_sum += rtt;
    EXPECT_TRUE(rtt >= 20ms && rtt <= 300ms);
    EXPECT_NE(rtt, reseeded_world.get_node(viewer).link.rtt);
    EXPECT_EQ(world.get_path(viewer, seeder).rtt, world.get_path(seeder, viewer).rtt);
    EXPECT_NE(world.get_path(viewer, seeder).rtt, world.get_path(viewer, seeder + 1).rtt);
  }
  EXPECT_NEAR(to_milliseconds(rtt_sum) / 100, 160, 25);
  EXPECT_EQ(world.get_path(seeder, seeder + 1).rtt, 0ms);
  EXPECT_EQ(world.format_node(seeder + 2), "edge[2]");
}

}  // namespace
}  // namespace braidcast

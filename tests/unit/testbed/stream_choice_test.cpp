#include "testbed/scenario/stream_choice.h"

#include <gmock/gmock.h>

#include "common/error.h"
#include "testbed/scenario/fault_schedule.h"

namespace braidcast {
namespace {

using testing::ElementsAre;

World make_world(const std::string& text) {
  return World(parse_scenario(R"(
    duration_s = 100
    stream = {bitrate_kbps = 1000}
    publisher = {standby = true}
    streams = [{name = "league/match", count = 3}, {name = "cup", start_s = 50, standby = false, bitrate_kbps = 500}]
    seeders = [{name = "edge", count = 3, upload_cap_mbps = 100}]
  )" + text));
}

std::vector<int> count_viewers(const World& world, Duration time) {
  std::vector<int> counts(world.get_streams().size());
  for (NodeIndex viewer = world.get_viewers().begin; viewer < world.get_viewers().end; ++viewer)
    ++counts[find_stream_choice(world, viewer, time).stream_index];
  return counts;
}

auto is_near(int count) { return testing::AllOf(testing::Ge(count - 150), testing::Le(count + 150)); }

TEST(StreamChoiceTest, StreamsInheritTheDefaults) {
  const World world = make_world("");
  EXPECT_EQ(world.get_publishers().end, 7);
  EXPECT_EQ(world.format_node(3), "standby[league/match2]");
  EXPECT_EQ(world.get_streams()[2].stream.bitrate_kbps, 1000);
  EXPECT_EQ(world.get_streams()[3].stream.bitrate_kbps, 500);
  EXPECT_EQ(world.get_server_start_time(6), 45s);
}

TEST(StreamChoiceTest, AudienceFollowsZipfsLawUntilACrowdSwitches) {
  const World world = make_world(R"(
    viewers = [{name = "home", count = 11000}]
    faults = [{at_s = 60, action = "switch", target = "home", stream = "cup", fraction = 0.5, spread_s = 10}]
  )");
  EXPECT_THAT(count_viewers(world, 59s), ElementsAre(is_near(6000), is_near(3000), is_near(2000), 0));
  EXPECT_THAT(count_viewers(world, 65s).back(), is_near(2750));
  EXPECT_THAT(count_viewers(world, 70s), ElementsAre(is_near(3000), is_near(1500), is_near(1000), is_near(5500)));
  EXPECT_FALSE(FaultSchedule(world).get_next_time());
}

TEST(StreamChoiceTest, PeriodicSwitchGoesToAnotherStreamOfTheGroup) {
  const World world =
      make_world(R"(viewers = [{name = "home", count = 1, streams = "league", switch_every_s = 10, join_s = 5}])");
  const std::vector<StreamChoice> choices = list_stream_choices(world, world.get_viewers().begin);
  ASSERT_EQ(choices.size(), 10);
  for (std::size_t index = 1; index < choices.size(); ++index) {
    EXPECT_EQ(choices[index].start_time, choices[index - 1].start_time + 10s);
    EXPECT_NE(choices[index].stream_index, choices[index - 1].stream_index);
    EXPECT_LT(choices[index].stream_index, 3);
  }
}

TEST(StreamChoiceTest, FaultTargetsThePublishersOfItsStream) {
  const World world = make_world("");
  EXPECT_THAT(world.list_target_nodes(kPublisherTarget, "league/match"), ElementsAre(0, 2, 4));
  EXPECT_THAT(world.list_target_nodes(kActivePublisherTarget, "league/match2"), ElementsAre(2, 3));
  EXPECT_THAT(world.list_target_nodes(kStandbyTarget), ElementsAre(1, 3, 5));
}

TEST(StreamChoiceTest, UnknownStreamIsAnError) {
  EXPECT_THAT([] { make_world(R"(viewers = [{name = "home", count = 1, streams = ["cup", "leag"]}])"); },
              testing::ThrowsMessage<UserError>(testing::HasSubstr("expected the name of a stream")));
}

}  // namespace
}  // namespace braidcast

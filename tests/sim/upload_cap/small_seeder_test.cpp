// Pools in which a viewer needs eight senders, each of which serves two or three viewers.
#include "protocol/control_messages.h"
#include "sim/support/ample_rate_scenario.h"
#include "sim/support/narrow_link_scenario.h"
#include "sim/support/simulation_fixture.h"

namespace braidcast {
namespace {

// Utilization is about 85% while a seeder is down, so some sender of each viewer has a backlog at any time.
TEST(SmallSeederTest, OneSendersBacklogDoesNotDelayTheOthers) {
  EXPECT_TRUE(check_report(run_simulation(World(parse_scenario(R"(seed = 1075
      duration_s = 40
      stream = {size_variation = 0}
      seeders = [{name = "e", count = 25, rtt_ms = [0, 40], upload_cap_mbps = [1.36, 2.04]}]
      faults = [{action = "stop", target = "e", at_s = 17.46, duration_s = 4, repeat_every_s = 9.3, select = "busiest"}]
      [[viewers]]
      name = "h"
      count = 8
      join_s = [0, 2]
      loss_percent = [0, 10]
      rtt_ms = [20, 300]
      downlink_mbps = [15, 100])")))));
}

// Each seeder carries a third of the stream, and segments of up to 1.5 times the mean size exceed the sum of the
// grants.
TEST(SmallSeederTest, LargeSegmentsSurviveFailuresOfAQuarterOfThePool) {
  EXPECT_TRUE(check_report(run_simulation(World(parse_scenario(R"(seed = 180
      duration_s = 40
      stream = {size_variation = 0.5}
      seeders = [{name = "e", count = 26, upload_cap_mbps = 1.32, rtt_ms = [23.33, 52.91]}]
      faults = [{action = "kill", target = "e", count = 6, at_s = 16.14, duration_s = 2.86, repeat_every_s = 6.34}]
      [[viewers]]
      name = "h"
      count = 5
      join_s = [0, 5]
      loss_percent = [5.23, 8.55]
      loss_burst_packets = [2.86, 3.66]
      rtt_ms = [20, 300]
      downlink_mbps = [15, 100])")))));
}

// Utilization is under 60%, but the viewers join together and find the same seeders first.
TEST(SmallSeederTest, ViewersMoveFromFullSeedersToIdleOnes) {
  EXPECT_TRUE(check_report(run_simulation(World(parse_scenario(R"(seed = 281
      duration_s = 40
      seeders = [{name = "e", count = 25, upload_cap_mbps = [1.36, 2.05], rtt_ms = [11.81, 41.07]}]
      [[viewers]]
      name = "h"
      count = 5
      join_s = 0
      loss_percent = [1.33, 7.34]
      rtt_ms = [255.82, 283.76]
      downlink_mbps = [15, 100]
      [[faults]]
      action = "partition"
      target = "e"
      count = 2
      select = "busiest"
      at_s = 12.81
      duration_s = 1.33
      repeat_every_s = 4.18)")))));
}

// The links carry 1.27 to 1.35 times the demand, and each seeder less than that, so no burst measures a link.
TEST(SmallSeederTest, BacklogDoesNotOverflowANarrowLink) {
  EXPECT_TRUE(check_report(run_simulation(World(parse_scenario(std::string("seed = 5032\n") + kNarrowLinkScenario)))));
}

// The publisher restarts within a segment, which therefore never ends.
TEST(SmallSeederTest, UnfinishedSegmentDoesNotDelayTheNextEpoch) {
  EXPECT_TRUE(check_report(run_simulation(World(parse_scenario(R"(seed = 101176
      duration_s = 30
      stream = {bitrate_kbps = 4000, size_variation = 0.2}
      [[seeders]]
      name = "edge0"
      count = 12
      upload_cap_mbps = [2.11, 3.16]
      rtt_ms = [26.68, 41.55]
      [[seeders]]
      name = "edge1"
      count = 10
      upload_cap_mbps = [3.15, 9.44]
      rtt_ms = [11.52, 49.92]
      [[faults]]
      action = "partition"
      target = "edge1"
      count = 1
      select = "busiest"
      at_s = 11.95
      [[faults]]
      action = "stop"
      target = "publisher"
      at_s = 13.53
      duration_s = 0.7
      [[faults]]
      action = "partition"
      target = "edge1"
      count = 2
      select = "busiest"
      at_s = 18.58
      duration_s = 14.49
      [[viewers]]
      name = "home0"
      count = 8
      join_s = [0, 5]
      loss_percent = [8.79, 9.06]
      rtt_ms = [300, 300]
      loss_burst_packets = [1.87, 2.45]
      jitter_ms = [10.29, 24.16]
      clock_offset_ms = [-10000000.0, 10000000.0]
      queue_ms = [20, 20]
      downlink_mbps = [57.55, 64.06])")))));
}

// At a live delay of 2 s, no segment leaves two repair rounds on a round trip of 260 ms.
TEST(SmallSeederTest, AmpleRateFetchesSegmentsWithFewRepairRounds) {
  EXPECT_TRUE(check_report(run_simulation(World(parse_scenario(std::string("seed = 101102\n") + kAmpleRateScenario)))));
}

class InventoryCounter : public WrappedNode {
 public:
  InventoryCounter(const NodeContext& context, NodeOutput& output, DataSize* total_size)
      : WrappedNode(context, output), total_size_(*total_size) {}

  void send_burst(const Burst& burst) override {
    if (!burst.message.empty() && static_cast<ControlType>(burst.message[0]) == ControlType::kInventory)
      total_size_ += DataSize{std::ssize(burst.message)};
    WrappedNode::send_burst(burst);
  }

 private:
  DataSize& total_size_;
};

// At this cap a witness reports every 2.5 s, so its last report always lacks the newest segments.
TEST(SmallSeederTest, InventoriesTakeUnderOnePercentOfASmallCap) {
  DataSize total_size;
  const SimulationResult result = simulate_scenario(R"(seed = 1
      duration_s = 30
      stream = {bitrate_kbps = 900}
      seeders = [{name = "e", count = 15, upload_cap_mbps = 0.8, rtt_ms = 50}]
      viewers = [{name = "h", count = 4}])",
                                                    {.wrap_node = wrap_group<InventoryCounter>("e", &total_size)});
  EXPECT_TRUE(check_report(result.report));
  EXPECT_GT(total_size.bytes, 0);
  EXPECT_LT(total_size / Duration{30s} / (DataRate::from_mbps(0.8) * 15), 0.01);
}

}  // namespace
}  // namespace braidcast

// Whether viewers use a seeder again once its link is repaired.
#include <gtest/gtest-spi.h>

#include <set>

#include "sim/simulation_fixture.h"

namespace braidcast {
namespace {

// Expected failure: load balancing excludes a seeder that the viewer once left for loss. If all viewers left it,
// BraidcastSeederUnreachable still fires 45 s after the repair.
TEST(RepairedSeederTest, KnownIssueViewersThatLeftForLossNeverReturn) {
  const SimulationResult result = simulate_scenario(R"(
    duration_s = 70
    stream = {bitrate_kbps = 1000}
    seeders = [{name = "lossy", count = 1, upload_cap_mbps = 25}, {name = "edge", count = 5, upload_cap_mbps = 25}]
    viewers = [{name = "home", count = 30, rtt_ms = 2}]
    faults = [{at_s = 5, action = "set_link", target = "lossy", loss_percent = 30, duration_s = 20}])");
  const Endpoint seeder = make_simulated_endpoint(result.world.get_seeders().begin);
  std::set<NodeIndex> departed_viewers;
  int returned_count = 0;
  for (const NodeEvent& event : result.events) {
    const auto* change = std::get_if<SenderEvent>(&event.event);
    if (change == nullptr || change->sender != seeder) continue;
    if (!change->is_added && event.time > 5s && event.time < 25s) departed_viewers.insert(event.node);
    if (change->is_added && event.time >= 25s && departed_viewers.contains(event.node)) ++returned_count;
  }
  ASSERT_GE(departed_viewers.size(), 4);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(returned_count, 0), "returned_count");
}

}  // namespace
}  // namespace braidcast

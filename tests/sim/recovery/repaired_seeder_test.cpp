// Viewers retry a seeder that they left for loss, and use it again once its link is repaired.
#include <fmt/core.h>

#include <set>

#include "sim/support/simulation_fixture.h"

namespace braidcast {
namespace {

// Returns how often viewers that had left the lossy seeder made it a sender again. Its loss starts at 5 s.
int count_returns(int duration_s, int loss_duration_s) {
  const SimulationResult result = simulate_scenario(fmt::format(R"(duration_s = {}
    stream = {{bitrate_kbps = 1000}}
    seeders = [{{name = "lossy", count = 1, upload_cap_mbps = 25}}, {{name = "edge", count = 5, upload_cap_mbps = 25}}]
    viewers = [{{name = "home", count = 30, rtt_ms = 2}}]
    faults = [{{at_s = 5, action = "set_link", target = "lossy", loss_percent = 30, duration_s = {}}}])",
                                                                duration_s, loss_duration_s));
  EXPECT_TRUE(check_report(result.report));
  EXPECT_EQ(result.report.total.skipped_segments, 0);
  const Endpoint seeder = make_simulated_endpoint(result.world.get_seeders().begin);
  std::set<NodeIndex> departed_viewers;
  int return_count = 0;
  for (const NodeEvent& event : result.events) {
    const auto* change = std::get_if<SenderEvent>(&event.event);
    if (change == nullptr || change->sender != seeder) continue;
    if (!change->is_added && event.time > 5s && event.time < 25s) departed_viewers.insert(event.node);
    if (change->is_added && event.time >= 25s && departed_viewers.contains(event.node)) ++return_count;
  }
  EXPECT_GE(departed_viewers.size(), 4);
  return return_count;
}

TEST(RepairedSeederTest, ViewersThatLeftForLossReturn) { EXPECT_GT(count_returns(70, 20), 0); }

TEST(RepairedSeederTest, ViewersRarelyRetryASeederThatIsStillLossy) { EXPECT_LE(count_returns(300, 300), 2 * 30); }

}  // namespace
}  // namespace braidcast

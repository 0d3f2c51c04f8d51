// What viewers get from a seeder around its SIGTERM and after its restart.
#include "sim/support/pool_fixture.h"

namespace braidcast {
namespace {

constexpr TrueTime kStopTime = 10400ms;
constexpr TrueTime kRestartTime = kStopTime + 4s;

struct ServiceTimes {
  TrueTime last_old_time{};
  TrueTime first_new_time = TrueTime::max();
};

class ObservedSeeder : public WrappedNode {
 public:
  ObservedSeeder(const NodeContext& context, NodeOutput& output, ServiceTimes* times)
      : WrappedNode(context, output), times_(*times) {}

  void send_burst(const Burst& burst) override {
    const bool is_for_viewer = get_context().world.get_viewers().contains_node(find_simulated_node(burst.destination));
    if (is_for_viewer && !burst.selections.empty()) {
      const TrueTime time = get_true_time();
      if (time < kRestartTime) times_.last_old_time = time;
      if (time >= kRestartTime) times_.first_new_time = std::min(times_.first_new_time, time);
    }
    WrappedNode::send_burst(burst);
  }

 private:
  ServiceTimes& times_;
};

TEST(ReplacementTest, StoppedSeederDrainsAndItsSuccessorCatchesUpAndTakesLoadWithinSeconds) {
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    Scenario scenario = make_pool_scenario(6, 25, seed);
    scenario.viewers[0].count = 18;
    scenario.seeders.push_back({.name = "replaced", .count = 1, .upload_cap_mbps = {20}});
    scenario.faults = {make_fault(to_seconds(kStopTime), FaultAction::kStop, "replaced", 4)};
    ServiceTimes times;
    const SimulationResult result =
        simulate_scenario(scenario, {.wrap_node = wrap_group<ObservedSeeder>("replaced", &times)});
    EXPECT_TRUE(check_report(result.report));
    expect_continued_playback(result, 0);
    EXPECT_GT(times.last_old_time, kStopTime);
    EXPECT_LT(to_seconds(times.first_new_time - kRestartTime), 5);
    const auto is_before_service = [&](const auto& event) {
      return kRestartTime <= event.first && event.first <= times.first_new_time;
    };
    EXPECT_GE(std::ranges::count_if(result.find_events<StoredEvent>(result.world.find_group("replaced").begin),
                                    is_before_service),
              4);
  }
}

TEST(ReplacementTest, ViewersFindAddedSeedersBeforeAllOthersFail) {
  Scenario scenario = make_pool_scenario(6, 24);
  scenario.viewers[0].count = 18;
  scenario.seeders.push_back({.name = "added", .count = 6, .upload_cap_mbps = {40}});
  scenario.faults = {make_fault(0, FaultAction::kKill, "added", 12, 6),
                     make_fault(14.5, FaultAction::kKill, "edge", {}, 6)};
  expect_continued_playback(simulate_scenario(scenario), 2);
}

}  // namespace
}  // namespace braidcast

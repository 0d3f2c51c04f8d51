#include "sim/support/pool_fixture.h"
#include "viewer/stream_status.h"

namespace braidcast {
namespace {

// Keeps `state` at what the viewer's page would show.
class StateObserver : public WrappedNode {
 public:
  StateObserver(const NodeContext& context, NodeOutput& output, StreamState* state)
      : WrappedNode(context, output), state_(*state) {}

  void attach_node(Node& node) override {
    WrappedNode::attach_node(node);
    viewer_ = &dynamic_cast<const Viewer&>(node);
  }
  void process_timeouts(TimePoint now) override {
    WrappedNode::process_timeouts(now);
    if (!tracker_) tracker_.emplace(now, 4s);
    state_ = tracker_->update_status(now, viewer_->get_statistics()).state;
  }

 private:
  const Viewer* viewer_ = nullptr;
  std::optional<StreamStatusTracker> tracker_;
  StreamState& state_;
};

TEST(StreamStateTest, ViewerThatJoinsAfterTheWindowHasExpiredKnowsThatTheSourceStopped) {
  StreamState state{};
  simulate_scenario(R"(duration_s = 55
      seeders = [{name = "edge", count = 4, upload_cap_mbps = 30}]
      viewers = [{name = "home", count = 1, join_s = 45}]
      faults = [{action = "kill", target = "publisher", at_s = 5}])",
                    {.wrap_node = wrap_group<StateObserver>("home", &state)});
  EXPECT_STREQ(format_stream_state(state), "source_stopped");
}

// Seeders that drain or catch up offer no rate, like full ones.
TEST(StreamStateTest, ViewerOfARestartedIdlePoolLogsNoLackOfCapacity) {
  const SimulationResult result = simulate_scenario(R"(duration_s = 15
      seeders = [{name = "edge", count = 4, upload_cap_mbps = 1000}]
      viewers = [{name = "home", count = 32, join_s = [4.5, 7], rtt_ms = 20}]
      faults = [{at_s = 5, action = "stop", target = "edge", count = "all", duration_s = 1},
                {at_s = 5, action = "kill", target = "publisher", duration_s = 1}])");
  std::string log;
  const NodeRange viewers = result.world.get_viewers();
  for (NodeIndex viewer = viewers.begin; viewer < viewers.end; ++viewer) {
    EXPECT_FALSE(result.find_events<PlayedEvent>(viewer).empty());
    log += collect_log(result, viewer);
  }
  EXPECT_THAT(log, testing::Not(testing::HasSubstr("no capacity")));
  EXPECT_THAT(log, testing::HasSubstr("starting, stopping"));
}

TEST(StreamStateTest, ViewerOfAFullPoolLogsALackOfCapacityWhileASeederRestarts) {
  StreamState state{};
  const SimulationResult result = simulate_scenario(R"(duration_s = 14
      seeders = [{name = "edge", count = 5, upload_cap_mbps = 14}]
      viewers = [{name = "crowd", count = 16, join_s = [0, 3]}, {name = "home", count = 1, join_s = 6}]
      faults = [{at_s = 6, action = "stop", target = "edge", count = 1, duration_s = 20}])",
                                                    {.wrap_node = wrap_group<StateObserver>("home", &state)});
  EXPECT_THAT(collect_log(result, result.world.get_viewers().end - 1), testing::HasSubstr("no capacity"));
  EXPECT_EQ(state, StreamState::kPoolFull);
}

// The pool carries 11 viewers, and some of the others never have a sender that knows the stream's clock.
TEST(StreamStateTest, ViewersThatWaitedForTheStreamAtAFullPoolReportAllOfIt) {
  const SimulationResult result = simulate_scenario(R"(duration_s = 12
      seeders = [{name = "edge", count = 4, upload_cap_mbps = 12}]
      viewers = [{name = "home", count = 40, join_s = [0, 0.9], rtt_ms = 20}])");
  for (NodeIndex viewer = result.world.get_viewers().begin; viewer < result.world.get_viewers().end; ++viewer) {
    Duration duration{};
    for (const auto& [time, event] : result.find_events<PlayedEvent>(viewer)) duration += event.segment.commit.duration;
    for (const auto& [time, event] : result.find_events<SkippedEvent>(viewer)) duration += event.duration;
    EXPECT_EQ(duration, 12s) << viewer;
  }
}

}  // namespace
}  // namespace braidcast

// A viewer that is cut off returns to the live edge, reports what it missed, and keeps bounded state.
#include <fmt/core.h>

#include "sim/support/simulation_fixture.h"
#include "viewer/viewer.h"

namespace braidcast {
namespace {

constexpr int kFaultTimeSeconds = 10;
constexpr int kSecondsAfterFault = 15;

// Records the most segments that any viewer tracks at once.
class ObservedViewer : public WrappedNode {
 public:
  ObservedViewer(const NodeContext& context, NodeOutput& output, std::size_t* max_segment_count)
      : WrappedNode(context, output), max_segment_count_(*max_segment_count) {}

  void attach_node(Node& node) override {
    viewer_ = &dynamic_cast<const Viewer&>(node);
    WrappedNode::attach_node(node);
  }
  void process_timeouts(TimePoint now) override {
    WrappedNode::process_timeouts(now);
    max_segment_count_ = std::max(max_segment_count_, viewer_->get_statistics().segments.size());
  }

 private:
  const Viewer* viewer_ = nullptr;
  std::size_t& max_segment_count_;
};

SimulationResult simulate_viewer_fault(std::string_view action, int fault_duration_s) {
  std::size_t max_segment_count = 0;
  SimulationResult result = simulate_scenario(fmt::format(R"(duration_s = {}
                     seeders = [{{name = "edge", count = 12, upload_cap_mbps = 30}}]
                     viewers = [{{name = "home", count = 20, loss_percent = [0, 5], rtt_ms = [20, 300]}}]
                     faults = [{{at_s = {}.4, action = "{}", target = "home", count = "all", duration_s = {}}}])",
                                                          kFaultTimeSeconds + fault_duration_s + kSecondsAfterFault,
                                                          kFaultTimeSeconds, action, fault_duration_s),
                                              {.wrap_node = wrap_group<ObservedViewer>("home", &max_segment_count)});
  EXPECT_TRUE(check_report(result.report));
  // The live delay spans 4 segments, and requests may stand for the next ones.
  EXPECT_LE(max_segment_count, 8);
  return result;
}

// After the fault, each viewer plays again within the live delay plus a reconnection, and skips nothing more.
void expect_return_to_live_edge(const SimulationResult& result, int fault_duration_s) {
  const TrueTime resume_time = 1s * (kFaultTimeSeconds + fault_duration_s) + 400ms;
  for (NodeIndex viewer = result.world.get_viewers().begin; viewer < result.world.get_viewers().end; ++viewer) {
    SCOPED_TRACE(result.world.format_node(viewer));
    const auto plays = result.find_events<PlayedEvent>(viewer);
    const auto skips = result.find_events<SkippedEvent>(viewer);
    EXPECT_EQ(plays.size() + skips.size(), result.world.get_stream_duration() / 1s);
    EXPECT_GE(skips.size(), fault_duration_s - 4);
    EXPECT_LE(skips.size(), fault_duration_s + 4);
    ASSERT_FALSE(skips.empty());
    EXPECT_LT(skips.back().first, resume_time + 5s);
  }
}

TEST(ViewerFaultTest, ReturnsToTheLiveEdgeAfterASuspension) {
  expect_return_to_live_edge(simulate_viewer_fault("pause", 40), 40);
}

TEST(ViewerFaultTest, GivesTheReasonLateForAllThatASuspensionCosts) {
  for (const int pause_duration_s : {2, 6}) {
    const SimulationResult result = simulate_viewer_fault("pause", pause_duration_s);
    EXPECT_GE(result.report.total.skipped_segments, 20 * (pause_duration_s - 1));
    for (const NodeEvent& event : result.events) {
      const auto* skip = std::get_if<SkippedEvent>(&event.event);
      ASSERT_STREQ(format_skip_reason(skip != nullptr ? skip->reason : SkipReason::kLate), "late");
    }
  }
}

TEST(ViewerFaultTest, AbandonedSegmentIsNotLate) {
  const SimulationResult result = simulate_viewer_fault("partition", 3);
  EXPECT_GE(result.report.total.skipped_segments, 20);
  for (const NodeEvent& event : result.events) {
    if (const auto* skip = std::get_if<SkippedEvent>(&event.event)) {
      EXPECT_STRNE(format_skip_reason(skip->reason), "late");
    }
  }
}

TEST(ViewerFaultTest, ReturnsToTheLiveEdgeAfterAMinuteWithoutALink) {
  expect_return_to_live_edge(simulate_viewer_fault("partition", 60), 60);
}

TEST(ViewerFaultTest, SkipsNothingWhenItsAddressChanges) {
  const Report report = simulate_viewer_fault("rebind", 1).report;
  EXPECT_EQ(report.total.viewer_segments, 20 * 26);
  EXPECT_EQ(report.total.skipped_segments, 0);
}

TEST(ViewerFaultTest, PlaysAgainAfterARestart) {
  const SimulationResult result = simulate_viewer_fault("kill", 5);
  for (NodeIndex viewer = result.world.get_viewers().begin; viewer < result.world.get_viewers().end; ++viewer) {
    const auto plays = result.find_events<PlayedEvent>(viewer);
    EXPECT_GE(std::ranges::count_if(plays, [](const auto& play) { return play.first > 15s; }), kSecondsAfterFault - 1);
  }
}

// Each viewer is delayed once, so nothing announces it. The viewers' delays begin at all phases of a segment.
TEST(ViewerFaultTest, SkipsNothingWhenItsProcessIsDelayedWithoutWarning) {
  constexpr int kViewerCount = 40;
  for (const double delay_s : {0.18, 0.37, 0.7}) {
    std::string viewers;
    std::string faults;
    for (int index = 0; index < kViewerCount; ++index) {
      viewers += fmt::format(R"({{name = "v{}", count = 1, loss_percent = [0, 10], rtt_ms = [20, 290]}},)", index);
      faults += fmt::format(R"({{at_s = {}, action = "pause", target = "v{}", duration_s = {}}},)", 9 + index * 0.075,
                            index, delay_s);
    }
    // The delays span a takeover, which is when the machines of a test day are busiest.
    const Report report = simulate_scenario(fmt::format(R"(duration_s = 16
                     publisher = {{standby = true, standby_offset_ms = [-300, 300]}}
                     seeders = [{{name = "edge", count = 12, upload_cap_mbps = 60}}]
                     viewers = [{}]
                     faults = [{} {{at_s = 7.6, action = "kill", target = "publisher"}}])",
                                                        viewers, faults))
                              .report;
    EXPECT_TRUE(check_report(report));
    EXPECT_GE(report.total.viewer_segments, kViewerCount * 16);
    EXPECT_EQ(report.total.skipped_segments, 0) << "delay_s is " << delay_s;
  }
}

TEST(ViewerFaultTest, StartsAndResumesItsPlayerOnlyJustBeforeADeadline) {
  const SimulationResult result = simulate_viewer_fault("partition", 6);
  for (NodeIndex viewer = result.world.get_viewers().begin; viewer < result.world.get_viewers().end; ++viewer) {
    const auto plays = result.find_events<PlayedEvent>(viewer);
    const auto resumption = std::ranges::find_if(plays, [](const auto& play) { return play.second.follows_gap; });
    ASSERT_NE(resumption, plays.end());
    for (const auto& [time, event] : {plays.front(), *resumption})
      EXPECT_GT(time - event.segment.commit.descriptor.position, 3600ms);
  }
  EXPECT_EQ(result.report.total.stall_ms, 0);
}

}  // namespace
}  // namespace braidcast

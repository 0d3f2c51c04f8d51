// Helpers for tests in which a deliberately broken node trips the promise checker.
#pragma once

#include <gmock/gmock.h>

#include "sim/support/simulation_fixture.h"

namespace braidcast {

inline constexpr std::string_view kScenario = R"(
  duration_s = 36
  seeders = [{name = "edge", count = 8, upload_cap_mbps = 20, rtt_ms = 4}]
  viewers = [{name = "broken", count = 1, rtt_ms = 40}, {name = "sound", count = 1, rtt_ms = 40}]
  faults = [{at_s = 12.4, action = "kill", target = "edge", count = 3, duration_s = 3}]
)";
inline constexpr TrueTime kDefectTime = 16s;

// Returns the names of the promises that were violated.
inline std::string find_violated_promises(NodeWrapper wrap_node, std::string_view scenario = kScenario) {
  const Report report = simulate_scenario(scenario, {.wrap_node = std::move(wrap_node)}).report;
  std::string names;
  for (std::size_t index = 0; index < kPromiseNames.size(); ++index) {
    if (report.violations.counts[index] > 0) names += (names.empty() ? "" : " ") + std::string(kPromiseNames[index]);
  }
  EXPECT_EQ(report.has_passed(), names.empty());
  return names;
}

// Replaces each event of one type, from kDefectTime on, with what `rewrite` returns.
template <typename EventType>
class EventRewriter : public WrappedNode {
 public:
  using Rewrite = std::function<std::vector<Event>(EventType)>;

  EventRewriter(const NodeContext& context, NodeOutput& output, Rewrite rewrite)
      : WrappedNode(context, output), rewrite_(std::move(rewrite)) {}

  void emit_event(Event event) override {
    auto* match = std::get_if<EventType>(&event);
    if (match == nullptr || get_true_time() < kDefectTime) return WrappedNode::emit_event(std::move(event));
    for (Event& replacement : rewrite_(std::move(*match))) WrappedNode::emit_event(std::move(replacement));
  }

 private:
  Rewrite rewrite_;
};

inline NodeWrapper rewrite_plays(EventRewriter<PlayedEvent>::Rewrite rewrite) {
  return wrap_group<EventRewriter<PlayedEvent>>("broken", std::move(rewrite));
}

}  // namespace braidcast

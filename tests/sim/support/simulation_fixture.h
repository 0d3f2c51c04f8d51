// Helpers for tests in virtual time.
#pragma once

#include <gtest/gtest.h>

#include "runtime/host/node_decorator.h"
#include "testbed/sim/addressing.h"
#include "testbed/sim/simulation.h"

namespace braidcast {

struct SimulationResult {
  World world;
  Report report;
  std::vector<NodeEvent> events;
  std::vector<FaultChange> faults;

  // The times and contents of one node's events of one type.
  template <typename EventType>
  [[nodiscard]] std::vector<std::pair<TrueTime, EventType>> find_events(NodeIndex node) const {
    std::vector<std::pair<TrueTime, EventType>> matches;
    for (const NodeEvent& event : events) {
      const auto* match = std::get_if<EventType>(&event.event);
      if (match != nullptr && event.node == node) matches.emplace_back(event.time, *match);
    }
    return matches;
  }

  // The numbers and digests of what publisher `index` has published before `end_time`.
  [[nodiscard]] std::vector<std::pair<SegmentNumber, MediaDigest>> list_published_segments(NodeIndex index,
                                                                                           TrueTime end_time) const {
    std::vector<std::pair<SegmentNumber, MediaDigest>> segments;
    for (const auto& [time, event] : find_events<PublishedEvent>(world.get_publishers().begin + index)) {
      if (time < end_time) segments.emplace_back(event.commit.descriptor.segment, event.commit.digest);
    }
    return segments;
  }
};

inline SimulationResult simulate_scenario(Scenario scenario, SimulationOptions options = {}) {
  SimulationResult result{World(std::move(scenario))};
  options.handle_event = [&](const NodeEvent& event) { result.events.push_back(event); };
  options.handle_fault = [&](const FaultChange& change) { result.faults.push_back(change); };
  result.report = run_simulation(result.world, options);
  return result;
}

inline SimulationResult simulate_scenario(std::string_view toml_text, SimulationOptions options = {}) {
  return simulate_scenario(parse_scenario(toml_text), std::move(options));
}

// Loads scenarios/`name`.toml.
inline Scenario load_project_scenario(const std::string& name, const ScenarioOverrides& overrides = {}) {
  return apply_overrides(load_scenario(BRAIDCAST_SOURCE_DIRECTORY "/scenarios/" + name + ".toml"), overrides);
}

// How many seeds a property test tries: BRAIDCAST_SEED_COUNT, if that is set.
inline int get_seed_count(int default_count) {
  const char* text = std::getenv("BRAIDCAST_SEED_COUNT");
  return text != nullptr ? std::stoi(text) : default_count;
}

// For a feed with one clock: each viewer plays ascending numbers, and later media under each.
inline void expect_ordered_playback(const SimulationResult& result) {
  const NodeRange viewers = result.world.get_viewers();
  for (NodeIndex viewer = viewers.begin; viewer < viewers.end; ++viewer) {
    Commit previous;
    for (const auto& [time, event] : result.find_events<PlayedEvent>(viewer)) {
      EXPECT_GT(event.segment.commit.descriptor.segment, previous.descriptor.segment);
      if (event.segment.commit.media_size == 0) continue;
      EXPECT_GT(event.segment.commit.end_timestamp, previous.end_timestamp);
      previous = event.segment.commit;
    }
    EXPECT_NE(previous.descriptor.segment, 0);
  }
}

// Succeeds if every promise and every limit held.
inline testing::AssertionResult check_report(const Report& report) {
  return testing::AssertionResult(report.has_passed()) << format_report_summary(report);
}

// A base for deliberately broken nodes and for observers. It owns the production node that it decorates.
class WrappedNode : public NodeDecorator {
 public:
  WrappedNode(const NodeContext& context, NodeOutput& output) : NodeDecorator(output), context_(context) {}

  void adopt_node(std::unique_ptr<Node> node) {
    node_ = std::move(node);
    attach_node(*node_);
  }

  void receive_datagram(TimePoint now, const Datagram& datagram) override {
    now_ = now;
    NodeDecorator::receive_datagram(now, datagram);
  }
  void process_timeouts(TimePoint now) override {
    now_ = now;
    NodeDecorator::process_timeouts(now);
  }

 protected:
  [[nodiscard]] const NodeContext& get_context() const { return context_; }
  // The time of the latest datagram or timeout.
  [[nodiscard]] TrueTime get_true_time() const { return to_true_time(context_.clock.find_true_time(now_)); }

 private:
  NodeContext context_;
  TimePoint now_ = context_.clock.read_clock(-kWarmUpDuration);
  std::unique_ptr<Node> node_;
};

// Wraps each node of the group `group_name` in a `Wrapper`, a WrappedNode that is constructed from the context, the
// output and `arguments`.
template <typename Wrapper, typename... Arguments>
NodeWrapper wrap_group(const std::string& group_name, Arguments... arguments) {
  return [=](const NodeContext& context, const NodeFactory& create_node, NodeOutput& output) -> std::unique_ptr<Node> {
    if (!context.world.find_group(group_name).contains_node(context.index)) return create_node(output);
    auto wrapper = std::make_unique<Wrapper>(context, output, arguments...);
    wrapper->adopt_node(create_node(*wrapper));
    return wrapper;
  };
}

}  // namespace braidcast

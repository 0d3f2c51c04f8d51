// Runs a scenario in virtual time, with the production nodes, packet by packet. The result depends only on the scenario
// and the code, not on the thread counts.
#pragma once

#include <functional>
#include <memory>

#include "protocol/node.h"
#include "testbed/report/report.h"
#include "testbed/scenario/fault_schedule.h"
#include "testbed/sim/node_clock_model.h"

namespace braidcast {

// Identifies a process that starts. The references are valid for the life of its node.
struct NodeContext {
  const World& world;
  NodeIndex index = 0;
  const NodeClockModel& clock;
};

using NodeFactory = std::function<std::unique_ptr<Node>(NodeOutput&)>;

// Returns the node to run, which writes to `output`. To wrap the production node, call `create_node` once and keep its
// result for the life of the wrapper. Nodes are created and run on several threads, unless `thread_count` is 1.
using NodeWrapper = std::function<std::unique_ptr<Node>(const NodeContext& context, const NodeFactory& create_node,
                                                        NodeOutput& output)>;

struct NodeEvent {
  TrueTime time{};
  NodeIndex node = 0;
  Event event;
};

struct SimulationOptions {
  int thread_count = 1;
  // The groups of publishers and seeders that can run in parallel. They synchronize 2,000 times per simulated second,
  // which pays only for large audiences. 0 selects by the scenario's size.
  int server_shard_count = 0;
  // Adds the process's memory and CPU time to the diagnostics. They differ from run to run.
  bool measures_process = false;
  NodeWrapper wrap_node;
  // How far the wall clocks of the publisher and of the standby are ahead. At least 0, because the checker counts a
  // segment as late by its signed ingest time as well as by its true one.
  std::array<Duration, 2> publisher_clock_leads{};
  // These are called on the caller's thread, in the order of time.
  std::function<void(const NodeEvent&)> handle_event;
  std::function<void(const FaultChange&)> handle_fault;
  std::function<void(TrueTime time, TrueTime end_time)> handle_progress;  // After each simulated second.
};

// The CPU time that a scenario takes per simulated second, in units of one viewer's.
int estimate_workload(const World& world);

Report run_simulation(const World& world, const SimulationOptions& options = {});

}  // namespace braidcast

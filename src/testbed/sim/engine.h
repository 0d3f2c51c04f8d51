#pragma once

#include "testbed/sim/shard.h"

namespace braidcast {

// Runs the shards in parallel, with conservative synchronization: a host runs only as far as no other host can still
// affect it. A window is as long as the shortest one-way delay of any viewer. Within it, servers advance in steps of
// kMinOneWayDelay.
class Engine {
 public:
  Engine(const World& world, const SimulationOptions& options, const FaultSchedule& faults, TrueTime end_time);

  // Runs every host until exactly `time`. Rethrows an exception from a node.
  void run_until(TrueTime time);
  // Requires a change at the time until which the engine has run.
  void apply_fault(const FaultChange& change);

  // Returns the events since the last call, ordered by time and node.
  std::vector<NodeEvent> take_events();
  // Ends every process.
  RunRecords finish_run();

  [[nodiscard]] const Host& get_host(NodeIndex node) const { return get_shard(node).get_host(node); }
  [[nodiscard]] TrafficTotals sum_traffic_totals() const;

 private:
  [[nodiscard]] Shard& get_shard(NodeIndex node) const { return *shards_[network_.find_route(node)->shard_index]; }
  [[nodiscard]] Duration compute_window_duration() const;

  const World& world_;
  int thread_count_;
  Network network_;
  LinkTime now_ = -kWarmUpDuration;
  std::vector<std::unique_ptr<Shard>> shards_;
};

}  // namespace braidcast

#pragma once

#include "testbed/sim/host.h"

namespace braidcast {

// One step of all shards: servers run from `begin` to `end`, while viewers run ahead of them.
struct Window {
  LinkTime begin{};
  LinkTime end{};
  LinkTime next_end{};   // An upper bound on the end of the next window.
  LinkTime stop_time{};  // No host runs past it, and all reach it in the window that ends there.
};

// Hosts that run on one thread at a time: either publishers and seeders, or viewers.
class Shard {
 public:
  Shard(const SharedContext& shared, int shard_index);

  // Runs a server shard from `begin` to `end`. With other server shards, that must be at most kMinOneWayDelay, and all
  // must have run until `begin`.
  void run_server_steps(const Window& window, LinkTime begin, LinkTime end);
  void run_viewer_window(const Window& window);

  // These require that all shards have stopped at the same time.
  DepartureShift apply_fault(const FaultChange& change);
  void shift_trains(NodeIndex source, const DepartureShift& shift);
  void release_parts(LinkTime last_arrival_time);
  void finish_run();

  [[nodiscard]] const Host& get_host(NodeIndex node) const { return *hosts_[get_host_index(node)]; }
  [[nodiscard]] ShardContext& get_context() { return context_; }
  [[nodiscard]] const ShardContext& get_context() const { return context_; }

 private:
  [[nodiscard]] bool is_server_shard() const {
    return context_.shard_index < context_.network.get_server_shard_count();
  }
  [[nodiscard]] std::size_t get_host_index(NodeIndex node) const { return (node - first_node_) / node_stride_; }
  void receive_trains(int first_shard, int end_shard, std::int64_t step);

  ShardContext context_;
  NodeIndex first_node_ = 0;
  NodeIndex node_stride_ = 1;
  std::vector<std::unique_ptr<Host>> hosts_;
  // For a server, a lower bound on its next event. For a viewer, the earliest time at which a packet that it has not
  // yet sent can reach a server.
  std::vector<LinkTime> due_times_;
};

}  // namespace braidcast

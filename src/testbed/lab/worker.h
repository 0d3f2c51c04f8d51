// A process that the supervisor starts: one publisher, one seeder, or many viewers. It takes commands on standard input
// and writes snapshots of its records to standard output.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>

#include "runtime/host/node_host.h"
#include "testbed/check/record_collector.h"
#include "testbed/lab/emulated_link.h"
#include "testbed/lab/lab_messages.h"
#include "testbed/lab/message_channel.h"

namespace braidcast {

// What the nodes of one worker share.
class WorkerContext {
 public:
  WorkerContext(const LabLayout& layout, NodeRole role, MessageChannel& channel);

  [[nodiscard]] const LabLayout& get_layout() const { return layout_; }
  [[nodiscard]] const World& get_world() const { return layout_.get_world(); }
  [[nodiscard]] EventLoop& get_loop() { return loop_; }
  [[nodiscard]] RecordCollector& get_collector() { return collector_; }
  [[nodiscard]] SignatureCache& get_signature_cache() { return signature_cache_; }
  [[nodiscard]] TrueTime read_true_time() const { return read_clock() - layout_.get_start_time(); }

  [[nodiscard]] std::optional<NodeIndex> find_server(const Endpoint& endpoint) const;
  [[nodiscard]] EmulatedLinkConfig make_link_config(NodeIndex node, const NodeCondition& condition);
  void log_event(NodeIndex node, const Event& event);
  void record_timer_lateness(Duration lateness);

  // Adds a node's socket counters to `usage`.
  static void add_socket_usage(const NodeHost& host, const EmulatedLink& link, ProcessUsage& usage);
  // Holds the counters of the nodes that have ended.
  [[nodiscard]] ProcessUsage& get_usage() { return usage_; }
  // Returns the collector's records and the usage, to which the caller adds its running nodes.
  [[nodiscard]] WorkerSnapshot create_snapshot();
  void send_snapshot(const WorkerSnapshot& snapshot) { channel_.send_message(serialize_message(snapshot)); }

 private:
  void record_arrival(TimePoint now, const Endpoint& source, DataSize size);

  const LabLayout& layout_;
  MessageChannel& channel_;
  EventLoop loop_;
  RecordCollector collector_;
  SignatureCache signature_cache_;
  absl::flat_hash_map<Endpoint, NodeIndex> servers_;
  ProcessUsage usage_;
  std::set<std::string> logged_messages_;
};

// The nodes of one worker.
class Worker {
 public:
  virtual ~Worker() = default;

  // Not called with kFinish.
  virtual void execute_command(const WorkerCommand& command) = 0;
  // After SIGTERM. The worker stops the loop when it is done.
  virtual void request_shutdown() = 0;
  virtual void send_snapshot() = 0;
};

std::unique_ptr<Worker> create_server_worker(WorkerContext& context, const WorkerCommand& start_command);
std::unique_ptr<Worker> create_viewer_worker(WorkerContext& context);

// The main function of the process.
void run_worker();

}  // namespace braidcast

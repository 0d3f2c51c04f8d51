#pragma once

#include "testbed/sim/egress.h"
#include "testbed/sim/ingress.h"
#include "testbed/sim/server_loop.h"

namespace braidcast {

// A simulated machine: its link, its clock, and the process that runs one node. A subclass creates the node of one role
// and reports what crosses its boundary to the promise checker.
class Host : protected NodeOutput {
 public:
  [[nodiscard]] Ingress& get_ingress() { return ingress_; }
  // Runs all that happens before `horizon`. Every train that arrives before then must have been added.
  void run_until(LinkTime horizon);
  [[nodiscard]] LinkTime get_next_time() const { return std::min(ingress_.get_next_time(), get_next_timer_time()); }

  // These require that the host has run until their time.
  DepartureShift apply_fault(const FaultChange& change);  // Returns the effect on its uplink's queue.
  void finish_run();

  [[nodiscard]] NodeIndex get_index() const { return index_; }
  [[nodiscard]] const LinkCounters& get_uplink_counters() const { return egress_.get_counters(); }
  // Null unless the host has a finite CPU.
  [[nodiscard]] const ServerLoop* get_loop() const { return loop_.get(); }
  [[nodiscard]] int get_played_count() const { return played_count_; }

 protected:
  // The process first starts at `start_time`.
  Host(ShardContext& context, NodeIndex index, TrueTime start_time);

  // Creates the recorder and the node, the latter through wrap_node.
  virtual std::unique_ptr<Node> start_node(const Secret& entropy) = 0;
  // Called before the node is destroyed. `planned_end_time` is when it restarts, or the end of the run.
  virtual void finish_record(TrueTime planned_end_time) = 0;
  virtual void record_received(const Datagram& datagram) = 0;
  virtual void record_sent(const Burst& burst) = 0;
  virtual void record_event(const Event& event) = 0;
  // Called at the time given to set_action_time, or when a pause ends after it. The process is running.
  virtual void run_action() {}
  // As in Server. The process is running.
  [[nodiscard]] virtual double get_handshake_share() const { return 1; }

  std::unique_ptr<Node> wrap_node(const NodeFactory& create_node, NodeOutput& output) const;
  void set_action_time(TrueTime time) { action_time_ = time; }
  void begin_shutdown() { node_->begin_shutdown(read_clock()); }
  void change_port() { ++port_; }

  [[nodiscard]] ShardContext& get_context() const { return context_; }
  [[nodiscard]] const NodeProfile& get_profile() const { return context_.world.get_node(index_); }
  [[nodiscard]] const NodeClockModel& get_clock() const { return clock_; }
  [[nodiscard]] TrueTime get_true_time() const { return to_true_time(now_); }
  [[nodiscard]] TimePoint read_clock() const { return clock_.read_clock(now_); }

 private:
  void send_burst(const Burst& burst) final;
  void emit_event(Event event) final;

  [[nodiscard]] LinkTime get_next_timer_time() const {
    if (is_paused_) return kLinkNever;
    const LinkTime time = std::min(timeout_time_, action_time_);
    return loop_ ? loop_->get_next_step_time(time) : time;
  }
  void run_next_timer();
  void run_loop_step();
  void run_due_action();
  void run_due_timeouts();
  void deliver_datagram(const Delivery& delivery);
  void receive_datagram(const Datagram& datagram);
  void enqueue_datagram(Datagram datagram);
  void pass_datagram(const Datagram& datagram);
  // Must follow each call into the node.
  void update_process_state();
  void start_process();
  void end_process(TrueTime planned_end_time);
  void set_paused(bool is_paused);

  ShardContext& context_;
  NodeIndex index_;
  std::uint16_t port_ = kFirstSimulatedPort;
  bool is_paused_ = false;
  bool has_finished_ = false;
  int start_count_ = 0;
  int played_count_ = 0;
  std::unique_ptr<Node> node_;
  std::unique_ptr<ServerLoop> loop_;
  LinkTime now_;
  TimePoint timeout_ = kNever;
  LinkTime timeout_time_ = kLinkNever;
  LinkTime action_time_;
  NodeClockModel clock_;
  Ingress ingress_;
  Egress egress_;
  std::unique_ptr<SocketBuffer> pause_buffer_;  // While a host without `loop_` is paused.
};

}  // namespace braidcast

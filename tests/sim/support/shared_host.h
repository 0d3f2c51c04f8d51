// A model of viewers that share one event loop with a finite CPU, as those of `load` do. Requires one thread, and
// round trips of under 40 ms at the viewers' links, because the simulator runs a viewer ahead by half of its own.
#pragma once

#include "sim/support/simulation_fixture.h"
#include "testbed/check/wire_observer.h"
#include "testbed/sim/socket_buffer.h"

namespace braidcast {

// Each iteration reads every viewer's socket and runs its timeouts, and lasts as long as that work takes.
class SharedHost {
 public:
  // Between `start_time` and `end_time`, the host reads `packet_rate` media packets a second. Otherwise it is idle.
  SharedHost(TrueTime start_time, TrueTime end_time, double packet_rate)
      : end_time_(end_time), packet_rate_(packet_rate), iterations_{{start_time}} {}

  static constexpr Duration kMinIterationDuration = 30ms;

  [[nodiscard]] TrueTime get_end_time() const { return end_time_; }
  // Requires all work of the previous iteration.
  TrueTime get_iteration_time(std::size_t index) {
    if (index == iterations_.size()) {
      const Iteration& last = iterations_.back();
      const Duration duration = std::max(from_seconds(last.cost / packet_rate_), kMinIterationDuration);
      iterations_.push_back({std::min(last.time + duration, end_time_)});
    }
    return iterations_[index].time;
  }
  // `cost` is in media packets.
  void add_work(std::size_t index, double cost) { iterations_[index].cost += cost; }
  void record_media_packet() { ++media_packet_count_; }
  // Of those that arrived between `start_time` and `end_time`.
  [[nodiscard]] int get_media_packet_count() const { return media_packet_count_; }

 private:
  struct Iteration {
    TrueTime time;
    double cost = 0;
  };

  TrueTime end_time_;
  double packet_rate_;
  std::vector<Iteration> iterations_;
  int media_packet_count_ = 0;
};

// Must start before the shortage of its host.
class SharedHostViewer : public WrappedNode {
 public:
  SharedHostViewer(const NodeContext& context, NodeOutput& output, SharedHost* host)
      : WrappedNode(context, output), host_(*host), wakeup_time_(host->get_iteration_time(0)) {}

  void receive_datagram(TimePoint now, const Datagram& datagram) override {
    if (!is_starved_) return WrappedNode::receive_datagram(now, datagram);
    if (is_media_packet(datagram.payload)) host_.record_media_packet();
    socket_.push_datagram(datagram);
  }

  void process_timeouts(TimePoint now) override {
    while (now >= to_node_time(wakeup_time_)) {
      is_starved_ = true;
      const TrueTime iteration_time = host_.get_iteration_time(iteration_index_);
      wakeup_time_ = wakeup_time_ < iteration_time ? iteration_time : run_iteration(now, iteration_time);
    }
    if (!is_starved_) WrappedNode::process_timeouts(now);
  }

  [[nodiscard]] TimePoint get_next_timeout() const override {
    return std::min(to_node_time(wakeup_time_), is_starved_ ? kNever : WrappedNode::get_next_timeout());
  }

  void send_burst(const Burst& burst) override {
    cost_ += kMessageCost;
    WrappedNode::send_burst(burst);
  }

 private:
  // In media packets, which arrive coalesced. With these, a viewer that only polls costs a tenth of one that plays.
  static constexpr double kMessageCost = 8;
  static constexpr double kTimeoutCost = 4;

  [[nodiscard]] TimePoint to_node_time(TrueTime time) const { return get_context().clock.read_clock(time); }

  // Returns when the time of the next iteration is known.
  TrueTime run_iteration(TimePoint now, TrueTime iteration_time) {
    cost_ = 0;
    while (socket_.get_datagram_count() > 0) {
      const SocketBuffer::Entry entry = socket_.pop_datagram();
      cost_ += is_media_packet(entry.get_datagram().payload) ? 1 : kMessageCost;
      WrappedNode::receive_datagram(now, entry.get_datagram());
    }
    if (WrappedNode::get_next_timeout() <= now) {
      cost_ += kTimeoutCost;
      WrappedNode::process_timeouts(now);
    }
    host_.add_work(iteration_index_++, cost_);
    is_starved_ = iteration_time < host_.get_end_time();
    return iteration_time + (is_starved_ ? SharedHost::kMinIterationDuration : Duration{24h});
  }

  SharedHost& host_;
  SocketBuffer socket_;
  TrueTime wakeup_time_;
  std::size_t iteration_index_ = 0;
  double cost_ = 0;  // Of the current iteration.
  bool is_starved_ = false;
};

}  // namespace braidcast

#pragma once

#include "protocol/handshake_budget.h"
#include "protocol/receive_queue.h"
#include "testbed/sim/cpu_model.h"
#include "testbed/sim/socket_buffer.h"
#include "testbed/sim/transport_cost_model.h"
#include "webtransport/handshake_order.h"

namespace braidcast {

// Cumulative.
struct LoopCounters {
  std::int64_t received_count = 0;  // Messages that were read; media packets are not counted.
  std::int64_t drop_count = 0;
  std::int64_t burst_count = 0;
  std::int64_t lone_message_count = 0;
  Duration total_age{};       // Of the received messages, when they were read.
  LinkTime handshake_time{};  // Of browsers' sessions.
};

// The event loop of a server with a finite CPU, as NodeHost runs it: each iteration reads a bounded number of
// datagrams from each ReceiveQueue, then runs the timers that are due, and then handshakes. It decides what the host
// does next and when, and charges for it.
class ServerLoop {
 public:
  enum class Step : std::uint8_t { kWait, kReadDatagram, kRunTimers };

  ServerLoop(const CpuProfile& profile, const CpuCosts& costs, LinkTime start_time, std::uint64_t random_seed,
             TransportCostModel::PeerFinder find_peer = {});

  // Drops `datagram` if its buffer is full.
  void enqueue_datagram(const Datagram& datagram);
  // At the end of the process, which also ends its sessions.
  void discard_datagrams();

  // `timer_time` is that of the process's next timer.
  [[nodiscard]] LinkTime get_next_step_time(LinkTime timer_time) const;
  // Requires `now` >= get_next_step_time. kReadDatagram requires a call of read_datagram.
  Step begin_step(LinkTime now);
  SocketBuffer::Entry read_datagram(LinkTime now, TimePoint clock_reading);
  [[nodiscard]] TransportCostModel& get_transports() { return transports_; }
  // Takes `entry` and returns true if its browser has no session yet. Its latest datagram is read again once it has.
  bool defer_datagram(LinkTime now, SocketBuffer::Entry& entry);
  [[nodiscard]] bool has_waiting_handshake() const { return !handshakes_.empty(); }
  // Follows the timers of kRunTimers.
  void run_handshakes(LinkTime now, TimePoint clock_reading, double share);
  // Returns the time at which `burst` leaves.
  LinkTime charge_burst(LinkTime now, const Burst& burst);

  [[nodiscard]] CpuModel& get_cpu() { return cpu_; }
  [[nodiscard]] const CpuModel& get_cpu() const { return cpu_; }
  [[nodiscard]] const LoopCounters& get_counters() const { return counters_; }

 private:
  struct Handshake {
    LinkTime arrival_time;
    double cost_us = 0;
    SocketBuffer::Entry held_entry;
  };

  CpuModel cpu_;
  CpuCosts costs_;
  TransportCostModel transports_;
  HandshakeBudget handshake_budget_;
  absl::flat_hash_map<Endpoint, Handshake> handshakes_;  // Those that wait.
  HandshakeOrder handshake_order_;
  std::vector<Endpoint> handshake_peers_;  // By the index in `handshake_order_`.
  int buffer_capacity_;                    // Of ReceiveQueue::kViewer, in datagrams.
  std::array<SocketBuffer, kReceiveQueues.size()> buffers_;
  int datagram_count_ = 0;            // In all buffers.
  LinkTime poll_time_ = -kLinkNever;  // When the latest iteration began.
  LinkTime send_time_ = -kLinkNever;
  std::pair<Endpoint, Bytes> last_lone_message_;  // Empty after a burst with media.
  LinkTime timer_run_time_ = -kLinkNever;
  bool is_iterating_ = false;
  bool has_unread_datagrams_ = false;  // A queue had more than one iteration reads.
  std::size_t queue_index_ = 0;        // The queue that this iteration is reading.
  int read_count_ = 0;                 // From that queue.
  LoopCounters counters_;
};

}  // namespace braidcast

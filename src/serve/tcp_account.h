#pragma once

#include <absl/container/node_hash_map.h>

#include <optional>

#include "serve/paced_output.h"

namespace braidcast {

// What the kernel reports of one connection.
struct TcpSendState {
  std::size_t unsent_size = 0;          // Payload that has never been transmitted.
  std::size_t unacknowledged_size = 0;  // Payload that has, and may be again.
  DataSize sent_ip_size;                // Of all packets so far, with retransmissions and acknowledgements.
  DataSize retransmitted_size;
  double ip_size_ratio = 1;  // Of a full packet to its payload.
  Duration idle_duration{};  // Since data was last sent.
  Duration min_rtt{};
  std::uint64_t acknowledged_size = 0;  // Payload, since the start.
  Duration smoothed_rtt{};              // Without retransmissions, so its excess over `min_rtt` is a queue.
  DataRate pacing_rate;
  DataSize congestion_window_size;
  bool is_in_recovery = false;
};

// The sums over the TCP connections of one token.
struct TcpTotals {
  DataSize queued_size;
  DataRate committed_rate;
  int account_count = 0;
};
// By token ID. The connections that have shown no token share the entry without one.
using TcpLedger = absl::node_hash_map<std::optional<std::uint64_t>, TcpTotals>;

// Counts one TCP connection against its server's upload cap. Performs no I/O.
//
// Queued bytes reserve the cap for as long as the peer leaves them unread. While the CapWindow is congested, a token
// may therefore queue only in proportion to its committed rates, and loses the connections that hold more for long.
class TcpAccount {
 public:
  // The arguments must outlive the account.
  TcpAccount(PacedOutput& output, TcpLedger& ledger) : output_(output), ledger_(ledger) { join_totals(); }
  TcpAccount(const TcpAccount&) = delete;
  TcpAccount& operator=(const TcpAccount&) = delete;
  ~TcpAccount();

  void set_token(std::uint64_t token_id);
  void set_committed_rate(DataRate rate);
  // For a closed socket.
  void discard_queue() { set_queued_size({}); }

  [[nodiscard]] bool can_queue_burst() const;
  // For output without media. It tolerates a burst in flight.
  [[nodiscard]] bool can_queue_message() const;
  // Whether the connection must be closed, as of the latest state.
  [[nodiscard]] bool must_yield(TimePoint now) const;

  // For `payload_size` bytes that were written to the socket, of which the server has paced `paced_size`.
  void add_message(std::size_t payload_size, DataSize paced_size);
  void update_state(TimePoint now, const TcpSendState& state);
  // Returns the IP bytes that the pacer has not been charged for: headers, retransmissions and handshakes.
  DataSize take_unpaced_size();

  [[nodiscard]] const TcpSendState& get_state() const { return state_; }
  // The IP bytes that may still be sent, as of the latest state.
  [[nodiscard]] DataSize get_queued_size() const { return queued_size_; }
  // The part of the cap that a rate takes on this connection beyond itself, as a multiple of that rate.
  [[nodiscard]] double compute_overhead_ratio() const;

 private:
  [[nodiscard]] DataSize estimate_ip_size(std::size_t payload_size) const {
    return {static_cast<std::int64_t>(static_cast<double>(payload_size) * state_.ip_size_ratio)};
  }
  [[nodiscard]] bool exceeds_share(DataSize share) const;
  [[nodiscard]] DataSize compute_queue_limit() const;
  [[nodiscard]] DataSize get_tolerance() const;
  void set_queued_size(DataSize size);
  void join_totals();
  void leave_totals();

  PacedOutput& output_;
  TcpLedger& ledger_;
  std::optional<std::uint64_t> token_id_;
  TcpTotals* totals_ = nullptr;
  DataRate committed_rate_;
  // The payload up to this size was queued at this time, and is not yet acknowledged.
  std::uint64_t marked_size_ = 0;
  TimePoint mark_time_ = kNever;
  TcpSendState state_;
  DataSize queued_size_;
  DataSize total_size_;  // Of all that was sent or is unsent.
  DataSize paced_size_;
};

}  // namespace braidcast

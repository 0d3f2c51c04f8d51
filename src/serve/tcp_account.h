#pragma once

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
};

// Counts one TCP connection against its server's upload cap. Performs no I/O.
class TcpAccount {
 public:
  // `output` must outlive the account.
  explicit TcpAccount(PacedOutput& output) : output_(output) {}
  TcpAccount(const TcpAccount&) = delete;
  TcpAccount& operator=(const TcpAccount&) = delete;
  ~TcpAccount() { set_queued_size({}); }

  // For `payload_size` bytes that were written to the socket, of which the server has paced `paced_size`.
  void add_message(std::size_t payload_size, DataSize paced_size);
  void update_state(TimePoint now, const TcpSendState& state);
  // Returns the IP bytes that the pacer has not been charged for: headers, retransmissions and handshakes.
  DataSize take_unpaced_size();

  // The IP bytes that may still be sent, as of the latest state.
  [[nodiscard]] DataSize get_queued_size() const { return queued_size_; }
  // The part of the cap that a rate takes on this connection beyond itself, as a multiple of that rate.
  [[nodiscard]] double compute_overhead_ratio() const;

 private:
  [[nodiscard]] DataSize estimate_ip_size(std::size_t payload_size) const {
    return {static_cast<std::int64_t>(static_cast<double>(payload_size) * state_.ip_size_ratio)};
  }
  void set_queued_size(DataSize size);

  PacedOutput& output_;
  TcpSendState state_;
  DataSize queued_size_;
  DataSize total_size_;  // Of all that was sent or is unsent.
  DataSize paced_size_;
};

}  // namespace braidcast

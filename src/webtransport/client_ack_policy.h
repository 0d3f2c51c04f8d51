// When a browser acknowledges 1-RTT packets. Receiving acknowledgements is the largest part of a seeder's cost, so a
// load generator must send as many as a browser does. journal/browser-benchmark.md compares the rates.
#pragma once

#include <optional>

#include "common/time.h"

namespace braidcast {

enum class ClientProfile : std::uint8_t {
  kGeneric,  // ngtcp2's own rules, applied after every fourth packet.
  kChromium,
  kFirefox,
};

// The ACK_FREQUENCY frame of draft-iyengar-quic-delayed-ack-02, which Firefox implements.
struct AckFrequencyRequest {
  std::uint64_t sequence_number = 0;
  std::uint64_t packet_tolerance = 0;
  Duration max_delay{};
  bool ignores_order = false;
};

class ClientAckPolicy {
 public:
  explicit ClientAckPolicy(ClientProfile profile) : profile_(profile) {}

  void record_packet(TimePoint arrival_time, std::int64_t packet_number, bool is_ack_eliciting, Duration min_rtt);
  void apply_request(const AckFrequencyRequest& request);
  void record_acknowledgement();

  // When an ACK frame must be sent, even in a packet of its own.
  [[nodiscard]] TimePoint get_deadline() const { return deadline_; }
  // Whether a packet with other frames also carries an ACK frame.
  [[nodiscard]] bool should_bundle_acknowledgement(TimePoint now) const;

 private:
  ClientProfile profile_;
  std::optional<AckFrequencyRequest> request_;
  TimePoint deadline_ = kNever;
  std::uint64_t unacknowledged_count_ = 0;
  std::int64_t largest_number_ = -1;
  std::optional<std::int64_t> number_after_gap_;
};

}  // namespace braidcast

// TCP-friendly rate control, RFC 5348, evaluated at the receiver.
#pragma once

#include <array>

#include "common/units.h"

namespace braidcast {

inline constexpr DataRate kUnlimitedRate = DataRate::from_mbps(1e6);

// Added to a measured loss ratio. Smaller differences are not measurable in a minute, and the equation diverges at 0.
inline constexpr double kLossFloor = 0.005;

// Evaluates the throughput equation of RFC 5348, Section 3.1, with b = 1 and t_RTO = 4 * R. `packet_size` is s and
// `rtt` is R. `loss_event_rate` is p: loss events per packet, not the packet loss ratio. Requires 0 < p <= 1.
DataRate compute_tcp_friendly_rate(DataSize packet_size, Duration rtt, double loss_event_rate);

// The inverse of compute_tcp_friendly_rate, for the first loss interval (Section 6.3.1).
double compute_loss_event_rate(DataSize packet_size, Duration rtt, DataRate rate);

// The weighted average of the last eight loss intervals (Section 5.4), with history discounting (Section 5.5).
class LossHistory {
 public:
  void add_packets(double packet_count) { open_interval_ += packet_count; }
  // Closes the open interval.
  void add_loss_event();
  // Starts the history with one closed interval.
  void set_first_interval(double packet_count);

  [[nodiscard]] bool has_loss() const { return closed_count_ > 0; }
  // Requires has_loss().
  [[nodiscard]] double get_loss_event_rate() const;

 private:
  static constexpr int kIntervalCount = 8;

  [[nodiscard]] double get_closed_mean() const;
  [[nodiscard]] double get_discount_factor() const;

  double open_interval_ = 0;
  std::array<float, kIntervalCount> closed_intervals_{};  // Newest first.
  std::array<float, kIntervalCount> discounts_{};
  int closed_count_ = 0;
};

// One path's allowed rate under RFC 5348. The caller decides which losses count. After a loss in a data-limited
// interval it is more generous than Section 4.3: it keeps twice the halved receive rate, and at least the initial rate.
class TfrcFlow {
 public:
  // Reports a burst that was sent at `send_time`. Its losses are one loss event at most (Section 5.2).
  void add_burst(TimePoint send_time, Duration rtt, int packet_count, int received_count, bool has_counted_loss);

  [[nodiscard]] bool has_loss() const { return history_.has_loss(); }
  // Requires has_loss().
  [[nodiscard]] DataRate get_equation_rate(Duration rtt) const;
  // The equation's rate, or that of slow start before any loss, limited to twice the receive rate (Section 4.3).
  [[nodiscard]] DataRate get_allowed_rate(Duration rtt) const;
  void clear_history() { history_ = {}; }

 private:
  LossHistory history_;
  TimePoint loss_event_time_ = kDistantPast;
  TimePoint measurement_start_ = kDistantPast;
  int measured_packet_count_ = 0;
  DataRate receive_rate_;
};

}  // namespace braidcast

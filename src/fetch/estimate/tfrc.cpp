#include "fetch/estimate/tfrc.h"

#include <algorithm>
#include <cmath>

#include "protocol/part.h"

namespace braidcast {
namespace {

constexpr std::array kIntervalWeights{1.0, 1.0, 1.0, 1.0, 0.8, 0.6, 0.4, 0.2};
constexpr double kMinDiscountFactor = 0.25;

// The receive rate is measured over one round trip (Section 6.2), but over no less than this, which spans two bursts.
constexpr Duration kMinMeasurementDuration = 500ms;

}  // namespace

DataRate compute_tcp_friendly_rate(DataSize packet_size, Duration rtt, double loss_event_rate) {
  const double p = loss_event_rate;
  const double denominator = std::sqrt(2 * p / 3) + 12 * std::sqrt(3 * p / 8) * p * (1 + 32 * p * p);
  return packet_size / rtt / denominator;
}

double compute_loss_event_rate(DataSize packet_size, Duration rtt, DataRate rate) {
  double low = 1e-9;
  double high = 1;
  while (high > low * 1.01) {
    const double middle = std::sqrt(low * high);
    (compute_tcp_friendly_rate(packet_size, rtt, middle) > rate ? low : high) = middle;
  }
  return high;
}

void LossHistory::add_loss_event() {
  const double discount_factor = has_loss() ? get_discount_factor() : 1;
  for (int index = kIntervalCount - 1; index > 0; --index) {
    closed_intervals_[index] = closed_intervals_[index - 1];
    discounts_[index] = static_cast<float>(discounts_[index - 1] * discount_factor);
  }
  closed_intervals_[0] = static_cast<float>(std::max(open_interval_, 1.0));
  discounts_[0] = 1;
  closed_count_ = std::min(closed_count_ + 1, kIntervalCount);
  open_interval_ = 0;
}

void LossHistory::set_first_interval(double packet_count) {
  *this = {};
  open_interval_ = packet_count;
  add_loss_event();
}

double LossHistory::get_closed_mean() const {
  double total = 0;
  double weight = 0;
  for (int index = 0; index < closed_count_; ++index) {
    total += closed_intervals_[index] * kIntervalWeights[index] * discounts_[index];
    weight += kIntervalWeights[index] * discounts_[index];
  }
  return total / weight;
}

double LossHistory::get_discount_factor() const {
  const double threshold = 2 * get_closed_mean();
  return open_interval_ > threshold ? std::max(kMinDiscountFactor, threshold / open_interval_) : 1;
}

double LossHistory::get_loss_event_rate() const {
  const double discount_factor = get_discount_factor();
  double total = open_interval_;
  double weight = 1;
  for (int index = 0; index < closed_count_ - 1; ++index) {
    const double interval_weight = kIntervalWeights[index + 1] * discounts_[index] * discount_factor;
    total += closed_intervals_[index] * interval_weight;
    weight += interval_weight;
  }
  return 1 / std::max(total / weight, get_closed_mean());
}

void TfrcFlow::add_burst(TimePoint send_time, Duration rtt, int packet_count, int received_count,
                         bool has_counted_loss) {
  const Duration measured_duration = send_time - measurement_start_;
  if (measured_duration >= std::max(rtt, kMinMeasurementDuration)) {
    // A live stream is data-limited, so the earlier maximum is kept until a loss halves it (Section 4.3).
    receive_rate_ = std::max(receive_rate_, kMaxIpPacketSize * measured_packet_count_ / measured_duration);
    measurement_start_ = send_time;
    measured_packet_count_ = 0;
  }
  measured_packet_count_ += received_count;
  const DataRate partial_rate = kMaxIpPacketSize * measured_packet_count_ / std::max(rtt, kMinMeasurementDuration);
  receive_rate_ = std::max(receive_rate_, partial_rate);

  history_.add_packets(packet_count);
  if (!has_counted_loss || send_time - loss_event_time_ <= rtt) return;
  loss_event_time_ = send_time;
  if (history_.has_loss()) {
    history_.add_loss_event();
    receive_rate_ = std::max(receive_rate_ / 2, std::min(receive_rate_, get_equation_rate(rtt)));
  } else {
    const DataRate target_rate = std::max(receive_rate_, kMaxIpPacketSize / rtt / 2);
    history_.set_first_interval(1 / compute_loss_event_rate(kMaxIpPacketSize, rtt, target_rate));
  }
}

DataRate TfrcFlow::get_equation_rate(Duration rtt) const {
  return compute_tcp_friendly_rate(kMaxIpPacketSize, rtt, history_.get_loss_event_rate());
}

DataRate TfrcFlow::get_allowed_rate(Duration rtt) const {
  const DataRate initial_rate = DataSize{4380} / rtt;  // W_init of Section 4.2, for this packet size.
  const DataRate receive_limit = std::max(receive_rate_ * 2, initial_rate);
  return has_loss() ? std::min(get_equation_rate(rtt), receive_limit) : receive_limit;
}

}  // namespace braidcast

#include "fetch/reliable/delivery_estimator.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "protocol/messages.h"

namespace braidcast {
namespace {

constexpr Duration kRateWindow = 1500ms;
// A longer silence of all connections is an outage, which says nothing about the link's rate.
constexpr Duration kMaxSilence = 300ms;
// Four initial windows of ten packets, doubled in each round trip, deliver about this much per round trip of a segment.
constexpr DataSize kSlowStartSize{150'000};
constexpr DataRate kMaxInitialRate = DataRate::from_mbps(12);
// That initial rate has the weight of this much busy time, and of kInitialRttCount round trips.
constexpr double kInitialSeconds = 0.1;
constexpr int kInitialRttCount = 6;
constexpr DataRate kMinRate = DataRate::from_kbps(100);
constexpr int kDelayWindowJobCount = 16;
constexpr Duration kMinRetransmissionTimeout = 200ms;  // Of Linux, beyond the round trip.
constexpr int kMinStallRttCount = 3;
constexpr Duration kMaxStall = 2500ms;

}  // namespace

void DeliveryEstimator::update_rate(TimePoint now, std::uint64_t packet_count, TimePoint due_time) {
  const TimePoint start_time = std::max(std::exchange(update_time_, now), due_time);
  const auto new_count = static_cast<double>(packet_count - std::exchange(packet_count_, packet_count));
  if (due_time == kNever) return;
  const TimePoint end_time = std::min(now, std::max(packet_time_, due_time) + kMaxSilence);
  if (new_count > 0) {
    const Duration elapsed = std::min(now - std::exchange(packet_time_, now), kMaxSilence);
    const double decay = std::exp(-to_seconds(elapsed) / to_seconds(kRateWindow));
    delivered_bytes_ = delivered_bytes_ * decay + new_count * static_cast<double>(kMaxIpPacketSize.bytes);
    busy_seconds_ *= decay;
    initial_weight_ *= decay;
  }
  busy_seconds_ += to_seconds(std::max<Duration>(end_time - start_time, 0ms));
}

void DeliveryEstimator::add_job_delay(Duration delay) {
  job_count_ = std::min(job_count_ + 1, kDelayWindowJobCount);
  delay_deviation_ += (std::chrono::abs(delay - mean_delay_) - delay_deviation_) / job_count_;
  mean_delay_ += (delay - mean_delay_) / job_count_;
}

// The mean and the deviation count as in the retransmission timeout of RFC 6298.
Duration DeliveryEstimator::get_max_stall(Duration rtt) const {
  return std::min(std::max(mean_delay_ + 4 * delay_deviation_, kMinStallRttCount * rtt + kMinRetransmissionTimeout),
                  kMaxStall);
}

DataRate DeliveryEstimator::get_rate(Duration rtt) const {
  const DataRate initial_rate = std::min(kSlowStartSize / std::max<Duration>(rtt, 1ms), kMaxInitialRate);
  const double initial_seconds = (kInitialSeconds + kInitialRttCount * to_seconds(rtt)) * initial_weight_ + 1e-6;
  return std::max(kMinRate, DataRate{(delivered_bytes_ + initial_rate.bytes_per_second * initial_seconds) /
                                     (busy_seconds_ + initial_seconds)});
}

}  // namespace braidcast

#include "fetch/estimate/link_capacity_estimator.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "protocol/part.h"

namespace braidcast {
namespace {

// The estimate forgets by busy time, so that it follows a fade, and by packets, so that it follows a recovery.
constexpr double kWindowSeconds = 0.3;
constexpr double kWindowPacketCount = 100;
constexpr Duration kLifetime = 5s;
constexpr int kNoiseSampleCount = 16;
constexpr double kInitialRelativeError = 0.1;
// An outlier's duration differs from the prediction by more than this multiple of the noise, plus the timer's error.
constexpr double kMaxNoiseFactor = 3;
constexpr double kTimerErrorSeconds = 0.001;
// Jitter makes single periods fast, and senders whose bursts collide make them slow.
constexpr double kHighUnmeasuredRatio = 0.7;
constexpr double kLowUnmeasuredRatio = 0.35;
constexpr double kMinStepRatio = 1.5;

}  // namespace

std::optional<DataRate> LinkCapacityEstimator::add_period(TimePoint now, const BusyPeriod& period,
                                                          DataRate sender_cap) {
  const DataRate max_rate = sender_cap * kMeasurableCapFraction;
  const std::optional<LinkCapacity> capacity = get_capacity(now);
  const bool is_measured = kMaxIpPacketSize * period.packet_count < max_rate * period.duration;
  unmeasured_ratio_ += ((is_measured ? 0 : 1) - unmeasured_ratio_) / 4;
  is_faster_than_senders_ = unmeasured_ratio_ > (is_faster_than_senders_ ? kLowUnmeasuredRatio : kHighUnmeasuredRatio);
  if (is_faster_than_senders_ && !is_measured) sample_count_ = 0;
  // Jitter compresses some periods. Without them, the estimate would be too low.
  if (!is_measured && !(capacity && capacity->rate < max_rate / 2)) return std::nullopt;
  if (now - sample_time_ > kLifetime) sample_count_ = 0;
  sample_time_ = now;
  sample_count_ = std::min(sample_count_ + 1, kNoiseSampleCount);

  const double seconds = to_seconds(std::max(period.duration, 1us));
  const double previous_interval = busy_seconds_ / std::max(packet_count_, 1.0);
  double weight = 0;
  bool is_outlier = false;
  if (sample_count_ == 1) {
    noise_seconds_ = std::min(seconds * kInitialRelativeError, kMaxNoiseFactor * kTimerErrorSeconds);
  } else {
    const double error = seconds - previous_interval * period.packet_count;
    const double max_error = kMaxNoiseFactor * noise_seconds_ + kTimerErrorSeconds;
    noise_seconds_ += (std::min(std::abs(error), max_error) - noise_seconds_) / sample_count_;
    // A late wakeup of the viewer distorts one period. Two outliers on the same side are a new capacity.
    const double residual = error / max_error;
    const double previous_residual = std::exchange(last_residual_, residual);
    is_outlier = std::min(residual, previous_residual) > 1 || std::max(residual, previous_residual) < -1;
    if (!is_outlier) weight = std::exp(-seconds / kWindowSeconds - period.packet_count / kWindowPacketCount);
  }
  packet_count_ = packet_count_ * weight + period.packet_count;
  busy_seconds_ = busy_seconds_ * weight + std::min(seconds, kWindowSeconds);
  period_count_ = period_count_ * weight + 1;
  if (!is_outlier || sample_count_ < kNoiseSampleCount) return std::nullopt;
  const auto [shorter, longer] = std::minmax({previous_interval, busy_seconds_ / packet_count_});
  return longer > shorter * kMinStepRatio ? std::optional(kMaxIpPacketSize / 1s / longer) : std::nullopt;
}

std::optional<LinkCapacity> LinkCapacityEstimator::get_capacity(TimePoint now) const {
  if (sample_count_ < 2 || is_faster_than_senders() || now - sample_time_ > kLifetime) return std::nullopt;
  return LinkCapacity{get_last_rate(), noise_seconds_ * period_count_ / busy_seconds_};
}

DataRate LinkCapacityEstimator::get_last_rate() const {
  return sample_count_ < 2 ? DataRate{} : kMaxIpPacketSize / 1s * (packet_count_ / busy_seconds_);
}

}  // namespace braidcast

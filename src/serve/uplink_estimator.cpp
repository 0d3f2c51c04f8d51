#include "serve/uplink_estimator.h"

#include <algorithm>
#include <cmath>

namespace braidcast {
namespace {

// A shorter gap is mostly the hosts' processing time, so it lowers no estimate, and raises it only to its lower bound.
constexpr Duration kMinGap = 1ms;
// The gap is at least half of this, and the train fits a queue of a few milliseconds.
constexpr Duration kTrainDuration = 2500us;
// 250 Mbit/s. No train that a host sends at once is long enough to measure a higher rate.
constexpr DataRate kMaxRate = DataRate::from_mbps(250);
// About the margin that the pacer leaves below its limit.
constexpr double kRateTolerance = 0.025;
constexpr double kMaxSampleSpread = 0.05;

}  // namespace

bool UplinkEstimator::add_sample(DataSize size, Duration gap) {
  const DataRate proven_rate = size / std::max(gap, kMinGap);
  const bool is_too_fast = proven_rate > kMaxRate;
  train_rate_ = is_too_fast ? upload_cap_ : std::min(size / std::max(gap, Duration{1}), upload_cap_);
  std::shift_left(samples_.begin(), samples_.end(), 1);
  samples_.back() = is_too_fast ? upload_cap_ : std::min(train_rate_, std::max(proven_rate, rate_));

  const auto [min_rate, max_rate] = std::ranges::minmax(samples_);
  if (min_rate == upload_cap_ || min_rate > rate_ * (1 + kRateTolerance)) {
    rate_ = min_rate;
  } else if (gap >= kMinGap && max_rate < rate_ * (1 - kRateTolerance) &&
             max_rate < min_rate * (1 + kMaxSampleSpread)) {
    rate_ = max_rate;
  }
  return std::abs(train_rate_ / rate_ - 1) <= kRateTolerance;
}

DataSize UplinkEstimator::get_train_size() const {
  return std::clamp(train_rate_ * kTrainDuration, kMinTrainSize, kMaxTrainSize);
}

}  // namespace braidcast

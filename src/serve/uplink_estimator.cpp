#include "serve/uplink_estimator.h"

#include <algorithm>
#include <cmath>

namespace braidcast {
namespace {

// A shorter gap is mostly the hosts' processing time, so it lowers no estimate, and raises it only to its lower bound.
constexpr Duration kMinGap = 1ms;
// The link's framing makes smaller packets understate its rate, so they lower no estimate either.
constexpr DataSize kMinSampleSize{600};
// The gap is at least half of this, and the train fits a queue of a few milliseconds.
constexpr Duration kTrainDuration = 2500us;
constexpr DataSize kMaxTrainSize = kMaxIpPacketSize * 32;
constexpr DataSize kMaxConfirmingTrainSize = kMaxIpPacketSize * 4;  // Its error costs only a longer train.
// About the longest train in the shortest gap.
constexpr DataRate kMaxRate = DataRate::from_mbps(250);
// About the margin that the pacer leaves below its limit.
constexpr double kRateTolerance = 0.025;
constexpr double kMaxSampleSpread = 0.05;

}  // namespace

void UplinkEstimator::add_sample(DataSize size, Duration gap) {
  const auto limit_rate = [&](DataRate rate) { return rate > kMaxRate ? upload_cap_ : std::min(rate, upload_cap_); };
  const DataRate proven_rate = limit_rate(size / std::max(gap, kMinGap));
  train_rate_ = limit_rate(size / std::max(gap, Duration{1}));
  std::shift_right(samples_.begin(), samples_.end(), 1);
  samples_[0] = std::min(train_rate_, std::max(proven_rate, rate_));

  // Errors mostly widen a gap, so a rise needs less evidence.
  const DataRate risen_rate = std::min(samples_[0], samples_[1]);
  const auto [min_rate, max_rate] = std::ranges::minmax(samples_);
  if (risen_rate == upload_cap_ || risen_rate > rate_ * (1 + kRateTolerance)) {
    rate_ = risen_rate;
  } else if (gap >= kMinGap && size >= kMinSampleSize && max_rate < rate_ * (1 - kRateTolerance) &&
             max_rate < min_rate * (1 + kMaxSampleSpread)) {
    rate_ = max_rate;
  }
}

bool UplinkEstimator::is_confirmed() const { return std::abs(train_rate_ / rate_ - 1) <= kRateTolerance; }

DataSize UplinkEstimator::get_train_size() const {
  const DataSize size = train_rate_ * kTrainDuration;
  return is_confirmed() ? std::min(DataSize{size.bytes / 2}, kMaxConfirmingTrainSize) : std::clamp(size, kMaxIpPacketSize, kMaxTrainSize);
}

}  // namespace braidcast

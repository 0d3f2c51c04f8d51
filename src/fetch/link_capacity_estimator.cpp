#include "fetch/link_capacity_estimator.h"

#include <algorithm>
#include <utility>

namespace braidcast {
namespace {

constexpr Duration kSampleLifetime = 5s;
constexpr int kUpdateSampleCount = 8;
constexpr double kMaxQuartileRatio = 1.3;
// Intervals this close together belong to one period of saturation, and the best of them counts.
constexpr Duration kSaturationMemory = 3s;
// Per second. The queue may have been other flows', so the limit must not last.
constexpr double kSaturatedRateGrowth = 0.02;

}  // namespace

void LinkCapacityEstimator::add_sample(TimePoint now, DataRate arrival_rate) {
  if (now - sample_time_ > kSampleLifetime) *this = {};
  sample_time_ = now;
  samples_[sample_count_++ % kSampleCount] = static_cast<float>(arrival_rate.bytes_per_second);
  if (sample_count_ < 2 || (sample_count_ > kUpdateSampleCount && sample_count_ % kUpdateSampleCount != 0)) return;
  std::array sorted_samples = samples_;
  const auto count = std::min<std::int64_t>(sample_count_, kSampleCount);
  std::sort(sorted_samples.begin(), sorted_samples.begin() + count);
  // A bottleneck gives rates that agree but for timing noise, which the maximum would follow. Jitter stretches bursts
  // by random amounts, and then only the fastest says anything.
  const float upper_quartile = sorted_samples[count * 3 / 4];
  median_rate_ = DataRate{sorted_samples[(count - 1) / 2]};
  is_consistent_ = upper_quartile < sorted_samples[count / 4] * kMaxQuartileRatio;
  // The first bursts may agree by chance.
  if (count < kUpdateSampleCount) return;
  capacity_ = DataRate{is_consistent_ ? sorted_samples[count / 2] : sorted_samples[count - 1]};
}

void LinkCapacityEstimator::add_saturated_interval(TimePoint now, DataRate delivery_rate) {
  if (is_consistent_) return;
  if (now - std::exchange(saturation_time_, now) > kSaturationMemory) saturated_rate_.reset();
  saturated_rate_ = std::max(saturated_rate_.value_or(delivery_rate), delivery_rate);
}

void LinkCapacityEstimator::renew_estimate(TimePoint now) {
  if (now - sample_time_ <= kSampleLifetime) sample_time_ = now;
}

std::optional<DataRate> LinkCapacityEstimator::get_capacity(TimePoint now) const {
  if (now - sample_time_ > kSampleLifetime) return std::nullopt;
  if (!saturated_rate_) return capacity_;
  const DataRate limit = *saturated_rate_ * (1 + to_seconds(now - saturation_time_) * kSaturatedRateGrowth);
  return std::min(capacity_.value_or(limit), limit);
}

}  // namespace braidcast

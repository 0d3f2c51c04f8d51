#include "fetch/estimate/link_capacity_estimator.h"

#include <algorithm>
#include <utility>

namespace braidcast {
namespace {

constexpr Duration kSampleLifetime = 5s;
constexpr int kUpdateSampleCount = 8;
constexpr double kMaxQuartileRatio = 1.3;

}  // namespace

void LinkCapacityEstimator::add_sample(TimePoint now, DataRate arrival_rate) {
  if (now - sample_time_ > kSampleLifetime) *this = {};
  sample_time_ = now;
  samples_[sample_count_++ % kSampleCount] = static_cast<float>(arrival_rate.bytes_per_second);
  if (sample_count_ < 2 || (sample_count_ > kUpdateSampleCount && sample_count_ % kUpdateSampleCount != 0)) return;
  std::array sorted_samples = samples_;
  const auto count = std::min<std::int64_t>(sample_count_, kSampleCount);
  std::sort(sorted_samples.begin(), sorted_samples.begin() + count);
  // A bottleneck gives rates that agree but for timing noise. Jitter stretches most bursts, and compresses a few.
  const float upper_quartile = sorted_samples[count * 3 / 4];
  median_rate_ = DataRate{sorted_samples[(count - 1) / 2]};
  is_consistent_ = upper_quartile < sorted_samples[count / 4] * kMaxQuartileRatio;
  // The first bursts may agree by chance.
  if (count < kUpdateSampleCount) return;
  capacity_ = DataRate{is_consistent_ ? sorted_samples[count / 2] : upper_quartile};
}

void LinkCapacityEstimator::restart_estimate(TimePoint now, DataRate capacity) {
  *this = {};
  while (!capacity_) add_sample(now, capacity);
}

void LinkCapacityEstimator::renew_estimate(TimePoint now) {
  if (now - sample_time_ <= kSampleLifetime) sample_time_ = now;
}

std::optional<DataRate> LinkCapacityEstimator::get_capacity(TimePoint now) const {
  return now - sample_time_ > kSampleLifetime ? std::nullopt : capacity_;
}

}  // namespace braidcast

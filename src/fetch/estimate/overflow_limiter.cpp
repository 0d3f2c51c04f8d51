#include "fetch/estimate/overflow_limiter.h"

#include <algorithm>
#include <utility>

#include "fetch/estimate/link_capacity_estimator.h"

namespace braidcast {
namespace {

constexpr double kMinOverflowLoss = 0.1;
// Loss this high for this many intervals is an overload whatever its pattern, because no repair could make up for it.
constexpr double kSevereLoss = 0.35;
constexpr int kSevereIntervalCount = 3;
constexpr Duration kMinRiseDuration = 6s;
constexpr Duration kMaxRiseDuration = 120s;

}  // namespace

bool OverflowLimiter::add_interval(TimePoint now, const Interval& interval) {
  const Interval previous = std::exchange(previous_interval_, interval);
  severe_interval_count_ = interval.excess_loss > kSevereLoss ? severe_interval_count_ + 1 : 0;
  const bool is_overloaded = interval.is_overflowing && previous.excess_loss > kMinOverflowLoss &&
                             interval.excess_loss > (interval.is_contended ? kSevereLoss : kMinOverflowLoss);
  if (!is_overloaded && severe_interval_count_ < kSevereIntervalCount) return false;
  rise_duration_ = compute_age(now) < 2 ? std::min(rise_duration_ * 4, kMaxRiseDuration) : kMinRiseDuration;
  overflow_rate_ = (previous.delivery_rate + interval.delivery_rate) / 2 * kLinkUtilization;
  overflow_time_ = now;
  previous_interval_.excess_loss = 0;
  severe_interval_count_ = 0;
  return true;
}

DataRate OverflowLimiter::get_rate(TimePoint now, DataRate stream_rate) const {
  const double age = compute_age(now);
  return age < 2 ? overflow_rate_ + stream_rate * (age * age) : kUnlimitedRate;
}

bool OverflowLimiter::has_recent_limit(TimePoint now) const {
  return now - overflow_time_ < std::max<Duration>(rise_duration_ / 5, 2s);
}

double OverflowLimiter::compute_age(TimePoint now) const {
  return to_seconds(now - overflow_time_) / to_seconds(rise_duration_);
}

}  // namespace braidcast

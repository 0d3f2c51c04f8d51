#include "fetch/clock_estimator.h"

#include <algorithm>

namespace braidcast {
namespace {

constexpr int kInverseMaxDrift = 2000;          // 500 ppm, the most that NTP slews a clock.
constexpr Duration kMaxHonestError = 600ms;     // Of the seeders' clocks.
constexpr Duration kMaxNewBoundExcess = 100ms;  // Half of the shortest release guard.
constexpr std::size_t kMaxBoundCount = 32;
constexpr std::ptrdiff_t kMaxEpochCountPerSource = 3;
// A former sender's bound only loosens, so it is ignored once the others are this much newer.
constexpr Duration kBoundLifetime = 10s;
// Each present sender is read at least this often. An older bound yields to newer ones that contradict it.
constexpr Duration kMaxReadingInterval = 2500ms;
// After a step of the publisher's clock, all seeders serve the new time within this.
constexpr Duration kMaxContradictionDuration = 3s;
// For this long, the bounds of former senders are preferred to those of a present outlier.
constexpr Duration kOutlierExclusionDuration = 60s;

}  // namespace

bool is_plausible_reading(const ClockReading& reading) {
  // No real reading is this large; the limit keeps the arithmetic on a false one from overflowing.
  constexpr StreamTime kMaxReading{Duration{std::int64_t{1} << 55}};
  return reading.epoch != 0 && reading.time >= StreamTime{} && reading.time <= kMaxReading;
}

bool ClockEstimator::Interval::contradicts_interval(const Interval& other) const {
  return std::max(lower - other.upper, other.lower - upper) > kMaxHonestError;
}

ClockEstimator::Interval ClockEstimator::Bound::get_aged_interval(TimePoint now) const {
  const Duration drift = (now - update_time + Duration{kInverseMaxDrift - 1}) / kInverseMaxDrift;
  return {interval.lower - drift, interval.upper + drift};
}

void ClockEstimator::add_reading(TimePoint now, const Endpoint& source, const ClockReading& reading,
                                 TimePoint send_time, Duration hold_time, ProcessId process_id) {
  if (!is_plausible_reading(reading)) return;
  std::erase_if(bounds_, [&](const Bound& bound) {
    return process_id != 0 && bound.process_id == process_id && bound.source != source;
  });
  const Duration lower = reading.time.time_since_epoch() - now.time_since_epoch();
  // The round trip is negative if the node's clock stood still during the exchange.
  const Duration rtt = std::max<Duration>(now - send_time - hold_time, 0s);
  Bound* bound = store_bound({source,
                              process_id,
                              reading.epoch,
                              {lower, lower + rtt + hold_time / kInverseMaxDrift},
                              now,
                              kNever,
                              is_outlier(source)});
  if (bound != nullptr) return classify_bound(now, *bound);
  confirmation_time_ = now;
}

ClockEstimator::Bound* ClockEstimator::store_bound(const Bound& new_bound) {
  const Interval& interval = new_bound.interval;
  const TimePoint now = new_bound.update_time;
  for (Bound& bound : bounds_) {
    if (bound.epoch != new_bound.epoch || bound.source != new_bound.source) continue;
    const Duration aged_upper = bound.get_aged_interval(now).upper;
    // An old bound below `interval` is contradicted: the node's clock stood still, as in a frozen virtual machine.
    bound.interval = {interval.lower,
                      aged_upper >= interval.lower ? std::min(aged_upper, interval.upper) : interval.upper};
    bound.update_time = now;
    return &bound;
  }
  // After a stall of the pool, several new senders answer Hellos that have waited. Their bounds agree with the
  // estimate, but would move it by that wait, past the deadline of a complete segment.
  if (const Intervals intervals = list_intervals(now, new_bound.epoch); intervals.size() >= 3) {
    const Duration offset = compute_median(intervals).upper;
    if (offset >= interval.lower && interval.upper > offset + kMaxNewBoundExcess) return nullptr;
  }
  // A source that invents epochs displaces only its own bounds.
  const bool is_source_full = std::ranges::count(bounds_, new_bound.source, &Bound::source) >= kMaxEpochCountPerSource;
  if (!is_source_full && bounds_.size() < kMaxBoundCount) return &bounds_.emplace_back(new_bound);
  return &(*std::ranges::min_element(bounds_, {}, [&](const Bound& bound) {
    return is_source_full && bound.source != new_bound.source ? kNever : bound.update_time;
  }) = new_bound);
}

void ClockEstimator::classify_bound(TimePoint now, Bound& bound) {
  if (!bound.interval.contradicts_interval(compute_median(list_intervals(now, bound.epoch)))) {
    confirmation_time_ = now;
    bound.contradiction_time = kNever;
    // Alone in its epoch, a source always agrees with the estimate.
    if (!bound.is_outlier || std::ranges::count(bounds_, bound.epoch, &Bound::epoch) == 1) return;
    for (Bound& other : bounds_) other.is_outlier &= other.source != bound.source;
    return;
  }
  bound.contradiction_time = std::min(bound.contradiction_time, now);
  int opposing_count = 0;
  int agreeing_count = 0;
  for (const Bound& other : bounds_) {
    if (other.epoch != bound.epoch || other.is_outlier ||
        other.update_time - bound.contradiction_time < kMaxContradictionDuration)
      continue;
    ++(bound.interval.contradicts_interval(other.get_aged_interval(now)) ? opposing_count : agreeing_count);
  }
  bound.is_outlier |= opposing_count > agreeing_count;
}

ClockEstimator::Intervals ClockEstimator::list_intervals(TimePoint now, SegmentNumber epoch) const {
  const auto get_effective_time = [](const Bound& bound) {
    return bound.update_time - (bound.is_outlier ? kOutlierExclusionDuration : 0s);
  };
  TimePoint newest_time = kDistantPast;
  for (const Bound& bound : bounds_) {
    if (bound.epoch == epoch) newest_time = std::max(newest_time, get_effective_time(bound));
  }
  Intervals intervals;
  Intervals old_intervals;
  for (const Bound& bound : bounds_) {
    const Duration age = newest_time - get_effective_time(bound);
    if (bound.epoch == epoch && age < kBoundLifetime)
      (age < kMaxReadingInterval ? intervals : old_intervals).push_back(bound.get_aged_interval(now));
  }
  const std::ptrdiff_t recent_count = std::ssize(intervals);
  for (const Interval& old_interval : old_intervals) {
    const auto count = std::count_if(intervals.begin(), intervals.begin() + recent_count,
                                     [&](const Interval& each) { return each.contradicts_interval(old_interval); });
    if (count < 2 || 2 * count <= recent_count) intervals.push_back(old_interval);
  }
  return intervals;
}

ClockEstimator::Interval ClockEstimator::compute_median(Intervals intervals) {
  const auto select_median = [&](Duration Interval::*end) {
    std::ranges::sort(intervals, {}, end);
    return intervals[intervals.size() / 2].*end;
  };
  return {select_median(&Interval::lower), select_median(&Interval::upper)};
}

std::optional<Duration> ClockEstimator::get_offset(TimePoint now, SegmentNumber epoch) const {
  const Intervals intervals = list_intervals(now, epoch);
  return intervals.empty() ? std::nullopt : std::optional(compute_median(intervals).upper);
}

Duration ClockEstimator::estimate_offset_error(TimePoint now, SegmentNumber epoch) const {
  const Intervals intervals = list_intervals(now, epoch);
  if (intervals.empty()) return {};
  const Interval median = compute_median(intervals);
  return (median.upper - median.lower) / 2;
}

bool ClockEstimator::is_contradicted(const Endpoint& source, SegmentNumber epoch) const {
  return std::ranges::any_of(bounds_, [&](const Bound& bound) {
    return bound.contradiction_time != kNever && bound.epoch == epoch && bound.source == source;
  });
}

bool ClockEstimator::is_outlier(const Endpoint& source) const {
  return std::ranges::any_of(bounds_, [&](const Bound& bound) { return bound.is_outlier && bound.source == source; });
}

std::optional<Duration> ClockEstimator::get_min_offset(TimePoint now, SegmentNumber epoch) const {
  const Intervals intervals = list_intervals(now, epoch);
  return intervals.empty() ? std::nullopt : std::optional(std::ranges::min(intervals, {}, &Interval::upper).upper);
}

}  // namespace braidcast

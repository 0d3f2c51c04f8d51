#include "fetch/clock_estimator.h"

#include <algorithm>

namespace braidcast {
namespace {

constexpr int kInverseMaxDrift = 2000;          // 500 ppm, the most that NTP slews a clock.
constexpr Duration kMaxHonestError = 600ms;     // The other senders' path delays, and the seeders' own errors.
constexpr Duration kMaxNewBoundExcess = 100ms;  // Half of the shortest release guard.
constexpr std::size_t kMaxBoundCount = 32;
constexpr std::ptrdiff_t kMaxEpochCountPerSource = 3;
// A former sender's bound only loosens, so it is ignored once the others are this much newer.
constexpr Duration kBoundLifetime = 10s;

}  // namespace

bool is_plausible_reading(const ClockReading& reading) {
  // No real reading is this large; the limit keeps the arithmetic on a false one from overflowing.
  constexpr StreamTime kMaxReading{Duration{std::int64_t{1} << 55}};
  return reading.epoch != 0 && reading.time >= StreamTime{} && reading.time <= kMaxReading;
}

Duration ClockEstimator::Bound::get_aged_offset(TimePoint now) const {
  return offset + (now - update_time + Duration{kInverseMaxDrift - 1}) / kInverseMaxDrift;
}

void ClockEstimator::add_reading(TimePoint now, const Endpoint& source, const ClockReading& reading,
                                 TimePoint send_time, Duration hold_time) {
  if (!is_plausible_reading(reading)) return;
  const Duration lower_bound = reading.time.time_since_epoch() - now.time_since_epoch();
  const Duration upper_bound = lower_bound + (now - send_time - hold_time) + hold_time / kInverseMaxDrift;
  const Bound new_bound{source, reading.epoch, upper_bound, now};

  for (Bound& bound : bounds_) {
    if (bound.epoch != reading.epoch || bound.source != source) continue;
    const Duration aged_offset = bound.get_aged_offset(now);
    bound = new_bound;
    // An old bound below `lower_bound` is contradicted: the node's clock stood still, as in a frozen virtual machine.
    if (aged_offset >= lower_bound) bound.offset = std::min(aged_offset, upper_bound);
    return;
  }
  // After a stall of the pool, several new senders answer Hellos that have waited. Their bounds agree with the
  // estimate, but would move it by that wait, past the deadline of a complete segment.
  if (const Offsets offsets = list_sorted_offsets(now, reading.epoch); offsets.size() >= 3) {
    const Duration offset = offsets[offsets.size() / 2];
    if (offset >= lower_bound && upper_bound > offset + kMaxNewBoundExcess) return;
  }
  // A source that invents epochs displaces only its own bounds.
  const bool is_source_full = std::ranges::count(bounds_, source, &Bound::source) >= kMaxEpochCountPerSource;
  if (!is_source_full && bounds_.size() < kMaxBoundCount) {
    bounds_.push_back(new_bound);
    return;
  }
  *std::ranges::min_element(bounds_, {}, [&](const Bound& bound) {
    return is_source_full && bound.source != source ? kNever : bound.update_time;
  }) = new_bound;
}

ClockEstimator::Offsets ClockEstimator::list_sorted_offsets(TimePoint now, SegmentNumber epoch) const {
  TimePoint newest_time = kDistantPast;
  for (const Bound& bound : bounds_) {
    if (bound.epoch == epoch) newest_time = std::max(newest_time, bound.update_time);
  }
  Offsets offsets;
  for (const Bound& bound : bounds_) {
    if (bound.epoch == epoch && newest_time - bound.update_time < kBoundLifetime) {
      offsets.push_back(bound.get_aged_offset(now));
    }
  }
  std::ranges::sort(offsets);
  return offsets;
}

std::optional<Duration> ClockEstimator::get_offset(TimePoint now, SegmentNumber epoch) const {
  const Offsets offsets = list_sorted_offsets(now, epoch);
  if (offsets.empty()) return std::nullopt;
  return offsets[offsets.size() / 2];
}

bool ClockEstimator::is_outlier(TimePoint now, const Endpoint& source, SegmentNumber epoch, Duration rtt) const {
  const auto bound =
      std::ranges::find_if(bounds_, [&](const Bound& other) { return other.epoch == epoch && other.source == source; });
  const Offsets offsets = list_sorted_offsets(now, epoch);
  if (bound == bounds_.end() || offsets.size() < 3) return false;
  return std::chrono::abs(bound->get_aged_offset(now) - offsets[offsets.size() / 2]) > rtt + kMaxHonestError;
}

}  // namespace braidcast

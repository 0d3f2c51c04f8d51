#include "fetch/estimate/base_delay.h"

#include <algorithm>
#include <utility>

namespace braidcast {
namespace {

constexpr int kInverseRise = 3000;       // The base delay may always rise at this rate, which exceeds clock drift.
constexpr int kSettledSampleCount = 50;  // By then the base delay is within about 1 ms of a jittery link's minimum.
constexpr Duration kMaxUnconfirmedFall = 5ms;
constexpr Duration kFallConfirmationDuration = 1s;

}  // namespace

Duration BaseDelay::add_sample(TimePoint now, std::uint32_t delay_us) {
  std::uint32_t base_delay_us = delay_us;
  if (delay_us_) base_delay_us = *delay_us_ + (now - update_time_).count() / kInverseRise;
  const Duration difference{static_cast<std::int32_t>(delay_us - base_delay_us)};
  // A late packet of an earlier job can pass for the first of a burst. A queue that has drained shows more than once.
  if (++sample_count_ > kSettledSampleCount && difference < -kMaxUnconfirmedFall &&
      now - std::exchange(fall_time_, now) > kFallConfirmationDuration) {
    return 0us;
  }
  const Duration excess = std::max(difference, 0us);
  delay_us_ = delay_us - excess.count();
  update_time_ = now;
  const Duration variation = window_.sample_count > 0 ? std::chrono::abs(excess - window_.last_excess) : 0us;
  window_ = {std::min(window_.start_time, now),
             window_.sample_count + 1,
             std::min(window_.min_excess, excess),
             window_.total_excess + excess,
             excess,
             window_.total_variation + variation};
  return excess;
}

Duration BaseDelay::compute_excess(std::uint32_t delay_us) const {
  if (!delay_us_) return 0us;
  return std::max(Duration{static_cast<std::int32_t>(delay_us - *delay_us_)}, 0us);
}

void BaseDelay::restart_window(Duration increase) {
  if (delay_us_) *delay_us_ += increase.count();
  if (increase > 0us) sample_count_ = 0;
  window_ = {};
}

}  // namespace braidcast

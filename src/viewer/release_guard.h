#pragma once

#include <algorithm>

#include "common/time.h"

namespace braidcast {

// How long before its deadline a complete segment is released, so that a late timer does not cost it. It follows the
// scheduling delay that this viewer has observed. See journal/release-guard.md.
class ReleaseGuard {
 public:
  static constexpr Duration kMinDuration = 200ms;

  // For a segment that continues the played media and that no other copy can replace. It neither sets the player's
  // clock nor gains by waiting, so its guard also covers a delay that no earlier one has announced.
  static Duration compute_settled_duration(Duration live_delay) { return std::min<Duration>(live_delay / 5, 800ms); }

  explicit ReleaseGuard(Duration live_delay) : live_delay_(live_delay) {}

  // `delay` is how late a timeout ran.
  void record_delay(TimePoint now, Duration delay) {
    const Duration decayed = duration_ - (now - update_time_) / kDecayDivisor;
    // One stall may be an exception. Another one while the guard is still at that limit shows a host that repeats them.
    const Duration first_limit = std::max(kMinDuration, live_delay_ / 4);
    const bool is_repeated = decayed > std::max(kMinDuration, first_limit - kRepetitionWindow / kDecayDivisor);
    duration_ = std::clamp(std::max(decayed, kMinDuration + kDelayFactor * delay), kMinDuration,
                           is_repeated ? std::max(first_limit, live_delay_ / 2) : first_limit);
    update_time_ = now;
  }

  [[nodiscard]] Duration get_duration() const { return duration_; }

 private:
  // A timeout sees only the rest of a stall, and the next stall may be longer.
  static constexpr int kDelayFactor = 3;
  // The guard shrinks by 2 ms a second, which no player notices.
  static constexpr int kDecayDivisor = 500;
  static constexpr Duration kRepetitionWindow = 10s;

  Duration live_delay_;
  Duration duration_ = kMinDuration;
  TimePoint update_time_ = kDistantPast;
};

}  // namespace braidcast

#pragma once

#include <algorithm>
#include <utility>

#include "viewer/release_guard.h"

namespace braidcast {

// How long before their deadlines a paced player gets its segments after a switch. The first segment sets the player's
// clock, so the later ones keep its lead. One that misses it stalls the player, which uses up that much of the lead.
// The stalls therefore add up to less than the wait for the first deadline would have been.
class StartLead {
 public:
  StartLead() = default;
  explicit StartLead(Duration max_duration) : duration_(max_duration) {}

  [[nodiscard]] bool is_active() const { return duration_ > ReleaseGuard::kMinDuration; }
  [[nodiscard]] TimePoint compute_release_time(TimePoint deadline) const { return deadline - duration_; }

  void limit_duration(Duration max_duration) { duration_ = std::min(duration_, max_duration); }
  void record_release(TimePoint now, TimePoint deadline) {
    const Duration player_buffer = std::exchange(has_released_, true) ? ReleaseGuard::kMinDuration : 0ms;
    limit_duration(deadline - now + player_buffer);
  }

 private:
  Duration duration_{};
  bool has_released_ = false;
};

}  // namespace braidcast

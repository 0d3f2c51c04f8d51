#pragma once

#include <algorithm>
#include <utility>

#include "viewer/release_guard.h"

namespace braidcast {

// How long before their deadlines a paced player gets its segments after a join or a switch. The first segment sets the
// player's clock, so the later ones keep its lead. One that misses it stalls the player, which uses up that much of the
// lead. The stalls therefore add up to less than the wait for the first deadline would have been.
class StartLead {
 public:
  StartLead() = default;
  explicit StartLead(Duration max_duration) : duration_(max_duration) {}
  // For a viewer that has joined at `join_time`. It takes only the lead that it needs to start within two seconds.
  static StartLead make_join_lead(TimePoint join_time, Duration live_delay) {
    StartLead lead(live_delay / 4 + ReleaseGuard::kMinDuration);
    lead.earliest_time_ = join_time + kMaxJoinWait;
    return lead;
  }

  [[nodiscard]] bool is_active() const { return duration_ > ReleaseGuard::kMinDuration; }
  [[nodiscard]] TimePoint compute_release_time(TimePoint deadline) const {
    return std::max(deadline - duration_, earliest_time_);
  }
  [[nodiscard]] bool is_for_join() const { return earliest_time_ != kDistantPast; }
  // A viewer that needs longer for its first keyframe has a poor link or a busy pool, and keeps its whole live delay.
  [[nodiscard]] bool has_expired(TimePoint now) const {
    return is_for_join() && now > earliest_time_ + ReleaseGuard::kMinDuration;
  }
  // With this release guard, a segment that is held until it is due does not stall the player.
  [[nodiscard]] Duration get_min_guard() const {
    return is_for_join() && has_released_ ? duration_ - ReleaseGuard::kMinDuration : 0ms;
  }

  void limit_duration(Duration max_duration) { duration_ = std::min(duration_, max_duration); }
  void record_release(TimePoint now, TimePoint deadline) {
    const Duration player_buffer = std::exchange(has_released_, true) ? ReleaseGuard::kMinDuration : 0ms;
    limit_duration(deadline - now + player_buffer);
  }

 private:
  static constexpr Duration kMaxJoinWait = 1900ms;

  TimePoint earliest_time_ = kDistantPast;
  Duration duration_{};
  bool has_released_ = false;
};

}  // namespace braidcast

#pragma once

#include <algorithm>
#include <utility>

#include "common/time.h"

namespace braidcast {

// Measures how long a client waits for its own host's CPU, by the delay of its timeouts.
class HostDelayMonitor {
 public:
  // Adds time during which the next timeout was due.
  void add_delay(Duration delay) { pending_delay_ += std::max<Duration>(delay, 0ms); }
  // Records that this timeout runs at `now`.
  void record_timeout(TimePoint now) {
    previous_delay_ = std::exchange(last_delay_, std::exchange(pending_delay_, {}));
    if (!is_saturated()) return;
    const Duration decay = (now - last_delay_ - std::exchange(saturation_time_, now)) / kDecayDivisor;
    shortage_duration_ =
        std::min(std::max<Duration>(shortage_duration_ - decay, 0ms) + last_delay_, kMaxShortageDuration);
  }

  [[nodiscard]] bool is_late() const { return last_delay_ > kMaxPollDelay; }
  // One late timeout is a pause. A host with spare CPU time catches up, and runs the next one on time.
  [[nodiscard]] bool is_saturated() const { return is_late() && previous_delay_ > kMaxPollDelay; }
  // 0 unless is_saturated.
  [[nodiscard]] Duration get_delay() const { return is_saturated() ? (last_delay_ + previous_delay_) / 2 : 0ms; }
  // When is_saturated last held, or kDistantPast.
  [[nodiscard]] TimePoint get_saturation_time() const { return saturation_time_; }
  // The sum of the delays of a saturated host, as of get_saturation_time. It decays between saturations.
  [[nodiscard]] Duration get_shortage_duration() const { return shortage_duration_; }

 private:
  static constexpr Duration kMaxPollDelay = 40ms;  // Twice the longest poll interval of a driver.
  static constexpr Duration kMaxShortageDuration = 8s;
  static constexpr int kDecayDivisor = 4;

  Duration pending_delay_{};
  Duration last_delay_{};
  Duration previous_delay_{};
  Duration shortage_duration_{};
  TimePoint saturation_time_ = kDistantPast;
};

}  // namespace braidcast

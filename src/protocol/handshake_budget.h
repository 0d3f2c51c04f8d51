// A serving thread computes TLS handshakes in the CPU time that its bursts leave. See journal/handshake-priority.md.
#pragma once

#include <algorithm>

#include "common/time.h"

namespace braidcast {

// Divides one thread's running time between bursts and the handshakes of all transports.
class HandshakeBudget {
 public:
  // Call it once in each iteration of the loop. It calls `run_handshake` until that returns false, or handshakes have
  // had their `share` of the running time, or with a share of 1 until a time slice ends. Returns whether
  // `run_handshake` has returned false.
  bool run_handshakes(double share, auto read_running_time, auto run_handshake) {
    const Duration start_time = read_running_time();
    const Duration other_duration = start_time - end_time_;
    // The time in which no handshake waited repays a debt, but earns no more than a slice.
    const Duration max_credit = is_idle_ ? kTimeSlice : kMaxCredit;
    credit_ =
        share < 1 ? std::min(credit_ + scale_duration(other_duration, share / (1 - share)), max_credit) : kTimeSlice;
    Duration duration{};
    is_idle_ = false;
    while (duration <= credit_ && !(is_idle_ = !run_handshake())) duration = read_running_time() - start_time;
    credit_ = std::min<Duration>(credit_ - duration, 0ms);
    total_time_ += duration;
    end_time_ = start_time + duration;
    return is_idle_;
  }

  [[nodiscard]] Duration get_total_time() const { return total_time_; }

 private:
  static constexpr Duration kTimeSlice = 2ms;
  static constexpr Duration kMaxCredit = 100ms;  // Bounds the time in which the thread reads no socket.

  Duration credit_{};    // Negative while the last handshake has exceeded the share.
  Duration end_time_{};  // The running time after the last call.
  bool is_idle_ = true;  // Whether that call left no handshake that could run.
  Duration total_time_{};
};

}  // namespace braidcast

// A serving thread computes TLS handshakes in the CPU time that its bursts leave. See journal/handshake-priority.md.
#pragma once

#include "common/time.h"

namespace braidcast {

// Divides one thread's running time between bursts and the handshakes of all transports.
class HandshakeBudget {
 public:
  // Call it once in each iteration of the loop. It calls `run_handshake` until that returns false or a time slice ends,
  // unless it is the turn of a backlog of bursts. Returns whether `run_handshake` has returned false.
  bool run_handshakes(bool has_burst_backlog, auto read_running_time, auto run_handshake) {
    const Duration start_time = read_running_time();
    if (has_burst_backlog && start_time < resume_time_) return false;
    Duration duration{};
    while (duration < kTimeSlice && run_handshake()) duration = read_running_time() - start_time;
    if (duration > Duration{}) resume_time_ = start_time + duration * kMinShareDivisor;
    total_time_ += duration;
    return duration < kTimeSlice;
  }

  [[nodiscard]] Duration get_total_time() const { return total_time_; }

 private:
  static constexpr Duration kTimeSlice = 2ms;
  // A backlog may last, and a viewer that has lost its senders must still get a session before its browser gives up.
  static constexpr int kMinShareDivisor = 4;

  Duration resume_time_{};  // The running time from which handshakes precede a backlog.
  Duration total_time_{};
};

}  // namespace braidcast

#include "runtime/loop/clock.h"

#include <ctime>

namespace braidcast {
namespace {

Duration read_system_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec / 1000};
}

}  // namespace

TimePoint read_clock() { return TimePoint{read_system_clock(CLOCK_BOOTTIME)}; }

Duration read_unix_time() { return read_system_clock(CLOCK_REALTIME); }

Duration read_thread_cpu_time() { return read_system_clock(CLOCK_THREAD_CPUTIME_ID); }

Duration read_unix_time_offset() {
  while (true) {  // A pause between the readings must not look like a step of the wall clock.
    const TimePoint time = read_clock();
    const Duration unix_time = read_unix_time();
    if (read_clock() - time < 10ms) return unix_time - time.time_since_epoch();
  }
}

}  // namespace braidcast

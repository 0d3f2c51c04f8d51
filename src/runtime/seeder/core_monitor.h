// Measures the load that all processes put on the cores that this one may use.
#pragma once

#include <sched.h>

#include <istream>
#include <optional>

#include "common/time.h"

namespace braidcast {

// Returns ThreadTimes::run_queue_delay for the calling thread.
std::optional<Duration> read_run_queue_delay();
// The same for `statistics` in the format of /proc/thread-self/schedstat.
std::optional<Duration> parse_run_queue_delay(std::istream& statistics);

class CoreMonitor {
 public:
  // Returns ThreadTimes::all_cores_busy, which does not grow while /proc/stat is unreadable.
  Duration read_busy_time(TimePoint now);
  // The same for `statistics` in the format of /proc/stat, and the given `cores`.
  Duration update_busy_time(TimePoint now, std::istream& statistics, const cpu_set_t& cores);

 private:
  struct Reading {
    TimePoint time;
    int core_count = 0;
    Duration spare_time{};  // The sum over those cores.
  };

  Reading reading_;
  Duration busy_time_{};
};

}  // namespace braidcast

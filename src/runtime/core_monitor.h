// Measures the load that all processes put on the cores that this one may use.
#pragma once

#include <sched.h>

#include <istream>

#include "common/time.h"

namespace braidcast {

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

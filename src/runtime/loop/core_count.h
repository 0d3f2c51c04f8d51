#pragma once

#include <sched.h>

#include <algorithm>
#include <cmath>

#include "common/units.h"

namespace braidcast {

// Unlike std::thread::hardware_concurrency, honors the CPU affinity of the process.
inline int count_usable_cores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : 1;
}

// One thread for each 4 Gbit/s, which a core carries on lossy links even without segmentation offload.
inline int choose_serving_thread_count(DataRate upload_cap, int core_count) {
  return std::clamp(static_cast<int>(std::ceil(upload_cap / DataRate::from_mbps(4000))), 1, core_count);
}

}  // namespace braidcast

#include "runtime/seeder/core_monitor.h"

#include <absl/strings/numbers.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <fstream>
#include <limits>
#include <string>
#include <utility>

namespace braidcast {

std::optional<Duration> read_run_queue_delay() {
  std::ifstream statistics("/proc/thread-self/schedstat");
  return parse_run_queue_delay(statistics);
}

std::optional<Duration> parse_run_queue_delay(std::istream& statistics) {
  std::int64_t running_ns = 0;
  std::int64_t delay_ns = 0;
  if (!(statistics >> running_ns >> delay_ns)) return std::nullopt;
  return std::chrono::duration_cast<Duration>(std::chrono::nanoseconds(delay_ns));
}

Duration CoreMonitor::read_busy_time(TimePoint now) {
  cpu_set_t cores;
  if (sched_getaffinity(0, sizeof cores, &cores) != 0) return busy_time_;
  std::ifstream statistics("/proc/stat");
  return update_busy_time(now, statistics, cores);
}

Duration CoreMonitor::update_busy_time(TimePoint now, std::istream& statistics, const cpu_set_t& cores) {
  Reading reading{now};
  std::string label;
  for (double user = 0, nice = 0, system = 0, idle = 0, io_wait = 0;
       statistics >> label >> user >> nice >> system >> idle >> io_wait && label.starts_with("cpu");
       statistics.ignore(std::numeric_limits<std::streamsize>::max(), '\n')) {
    std::size_t core_index = 0;
    if (!absl::SimpleAtoi(label.substr(3), &core_index) || !CPU_ISSET(core_index, &cores)) continue;
    ++reading.core_count;
    // A process with a positive nice value yields its core.
    reading.spare_time += from_seconds((nice + idle + io_wait) / static_cast<double>(sysconf(_SC_CLK_TCK)));
  }
  const Reading previous = std::exchange(reading_, reading);
  if (reading.core_count == 0 || reading.core_count != previous.core_count || now <= previous.time) return busy_time_;
  const Duration interval = now - previous.time;
  const double utilization =
      1 - to_seconds(reading.spare_time - previous.spare_time) / to_seconds(interval * reading.core_count);
  // Sakasegawa's approximation of the probability that all servers of a queue are busy. For one, it is `utilization`.
  const double exponent = std::sqrt(2.0 * (reading.core_count + 1)) - 1;
  return busy_time_ += scale_duration(interval, std::pow(std::clamp(utilization, 0.0, 1.0), exponent));
}

}  // namespace braidcast

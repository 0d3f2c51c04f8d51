#include "runtime/seeder/core_monitor.h"

#include <fmt/core.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <sstream>

namespace braidcast {
namespace {

// Over 1 s in which core 0 is 80% busy, core 1 is idle, and core 2 runs only a process with a positive nice value.
double measure_busy_fraction(std::initializer_list<std::size_t> core_indexes) {
  cpu_set_t cores;
  CPU_ZERO(&cores);
  for (const std::size_t index : core_indexes) CPU_SET(index, &cores);
  CoreMonitor monitor;
  Duration busy_time{};
  for (const int second : {1, 2}) {
    std::istringstream statistics(fmt::format(
        "cpu  9 9 9 9 9 0 0\ncpu0 {0} 0 {0} {1} {1} 0 0\ncpu1 0 0 0 {2} 0 0 0\ncpu2 0 {2} 0 0 0 0 0\nintr 1 2 3 4 5\n",
        40 * second, 10 * second, 100 * second));
    busy_time = monitor.update_busy_time(TimePoint{second * 1s}, statistics, cores);
  }
  return to_seconds(busy_time);
}

TEST(CoreMonitorTest, OneCoreReportsItsUtilization) { EXPECT_NEAR(measure_busy_fraction({0}), 0.8, 1e-3); }

TEST(CoreMonitorTest, TwoCoresAreBothBusyLessOftenThanTheirMeanUtilization) {
  EXPECT_NEAR(measure_busy_fraction({0, 1}), 0.26, 0.01);
}

TEST(CoreMonitorTest, ProcessWithAPositiveNiceValueIsNoLoad) { EXPECT_EQ(measure_busy_fraction({2}), 0); }

// Expected failure: /proc/stat has one column for the system time of all processes. These ticks were measured with
// seeders at 43% of the core, and a process at nice 19 that took 26 ticks in user mode and 19 in system calls.
TEST(CoreMonitorTest, KnownIssueSystemTimeOfAProcessWithAPositiveNiceValueIsLoad) {
  cpu_set_t cores;
  CPU_ZERO(&cores);
  CPU_SET(0, &cores);
  CoreMonitor monitor;
  std::istringstream first_statistics("cpu0 0 0 0 0 0 0 0\n");
  std::istringstream second_statistics("cpu0 3 26 57 12 0 0 2\n");
  monitor.update_busy_time(TimePoint{1s}, first_statistics, cores);
  const double busy_fraction = to_seconds(monitor.update_busy_time(TimePoint{2s}, second_statistics, cores));
  EXPECT_LT(busy_fraction, 0.63);
  EXPECT_NONFATAL_FAILURE(EXPECT_NEAR(busy_fraction, 0.43, 0.05), "busy_fraction");
}

TEST(CoreMonitorTest, UnlistedCoreIsNoLoad) { EXPECT_EQ(measure_busy_fraction({3}), 0); }

TEST(CoreMonitorTest, RunQueueDelayIsTheSecondFieldOfSchedstat) {
  std::istringstream statistics("211165000 107620000 2\n");
  EXPECT_EQ(parse_run_queue_delay(statistics), 107620us);
  std::istringstream empty_statistics;
  EXPECT_FALSE(parse_run_queue_delay(empty_statistics));
}

}  // namespace
}  // namespace braidcast

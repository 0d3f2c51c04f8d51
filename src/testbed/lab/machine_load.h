#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "common/time.h"

namespace braidcast {

// The recent share of time in which all cores were busy. It falls slowly, because other tenants' load recurs.
class MachineLoad {
 public:
  // `busy_time` is cumulative, as from CoreMonitor. Returns the load, from 0 to 1.
  double update_load(TimePoint now, Duration busy_time) {
    const TimePoint previous_time = std::exchange(time_, now);
    const Duration added_busy_time = busy_time - std::exchange(busy_time_, busy_time);
    if (now <= previous_time) return load_;
    const double interval_s = to_seconds(now - previous_time);
    const double sample = std::min(to_seconds(added_busy_time) / interval_s, 1.0);
    mean_ = std::lerp(sample, mean_, std::exp(-interval_s / to_seconds(kMeanDuration)));
    return load_ = std::max(mean_, load_ - interval_s * kDecayPerSecond);
  }

 private:
  static constexpr Duration kMeanDuration = 700ms;  // Smooths the phases of a segment.
  static constexpr double kDecayPerSecond = 0.03;

  TimePoint time_ = kNever;
  Duration busy_time_{};
  double mean_ = 0;
  double load_ = 0;
};

}  // namespace braidcast

#pragma once

#include <array>

#include "common/units.h"

namespace braidcast {

// Tells a bottleneck on one path from the home link's. Every path crosses the home link, so bursts that stay slow while
// those of another path are much faster have met a bottleneck of their own.
class PathBottleneckDetector {
 public:
  // Reports a burst of `size` that arrived at `rate`. It is slow if that is below `required_rate`.
  void add_burst(TimePoint now, DataSize size, DataRate rate, DataRate required_rate);
  // Sets has_bottleneck() if the bursts of `other` prove it.
  void compare_path(const PathBottleneckDetector& other);

  // Whether all of the latest bursts were slow, by more than jitter explains.
  [[nodiscard]] bool is_slow() const;
  [[nodiscard]] bool has_bottleneck() const { return slow_run_.has_bottleneck; }
  // The mean rate of those bursts. Requires is_slow().
  [[nodiscard]] DataRate get_rate() const { return slow_run_.size / slow_run_.duration; }

 private:
  struct SlowRun {
    TimePoint start_time = kNever;
    TimePoint end_time = kDistantPast;
    DataSize size;
    Duration duration{};  // That the bursts took to arrive.
    bool has_bottleneck = false;
  };
  struct Sample {
    TimePoint time = kDistantPast;
    DataRate rate;
  };

  SlowRun slow_run_;
  std::array<Sample, 3> samples_;  // Newest first. Jitter may compress one or two bursts.
  TimePoint first_sample_time_ = kNever;
};

}  // namespace braidcast

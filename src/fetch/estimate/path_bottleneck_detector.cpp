#include "fetch/estimate/path_bottleneck_detector.h"

#include <algorithm>

namespace braidcast {
namespace {

constexpr Duration kMinSlowDuration = 150ms;  // Several times what a radio link's jitter adds to a burst.
constexpr double kMinRateRatio = 2;

}  // namespace

void PathBottleneckDetector::add_burst(TimePoint now, DataSize size, DataRate rate, DataRate required_rate) {
  if (rate >= required_rate) {
    slow_run_ = {};
    std::shift_right(fast_bursts_.begin(), fast_bursts_.end(), 1);
    fast_bursts_.front() = {now, rate};
    return;
  }
  fast_bursts_ = {};
  slow_run_.start_time = std::min(slow_run_.start_time, now);
  slow_run_.end_time = now;
  slow_run_.size += size;
  slow_run_.duration += size / rate;
}

bool PathBottleneckDetector::is_slow() const { return slow_run_.duration >= kMinSlowDuration; }

void PathBottleneckDetector::compare_path(const PathBottleneckDetector& other) {
  // Slow bursts both before and after the fast ones rule out a change of the home link's rate.
  const auto is_much_faster = [&](const FastBurst& burst) {
    return burst.time > slow_run_.start_time && burst.time < slow_run_.end_time &&
           burst.rate > get_rate() * kMinRateRatio;
  };
  if (is_slow() && std::ranges::all_of(other.fast_bursts_, is_much_faster)) slow_run_.has_bottleneck = true;
}

}  // namespace braidcast

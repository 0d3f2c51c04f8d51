#include "fetch/estimate/path_bottleneck_detector.h"

#include <algorithm>

namespace braidcast {
namespace {

constexpr Duration kMinSlowDuration = 150ms;  // Several times what a radio link's jitter adds to a burst.
constexpr double kMinRateRatio = 2;

}  // namespace

void PathBottleneckDetector::add_burst(TimePoint now, DataSize size, DataRate rate, DataRate required_rate) {
  first_sample_time_ = std::min(first_sample_time_, now);
  std::shift_right(samples_.begin(), samples_.end(), 1);
  samples_.front() = {now, rate};
  if (rate >= required_rate) {
    slow_run_ = {};
    return;
  }
  slow_run_.start_time = std::min(slow_run_.start_time, now);
  slow_run_.end_time = now;
  slow_run_.size += size;
  slow_run_.duration += size / rate;
}

bool PathBottleneckDetector::is_slow() const { return slow_run_.duration >= kMinSlowDuration; }

void PathBottleneckDetector::compare_path(const PathBottleneckDetector& other) {
  // Slow bursts both before and after the fast ones rule out a change of the home link's rate. A trial of a new sender
  // rarely coincides with one.
  const TimePoint end_time = other.first_sample_time_ > slow_run_.start_time ? kNever : slow_run_.end_time;
  const auto is_much_faster = [&](const Sample& sample) {
    return sample.time > slow_run_.start_time && sample.time < end_time && sample.rate > get_rate() * kMinRateRatio;
  };
  if (is_slow() && std::ranges::all_of(other.samples_, is_much_faster)) slow_run_.has_bottleneck = true;
}

}  // namespace braidcast

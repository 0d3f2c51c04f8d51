#include "serve/cpu_estimator.h"

#include <algorithm>
#include <span>
#include <utility>

#include "protocol/messages.h"

namespace braidcast {
namespace {

constexpr Duration kMinInterval = 95ms;
// A second, so that neither one stall nor the phase within a segment decides.
constexpr int kThroughputSampleCount = 10;
// Viewers' buffers absorb this much, and the time that the remaining viewers then need to catch up.
constexpr Duration kMaxDeficit = 400ms;
// What replication and polling cost without any viewer.
constexpr double kBaseUtilization = 0.05;
// A thread that waits longer than this multiple of its running time has a late wakeup, not a lack of CPU time.
constexpr double kMaxWaitRatio = 8;

}  // namespace

bool CpuEstimator::update_estimate(TimePoint now, const ThreadTimes& times, DataSize sent_size,
                                   DataRate committed_rate) {
  const Duration interval = now - interval_start_;
  if (interval < kMinInterval) return false;
  const bool is_first = std::exchange(interval_start_, now) == kDistantPast;
  const ThreadTimes start_times = std::exchange(start_times_, times);
  const DataRate send_rate = (sent_size - std::exchange(start_size_, sent_size)) / interval;
  const bool is_late = std::exchange(max_delay_, {}) > kSaturationDuration;
  if (is_first) return false;

  // Samples have equal weights, so that a stall of any length spoils only one.
  const double running_fraction = to_seconds(times.running - start_times.running) / to_seconds(interval);
  const double idle_fraction = std::min(1.0, to_seconds(times.idle - start_times.idle) / to_seconds(interval));
  std::shift_right(samples_.begin(), samples_.end(), 1);
  samples_.front() = {std::min(1 - idle_fraction, running_fraction * (1 + kMaxWaitRatio)), idle_fraction, send_rate,
                      committed_rate};

  if (is_late && saturated_count_ > 0 && committed_rate > DataRate{}) {
    deficit_ = std::max(deficit_ + scale_duration(kMinInterval, 1 - send_rate / committed_rate), Duration{});
  }
  if (!is_late) clear_deficit();
  saturated_count_ = is_late ? std::min(saturated_count_ + 1, kThroughputSampleCount) : 0;

  const Sample mean = compute_mean(static_cast<int>(samples_.size()));
  utilization_ = mean.busy_fraction > 0 ? mean.busy_fraction / (mean.busy_fraction + mean.idle_fraction) : 0;
  capacity_.reset();
  if (saturated_count_ == kThroughputSampleCount) {
    capacity_ = compute_mean(kThroughputSampleCount).send_rate;
  } else if (utilization_ > kBaseUtilization) {
    capacity_ =
        std::max(mean.send_rate, mean.committed_rate) * ((1 - kBaseUtilization) / (utilization_ - kBaseUtilization));
  }
  return true;
}

bool CpuEstimator::is_overloaded() const {
  return saturated_count_ == kThroughputSampleCount && deficit_ > kMaxDeficit;
}

CpuEstimator::Sample CpuEstimator::compute_mean(int sample_count) const {
  Sample mean{.idle_fraction = 0};
  for (const Sample& sample : std::span(samples_).first(sample_count)) {
    mean.busy_fraction += sample.busy_fraction / sample_count;
    mean.idle_fraction += sample.idle_fraction / sample_count;
    mean.send_rate += sample.send_rate / static_cast<double>(sample_count);
    mean.committed_rate += sample.committed_rate / static_cast<double>(sample_count);
  }
  return mean;
}

}  // namespace braidcast

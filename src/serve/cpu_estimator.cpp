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
constexpr int kRecentSampleCount = 3;
// Viewers' buffers absorb this much, and the time that the remaining viewers then need to catch up.
constexpr Duration kMaxDeficit = 300ms;
// Below this ratio of demand to capacity, a deficit is more often that of a loss episode, which ends by itself.
constexpr double kCertainOverloadRatio = 1.25;
constexpr Duration kMaxUncertainDeficit = 1s;
// What replication and polling cost without any viewer.
constexpr double kBaseUtilization = 0.05;
// A thread that waits longer than this multiple of its running time has a late wakeup, not a lack of CPU time.
constexpr double kMaxWaitRatio = 8;
// A thread counts on this share of a core, however busy other threads keep it.
constexpr double kMaxThreadsPerCore = 1 + kMaxWaitRatio;
// Cores that are busier without delaying the thread run a process that only takes the time that is left.
constexpr double kMaxCoreUtilization = 0.98;
// Of the rate per core: for each sample in or after a saturation, and for each overload.
constexpr double kSaturationDecay = 0.998;
constexpr double kOverloadDecay = 0.7;
constexpr double kMinGrantUsage = 0.8;
constexpr double kMaxSteadyGrowth = 0.1;  // Of the committed rate, over all samples.
constexpr double kMaxSteadySetupShare = 0.05;
constexpr Duration kReadmissionDuration = 10s;
constexpr double kMinCapacityRise = 1.4;     // More than the end of a saturation alone explains.
constexpr double kReadmissionMargin = 1.05;  // Returning viewers do not spread evenly over the seeders.
// A thread that other work keeps busy must still admit some viewers, or it could never measure more.
constexpr DataRate kMinRatePerCore = DataRate::from_mbps(200);

}  // namespace

bool CpuEstimator::update_estimate(TimePoint now, const ThreadTimes& times, DataSize sent_size,
                                   DataRate committed_rate) {
  const Duration interval = now - interval_start_;
  if (interval < kMinInterval) return false;
  const bool is_first = std::exchange(interval_start_, now) == kDistantPast;
  const ThreadTimes start_times = std::exchange(start_times_, times);
  const DataRate send_rate = (sent_size - std::exchange(start_size_, sent_size)) / interval;
  if (max_delay_ > kBacklogNoticeDelay) delay_time_ = now;
  const bool is_late = std::exchange(max_delay_, {}) > kSaturationDuration;
  if (is_first) return false;

  // Samples have equal weights, so that a stall of any length spoils only one.
  const double running_fraction = to_seconds(times.running - start_times.running) / to_seconds(interval);
  const double idle_fraction = std::min(1.0, to_seconds(times.idle - start_times.idle) / to_seconds(interval));
  std::shift_right(samples_.begin(), samples_.end(), 1);
  samples_.front() = {running_fraction, std::min(1 - idle_fraction, running_fraction * (1 + kMaxWaitRatio)),
                      idle_fraction,    send_rate,
                      committed_rate,   std::exchange(setup_size_, {}) / interval};
  samples_.front().fixed_rate = fixed_rate_;
  // The limit keeps a thread that does little else from estimating an unlimited capacity.
  samples_.front().handshake_fraction =
      std::min(to_seconds(times.handshakes - start_times.handshakes) / to_seconds(interval), running_fraction / 2);
  samples_.front().core_busy_fraction =
      to_seconds(times.all_cores_busy - start_times.all_cores_busy) / to_seconds(interval);
  samples_.front().run_queue_fraction =
      times.run_queue_delay && start_times.run_queue_delay
          ? to_seconds(*times.run_queue_delay - *start_times.run_queue_delay) / to_seconds(interval)
          : 1;

  // Viewers take a delay for a failure and ask for more, which is no real demand.
  demand_ = is_late ? std::min(demand_, committed_rate) : samples_[2].committed_rate;
  // After a restart, the whole demand arrives during a saturation.
  if (!is_settled_) demand_ = std::max(demand_, std::ranges::min(samples_, {}, &Sample::committed_rate).committed_rate);
  if (is_late && saturated_count_ > 0 && demand_ > DataRate{}) {
    deficit_ = std::max(deficit_ + scale_duration(kMinInterval, 1 - send_rate / demand_), Duration{});
  }
  if (!is_late) deficit_ = {};
  has_shed_ = has_shed_ && is_late;
  saturated_count_ = is_late ? std::min(saturated_count_ + 1, kThroughputSampleCount) : 0;
  unsaturated_count_ = is_late ? 0 : std::min(unsaturated_count_ + 1, kSampleCount);
  update_capacity();
  update_core_utilization();
  return true;
}

void CpuEstimator::update_capacity() {
  const Sample mean = compute_mean(has_lasting_saturation() ? kThroughputSampleCount : kSampleCount);
  utilization_ = mean.busy_fraction > 0 ? mean.busy_fraction / (mean.busy_fraction + mean.idle_fraction) : 0;
  is_settled_ = is_settled_ || has_steady_load();
  capacity_.reset();
  // Without an audience, the waits for a core are those of single wakeups, and the work says nothing of a viewer's
  // cost.
  const bool has_only_base_work =
      mean.running_fraction <= kBaseUtilization && mean.committed_rate <= mean.fixed_rate && !has_recent_saturation();
  if (utilization_ <= kBaseUtilization || has_only_base_work) return;

  // A thread gets at least what it has just used, so the end of a competitor shows at once.
  const double core_share = std::max(mean.running_fraction * (1 - kBaseUtilization) / (utilization_ - kBaseUtilization),
                                     compute_mean(kRecentSampleCount).running_fraction);
  const DataRate other_rate = mean.setup_rate + mean.fixed_rate;
  const double work_fraction = mean.running_fraction - mean.handshake_fraction;
  if (unsaturated_count_ == kSampleCount) {
    const DataRate rate = (std::max(mean.send_rate, mean.committed_rate) + other_rate) / work_fraction;
    // While the stream pauses, grants cost nothing, which must not raise the estimate.
    const bool uses_grants = mean.committed_rate > DataRate{} && mean.send_rate >= mean.committed_rate * kMinGrantUsage;
    has_used_grants_ = has_used_grants_ || uses_grants;
    rate_per_core_ = has_used_grants_ && !uses_grants
                         ? std::clamp(rate_per_core_, (mean.send_rate + other_rate) / work_fraction, rate)
                         : rate;
  } else {
    // The polls and repeated requests of a saturation end with it, so only a lasting one lowers the rate.
    const bool is_unexplained = is_overloaded() && demand_ <= rate_per_core_ * core_share;
    rate_per_core_ = std::max(rate_per_core_ * (is_unexplained ? kOverloadDecay : kSaturationDecay),
                              (mean.send_rate + other_rate) / work_fraction);
  }
  capacity_ = std::max(rate_per_core_ * core_share - mean.fixed_rate, kMinRatePerCore * core_share);
}

void CpuEstimator::update_core_utilization() {
  const Sample mean = compute_mean(kSampleCount);
  core_utilization_ = mean.core_busy_fraction > kMaxCoreUtilization && !has_recent_delay()
                          ? 0
                          : std::min(mean.core_busy_fraction, mean.running_fraction * kMaxThreadsPerCore);
  // Competitors of equal priority with utilization u delay the thread by at least u times its running time. Any further
  // load is that of processes that it preempts.
  if (mean.running_fraction > 0) {
    core_utilization_ =
        std::min(core_utilization_, mean.running_fraction + mean.run_queue_fraction / mean.running_fraction);
  }
  if (core_utilization_ < utilization_ + kBaseUtilization) core_utilization_ = 0;
}

void CpuEstimator::record_shedding() {
  deficit_ = {};
  has_shed_ = true;
  if (interval_start_ > readmission_end_time_) demand_before_shedding_ = demand_;
  readmission_end_time_ = interval_start_ + kReadmissionDuration;
  shedding_capacity_ = capacity_.value_or(DataRate{});
}

DataRate CpuEstimator::get_readmission_rate() const {
  const bool has_cpu_returned = capacity_ && *capacity_ > shedding_capacity_ * kMinCapacityRise;
  return has_cpu_returned && interval_start_ < readmission_end_time_ ? demand_before_shedding_ * kReadmissionMargin
                                                                     : DataRate{};
}

bool CpuEstimator::has_steady_load() const {
  const Sample mean = compute_mean(kSampleCount);
  return samples_.back().committed_rate > samples_.front().committed_rate * (1 - kMaxSteadyGrowth) &&
         mean.setup_rate < mean.send_rate * kMaxSteadySetupShare &&
         mean.send_rate > mean.committed_rate * kMinGrantUsage;
}

bool CpuEstimator::has_recent_delay() const {
  return delay_time_ != kDistantPast && interval_start_ - delay_time_ < kMinInterval * kSampleCount;
}

bool CpuEstimator::has_lasting_saturation() const { return saturated_count_ == kThroughputSampleCount; }

bool CpuEstimator::is_overloaded() const {
  const bool is_certain = capacity_ && demand_ > *capacity_ * kCertainOverloadRatio;
  return has_lasting_saturation() && deficit_ > (is_certain || has_shed_ ? kMaxDeficit : kMaxUncertainDeficit);
}

CpuEstimator::Sample CpuEstimator::compute_mean(int sample_count) const {
  Sample mean{.idle_fraction = 0};
  for (const Sample& sample : std::span(samples_).first(sample_count)) {
    mean.running_fraction += sample.running_fraction / sample_count;
    mean.handshake_fraction += sample.handshake_fraction / sample_count;
    mean.busy_fraction += sample.busy_fraction / sample_count;
    mean.idle_fraction += sample.idle_fraction / sample_count;
    mean.core_busy_fraction += sample.core_busy_fraction / sample_count;
    mean.run_queue_fraction += sample.run_queue_fraction / sample_count;
    mean.setup_rate += sample.setup_rate / static_cast<double>(sample_count);
    mean.fixed_rate += sample.fixed_rate / static_cast<double>(sample_count);
    mean.send_rate += sample.send_rate / static_cast<double>(sample_count);
    mean.committed_rate += sample.committed_rate / static_cast<double>(sample_count);
  }
  return mean;
}

}  // namespace braidcast

#include "serve/capacity_estimator.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace braidcast {
namespace {

constexpr Duration kInterval = 1s;  // One segment, so that the send rate does not depend on the phase.
constexpr int kMinReportCount = 12;
// Limits one client's influence on the mean.
constexpr double kMaxClientLoss = 0.5;
constexpr double kSmoothingGain = 0.4;

constexpr double kMinLossRise = 0.01;
// Tested every second, so a lower score starts trials on noise.
// If k clients alone cause a rise, its standard score is about the square root of k.
constexpr double kMinStandardScore = 3;
// Reports cover about the last second and arrive once a second, so the first three intervals lag a trial.
constexpr Duration kTrialDuration = 4 * kInterval;
constexpr double kMinLossReduction = 0.4;  // Of the reduction that congestion predicts, for a trial to succeed.
// A trial delays media, so it lowers the rate only enough for a clear result.
constexpr double kMinTrialFactor = 0.85;
// Of the capacity. Peaks overflow a link long before the mean rate reaches it, so that rate may be far below the
// link's.
constexpr double kMinTrialCapacityFactor = 0.4;
// Reports still include the loss from before a successful trial for this long.
constexpr Duration kSettlingDuration = 3 * kInterval;
// At a lower utilization, and in the first measurements, loss up to kMaxIdleLoss is attributed to the link's quality.
// This spares most lossy seeders any trial.
constexpr int kInitialMeasurementCount = 3;
constexpr double kMinTrialSendRate = 0.1;
constexpr double kMaxIdleLoss = 0.05;
constexpr double kMinCapacity = 0.1;
// A link that needs a lower capacity also drops probes to peers, which lying clients cannot cause.
constexpr double kMinUnverifiedCapacity = 0.5;
// Reports lag a rising send rate, so the estimate of the link's rate errs high.
constexpr double kLinkUtilization = 0.97;

// Below this share of the capacity, the absence of loss says nothing about a higher capacity (compare RFC 7661).
constexpr double kMinProbingUtilization = 0.8;

// A smaller reduction of the loss is no evidence of the link's rate.
constexpr double kMinSignificantLoss = 0.02;
constexpr double kMinSignificantScore = 3;
// A send rate this far above the link's rate, without loss, refutes that rate.
constexpr double kMaxLinkRateError = 1.3;

// Per interval.
constexpr double kRecoveryIncrease = 0.1;
constexpr double kFastIncrease = 0.05;
constexpr double kSlowIncrease = 0.003;
constexpr double kBaselineFallGain = 0.05;
constexpr double kBaselineRiseGain = 0.02;
// Per two intervals with too few reports. Viewers avoid a lossy seeder, so none would report the repair of its link.
constexpr double kUnmeasuredLossFactor = 0.92;
// The same while probes are lost, which a peer's link or a slight remaining loss causes too.
constexpr double kVerifiedLossFactor = 0.98;

bool is_near(double rate, double reference_rate) { return std::abs(rate - reference_rate) < 0.15 * reference_rate; }

}  // namespace

bool CapacityEstimator::add_report(const ClientReport& report, std::uint32_t& last_interval) {
  if (last_interval == interval_index_) return false;
  last_interval = interval_index_;
  const double loss = std::clamp<double>(report.path_loss - report.other_paths_loss, -kMaxClientLoss, kMaxClientLoss);
  ++report_count_;
  loss_sum_ += loss;
  squared_loss_sum_ += loss * loss;
  return true;
}

void CapacityEstimator::set_loss_verified(bool is_verified) {
  if (std::exchange(is_loss_verified_, is_verified) != is_verified) has_own_loss_ended_ = !is_verified;
}

void CapacityEstimator::restart_estimate(TimePoint now) {
  capacity_ = 1;
  link_rate_ = baseline_loss_ = 0;
  is_link_rate_confirmed_ = false;
  trial_.reset();
  next_trial_time_ = now + kTrialDuration;
}

bool CapacityEstimator::update_estimate(TimePoint now, DataSize sent_size, DataRate upload_cap) {
  const Duration interval = now - interval_start_;
  if (interval < kInterval) return false;
  send_rate_ = (sent_size - interval_start_size_) / interval / upload_cap;
  // After a pause of the process, the reports describe the pause and not the link.
  const bool was_paused = interval >= 2 * kInterval;
  const bool has_measurement = report_count_ >= kMinReportCount && !was_paused;
  has_carried_reports_ = !has_measurement && !was_paused && !has_carried_reports_;
  if (has_measurement) {
    process_measurement(now, summarize_reports(send_rate_));
  } else if (!has_carried_reports_) {
    if (trial_) capacity_ = trial_->previous_capacity;
    trial_.reset();
    baseline_loss_ *= is_loss_verified_ ? kVerifiedLossFactor : kUnmeasuredLossFactor;
    if (has_own_loss_ended_) baseline_loss_ = 0;
    smoothed_loss_ = baseline_loss_;
    is_link_rate_confirmed_ = false;
    increase_capacity(send_rate_);
  }
  ++interval_index_;
  interval_start_ = now;
  interval_start_size_ = sent_size;
  if (!has_carried_reports_) {
    update_reported_loss();
    report_count_ = 0;
    loss_sum_ = squared_loss_sum_ = 0;
  }
  return true;
}

CapacityEstimator::Measurement CapacityEstimator::summarize_reports(double send_rate) const {
  const double mean = loss_sum_ / report_count_;
  const double variance = std::max(0.0, squared_loss_sum_ / report_count_ - mean * mean);
  return {send_rate, mean, std::sqrt(variance / report_count_)};
}

void CapacityEstimator::update_reported_loss() {
  if (report_count_ < kMinReportCount) reported_loss_ *= kUnmeasuredLossFactor;
  reported_loss_ = (reported_loss_ * kMinReportCount + loss_sum_) / (kMinReportCount + report_count_);
}

void CapacityEstimator::process_measurement(TimePoint now, const Measurement& measurement) {
  has_own_loss_ended_ = false;
  measurement_count_ = std::min(measurement_count_ + 1, kInitialMeasurementCount + 1);
  smoothed_loss_ += std::max(kSmoothingGain, 1.0 / measurement_count_) * (measurement.loss - smoothed_loss_);
  if (trial_) {
    if (now >= trial_->end_time) return finish_trial(now, measurement);
    // These reports still describe the time before the trial.
    trial_->before.loss = std::max(trial_->before.loss, measurement.loss);
    return;
  }
  if (now < next_trial_time_) return;
  // A baseline below 0 is other seeders' loss. When that ends, this seeder's has not risen.
  baseline_loss_ = std::max(baseline_loss_, 0.0);
  const double loss_rise = smoothed_loss_ - baseline_loss_;
  const double min_rise = std::max(kMinLossRise, kMinStandardScore * measurement.loss_error);
  const bool is_idle = measurement.send_rate < kMinTrialSendRate || measurement_count_ <= kInitialMeasurementCount;
  if (is_idle && smoothed_loss_ < kMaxIdleLoss) {
    baseline_loss_ = smoothed_loss_;
  } else if (std::min(loss_rise, measurement.loss - baseline_loss_) > min_rise) {
    trial_ = Trial{measurement, capacity_, now + kTrialDuration};
    reduce_capacity(std::max(estimate_link_rate(measurement), measurement.send_rate * kMinTrialFactor), capacity_);
    return;
  } else {
    baseline_loss_ += (loss_rise < -min_rise ? 1 : loss_rise < 0 ? kBaselineFallGain : kBaselineRiseGain) * loss_rise;
  }
  increase_capacity(measurement.send_rate);
}

// A congested link delivers a constant rate, whereas random loss is a constant ratio.
double CapacityEstimator::estimate_link_rate(const Measurement& measurement) const {
  return measurement.send_rate * (1 - measurement.loss) / (1 - baseline_loss_);
}

void CapacityEstimator::finish_trial(TimePoint now, const Measurement& measurement) {
  const double link_rate = estimate_link_rate(trial_->before);
  const double congested_loss = 1 - (1 - baseline_loss_) * link_rate / std::max(link_rate, measurement.send_rate);
  if (measurement.loss < std::lerp(trial_->before.loss, congested_loss, kMinLossReduction)) {
    reduce_capacity(link_rate, trial_->previous_capacity);
    // A trial starts at a high sample, so noise alone often produces a small reduction.
    const double error = std::hypot(trial_->before.loss_error, measurement.loss_error);
    const bool is_significant =
        trial_->before.loss - measurement.loss > std::max(kMinSignificantLoss, kMinSignificantScore * error);
    is_link_rate_confirmed_ = is_near(capacity_, link_rate_);
    if (is_significant || is_link_rate_confirmed_) {
      link_rate_ = capacity_;
    } else {
      baseline_loss_ = std::max(baseline_loss_, measurement.loss);
    }
    next_trial_time_ = now + kSettlingDuration;
  } else {
    capacity_ = trial_->previous_capacity;
    baseline_loss_ = std::min(measurement.loss, trial_->before.loss);
  }
  smoothed_loss_ = measurement.loss;
  trial_.reset();
}

void CapacityEstimator::reduce_capacity(double link_rate, double previous_capacity) {
  const double min_capacity =
      std::max(is_loss_verified_ ? kMinCapacity : kMinUnverifiedCapacity, previous_capacity * kMinTrialCapacityFactor);
  capacity_ = std::min(capacity_, std::max(link_rate * kLinkUtilization, min_capacity));
}

void CapacityEstimator::increase_capacity(double send_rate) {
  if (send_rate > link_rate_ * kMaxLinkRateError) link_rate_ = 0;
  const bool is_near_link_rate = is_link_rate_confirmed_ && is_near(capacity_, link_rate_);
  const bool is_probing = !is_near_link_rate && send_rate > capacity_ * kMinProbingUtilization;
  const double increase = link_rate_ == 0 ? kRecoveryIncrease : is_probing ? kFastIncrease : kSlowIncrease;
  capacity_ = std::min(1.0, capacity_ * (1 + increase));
}

}  // namespace braidcast

#include "fetch/estimate/congestion_detector.h"

#include <algorithm>
#include <bit>

namespace braidcast {
namespace {

constexpr Duration kIntervalDuration = 500ms;
constexpr double kDelayGain = 1.0 / 24;
constexpr double kMinStandingDelayMs = 4;  // Just below the target of CoDel (RFC 8289, Section 4.3).
constexpr double kNoiseFactor = 2.2;       // Uniform jitter has a mean of 1.5 times its successive differences.

// Noise above this is a radio link's jitter. Packets keep their order there, which correlates successive delays.
constexpr double kMaxQueueNoiseMs = 5;
// Small bursts in close succession have nearly the same jitter, which would then pass for a standing queue.
constexpr int kMaxSmallBurstSize = 8;
constexpr Duration kMinDelaySampleInterval = 25ms;
// With less loss, an overflow may be the viewer's own bursts in a short queue, and the delay may be jitter.
constexpr double kMinCrowdedQueueLoss = 0.2;

// A short queue never stands. Packets that are paced below the capacity neither wait in it nor overflow it, so a delay
// and unexplained loss in this many intervals are due to other flows.
constexpr int kSharedIntervalCount = 4;
constexpr double kMinUnexplainedLoss = 0.005;
// One interval shows an overload if its loss exceeds the random loss by this, and by this many standard errors.
constexpr double kMinOverloadLoss = 0.03;
constexpr double kLossyErrorCount = 3;

constexpr double kMinBaselinePacketCount = 600;
// A queue may appear before that many are confirmed. The intervals with less delay than this then serve as a baseline.
constexpr double kMaxEmptyQueueDelayMs = 1;
constexpr double kMinProvisionalPacketCount = 100;
// A queue that stands this long counts even if the loss gives no evidence, as under CoDel.
constexpr int kPersistentIntervalCount = 12;
constexpr Duration kOwnQueueWindow = 1500ms;  // The mean delay outlasts the viewer's oversized bursts by this much.
// Backing off removes the evidence, so the classification is held, and twice as long each time that it proves right
// again.
constexpr int kMinHoldIntervalCount = 8;
constexpr int kMaxHoldIntervalCount = 64;

}  // namespace

bool CongestionDetector::has_standing_queue() const {
  const double jitter_ms = std::max(delay_noise_ms_ - kMaxQueueNoiseMs, 0.0);
  return to_milliseconds(get_queue_delay()) > kMinStandingDelayMs + kNoiseFactor * delay_noise_ms_ + jitter_ms;
}

bool CongestionDetector::add_burst(TimePoint now, const BurstSample& sample, bool is_overflowing) {
  const bool is_independent = !may_have_jitter_ || std::popcount(sample.requested) > kMaxSmallBurstSize ||
                              sample.send_time - delay_sample_time_ >= kMinDelaySampleInterval;
  if (sample.queue_delay && is_independent) {
    delay_sample_time_ = sample.send_time;
    const double delay_ms = to_milliseconds(*sample.queue_delay);
    mean_delay_ms_ += (delay_ms - mean_delay_ms_) * kDelayGain;
    delay_noise_ms_ += (std::abs(delay_ms - last_delay_ms_) - delay_noise_ms_) * kDelayGain;
    last_delay_ms_ = delay_ms;
  }
  // An interval measures a period of transmission, not the pause of a skipped segment.
  if (now - std::exchange(last_burst_time_, now) > kIntervalDuration / 2) {
    interval_ = {};
    interval_start_time_ = now;
    return false;
  }
  const int packet_count = std::popcount(sample.requested);
  const int lost_count = packet_count - std::popcount(sample.received);
  recent_loss_.add_packets(packet_count, lost_count);
  interval_.packet_count += packet_count;
  interval_.lost_count += lost_count;
  if (now - interval_start_time_ < kIntervalDuration) return false;
  finish_interval(now, is_overflowing);
  return true;
}

bool CongestionDetector::has_baseline() const { return baseline_loss_.get_packet_count() >= kMinBaselinePacketCount; }

bool CongestionDetector::has_excess_loss() const {
  const double baseline = has_baseline() ? baseline_loss_.get_loss() : kMaxRandomLoss;
  return recent_loss_.get_loss() > baseline + 4 * recent_loss_.get_standard_error(std::max(baseline, 0.001));
}

bool CongestionDetector::has_unexplained_loss() const {
  return recent_loss_.get_loss() > estimate_max_random_loss(4) + kMinUnexplainedLoss;
}

double CongestionDetector::estimate_max_random_loss(double error_count) const {
  const auto compute_bound = [&](const LossEstimator& baseline) {
    const double loss = baseline.get_loss();
    // A baseline of few packets may have lost none by chance.
    const double variance_loss = std::max(loss, 1 / (baseline.get_packet_count() + 2));
    return loss +
           error_count * std::hypot(recent_loss_.get_standard_error(loss), baseline.get_standard_error(variance_loss));
  };
  const bool is_provisional = baseline_loss_.get_packet_count() >= kMinProvisionalPacketCount;
  return std::max(is_provisional ? compute_bound(baseline_loss_) : 0, has_baseline() ? 0 : compute_bound(uplink_loss_));
}

void CongestionDetector::finish_interval(TimePoint now, bool is_overflowing) {
  delivery_rate_ = kMaxIpPacketSize * (interval_.packet_count - interval_.lost_count) / (now - interval_start_time_);
  interval_loss_ = static_cast<double>(interval_.lost_count) / interval_.packet_count;
  const double random_loss = estimate_max_random_loss(1);
  const double noise = kLossyErrorCount * std::sqrt(random_loss / interval_.packet_count);
  has_lossy_interval_ = interval_loss_ > random_loss + noise + kMinOverloadLoss;
  // An overflow shows that the delay is a queue's, however noisy it is.
  const bool is_full =
      is_overflowing &&
      ((mean_delay_ms_ > kMinStandingDelayMs && (!may_have_jitter_ || interval_loss_ > kMinCrowdedQueueLoss)) ||
       (is_contended_ && interval_loss_ > kMaxRandomLoss));
  const bool is_long = is_full || has_standing_queue();
  const bool is_shared = is_below_capacity_ && mean_delay_ms_ > kMinStandingDelayMs && has_unexplained_loss();
  const bool is_standing = now - own_queue_time_ > kOwnQueueWindow && (is_long || is_shared);
  standing_interval_count_ = std::clamp(standing_interval_count_ + (is_standing ? 1 : -1), 0, kPersistentIntervalCount);
  if (is_standing) {
    quiet_interval_count_ = 0;
    const int required_count = is_shared ? kSharedIntervalCount : kPersistentIntervalCount;
    if (is_full || (is_long && has_excess_loss()) || standing_interval_count_ >= required_count) mark_contended();
  } else {
    add_quiet_intervals(1);
  }

  interval_.had_empty_queue = mean_delay_ms_ < kMaxEmptyQueueDelayMs;
  update_baseline((!is_paced_ || interval_.had_empty_queue) && !is_standing && !is_contended_ && !is_overflowing &&
                  interval_loss_ < 1.5 * kMaxRandomLoss);
  interval_ = {};
  interval_start_time_ = now;
}

void CongestionDetector::add_quiet_intervals(int interval_count) {
  quiet_interval_count_ += interval_count;
  if (quiet_interval_count_ >= hold_interval_count_) is_contended_ = false;
  if (quiet_interval_count_ >= 2 * kMaxHoldIntervalCount) hold_interval_count_ = 0;
}

void CongestionDetector::add_idle_period(Duration duration) {
  add_quiet_intervals(static_cast<int>(duration / kIntervalDuration));
}

void CongestionDetector::discard_evidence(TimePoint end_time) {
  own_queue_time_ = end_time;
  recent_loss_.clear_packets();
  if (!has_baseline()) baseline_loss_.clear_packets();
  unconfirmed_intervals_ = {};
  last_burst_time_ = kDistantPast;
}

void CongestionDetector::discard_delay(TimePoint change_time) {
  mean_delay_ms_ = std::min(mean_delay_ms_, to_milliseconds(common_delay_));
  if (contention_start_time_ < change_time || has_standing_queue()) return;
  is_contended_ = false;
  standing_interval_count_ = hold_interval_count_ = 0;
}

void CongestionDetector::clear_contention() {
  is_contended_ = false;
  recent_loss_.clear_packets();
}

void CongestionDetector::mark_contended() {
  quiet_interval_count_ = 0;
  if (std::exchange(is_contended_, true)) return;
  contention_start_time_ = last_burst_time_;
  hold_interval_count_ = std::clamp(2 * hold_interval_count_, kMinHoldIntervalCount, kMaxHoldIntervalCount);
}

void CongestionDetector::update_baseline(bool is_uncongested) {
  if (!is_uncongested) {
    for (const Interval& interval : std::exchange(unconfirmed_intervals_, {})) {
      // The base delay of a paced viewer's first intervals may include a short queue that is nearly always full.
      if (!has_baseline() && !is_paced_ && interval.had_empty_queue)
        baseline_loss_.add_packets(interval.packet_count, interval.lost_count);
    }
    return;
  }
  baseline_loss_.add_packets(unconfirmed_intervals_.back().packet_count, unconfirmed_intervals_.back().lost_count);
  std::shift_right(unconfirmed_intervals_.begin(), unconfirmed_intervals_.end(), 1);
  unconfirmed_intervals_.front() = interval_;
}

double CongestionDetector::get_congestive_fraction() const {
  const double loss = recent_loss_.get_loss();
  if (!is_contended_ || loss <= 0) return 0;
  return std::max(1 - estimate_max_random_loss(2.5) / loss, 0.0);
}

}  // namespace braidcast

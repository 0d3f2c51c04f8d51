#include "fetch/estimate/link_model.h"

#include <algorithm>
#include <bit>

#include "common/assert.h"
#include "fetch/pool_delay.h"

namespace braidcast {
namespace {

constexpr Duration kShortQueueDelay = 15ms;

constexpr int kSharedIntervalCount = 5;
constexpr Duration kIdleDuration = 1s;

constexpr Duration kMaxTurnInterval = 1s;  // Another path may show a change of the route this much earlier.
constexpr double kLossRiseErrorCount = 2;  // A false alarm only shortens the estimates' memory.
constexpr Duration kLossRiseDelay = 5s;    // The requests show a rise of the random loss within this time.

constexpr double kInitialRateFactor =
    8;  // Of the stream's rate: what a link is presumed to carry until it is measured.
constexpr int kMinPacedBurstSize = 8;

// A sender up to this multiple of the stream's rate splits bursts, which then lose no tail when they overflow the link.
constexpr double kSplittingCapFactor = 6;
constexpr Duration kSplitBurstDuration = 6ms;  // Of its cap: the longest burst that PacedOutput sends.
constexpr double kHeavyLossErrorCount = 4.5;   // In standard errors of independent loss.
constexpr double kMaxOverflowRunLoss = 0.6;

constexpr Duration kMaxBufferingDelay = 50ms;  // A longer delay is over by the time that the window admits a request.
// Of the stream's rate. Faster bursts are so short that two late wakeups of the viewer can pass for a step.
constexpr double kMaxStepRateFactor = 4;
constexpr double kMaxSlowRateFactor = 0.6;  // Of the stream's rate.
constexpr Duration kRecoveryDuration =
    10s;                                 // For this long, the loss of a link that was so slow passes for contention.
constexpr Duration kStepDuration = 2s;   // Until the bursts that were planned before a step have left the queue.
constexpr double kMaxExactError = 0.15;  // Of a capacity without jitter.
constexpr double kAllowedPacingFactor = 1.2;  // Of the equation's rate.

}  // namespace

// Two thirds of a limit leave room for timing errors, and still let it grow.
int LinkModel::get_burst_size() const {
  const int limit = burst_sizer_.get_max_burst_size();
  if (!features_.has_link_limits) return kMaxBurstPacketCount;
  return has_shallow_queue() ? std::max((2 * limit + 2) / 3, BurstSizer::kMinBurstSize) : limit;
}

bool LinkModel::needs_trains() const {
  // A small sender delays bursts, and then merges them.
  const bool may_merge = has_shallow_queue() && sender_cap_ < stream_rate_ * kSplittingCapFactor;
  return features_.has_link_limits && burst_sizer_.get_max_burst_size() < kMinPacedBurstSize * (may_merge ? 2 : 1);
}

DataRate LinkModel::get_expected_rate() const {
  return is_starting_ ? std::min(stream_rate_ * kInitialRateFactor, rates_.link_rate) : rates_.expected_rate;
}

void LinkModel::add_burst(TimePoint now, Path& path, const BurstSample& sample) {
  const int packet_count = std::popcount(sample.requested);
  const int received_count = std::popcount(sample.received);
  const int lost_count = packet_count - received_count;
  if (sample.arrival_rate && !sample.is_train) {
    // A burst at its sender's cap shows neither a bottleneck nor a higher rate.
    path.get_bottleneck_detector().add_burst(
        now, kMaxIpPacketSize * (received_count - 1), std::min(*sample.arrival_rate, path.get_upload_cap()),
        std::min(get_demand() * PacingController::kMinRateFactor, path.get_upload_cap()));
  }
  if (path.get_bottleneck_detector().has_bottleneck()) return;
  activity_time_ = now;
  if (!sample.is_train) measure_link(now, path, sample);
  // An overflow takes the Status that would have ended the busy period.
  if ((!has_exact_periods(path) || !sample.has_status) && sample.arrival_rate && !sample.is_train && !is_buffering()) {
    const int interval_count = (sample.is_split ? BurstSizer::kMinBurstSize : std::max(received_count, 2)) - 1;
    add_busy_period(now, path, {interval_count, kMaxIpPacketSize * interval_count / *sample.arrival_rate});
  }
  // A burst among trains is a probe, which is expected to overflow.
  if (sample.send_time < evidence_time_ || (!sample.is_train && needs_trains())) return;
  // A split burst rarely has a delay sample, and the round trip shows the same queue.
  BurstSample timed_sample = sample;
  if (!sample.queue_delay && sample.is_split && !sample.is_train)
    timed_sample.queue_delay = path.get_rtt() - path.get_estimates().get_base_rtt();
  // A sender that is short of CPU time sends a burst long after its timestamp. The viewer's own queue would have spread
  // that burst, and smaller bursts would cost the sender more.
  if (path.get_status().load.is_cpu_limited && sample.arrival_rate > stream_rate_ * kMaxStepRateFactor)
    timed_sample.queue_delay.reset();
  const PacingController::Overflow overflow = pacing_.add_burst(now, timed_sample, get_state(now));
  // Other flows' queue may pass for the path's base delay, so that only this shows them.
  if (overflow == PacingController::Overflow::kShared) detector_.mark_contended();
  if (overflow == PacingController::Overflow::kOwn && !detector_.is_contended()) discard_congestion_evidence(now);
  if (overflow != PacingController::Overflow::kNone) {
    burst_sizer_.clear_overflow();
    link_loss_.clear_packets();
  }
  link_loss_.add_packets(packet_count, lost_count);
  if (link_loss_.get_packet_count() >= kPacketsPerPart) is_starting_ = false;
  const PacketMask lost = sample.requested & ~sample.received;
  run_loss_.add_packets(std::popcount(lost << 1 & sample.requested), std::popcount(lost << 1 & lost));
  if (detector_.add_burst(now, sample, burst_sizer_.is_overflowing())) {
    controller_->finish_interval(get_evidence());
    detect_bucket_contention(now);
  }

  controller_->add_burst(path, sample, get_evidence(), lost_count > 0 ? detector_.get_congestive_fraction() : 0);
}

void LinkModel::measure_link(TimePoint now, const Path& path, const BurstSample& sample) {
  const bool was_shallow = has_shallow_queue();
  const bool needed_trains = needs_trains();
  sender_cap_ = path.get_upload_cap();
  const int previous_size = burst_sizer_.get_max_burst_size();
  BurstSample sized_sample = sample;
  sized_sample.sender_burst_size = static_cast<int>(sender_cap_ * kSplitBurstDuration / kMaxIpPacketSize);
  burst_sizer_.add_burst(now, sized_sample);
  if (burst_sizer_.get_max_burst_size() < previous_size) own_loss_time_ = now + path.get_rtt() + kPlanningHorizon;
  // Longer runs of losses than such a burst has packets are a radio link's.
  const bool has_heavy_loss =
      run_loss_.get_loss() < kMaxOverflowRunLoss && max_common_loss_ > kMaxRandomLoss &&
      link_loss_.get_loss() > kMaxRandomLoss + kHeavyLossErrorCount * link_loss_.get_standard_error(kMaxRandomLoss);
  if (sample.is_split && has_heavy_loss && !needed_trains && path.get_upload_cap() < stream_rate_ * kSplittingCapFactor)
    burst_sizer_.shrink_to_minimum(now);
  if (((has_shallow_queue() && !was_shallow) || (needs_trains() && !needed_trains)) && !detector_.is_contended()) {
    // The loss of oversized bursts says nothing about smaller ones, and would call for needless copies.
    link_loss_.clear_packets();
    run_loss_.clear_packets();
    detector_.discard_evidence(now + path.get_rtt());
    pacing_.restart_search(now, get_demand());
    evidence_time_ = now + kPlanningHorizon;
  }
}

LinkState LinkModel::get_state(TimePoint now) const {
  return {
      .stream_rate = stream_rate_,
      .random_loss = get_random_loss(),
      .capacity = capacity_.get_capacity(is_buffering() ? queue_.get_arrival_time() : now),
      .burst_rate =
          capacity_.is_faster_than_senders() ? sender_cap_ * kMeasurableCapFraction : capacity_.get_last_rate(),
      .is_buffering = is_buffering(),
      .has_shallow_queue = has_shallow_queue(),
      .has_own_overflow = (burst_sizer_.is_overflowing() || burst_sizer_.is_confirmed()) && !detector_.is_contended()};
}

void LinkModel::discard_congestion_evidence(TimePoint now) {
  detector_.discard_evidence(now);
  evidence_time_ = now + kPlanningHorizon;
  shared_interval_count_ = 0;
}

void LinkModel::clear_limits(TimePoint now) {
  // The other slow paths are still being found.
  evidence_time_ = period_evidence_time_ = now + kStepDuration;
  detector_.clear_contention();
  pacing_ = {};
  capacity_ = {};
  burst_sizer_ = {};
  link_loss_.clear_packets();
}

// A bucket that is too empty for single packets drops far more of a burst's tail. Random loss does not.
bool LinkModel::is_bucket_empty() const {
  if (burst_sizer_.is_overflowing() || link_loss_.get_loss() > kMaxRandomLoss) return true;
  // Backing off weakens the evidence.
  if (detector_.is_contended()) return burst_sizer_.get_tail_excess_loss() > 0;
  // The expected difference is twice the loss of single packets, or about that of whole bursts. Half of it suffices.
  return burst_sizer_.get_tail_excess_loss() - burst_sizer_.get_tail_excess_error(get_loss()) >
         detector_.get_excess_loss() / (needs_trains() ? 1 : 2);
}

// A policer has no queue, and one that is always full passes for the base delay. Other flows then show only as loss
// that lasts although the pacing rate has fallen.
void LinkModel::detect_bucket_contention(TimePoint now) {
  if (is_policed()) detector_.clear_baseline();
  const bool is_bucket_shared = has_bucket_loss() && is_bucket_empty();
  shared_interval_count_ = is_bucket_shared ? shared_interval_count_ + 1 : 0;
  if (shared_interval_count_ >= kSharedIntervalCount && !needs_trains() && !detector_.is_contended()) {
    // The viewer's own bursts may collide in the bucket, which single packets do not. Only their loss counts now.
    burst_sizer_.shrink_to_minimum(now);
    link_loss_.clear_packets();
    discard_congestion_evidence(now);
  }
  if (is_bucket_shared && (shared_interval_count_ >= kSharedIntervalCount || detector_.is_contended()))
    detector_.mark_contended();
}

// Under jitter, the short bursts of a slow link show no step when it recovers.
bool LinkModel::detect_gradual_rise(TimePoint now) {
  const std::optional<LinkCapacity> capacity = capacity_.get_capacity(now);
  if (!capacity && !capacity_.is_faster_than_senders()) return false;
  const DataRate rate = capacity ? capacity->rate : kUnlimitedRate;
  if (rate < stream_rate_ * kMaxSlowRateFactor) slow_time_ = now;
  return detector_.is_contended() && slow_time_ < now && now < slow_time_ + kRecoveryDuration;
}

void LinkModel::add_busy_period(TimePoint now, const Path& path, const BusyPeriod& period) {
  // While other slow paths are still being found, only a fast period says anything about the home link.
  const bool is_slow_period = kMaxIpPacketSize * period.packet_count < stream_rate_ * 2 * period.duration;
  if (is_host_late_ || path.get_bottleneck_detector().has_bottleneck() ||
      ((now < period_evidence_time_ || has_cpu_backlog(path)) && is_slow_period))
    return;
  const std::optional<DataRate> step_rate = capacity_.add_period(now, period, path.get_upload_cap());
  if (step_rate.value_or(kUnlimitedRate) > stream_rate_ * kMaxStepRateFactor && !detect_gradual_rise(now)) return;
  // The loss and the queue so far are those of bursts that were planned for another capacity.
  step_time_ = now;
  if (needs_trains()) burst_sizer_ = {};
  if (is_buffering()) return;
  pacing_.discard_overflow();
  detector_.clear_contention();
  discard_congestion_evidence(now);
}

void LinkModel::add_packet(TimePoint now, const Path& path, const PendingJob* job) {
  pacing_.add_packet(now);
  const TimePoint entry_time = job != nullptr ? path.predict_entry_time(*job) : kDistantPast;
  if (const auto period = queue_.add_packet(now, path.get_id(), entry_time)) add_busy_period(now, path, *period);
}

void LinkModel::add_status(TimePoint now, const Path& path) {
  if (!features_.has_link_limits) return;
  const bool follows_step = now < step_time_ + kStepDuration;
  const std::optional<BusyPeriod> period = queue_.add_status(
      now, path.get_id(), is_host_late_ || has_cpu_backlog(path) ? 0ms : path.compute_status_delay(now),
      path.get_status().burst_packet_count, follows_step);
  const bool is_burst = has_exact_periods(path) && path.get_status().burst_packet_count >= BurstSizer::kMinBurstSize;
  if (period && (is_burst || is_buffering())) add_busy_period(now, path, *period);
  // The Status of a split job does not show when its packets entered the queue.
  const bool splits_bursts = path.get_upload_cap() < stream_rate_ * kSplittingCapFactor;
  const bool drops_packets =
      (has_shallow_queue() && !has_recent_step()) || (get_loss() > kMaxRandomLoss && !follows_step);
  if (splits_bursts || drops_packets || is_host_late_) queue_.clear_buffering();
  // The first datagrams that a host delays look like a fade.
  if (is_host_late_) step_time_ = kDistantPast;
}

void LinkModel::update_link_rates(TimePoint now, Paths& paths) {
  const LinkState state = get_state(now);
  rates_ = pacing_.compute_rates(now, state);
  const bool is_constrained = rates_.link_rate < stream_rate_ * 2 || has_shallow_queue();
  if (is_constrained || is_buffering()) is_starting_ = false;
  if (is_buffering()) {
    for (auto& path : paths) {
      path->get_estimates().discard_queue_delay(kMaxBufferingDelay);
      path->get_bottleneck_detector() = {};
    }
    return;
  }
  // Requests that are paced below a measured capacity build no queue, so one that stands is other flows'.
  const bool is_exact = state.capacity && state.capacity->relative_error < kMaxExactError;
  detector_.set_pacing(is_constrained, is_constrained && is_exact);
  detector_.set_jitter(is_constrained && state.capacity && !is_exact);
}

void LinkModel::relax_idle_limits(TimePoint now, Paths& paths) {
  if (now - std::max(activity_time_, relaxation_time_) < kIdleDuration) return;
  relaxation_time_ = now;
  detector_.add_idle_period(kIdleDuration);
  controller_->add_idle_period(now, kIdleDuration, paths);
}

CongestionEvidence LinkModel::get_evidence() const {
  using enum CongestionEvidence::Queue;
  const bool has_short_queue =
      has_shallow_queue() && detector_.get_queue_delay() < kShortQueueDelay && get_loss() < kMaxRandomLoss;
  return {.is_contended = detector_.is_contended(),
          .is_congested = detector_.has_standing_queue() || burst_sizer_.is_overflowing(),
          .queue = is_policed()      ? kPolicer
                   : has_short_queue ? kShort
                                     : kLong};
}

void LinkModel::detect_path_bottlenecks(TimePoint now, Paths& paths) {
  int slow_path_count = 0;
  for (auto& path : paths) {
    PathBottleneckDetector& detector = path->get_bottleneck_detector();
    if (!detector.is_slow() || detector.has_bottleneck()) continue;
    for (const auto& other : paths) detector.compare_path(other->get_bottleneck_detector());
    if (!detector.has_bottleneck()) {
      slow_path_count += detector.get_rate() < stream_rate_ / 2 ? 1 : 0;
    } else if (has_slow_paths_ || rates_.link_rate < get_demand() * PacingController::kMinRateFactor) {
      // The model is that of the slow paths.
      clear_limits(now);
    }
  }
  has_slow_paths_ = slow_path_count > 0 && 2 * slow_path_count >= std::ssize(paths);
}

// A full downlink drops no request, so if their loss rises too, the link's random loss has, and the baselines are
// outdated.
void LinkModel::update_uplink_loss(TimePoint now, Paths& paths) {
  LossEstimator loss(1);
  LossEstimator recent_loss(1);
  for (const auto& path : paths) {
    loss.merge_packets(path->get_estimates().get_uplink_loss());
    recent_loss.merge_packets(path->get_estimates().get_recent_uplink_loss());
  }
  // One lost request is no evidence, however clean the link was.
  const auto has_risen_above = [&](double previous_loss) {
    return detector_.has_unexplained_loss() &&
           recent_loss.get_loss() - 1 / std::max(recent_loss.get_packet_count(), 1.0) >
               previous_loss + kLossRiseErrorCount * recent_loss.get_standard_error(previous_loss);
  };
  if (has_risen_above(detector_.get_baseline_loss())) {
    detector_.clear_baseline();
    pacing_.discard_overload(now - kLossRiseDelay);
  }
  if (has_risen_above(loss.get_loss())) {
    for (auto& path : paths) path->get_estimates().restart_uplink_loss();
  }
  detector_.set_uplink_loss(loss);
}

void LinkModel::update_common_delay(const Paths& paths) {
  absl::InlinedVector<Duration, 12> queue_delays;
  for (const auto& path : paths) {
    const PathEstimates& estimates = path->get_estimates();
    if (!path->get_bottleneck_detector().has_bottleneck() && estimates.get_recent_loss().get_packet_count() > 0)
      queue_delays.push_back(estimates.get_queue_delay());
  }
  std::ranges::sort(queue_delays);
  if (!queue_delays.empty() && !is_host_late_)
    detector_.set_common_delay(queue_delays[queue_delays.size() / 2 - (queue_delays.size() > 1 ? 1 : 0)]);
}

void LinkModel::apply_route_changes(Paths& paths) {
  for (auto& path : paths) {
    path->get_estimates().set_tail_loss(may_have_shallow_queue());
    path->get_estimates().set_link_buffering(is_buffering());
    const std::optional<RouteChange> change = path->get_estimates().take_route_change();
    if (!change) continue;
    for (auto& other : paths) other->get_estimates().follow_route_change(*change);
    update_common_delay(paths);
    route_change_time_ = change->time;
    pacing_.discard_overload(change->time - kMaxTurnInterval);
    detector_.discard_delay(change->time - kMaxTurnInterval);
  }
}

void LinkModel::update_rates(TimePoint now, Paths& paths, DataRate stream_rate) {
  stream_rate_ = stream_rate;
  if (features_.has_link_limits) relax_idle_limits(now, paths);
  detect_path_bottlenecks(now, paths);
  max_common_loss_ = 1;
  for (auto& path : paths) {
    // Senders take turns, so an overflow of the home link hits them unequally.
    if (now < own_loss_time_) path->get_estimates().limit_loss(get_random_loss());
    if (path->get_bottleneck_detector().has_bottleneck()) continue;
    const LossEstimator& loss = path->get_estimates().get_recent_loss();
    if (loss.get_packet_count() > kPacketsPerPart) max_common_loss_ = std::min(max_common_loss_, loss.get_loss());
  }
  update_uplink_loss(now, paths);
  update_common_delay(paths);
  apply_route_changes(paths);
  if (features_.has_link_limits) update_link_rates(now, paths);
  BRAIDCAST_ASSERT(rates_.pacing_rate > DataRate{} && rates_.expected_rate > DataRate{});
  const CongestionEvidence evidence = get_evidence();
  DataRate allowed_rate = paths.empty() ? kUnlimitedRate : DataRate{};
  for (auto& path : paths) {
    path->set_allowed_rate(controller_->compute_path_rate(*path, paths, evidence));
    allowed_rate += path->get_allowed_rate();
  }
  // Faster bursts would cause loss of their own, which the equation would then count.
  rates_.pacing_rate = std::min(rates_.pacing_rate, std::max(allowed_rate * kAllowedPacingFactor, stream_rate_ / 2));
}

}  // namespace braidcast

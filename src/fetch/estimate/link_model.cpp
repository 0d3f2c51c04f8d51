#include "fetch/estimate/link_model.h"

#include <algorithm>
#include <bit>

#include "common/assert.h"

namespace braidcast {
namespace {

constexpr Duration kShortQueueDelay = 15ms;

// Of the measured capacity: for media and Statuses, and for media if the measurements disagree.
constexpr double kPacingUtilization = 0.98;
constexpr double kInexactUtilization = 0.9;
constexpr double kShallowUtilization = 0.75;  // More must be shown to pass a shallow queue.
// Of the stream's rate. A link below this cannot carry the stream and its repairs.
constexpr double kMinSaturatedRateFactor = 1.1;
constexpr int kPolicedIntervalCount = 5;
// Bursts for this long after a new limit were planned under the old one.
constexpr Duration kPlanningHorizon = 200ms;
constexpr Duration kNegligibleJitter = 5ms;  // With less, one burst's arrival rate is a capacity.
constexpr Duration kIdleDuration = 1s;

constexpr Duration kMaxTurnInterval = 1s;  // Another path may show a change of the route this much earlier.
constexpr double kLossRiseErrorCount = 2;  // A false alarm only shortens the estimates' memory.
constexpr Duration kLossRiseDelay = 5s;    // The requests show a rise of the random loss within this time.

// Multiples of the stream's rate, for a backlog.
constexpr double kMaxPacingFactor = 8;
constexpr double kShallowPacingFactor = 3;
// The pacing rate falls so that the viewer's own queue drains in this time, before CoDel or the detector reacts to it.
constexpr Duration kDrainDuration = 400ms;
constexpr double kMaxDrainShare = 0.15;
constexpr int kMinPacedBurstSize = 8;

// A sender up to this multiple of the stream's rate splits bursts, which then lose no tail when they overflow the link.
constexpr double kSplittingCapFactor = 6;
constexpr Duration kSplitBurstDuration = 6ms;  // Of its cap: the longest burst that PacedOutput sends.
constexpr double kHeavyLossErrorCount = 4.5;   // In standard errors of independent loss.
constexpr double kMaxOverflowRunLoss = 0.6;

// On a buffering link, a window limits the queue, so the pacing rate may be high enough to show a recovery.
constexpr double kDrainPacingGain = 1.25;
constexpr Duration kMaxBufferingDelay = 200ms;  // A longer delay is over by the time that the window admits a request.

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
  return is_starting_ ? std::min(stream_rate_ * kMaxPacingFactor, link_rate_) : expected_rate_;
}

void LinkModel::add_burst(TimePoint now, Path& path, const BurstSample& sample) {
  const int packet_count = std::popcount(sample.requested);
  const int received_count = std::popcount(sample.received);
  const int lost_count = packet_count - received_count;
  if (sample.arrival_rate && !sample.is_train) {
    // A burst at its sender's cap shows neither a bottleneck nor a higher rate.
    path.get_bottleneck_detector().add_burst(
        now, kMaxIpPacketSize * (received_count - 1), std::min(*sample.arrival_rate, path.get_upload_cap()),
        std::min(get_demand() * PacingRate::kMinRateFactor, path.get_upload_cap()));
  }
  if (path.get_bottleneck_detector().has_bottleneck()) return;
  const bool is_policer_shared = is_policed() && link_rate_ > stream_rate_ * kMinSaturatedRateFactor;
  const Duration jitter = path.get_estimates().get_request_jitter();
  if (is_limited() &&
      recovery_detector_.add_burst(now, sample, {stream_rate_, get_random_loss(), jitter, is_policer_shared})) {
    clear_limits();
    // Trains measure nothing, so the backlog would otherwise be fetched at little more than the stream's rate.
    if (sample.arrival_rate > stream_rate_ * 2 && sample.arrival_rate < kUnlimitedRate && jitter < kNegligibleJitter)
      capacity_.restart_estimate(now, *sample.arrival_rate);
  }
  // A probe may overflow a short queue that paced packets pass.
  if (sample.is_probe) return;
  activity_time_ = now;
  if (sample.is_train) {
    capacity_.renew_estimate(now);
  } else {
    measure_link(now, path, sample);
  }
  // A burst among trains is a probe, which is expected to overflow.
  if (sample.send_time < evidence_time_ || (!sample.is_train && needs_trains())) return;
  // A split burst rarely has a delay sample, and the round trip shows the same queue.
  BurstSample timed_sample = sample;
  if (!sample.queue_delay && sample.is_split && !sample.is_train)
    timed_sample.queue_delay = path.get_rtt() - path.get_estimates().get_base_rtt();
  pacing_search_.add_burst(now, timed_sample, get_demand(), get_random_loss());
  link_loss_.add_packets(packet_count, lost_count);
  if (link_loss_.get_packet_count() >= kPacketsPerPart) is_starting_ = false;
  const PacketMask lost = sample.requested & ~sample.received;
  run_loss_.add_packets(std::popcount(lost << 1 & sample.requested), std::popcount(lost << 1 & lost));
  if (detector_.add_burst(now, sample, burst_sizer_.is_overflowing())) finish_interval(now);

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
    pacing_search_.restart_search(now);
    evidence_time_ = now + kPlanningHorizon;
  }
  if (!sample.arrival_rate) return;
  // A packet that is lost at random has taken its time on the link.
  const double loss = 1 - static_cast<double>(std::popcount(sample.received)) / std::popcount(sample.requested);
  const DataRate rate = *sample.arrival_rate / (has_shallow_queue() ? 1 : 1 - std::min(loss, get_random_loss()));
  // Jitter disturbs a long burst less, so it counts several times.
  for (int count = std::popcount(sample.requested); count > 0; count -= BurstSizer::kInitialBurstSize)
    capacity_.add_sample(now, rate);
}

bool LinkModel::is_limited() const {
  return features_.has_recovery_probes &&
         (detector_.is_contended() || (!is_buffering() && link_rate_ < stream_rate_ * kMinSaturatedRateFactor));
}

void LinkModel::clear_limits() {
  detector_.clear_contention();
  overflow_limiter_.remove_limit();
  capacity_ = {};
  burst_sizer_.clear_overflow();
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

// A policer has no queue, so other flows show only as loss that lasts although the pacing rate has fallen.
void LinkModel::detect_policer_contention(TimePoint now) {
  if (is_policed()) detector_.clear_baseline();
  const bool is_policer_shared = has_policer_loss() && is_bucket_empty();
  policed_interval_count_ = is_policer_shared ? policed_interval_count_ + 1 : 0;
  if (policed_interval_count_ >= kPolicedIntervalCount && !needs_trains() && !detector_.is_contended()) {
    // The viewer's own bursts may collide in the bucket, which single packets do not.
    burst_sizer_.shrink_to_minimum(now);
    detector_.discard_evidence(now);
    evidence_time_ = now + kPlanningHorizon;
    policed_interval_count_ = 0;
  }
  if (is_policer_shared && (policed_interval_count_ >= kPolicedIntervalCount || detector_.is_contended()))
    detector_.mark_contended();
}

void LinkModel::finish_interval(TimePoint now) {
  controller_->finish_interval(get_evidence());
  const double excess_loss = std::min(detector_.get_interval_excess_loss(), 2 * (max_common_loss_ - get_random_loss()));
  detect_policer_contention(now);
  const DataRate delivery_rate = detector_.get_delivery_rate();
  const bool is_overflowing =
      burst_sizer_.is_overflowing() || (burst_sizer_.is_confirmed() && delivery_rate < stream_rate_);
  const bool had_recent_limit = overflow_limiter_.has_recent_limit(now);
  if (!overflow_limiter_.add_interval(now, {excess_loss, delivery_rate, is_overflowing, detector_.is_contended()}))
    return;
  // An overload that survives the limit is other flows' too, even if their queue passes for the path's base delay.
  if (had_recent_limit) detector_.mark_contended();
  burst_sizer_.clear_overflow();
  link_loss_.clear_packets();
}

void LinkModel::add_status(TimePoint now, const Path& path) {
  if (features_.has_link_limits) queue_.add_status(now, path.get_id(), path.compute_status_delay(now));
  // The Status of a split job does not show when its packets entered the queue.
  const bool splits_bursts = path.get_upload_cap() < stream_rate_ * kSplittingCapFactor;
  if (has_shallow_queue() || get_loss() > kMaxRandomLoss || splits_bursts) queue_.clear_buffering();
}

void LinkModel::follow_drain_rate(Paths& paths) {
  link_rate_ = queue_.get_drain_rate() / (1 - get_random_loss());
  pacing_rate_ = expected_rate_ =
      std::clamp(link_rate_ * kDrainPacingGain, stream_rate_, stream_rate_ * kMaxPacingFactor);
  is_starting_ = false;
  for (auto& path : paths) {
    path->get_estimates().discard_queue_delay(kMaxBufferingDelay);
    path->get_bottleneck_detector() = {};
  }
}

void LinkModel::update_link_rate(TimePoint now) {
  if (!features_.has_link_limits) return;
  const DataRate limit = overflow_limiter_.get_rate(now, stream_rate_);
  const std::optional<DataRate> capacity = capacity_.get_capacity(now);
  const bool is_exact = capacity && capacity_.is_consistent() && *capacity < kUnlimitedRate / 2;
  link_rate_ = std::min(limit, capacity.value_or(kUnlimitedRate) * kLinkUtilization);
  const bool is_constrained = link_rate_ < stream_rate_ * 2 || has_shallow_queue();
  if (is_constrained) is_starting_ = false;
  // Requests that are paced below a measured capacity build no queue, so one that stands is other flows'.
  detector_.set_pacing(is_constrained, is_constrained && is_exact);
  detector_.set_jitter(is_constrained && capacity && !is_exact);

  // A burst shows no more of the link than the rate at which it left.
  const DataRate burst_rate =
      std::min(capacity_.get_median_rate() * kInexactUtilization, sender_cap_ * kMeasurableCapFraction);
  DataRate rate = pacing_search_.get_rate(now, get_demand(), has_shallow_queue() ? DataRate{} : burst_rate);
  // Under jitter, the highest of the delivery rates is as noisy as the fastest burst.
  if (capacity && !has_shallow_queue())
    rate = std::min(
        rate, std::max(capacity_.get_median_rate() * PacingRate::kGrowth, get_demand() * PacingRate::kMinRateFactor));
  if (capacity && (is_exact || *capacity < stream_rate_)) {
    // Bursts that their senders delay collide in a shallow queue, and the more so the closer they follow each other.
    rate = std::min(*capacity * kPacingUtilization,
                    has_shallow_queue() ? std::max(rate, *capacity * kShallowUtilization) : kUnlimitedRate);
  }
  const double drain_share =
      std::min(to_seconds(pacing_search_.get_own_delay()) / to_seconds(kDrainDuration), kMaxDrainShare);
  expected_rate_ =
      std::max(std::min({rate, limit, stream_rate_ * (has_shallow_queue() ? kShallowPacingFactor : kMaxPacingFactor)}),
               DataRate::from_kbps(50));
  pacing_rate_ = expected_rate_ * (1 - drain_share);
}

void LinkModel::relax_idle_limits(TimePoint now, Paths& paths) {
  if (now - std::max(activity_time_, relaxation_time_) < kIdleDuration) return;
  relaxation_time_ = now;
  detector_.add_idle_period(kIdleDuration);
  controller_->add_idle_period(now, kIdleDuration, paths);
}

CongestionEvidence LinkModel::get_evidence() const {
  using enum CongestionEvidence::Queue;
  const bool has_short_queue = has_shallow_queue() && detector_.get_queue_delay() < kShortQueueDelay;
  return {.is_contended = detector_.is_contended(),
          .is_congested = detector_.has_standing_queue() || burst_sizer_.is_overflowing(),
          .queue = is_policed()      ? kPolicer
                   : has_short_queue ? kShort
                                     : kLong};
}

void LinkModel::detect_path_bottlenecks(Paths& paths) {
  int slow_path_count = 0;
  for (auto& path : paths) {
    PathBottleneckDetector& detector = path->get_bottleneck_detector();
    if (!detector.is_slow() || detector.has_bottleneck()) continue;
    for (const auto& other : paths) detector.compare_path(other->get_bottleneck_detector());
    if (!detector.has_bottleneck()) {
      slow_path_count += detector.get_rate() < stream_rate_ / 2 ? 1 : 0;
    } else if (has_slow_paths_ || capacity_.get_median_rate() < get_demand() * PacingRate::kMinRateFactor) {
      // The model is that of the slow paths.
      clear_limits();
      burst_sizer_ = {};
      pacing_search_ = {};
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
    pacing_search_.discard_overload(now - kLossRiseDelay);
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
  if (!queue_delays.empty())
    detector_.set_common_delay(queue_delays[queue_delays.size() / 2 - (queue_delays.size() > 1 ? 1 : 0)]);
}

void LinkModel::apply_route_changes(Paths& paths) {
  for (auto& path : paths) {
    path->get_estimates().set_tail_loss(may_have_shallow_queue());
    const std::optional<RouteChange> change = path->get_estimates().take_route_change();
    if (!change) continue;
    for (auto& other : paths) other->get_estimates().follow_route_change(*change);
    update_common_delay(paths);
    route_change_time_ = change->time;
    pacing_search_.discard_overload(change->time - kMaxTurnInterval);
    detector_.discard_delay(change->time - kMaxTurnInterval);
  }
}

void LinkModel::update_rates(TimePoint now, Paths& paths, DataRate stream_rate) {
  stream_rate_ = stream_rate;
  if (features_.has_link_limits) relax_idle_limits(now, paths);
  detect_path_bottlenecks(paths);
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
  is_buffering() ? follow_drain_rate(paths) : update_link_rate(now);
  BRAIDCAST_ASSERT(pacing_rate_ > DataRate{} && pacing_rate_ <= expected_rate_);
  const CongestionEvidence evidence = get_evidence();
  for (auto& path : paths) path->set_allowed_rate(controller_->compute_path_rate(*path, paths, evidence));
}

}  // namespace braidcast

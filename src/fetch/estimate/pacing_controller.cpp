#include "fetch/estimate/pacing_controller.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

#include "fetch/estimate/tfrc.h"

namespace braidcast {
namespace {

constexpr Duration kWindowMediaDuration = 150ms;
constexpr int kMinWindowPacketCount = 20;
constexpr Duration kMinWindowDuration = 60ms;
constexpr Duration kExactWindowDuration = 400ms;  // Near the limit, a window must be long against jitter.
constexpr double kOverloadLoss = 0.04;            // Beyond the random loss and three standard errors.
constexpr Duration kMaxWindowDuration = 2s;       // A longer window spans an outage.
constexpr double kMaxRunLoss = 0.7;
constexpr Duration kOverloadDelay = 30ms;
constexpr double kLastingDelayRise = 0.002;  // Per second. The viewer's own queue builds up and drains much faster.
constexpr double kGrowth = 1.05;             // Per window, near the limit.
constexpr double kFastGrowth = 1.25;
// Of the demand. A higher rate may have passed only a policer's full bucket, but a new viewer needs a surplus.
constexpr double kMaxRestartFactor = 1.5;
constexpr Duration kHoldDuration = 2s;     // After an overload, the rate does not rise for this long.
constexpr Duration kOverloadWindow = 30s;  // And it rises slowly for this long.

// The loss ratios of an overflow: with lost tails, whatever its pattern, and once the rate is limited.
constexpr double kOverflowLoss = 0.2;
constexpr double kSevereLoss = 0.35;
constexpr double kRepeatedOverflowLoss = 0.13;
constexpr Duration kDeliveryInterval = 250ms;
// After an overflow, the pacing rate rises quadratically, by the stream's rate in this time. The limit lasts twice
// that.
constexpr Duration kOverflowRiseDuration = 4s;
constexpr double kOverflowUtilization = 0.92;

// Of the capacity: for media and Statuses, and for media.
constexpr double kPacingUtilization = 0.98;
constexpr double kLinkUtilization = 0.96;
constexpr double kShallowUtilization = 0.75;    // Bursts that their senders delay collide in a shallow queue.
constexpr double kBufferingUtilization = 1.25;  // A window limits the queue, and a rise finds packets waiting in it.
// Of the demand. Faster trains can collide so often on a narrow link that their loss passes for other flows'.
constexpr double kShallowMinRateFactor = 1.12;
// Multiples of the stream's rate, for a backlog.
constexpr double kMaxPacingFactor = 8;
constexpr double kShallowPacingFactor = 3;
constexpr DataRate kMinRate = DataRate::from_kbps(50);
// The pacing rate falls so that the viewer's own queue drains in this time, before CoDel or the detector reacts to it.
constexpr Duration kDrainDuration = 400ms;
constexpr double kMaxDrainShare = 0.15;

}  // namespace

void PacingController::add_packet(TimePoint now) {
  if (now >= interval_end_time_) {
    std::shift_right(packet_counts_.begin(), packet_counts_.end(), 1);
    packet_counts_.front() = 0;
    interval_end_time_ = now + kDeliveryInterval;
  }
  ++packet_counts_.front();
}

// Under heavy loss, the link idles while jobs time out, so the mean would be too low.
DataRate PacingController::compute_peak_delivery_rate() const {
  int packet_count = 0;
  for (std::size_t index = 1; index < packet_counts_.size(); ++index)
    packet_count = std::max(packet_count, packet_counts_[index - 1] + packet_counts_[index]);
  return kMaxIpPacketSize * packet_count / (2 * kDeliveryInterval);
}

bool PacingController::is_far_from_limit(TimePoint now, const Window& window) const {
  return !window.ends_with_train && !has_heavy_loss_ && now - overload_time_ > kOverloadWindow &&
         window.max_queue_delay < lasting_delay_ + kOverloadDelay / 2;
}

bool PacingController::has_overflow_limit(TimePoint now) const {
  return now < overflow_time_ + 2 * kOverflowRiseDuration;
}

PacingController::Overflow PacingController::add_burst(TimePoint now, const BurstSample& sample,
                                                       const LinkState& link) {
  if (window_.start_time == kNever || sample.send_time < overload_time_) {
    window_ = {now, sample.send_time};
    return Overflow::kNone;
  }
  const PacketMask interior = sample.requested & make_prefix_mask(static_cast<int>(std::bit_width(sample.received)));
  const PacketMask lost = interior & ~sample.received;
  run_loss_.add_packets(std::popcount(lost << 1 & interior), std::popcount(lost << 1 & lost));
  window_.last_send_time = sample.send_time;
  window_.packet_count += std::popcount(sample.requested);
  window_.received_count += std::popcount(sample.received);
  window_.min_queue_delay = std::min(window_.min_queue_delay, sample.queue_delay.value_or(Duration::max()));
  window_.max_queue_delay = std::max(window_.max_queue_delay, sample.queue_delay.value_or(0ms));
  window_.ends_with_train = sample.is_train;
  if (kMaxIpPacketSize * window_.packet_count <
          std::max(link.get_demand() * kWindowMediaDuration, kMaxIpPacketSize * kMinWindowPacketCount) ||
      sample.send_time - window_.first_send_time <
          (is_far_from_limit(now, window_) ? kMinWindowDuration : kExactWindowDuration))
    return Overflow::kNone;

  const Window window = std::exchange(window_, {now, sample.send_time});
  // The oversized bursts have left the queue full, or the bucket empty.
  if (std::exchange(is_restarting_, false)) return Overflow::kNone;
  const Overflow overflow = detect_overflow(now, window, link);
  if (overflow == Overflow::kNone) update_search(now, window, link);
  return overflow;
}

bool PacingController::has_excess_loss(TimePoint now, const Window& window, double random_loss) const {
  // Runs multiply the variance of a loss ratio, as in a two-state Markov chain.
  const double run_loss = std::min(run_loss_.get_loss(0, 5), kMaxRunLoss);
  const double error = std::sqrt(random_loss / window.packet_count * (1 + run_loss) / (1 - run_loss));
  return window.get_loss() > random_loss + (now - overload_time_ > kOverloadWindow ? 5 : 3) * error + kOverloadLoss;
}

PacingController::Overflow PacingController::detect_overflow(TimePoint now, const Window& window,
                                                             const LinkState& link) {
  const bool is_limited = has_overflow_limit(now);
  const double min_loss = link.has_own_overflow ? kOverflowLoss : kSevereLoss;
  const DataRate delivery_rate = compute_peak_delivery_rate() / (1 - link.random_loss);
  const bool is_heavy = window.get_loss() > (is_limited ? kRepeatedOverflowLoss : min_loss) &&
                        has_excess_loss(now, window, link.random_loss) && delivery_rate < link.get_demand() &&
                        now - window.start_time < kMaxWindowDuration;
  const bool was_heavy = std::exchange(has_heavy_loss_, is_heavy);
  if (!is_heavy || (!was_heavy && !is_limited)) return Overflow::kNone;
  const bool is_shared = was_heavy && is_limited;
  rate_ = delivery_rate;
  overload_time_ = now + kPlanningHorizon * 3 / 2;
  // Beside other flows the equation sets the rate, unless no repair could make up for the loss.
  overflow_time_ = is_shared && window.get_loss() < kSevereLoss ? kDistantPast : now;
  return is_shared ? Overflow::kShared : Overflow::kOwn;
}

void PacingController::update_search(TimePoint now, const Window& window, const LinkState& link) {
  const bool grows_fast = is_far_from_limit(now, window);
  const Duration send_duration = window.last_send_time - window.first_send_time;
  const Duration duration = std::max(now - window.start_time, send_duration);
  if (window.min_queue_delay != Duration::max()) {
    lasting_delay_ = std::min(window.min_queue_delay, lasting_delay_ + scale_duration(duration, kLastingDelayRise));
    own_delay_ = window.min_queue_delay - lasting_delay_;
  } else if (!window.ends_with_train) {
    // An earlier delay would otherwise count as an overload for as long as the senders report a backlog.
    own_delay_ = {};
  }
  const DataRate carried_rate =
      kMaxIpPacketSize * window.received_count / duration / (1 - std::min(window.get_loss(), link.random_loss));
  // A job that ends late counts for the next window. The rate keeps its maximum, so it would accumulate those errors.
  const DataRate previous_rate =
      std::exchange(carried_rate_, duration < kMaxWindowDuration ? std::optional(carried_rate) : std::nullopt)
          .value_or(carried_rate);
  const DataRate proven_rate = std::min(carried_rate, (carried_rate + previous_rate) / 2);
  const bool was_overloaded =
      std::exchange(is_overloaded_, has_excess_loss(now, window, link.random_loss) || own_delay_ > kOverloadDelay);
  if (has_overflow_limit(now)) {
    rate_ = std::max(rate_, proven_rate);
    if (rate_ > link.get_demand()) discard_overflow();
  } else if (is_overloaded_) {
    // One window may be a single sender's, or unlucky.
    if (!was_overloaded && now - overload_time_ > kOverloadWindow) return;
    // At the stream's own rate, the cause is not the backlog's.
    const DataRate send_rate = kMaxIpPacketSize * window.packet_count / send_duration;
    if (send_rate < link.get_demand() * kMinRateFactor && !window.ends_with_train) return;
    if (now - overload_time_ > kOverloadWindow) {
      first_overload_time_ = now;
      previous_rate_ = rate_;
    }
    rate_ = carried_rate / kGrowth;
    overload_time_ = now;
  } else if (now - overload_time_ > kHoldDuration) {
    rate_ = std::max(rate_, grows_fast ? carried_rate * kFastGrowth : proven_rate * kGrowth);
  }
}

void PacingController::restart_search(TimePoint now, DataRate demand) {
  rate_ = std::min(rate_, demand * kMaxRestartFactor);
  overload_time_ = now - kHoldDuration;  // The bursts were too long, but no rate has failed yet.
  is_restarting_ = true;
  first_overload_time_ = kDistantPast;
}

void PacingController::discard_overload(TimePoint change_time) {
  if (first_overload_time_ <= change_time) return;
  rate_ = std::max(rate_, previous_rate_);
  overload_time_ = first_overload_time_ = kDistantPast;
}

LinkRates PacingController::compute_rates(TimePoint now, const LinkState& link) const {
  const DataRate max_rate = link.stream_rate * (link.has_shallow_queue ? kShallowPacingFactor : kMaxPacingFactor);
  DataRate link_rate = kUnlimitedRate;
  const double min_factor = link.has_shallow_queue && link.capacity ? kShallowMinRateFactor : kMinRateFactor;
  DataRate rate = std::max(rate_, link.get_demand() * min_factor);
  if (link.capacity) {
    // A packet that is lost at random has taken its time on the link.
    const DataRate capacity = link.capacity->rate / (1 - link.random_loss);
    if (link.is_buffering) {
      rate = link.has_shallow_queue ? capacity : std::max(capacity * kBufferingUtilization, link.stream_rate);
      rate = std::max(std::min(rate, max_rate), kMinRate);
      return {capacity, rate, rate};
    }
    const DataRate min_capacity = capacity / (1 + link.capacity->relative_error);
    // A link that is certainly slower than the stream is always full, so any excess would only add a queue and loss.
    const bool is_slow = link.capacity->rate * (1 + link.capacity->relative_error) < link.stream_rate;
    const DataRate max_capacity = is_slow ? capacity : capacity * (1 + link.capacity->relative_error / 2);
    link_rate = max_capacity * kLinkUtilization;
    rate = std::clamp(rate, min_capacity * (link.has_shallow_queue ? kShallowUtilization : kPacingUtilization),
                      max_capacity * kPacingUtilization);
  } else if (!link.has_shallow_queue && now - overload_time_ > kOverloadWindow) {
    rate = std::max(rate, link.burst_rate);
  }
  rate = std::min(rate, max_rate);
  DataRate pacing_rate = rate;
  if (has_overflow_limit(now)) {
    const DataRate limit = rate_ * kOverflowUtilization;
    const double age = to_seconds(now - overflow_time_) / to_seconds(kOverflowRiseDuration);
    pacing_rate = std::min(rate, limit + link.stream_rate * (age * age));
    link_rate = std::min(link_rate, limit);
    rate = std::min(rate, limit);
  }
  const double drain_share = std::min(to_seconds(own_delay_) / to_seconds(kDrainDuration), kMaxDrainShare);
  pacing_rate = std::max(pacing_rate, kMinRate);
  // A long delay on a link that spreads no burst is probably a longer route's, which no lower rate drains.
  const bool may_be_route = !link.capacity && own_delay_ > kOverloadDelay;
  const DataRate min_rate = may_be_route ? std::min(pacing_rate, link.get_demand() * kMinRateFactor) : DataRate{};
  return {link_rate, std::max(rate, kMinRate), std::max(pacing_rate * (1 - drain_share), min_rate)};
}

}  // namespace braidcast

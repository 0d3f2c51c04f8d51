#include "fetch/estimate/pacing_rate.h"

#include <algorithm>
#include <bit>
#include <cmath>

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
constexpr double kFastGrowth = 1.25;
// Of the demand. A higher rate may have passed only a policer's full bucket, but a new viewer needs a surplus.
constexpr double kMaxRestartFactor = 1.5;
constexpr Duration kHoldDuration = 2s;     // After an overload, the rate does not rise for this long.
constexpr Duration kOverloadWindow = 30s;  // And it rises slowly for this long.

}  // namespace

void PacingRate::add_burst(TimePoint now, const BurstSample& sample, DataRate demand, double random_loss) {
  demand_ = demand;
  if (window_.start_time == kNever || sample.send_time < overload_time_) {
    window_ = {now, sample.send_time};
    return;
  }
  const PacketMask interior = sample.requested & make_prefix_mask(static_cast<int>(std::bit_width(sample.received)));
  const PacketMask lost = interior & ~sample.received;
  run_loss_.add_packets(std::popcount(lost << 1 & interior), std::popcount(lost << 1 & lost));
  window_.packet_count += std::popcount(sample.requested);
  window_.received_count += std::popcount(sample.received);
  window_.min_queue_delay = std::min(window_.min_queue_delay, sample.queue_delay.value_or(Duration::max()));
  window_.max_queue_delay = std::max(window_.max_queue_delay, sample.queue_delay.value_or(0ms));
  const bool is_far_from_limit = !sample.is_train && now - overload_time_ > kOverloadWindow &&
                                 window_.max_queue_delay < lasting_delay_ + kOverloadDelay / 2;
  const Duration send_duration = sample.send_time - window_.first_send_time;
  if (kMaxIpPacketSize * window_.packet_count <
          std::max(demand * kWindowMediaDuration, kMaxIpPacketSize * kMinWindowPacketCount) ||
      send_duration < (is_far_from_limit ? kMinWindowDuration : kExactWindowDuration))
    return;

  const Window window = std::exchange(window_, {now, sample.send_time});
  // The oversized bursts have left the queue full, or the bucket empty.
  if (std::exchange(is_restarting_, false)) return;
  const Duration duration = std::max(now - window.start_time, send_duration);
  if (window.min_queue_delay != Duration::max()) {
    lasting_delay_ = std::min(window.min_queue_delay, lasting_delay_ + scale_duration(duration, kLastingDelayRise));
    own_delay_ = window.min_queue_delay - lasting_delay_;
  }
  const double loss = 1 - static_cast<double>(window.received_count) / window.packet_count;
  // Runs multiply the variance of a loss ratio, as in a two-state Markov chain.
  const double run_loss = std::min(run_loss_.get_loss(0, 5), kMaxRunLoss);
  const double error = std::sqrt(random_loss / window.packet_count * (1 + run_loss) / (1 - run_loss));
  const bool is_lossy = loss > random_loss + (now - overload_time_ > kOverloadWindow ? 5 : 3) * error + kOverloadLoss;
  const DataRate carried_rate = kMaxIpPacketSize * window.received_count / duration / (1 - std::min(loss, random_loss));
  // A job that ends late counts for the next window. The rate keeps its maximum, so it would accumulate those errors.
  const DataRate previous_rate =
      std::exchange(carried_rate_, duration < kMaxWindowDuration ? std::optional(carried_rate) : std::nullopt)
          .value_or(carried_rate);
  const DataRate proven_rate = std::min(carried_rate, (carried_rate + previous_rate) / 2);
  const bool was_overloaded = std::exchange(is_overloaded_, is_lossy || own_delay_ > kOverloadDelay);
  if (is_overloaded_) {
    // One window may be a single sender's, or unlucky.
    if (!was_overloaded && now - overload_time_ > kOverloadWindow) return;
    // At the stream's own rate, the cause is not the backlog's.
    if (kMaxIpPacketSize * window.packet_count / send_duration < demand * 1.2 && !sample.is_train) return;
    if (now - overload_time_ > kOverloadWindow) {
      first_overload_time_ = now;
      previous_rate_ = rate_;
    }
    rate_ = carried_rate / kGrowth;
    overload_time_ = now;
  } else if (now - overload_time_ > kHoldDuration) {
    rate_ = std::max(rate_, is_far_from_limit ? carried_rate * kFastGrowth : proven_rate * kGrowth);
  }
}

void PacingRate::restart_search(TimePoint now) {
  rate_ = std::min(rate_, demand_ * kMaxRestartFactor);
  overload_time_ = now - kHoldDuration;  // The bursts were too long, but no rate has failed yet.
  is_restarting_ = true;
  first_overload_time_ = kDistantPast;
}

void PacingRate::discard_overload(TimePoint change_time) {
  if (first_overload_time_ <= change_time) return;
  rate_ = std::max(rate_, previous_rate_);
  overload_time_ = first_overload_time_ = kDistantPast;
}

DataRate PacingRate::get_rate(TimePoint now, DataRate demand, DataRate expected_rate) const {
  return std::max(
      {rate_, demand * kMinRateFactor, now - overload_time_ > kOverloadWindow ? expected_rate : DataRate{}});
}

}  // namespace braidcast

#include "fetch/link_rate_limiter.h"

#include <algorithm>

namespace braidcast {
namespace {

// Multiples of the loss-adjusted demand. The first leaves room for the Statuses on a link of 1.25 times that.
constexpr double kMinRateFactor = 1.22;
constexpr double kMaxRateFactor = 4;
// The minimum behind a queue. The viewer's own must drain, or it would pass for that of other flows.
constexpr double kDrainRateFactor = 1.1;

// A viewer joins with a backlog, and no evidence yet that its link can take it faster.
constexpr int kMinProbedPacketCount = 800;

constexpr Duration kIntervalDuration = 500ms;
constexpr double kRateGrowth = 1.2;
constexpr double kRateDecrease = 0.8;
constexpr Duration kCongestionMemory = 20s;  // Each probe of a narrow link costs repair rounds.
constexpr double kCongestedLoss = 0.17;      // More than the noise of the worst random loss.

}  // namespace

void LinkRateLimiter::update_rate(TimePoint now) {
  const RateController& controller = state_.rate_controller;
  const bool is_congested =
      controller.get_queue_delay() > kSaturationQueueDelay || controller.get_link_loss() > kCongestedLoss;
  if (is_congested) congestion_time_ = now;
  if (now - interval_start_time_ >= kIntervalDuration) {
    const DataRate used_rate = std::exchange(interval_size_, {}) / (now - std::exchange(interval_start_time_, now));
    if (is_congested) {
      rate_ = std::min(rate_, used_rate) * kRateDecrease;
    } else if (now - congestion_time_ > kCongestionMemory) {
      rate_ = std::max(rate_, used_rate * kRateGrowth);
    }
  }
  rate_ = clamp_rate(rate_);
  add_requests(now, {});
}

void LinkRateLimiter::add_requests(TimePoint send_time, DataRate needed_rate) {
  const DataSize size =
      kMaxIpPacketSize * (state_.requested_count - std::exchange(charged_count_, state_.requested_count));

  idle_time_ = std::max(idle_time_, send_time) + size / std::clamp(needed_rate, rate_, get_max_rate(send_time));
  interval_size_ += size;
}

DataRate LinkRateLimiter::get_max_rate(TimePoint now) const {
  const bool is_trusted = now - congestion_time_ > kCongestionMemory && state_.requested_count > kMinProbedPacketCount;
  return is_trusted ? std::max(rate_, clamp_rate(kUnlimitedRate)) : rate_;
}

DataRate LinkRateLimiter::clamp_rate(DataRate rate) const {
  const RateController& controller = state_.rate_controller;
  const DataRate demand = state_.profile.get_rate() / (1 - std::min(controller.get_link_loss(), kMaxRandomLoss));
  const double min_factor = controller.get_queue_delay() > kSaturationQueueDelay ? kDrainRateFactor : kMinRateFactor;
  return std::min(std::clamp(rate, demand * min_factor, demand * kMaxRateFactor), controller.get_link_rate());
}

}  // namespace braidcast

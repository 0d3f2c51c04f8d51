#include "fetch/path_estimates.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace braidcast {
namespace {

constexpr Duration kMinRtt = 500us;
constexpr Duration kMaxRtt = 2s;
constexpr Duration kMinTimeoutMargin = 25ms;
constexpr Duration kMaxLateness = 400ms;
constexpr double kLatenessDecay = 0.97;  // Per burst: a peak halves in about 6 s.
// A delay that all samples of such a window exceed is a longer route's, or a standing queue's.
constexpr Duration kRouteWindowDuration = 1500ms;
constexpr Duration kUplinkRouteDuration = 10s;  // Without the downlink's evidence. Fewer copies drain a queue sooner.
constexpr int kRouteWindowBurstCount = 5;
constexpr int kRouteWindowRequestCount = 3;
constexpr Duration kMinRouteChange = 4ms;  // Less does not pass for a queue.
constexpr Duration kMaxBatchDelay = 20ms;  // A sender that drains a backlog can add this for a window, so it takes two.
// TCP flows whose shares are below a stream's rate lengthen their queue by over 6 ms a second, until they back off.
constexpr Duration kMaxRouteSpread = 2ms;
// The spread of independent jitter is about its noise. That of a growing queue is at least twice the noise.
constexpr double kMaxJitterSpreadRatio = 1.5;
constexpr Duration kMaxJitterSpread = 30ms;
constexpr int kInverseBaseRttGain = 256;  // Per sample above the base, so that it follows a route change.
constexpr Duration kReceiveRateWindow = 2s;
constexpr std::uint32_t kMaxAcknowledgedCount = 32;  // What a Status covers.

}  // namespace

void PathEstimates::add_rtt(Duration rtt) {
  rtt = std::clamp(rtt, kMinRtt, kMaxRtt);
  rtt_ = has_rtt_ ? rtt_ + (rtt - rtt_) / 4 : rtt;
  const Duration max_rise = is_link_buffering_ ? 0us : (rtt - base_rtt_) / kInverseBaseRttGain;
  base_rtt_ = has_rtt_ ? std::min(rtt, base_rtt_ + max_rise) : rtt;
  last_rtt_ = rtt;
  has_rtt_ = true;
}

void PathEstimates::discard_queue_delay(Duration max_delay) { rtt_ = std::min(rtt_, base_rtt_ + max_delay); }

void PathEstimates::add_lateness(Duration lateness) {
  peak_lateness_ = std::max(scale_duration(peak_lateness_, kLatenessDecay), std::min(lateness, kMaxLateness));
}

void PathEstimates::add_spurious_timeout(TimePoint now) {
  // The packets of one burst count once.
  if (now - spurious_timeout_time_ > get_timeout_margin()) add_lateness(get_timeout_margin());
  spurious_timeout_time_ = now;
}

Duration PathEstimates::get_timeout_margin() const { return kMinTimeoutMargin + peak_lateness_ * 3 / 2; }

Duration PathEstimates::add_one_way_delay(TimePoint now, std::uint32_t one_way_delay_us) {
  const Duration queue_delay = downlink_delay_.add_sample(now, one_way_delay_us);
  queue_delay_ += (queue_delay - queue_delay_) / 4;
  return queue_delay - detect_route_change(now);
}

void PathEstimates::add_request_delay(TimePoint now, std::uint32_t delay_us) {
  const Duration previous_delay = std::exchange(request_queue_delay_, uplink_delay_.add_sample(now, delay_us));
  const Duration difference = std::min(std::chrono::abs(request_queue_delay_ - previous_delay), kMaxJitterSpread);
  request_delay_noise_ += (difference - request_delay_noise_) / 16;
  max_request_queue_delay_ = std::max(max_request_queue_delay_, request_queue_delay_);
  if (request_queue_delay_ < kMinRouteChange) {
    request_excess_ = {};
    return;
  }
  request_excess_ = {std::min(request_excess_.start_time, now),
                     std::min(request_excess_.min_delay, request_queue_delay_)};
  if (now - request_excess_.start_time < kUplinkRouteDuration) return;
  const Duration increase = std::exchange(request_excess_, {}).min_delay;
  raise_base_delays(0us, increase);
  request_queue_delay_ -= increase;
}

// A download fills only the downlink's queue, whose delay then varies. A lasting delay is therefore the route's if it
// is constant, or as far as the requests have it too. One beyond the round trip is a step of a clock.
Duration PathEstimates::detect_route_change(TimePoint now) {
  const BaseDelay::Window downlink = downlink_delay_.get_window();
  const BaseDelay::Window uplink = uplink_delay_.get_window();
  Duration increase{};
  Duration uplink_increase{};
  if (downlink.min_excess >= kMinRouteChange) {
    if (downlink.sample_count < kRouteWindowBurstCount || uplink.sample_count < kRouteWindowRequestCount ||
        now - downlink.start_time < kRouteWindowDuration * (downlink.min_excess < kMaxBatchDelay ? 2 : 1))
      return {};
    excess_start_time_ = std::min(excess_start_time_, downlink.start_time);
    const Duration spread = downlink.compute_spread();
    // A queue that many flows keep full varies as jitter does, but it also drops the tails of bursts. A busy sender's
    // batches vary too, but the round trip does not rise as much.
    const bool may_be_route =
        !has_tail_loss_ && downlink.min_excess >= kMaxBatchDelay && base_rtt_ + downlink.min_excess * 3 / 4 < rtt_;
    const Duration jitter_spread = may_be_route ? scale_duration(downlink.compute_noise(), kMaxJitterSpreadRatio) : 0us;
    const bool is_constant =
        spread < std::min(std::clamp(jitter_spread, kMaxRouteSpread, kMaxJitterSpread), downlink.min_excess / 4);
    const bool is_shared = downlink.min_excess < 2 * uplink.min_excess;
    const bool may_be_jitter = downlink.min_excess < 2 * spread;
    // The window of a buffering link keeps its queue constant, so only the requests show a longer route there.
    const bool is_route = is_shared || (!is_link_buffering_ && (is_constant || downlink.min_excess > 2 * rtt_));
    if (!may_be_jitter && is_route) {
      increase = downlink.min_excess;
      // The rest is evidence for the next window, if this one began with a burst from before the change.
      uplink_increase = std::min(uplink.min_excess, 2 * increase);
      queue_delay_ = spread;
      route_change_ = RouteChange{excess_start_time_, increase, uplink_increase};
    }
  }
  if (downlink.min_excess - increase < kMinRouteChange) excess_start_time_ = kNever;
  raise_base_delays(increase, uplink_increase);
  return increase;
}

void PathEstimates::follow_route_change(const RouteChange& change) {
  const Duration excess = downlink_delay_.get_window().last_excess;
  if (change.downlink_increase < kMaxBatchDelay ||
      std::chrono::abs(excess - change.downlink_increase) > change.downlink_increase / 8)
    return;
  queue_delay_ = std::max(excess - change.downlink_increase, 0us);
  excess_start_time_ = kNever;
  raise_base_delays(excess - queue_delay_, std::min(change.uplink_increase, uplink_delay_.get_window().last_excess));
}

void PathEstimates::raise_base_delays(Duration downlink_increase, Duration uplink_increase) {
  base_rtt_ = std::min(base_rtt_ + downlink_increase + uplink_increase, std::max(base_rtt_, last_rtt_));
  downlink_delay_.restart_window(downlink_increase);
  uplink_delay_.restart_window(uplink_increase);
  max_request_queue_delay_ = std::max(max_request_queue_delay_ - uplink_increase, 0us);
}

void PathEstimates::clear_delays() {
  downlink_delay_ = uplink_delay_ = {};
  excess_start_time_ = kNever;
  queue_delay_ = {};
}

std::optional<std::uint32_t> PathEstimates::predict_request_arrival_us(TimePoint now) const {
  const std::optional<std::uint32_t> base_delay_us = downlink_delay_.get_delay_us();
  if (!base_delay_us) return std::nullopt;
  return static_cast<std::uint32_t>((now + base_rtt_).time_since_epoch().count()) - *base_delay_us;
}

void PathEstimates::add_packets(TimePoint now, int packet_count, int lost_count) {
  recent_loss_.add_packets(packet_count, lost_count);
  long_term_loss_.add_packets(packet_count, lost_count);
  received_count_ = get_receive_rate(now) * kReceiveRateWindow / kMaxIpPacketSize + packet_count - lost_count;
  received_count_time_ = now;
}

void PathEstimates::add_acknowledgment(std::uint32_t request_sequence, std::uint32_t request_mask) {
  // A longer gap is an outage or a new connection.
  const std::uint32_t request_count = request_sequence - std::exchange(request_sequence_, request_sequence);
  if (request_count == 0 || request_count > kMaxAcknowledgedCount) return;
  const int count = static_cast<int>(request_count);
  for (LossEstimator* loss : {&uplink_loss_, &recent_uplink_loss_})
    loss->add_packets(count, std::popcount(~request_mask & make_prefix_mask(count - 1)));
}

void PathEstimates::restart_uplink_loss() {
  uplink_loss_.clear_packets();
  uplink_loss_.merge_packets(recent_uplink_loss_);
}

DataRate PathEstimates::get_receive_rate(TimePoint now) const {
  if (received_count_ == 0) return {};
  const double decay = std::exp(-to_seconds(now - received_count_time_) / to_seconds(kReceiveRateWindow));
  return kMaxIpPacketSize / kReceiveRateWindow * (received_count_ * decay);
}

}  // namespace braidcast

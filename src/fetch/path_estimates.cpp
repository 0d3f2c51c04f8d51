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
// The base delay may rise at this rate, which exceeds clock drift and follows a route change within minutes.
constexpr int kInverseBaseDelayRise = 3000;
constexpr int kSettledSampleCount = 50;  // By then the base delay is within about 1 ms of a jittery link's minimum.
constexpr Duration kMaxUnconfirmedFall = 5ms;
constexpr Duration kFallConfirmationDuration = 1s;
constexpr int kInverseBaseRttGain = 256;  // Per sample above the base, so that it follows a route change.
constexpr Duration kReceiveRateMemory = 2s;
constexpr std::uint32_t kMaxAcknowledgedCount = 32;  // What a Status covers.

}  // namespace

void PathEstimates::add_rtt(Duration rtt) {
  rtt = std::clamp(rtt, kMinRtt, kMaxRtt);
  rtt_ = has_rtt_ ? rtt_ + (rtt - rtt_) / 4 : rtt;
  base_rtt_ = has_rtt_ ? std::min(rtt, base_rtt_ + (rtt - base_rtt_) / kInverseBaseRttGain) : rtt;
  has_rtt_ = true;
}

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
  std::uint32_t base_delay_us = one_way_delay_us;
  if (base_delay_us_) base_delay_us = *base_delay_us_ + (now - base_delay_time_).count() / kInverseBaseDelayRise;
  const Duration excess_delay{static_cast<std::int32_t>(one_way_delay_us - base_delay_us)};
  // A late packet of an earlier job can pass for the first of a burst. A queue that has drained shows more than once.
  if (++delay_sample_count_ > kSettledSampleCount && excess_delay < -kMaxUnconfirmedFall &&
      now - std::exchange(fall_time_, now) > kFallConfirmationDuration) {
    return 0us;
  }
  const Duration queue_delay = std::max(excess_delay, 0us);
  base_delay_us_ = one_way_delay_us - queue_delay.count();
  base_delay_time_ = now;
  queue_delay_ += (queue_delay - queue_delay_) / 4;
  return queue_delay;
}

std::optional<std::uint32_t> PathEstimates::predict_request_arrival_us(TimePoint now) const {
  if (!base_delay_us_) return std::nullopt;
  return static_cast<std::uint32_t>((now + base_rtt_).time_since_epoch().count()) - *base_delay_us_;
}

void PathEstimates::add_packets(TimePoint now, int packet_count, int lost_count) {
  recent_loss_.add_packets(packet_count, lost_count);
  long_term_loss_.add_packets(packet_count, lost_count);
  received_count_ = get_receive_rate(now) * kReceiveRateMemory / kMaxIpPacketSize + packet_count - lost_count;
  received_count_time_ = now;
}

void PathEstimates::add_acknowledgment(std::uint32_t request_sequence, std::uint32_t request_mask) {
  // A longer gap is an outage or a new connection.
  const std::uint32_t request_count = request_sequence - std::exchange(request_sequence_, request_sequence);
  if (request_count == 0 || request_count > kMaxAcknowledgedCount) return;
  const int count = static_cast<int>(request_count);
  uplink_loss_.add_packets(count, std::popcount(~request_mask & make_prefix_mask(count - 1)));
}

DataRate PathEstimates::get_receive_rate(TimePoint now) const {
  if (received_count_ == 0) return {};
  const double decay = std::exp(-to_seconds(now - received_count_time_) / to_seconds(kReceiveRateMemory));
  return kMaxIpPacketSize / kReceiveRateMemory * (received_count_ * decay);
}

}  // namespace braidcast

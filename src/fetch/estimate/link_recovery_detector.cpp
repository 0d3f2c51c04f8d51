#include "fetch/estimate/link_recovery_detector.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace braidcast {
namespace {

// Multiples of the stream's rate. Random loss and jitter lower a burst's rate, so one in between is no evidence.
constexpr double kFastRateFactor = 1.2;
constexpr double kSlowRateFactor = 0.8;
constexpr int kMinFastBurstCount = 2;
constexpr Duration kMinQuietDuration = 250ms;  // Other flows refill their queue within about a round trip.
constexpr Duration kMaxQueueDelay = 10ms;      // Twice the target of CoDel.
constexpr double kMaxQuietLoss = 0.17;         // A queue that is always full passes for the base delay, but drops more.
constexpr int kMinJobSize = 4;                 // Random loss may take all of a smaller job.
constexpr Duration kMaxBurstGap = 1s;

constexpr Duration kMinHoldDuration = 2s;
constexpr Duration kMaxHoldDuration = 128s;
constexpr int kHoldGrowth = 4;
constexpr Duration kConfirmationDuration = 8s;  // Without a limit for this long, the last verdict was right.

}  // namespace

bool LinkRecoveryDetector::add_burst(TimePoint now, const BurstSample& sample, DataRate stream_rate) {
  const int packet_count = std::popcount(sample.requested);
  const bool is_congested = sample.queue_delay.value_or(0ms) > kMaxQueueDelay ||
                            (packet_count >= kMinJobSize && 2 * std::popcount(sample.received) < packet_count) ||
                            sample.arrival_rate.value_or(stream_rate) < stream_rate * kSlowRateFactor;
  if (now - last_burst_time_ > kConfirmationDuration) hold_duration_ = {};
  if (now - std::exchange(last_burst_time_, now) > kMaxBurstGap || is_congested) run_ = {};
  if (is_congested) return false;
  run_.start_time = std::min(run_.start_time, now);
  run_.loss.add_packets(packet_count, packet_count - std::popcount(sample.received));
  if (sample.arrival_rate > stream_rate * kFastRateFactor) ++run_.fast_burst_count;
  if (run_.fast_burst_count < kMinFastBurstCount || now - run_.start_time < kMinQuietDuration ||
      run_.loss.get_loss() > kMaxQuietLoss || now - recovery_time_ < hold_duration_) {
    return false;
  }
  hold_duration_ = std::clamp(hold_duration_ * kHoldGrowth, kMinHoldDuration, kMaxHoldDuration);
  recovery_time_ = now;
  return true;
}

}  // namespace braidcast

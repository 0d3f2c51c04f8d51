#include "fetch/estimate/link_recovery_detector.h"

#include <algorithm>
#include <array>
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
constexpr Duration kJitterPerFastBurst = 15ms;  // Each multiple of this requires one more fast burst.
constexpr Duration kWindowDuration = 2s;        // Several of the longest round trips.

constexpr std::array<Duration, 5> kHoldDurations = {0s, 2s, 8s, 32s, 128s};  // By the number of wrong classifications.
// Probes also pass the token bucket of a slow link, so only fetching the stream shows whether that has recovered.
constexpr Duration kWindowHoldStep = 1s;
constexpr Duration kMaxWindowHoldDuration = 8s;
constexpr Duration kConfirmationDuration = 8s;  // Without a limit for this long, the last classification was right.

}  // namespace

bool LinkRecoveryDetector::finish_window(TimePoint now, double random_loss) {
  if (now - run_.window_start_time < kWindowDuration) return false;
  const bool is_clean = run_.window_loss.get_loss() <= random_loss + run_.window_loss.get_standard_error(random_loss);
  run_.window_start_time = now;
  run_.window_loss.clear_packets();
  return is_clean;
}

bool LinkRecoveryDetector::add_burst(TimePoint now, const BurstSample& sample, const Link& link) {
  const int packet_count = std::popcount(sample.requested);
  const int received_count = std::popcount(sample.received);
  const DataRate slow_rate = link.stream_rate * kSlowRateFactor;
  const DataSize size = kMaxIpPacketSize * (received_count - 1);
  const Duration excess_duration = sample.arrival_rate ? size / *sample.arrival_rate - size / slow_rate : 0us;
  const bool is_congested = sample.queue_delay.value_or(0ms) > kMaxQueueDelay + link.jitter ||
                            (packet_count >= kMinJobSize && 2 * received_count < packet_count) ||
                            excess_duration > link.jitter;
  if (now - last_burst_time_ > kConfirmationDuration) recovery_count_ = 0;
  if (now - std::exchange(last_burst_time_, now) > kMaxBurstGap || is_congested) run_ = {};
  if (is_congested) return false;
  if (run_.start_time == kNever) run_.start_time = run_.window_start_time = now;
  for (LossEstimator* loss : {&run_.loss, &run_.window_loss})
    loss->add_packets(packet_count, packet_count - received_count);
  if (sample.arrival_rate > link.stream_rate * kFastRateFactor) ++run_.fast_burst_count;
  // Jitter also compresses some bursts of a slow link.
  if (excess_duration > 0us) run_.fast_burst_count = std::max(run_.fast_burst_count - 1, 0);
  if (run_.fast_burst_count < kMinFastBurstCount + link.jitter / kJitterPerFastBurst) return false;
  const Duration recovery_age = now - recovery_time_;
  const bool has_quiet_run =
      !link.is_policed && now - run_.start_time >= kMinQuietDuration && run_.loss.get_loss() <= kMaxQuietLoss &&
      recovery_age >= kHoldDurations[std::min<std::size_t>(recovery_count_, kHoldDurations.size() - 1)];
  const bool has_clean_window = finish_window(now, link.random_loss) &&
                                recovery_age >= std::min(kWindowHoldStep * recovery_count_, kMaxWindowHoldDuration);
  if (!has_quiet_run && !has_clean_window) return false;
  ++recovery_count_;
  recovery_time_ = now;
  return true;
}

}  // namespace braidcast

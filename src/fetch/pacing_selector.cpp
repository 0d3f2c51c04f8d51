#include "fetch/pacing_selector.h"

#include <algorithm>

#include "fetch/sender_rates.h"

namespace braidcast {
namespace {

// Multiples of the stream's rate. A wider link absorbs colliding bursts. Below the lower rate, only some segments fit,
// and the range allocator selects them.
constexpr double kNarrowLinkFactor = 2;
constexpr double kMinRateFactor = 0.95;
constexpr double kExitRateFactor = 0.8;      // Each change of mode disturbs the schedule.
constexpr Duration kExitDelay = 1s;          // A failed sender is replaced sooner.
constexpr Duration kModeHoldDuration = 30s;  // Pacing removes the evidence for it.
// A paced fetch starts a round trip after a part exists, so the live delay must leave this many repair rounds beyond.
constexpr int kMinRoundCount = 3;
constexpr double kLastPartDelayFactor = 1.3;  // Of a segment's duration: until its last part is replicated and sent.
constexpr Duration kMinQueueDelay = 60ms;     // More than the usual jitter of both directions.

bool is_queue_overflowing(const RateController& controller) {
  return controller.get_max_burst_size() < BurstSizer::kInitialBurstSize || controller.has_heavy_loss();
}

bool is_link_constrained(const FetchState& state) {
  const RateController& controller = state.rate_controller;
  if (controller.get_link_rate() < state.profile.get_rate() * kNarrowLinkFactor || is_queue_overflowing(controller))
    return true;
  // Senders with low caps split their bursts, which then measure neither the link nor its queue.
  return !controller.has_capacity() && std::ranges::all_of(state.senders, [](const Path* path) {
    return path->get_rtt() - path->get_estimates().get_base_rtt() > kMinQueueDelay;
  });
}

}  // namespace

bool PacingSelector::is_pacing_sufficient(Duration base_rtt) const {
  const Download& newest = state_.downloads.back();
  const Duration fetch_duration = scale_duration(state_.profile.get_segment_duration(), kLastPartDelayFactor) +
                                  base_rtt * 3 / 2 + (base_rtt + kRepairMargin) * kMinRoundCount;
  return newest.ingest_time + fetch_duration < newest.deadline &&
         std::min(state_.rate_controller.get_link_rate(), compute_max_sender_rate(state_)) >
             state_.profile.get_rate() * (state_.is_paced ? kExitRateFactor : kMinRateFactor);
}

bool PacingSelector::select_pacing(TimePoint now, Duration base_rtt) {
  const RateController& controller = state_.rate_controller;
  // The windows of small senders pace the link too, and only an overflowing queue needs exact timing.
  if (state_.has_small_senders ? is_queue_overflowing(controller) : is_link_constrained(state_)) constraint_time_ = now;
  // Without a measurement, nothing shows that the link is wider than when pacing began.
  if (state_.is_paced && !state_.has_small_senders && !controller.has_capacity()) constraint_time_ = now;
  if (now - constraint_time_ >= kModeHoldDuration) return false;
  if (is_pacing_sufficient(base_rtt)) sufficiency_time_ = now;
  return now - sufficiency_time_ <= (state_.is_paced ? kExitDelay : 0ms);
}

}  // namespace braidcast

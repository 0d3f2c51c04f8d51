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
constexpr int kSufficientRoundCount = 3;
constexpr Duration kMinQueueDelay = 60ms;  // More than the usual jitter of both directions.

// Pacing costs repair rounds, so a viewer with few of them waits until the burst limit is confirmed.
bool is_queue_overflowing(const FetchState& state) {
  const RateController& controller = state.rate_controller;
  const bool is_certain = controller.is_burst_limit_confirmed() || state.count_live_rounds() >= kSufficientRoundCount;
  return (controller.get_max_burst_size() < BurstSizer::kInitialBurstSize && is_certain) ||
         (state.has_small_senders && controller.has_heavy_loss());  // Their bursts are too short to lose a tail.
}

bool is_link_constrained(const FetchState& state) {
  const RateController& controller = state.rate_controller;
  if (controller.get_link_rate() < state.profile.get_rate() * kNarrowLinkFactor || is_queue_overflowing(state))
    return true;
  // Senders with low caps split their bursts, which then measure neither the link nor its queue.
  return !controller.has_capacity() && std::ranges::all_of(state.senders, [](const Path* path) {
    return path->get_rtt() - path->get_estimates().get_base_rtt() > kMinQueueDelay;
  });
}

// The range allocator plans only whole segments, and would leave the rest of this one to the repair planner.
bool has_unfinished_segment(const FetchState& state, TimePoint now) {
  return std::ranges::any_of(state.downloads, [&](const Download& download) {
    const bool is_ingesting = now < download.ingest_time + state.profile.get_segment_duration();
    return download.planned_count > 0 && !download.is_abandoned &&
           (is_ingesting || download.get_missing_count() > kPacketsPerPart / 2);
  });
}

}  // namespace

bool PacingSelector::select_pacing(TimePoint now) {
  const RateController& controller = state_.rate_controller;
  // The windows of small senders pace the link too, and only an overflowing queue needs exact timing.
  if (state_.has_small_senders ? is_queue_overflowing(state_) : is_link_constrained(state_)) constraint_time_ = now;
  // Without a measurement, nothing shows that the link is wider than when pacing began.
  if (state_.is_paced && !state_.has_small_senders && !controller.has_capacity()) constraint_time_ = now;
  if (now - constraint_time_ >= kModeHoldDuration && !(state_.is_paced && has_unfinished_segment(state_, now)))
    return false;
  const DataRate rate = std::min(controller.get_link_rate(), compute_max_sender_rate(state_));
  if (rate > state_.profile.get_rate() * (state_.is_paced ? kExitRateFactor : kMinRateFactor)) sufficiency_time_ = now;
  return now - sufficiency_time_ <= (state_.is_paced ? kExitDelay : 0ms);
}

}  // namespace braidcast

#include "viewer/delay_controller.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace braidcast {
namespace {

// The first request, and one to another sender after a failure.
constexpr double kMinRoundCount = 2;
// Rounds are added until a packet misses all of them with this probability. The last ones also carry copies.
constexpr double kResidualLoss = 1e-3;
// The path from the publisher to a sender, the timers, and the detection of a failure.
constexpr Duration kFixedMargin = 130ms;
// Until the loss estimate has seen this much of the stream, the link is presumed to be the worst that is supported.
constexpr Duration kLearningDuration = 3s;
constexpr double kPresumedLoss = 0.1;
constexpr Duration kWindowDuration = 30s;  // A link whose outages are this frequent keeps the delay that outlasts them.
// One step a second lets a player catch up at 102% of its speed.
constexpr Duration kStep = 20ms;
constexpr Duration kStepInterval = 1s;
// Each lengthening may stall the player, so the delay stays this long after it was last needed.
constexpr Duration kHoldDuration = 10s;

}  // namespace

void DelayController::add_commit(const Commit& commit) {
  if (commit.descriptor.segment <= newest_segment_) return;
  newest_segment_ = commit.descriptor.segment;
  // The first commit may be that of a short segment.
  publication_delays_[commit_count_++ % kSampleCount] =
      std::max(commit.ingest_duration, commit.descriptor.target_duration) + commit.commit_delay;
  auto delays = publication_delays_;
  const auto count = std::min<std::int64_t>(commit_count_, kSampleCount);
  // This quantile ignores the few late commits of a takeover.
  const auto quantile = delays.begin() + (count - 1) * 3 / 4;
  std::nth_element(delays.begin(), quantile, delays.begin() + count);
  publication_delay_ = *quantile;
}

void DelayController::record_miss(Duration segment_duration) {
  add_observed_delay(std::min(std::max(delay_.value_or(0s), observed_delays_[0]) + segment_duration, max_delay_));
}

Duration DelayController::compute_required_delay(TimePoint now, const FetchState& state) const {
  const double loss =
      std::clamp(now < start_time_ + kLearningDuration ? kPresumedLoss : state.link.get_loss(), 1e-9, 0.5);
  const double round_count = kMinRoundCount + std::log(kResidualLoss) / std::log(loss);
  return std::max({publication_delay_ + kFixedMargin + scale_duration(state.round_duration, round_count),
                   observed_delays_[0], observed_delays_[1]});
}

std::optional<Duration> DelayController::update_delay(TimePoint now, const FetchState& state) {
  if (commit_count_ == 0 || state.senders.empty()) return std::nullopt;
  start_time_ = std::min(start_time_, now);
  if (now >= window_start_time_ + kWindowDuration) {
    observed_delays_ = {Duration{}, observed_delays_[0]};
    window_start_time_ = now;
  }
  const Duration required_delay = std::min(max_delay_, (compute_required_delay(now, state) / kStep + 1) * kStep);
  if (!delay_ || required_delay >= *delay_) {
    shortening_time_ = now + kHoldDuration;
    return std::exchange(delay_, required_delay) == required_delay ? std::nullopt : delay_;
  }
  if (now < shortening_time_) return std::nullopt;
  shortening_time_ = now + kStepInterval;
  return delay_ = std::max(*delay_ - kStep, required_delay);
}

}  // namespace braidcast

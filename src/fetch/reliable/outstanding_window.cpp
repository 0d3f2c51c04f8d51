#include "fetch/reliable/outstanding_window.h"

#include <algorithm>
#include <cmath>

namespace braidcast {
namespace {

// The longest window lasts for this many round trips, in which TCP repairs nearly all packets at 10% loss, and a
// margin.
constexpr int kMaxRttCount = 8;
constexpr Duration kMaxMargin = 150ms;
constexpr int kMinRttCount = 2;
constexpr Duration kMinMargin = 60ms;
constexpr double kLimitedScale = 0.6;  // Takes two reductions, since all of one round's samples may have met a loss.

constexpr Duration kRttPeriod = 3s;
constexpr Duration kMinRoundDuration = 250ms;
// The window grows below the first standing queue, and shrinks above the second.
constexpr Duration kLowQueueDelay = 15ms;
constexpr Duration kHighQueueDelay = 40ms;
constexpr double kGrowthFactor = 1.3;
constexpr double kReductionFactor = 0.65;

Duration compute_max_duration(Duration rtt) { return kMaxRttCount * rtt + kMaxMargin; }
Duration compute_min_duration(Duration rtt) { return kMinRttCount * rtt + kMinMargin; }

}  // namespace

void OutstandingWindow::add_rtt(TimePoint now, Duration rtt, Duration base_rtt) {
  if (now - period_start_ >= kRttPeriod) {
    period_start_ = now;
    min_rtts_ = {rtt, min_rtts_[0]};
  }
  min_rtts_[0] = std::min(min_rtts_[0], rtt);
  // A new path begins with the round trip of an old probe, so only a sample lowers the base.
  base_rtt_ = std::min(std::max(base_rtt_, base_rtt), rtt);
  for (Duration& min_rtt : min_rtts_) min_rtt = std::max(min_rtt, base_rtt_);
  // The samples after a drain would show no queue.
  const bool is_drained = is_link_limited() && now - period_start_ < 2 * compute_min_duration(get_min_rtt());
  if (is_drained) return;
  round_min_rtt_ = std::min(round_min_rtt_, rtt);
  if (now - round_start_ >= std::max(2 * get_min_rtt(), kMinRoundDuration)) finish_round(now);
}

void OutstandingWindow::finish_round(TimePoint now) {
  const Duration rtt = get_min_rtt();
  const bool was_limited = is_link_limited();
  const Duration queue_delay = round_min_rtt_ - rtt;
  // A sender's pacing delays the end of a burst by a part of the round trip.
  if (!was_full_ || queue_delay < kLowQueueDelay + rtt / 4) scale_ *= kGrowthFactor;
  if (was_full_ && queue_delay > kHighQueueDelay + rtt / 4) {
    scale_ *= kReductionFactor;
    queue_time_ = now;
  }
  // A short queue drops what it cannot hold, and then shows in only some rounds.
  if (was_limited && now - queue_time_ < kRttPeriod) scale_ = std::min(scale_, std::nextafter(kLimitedScale, 0.0));
  scale_ = std::clamp(scale_, to_seconds(compute_min_duration(rtt)) / to_seconds(compute_max_duration(rtt)), 1.0);
  round_start_ = now;
  round_min_rtt_ = Duration::max();
  was_full_ = false;
}

Duration OutstandingWindow::get_min_rtt() const {
  return min_rtts_[0] == Duration::max() ? 0ms : std::ranges::min(min_rtts_);
}

bool OutstandingWindow::is_link_limited() const { return scale_ < kLimitedScale; }

Duration OutstandingWindow::compute_duration(TimePoint now, Duration rtt) const {
  if (get_min_rtt() > 0ms) rtt = std::min(rtt, get_min_rtt());
  // As in BBR's ProbeRTT. The viewer's own queue would otherwise pass for a longer round trip.
  if (is_link_limited() && now - period_start_ < std::max(compute_min_duration(rtt), get_min_rtt())) return rtt / 2;
  return scale_duration(compute_max_duration(rtt), scale_);
}

}  // namespace braidcast

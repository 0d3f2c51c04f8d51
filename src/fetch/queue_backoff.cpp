#include "fetch/queue_backoff.h"

#include <algorithm>

#include "fetch/fetch_state.h"

namespace braidcast {
namespace {

// A longer route adds its delay at once, and a queue adds it gradually. So a backoff begins when the round trip has
// risen by this much twice. No change within the supported round trips is that large.
constexpr Duration kRttIncrement = 300ms;
// The answers of a process that was paused arrive together, so a queue must last longer than that.
constexpr Duration kMinExcessDuration = 150ms;
// For this long after a backoff, one increment suffices, so the viewer yields to those that have kept playing.
constexpr Duration kYieldDuration = 8s;
constexpr Duration kMaxDrainedDelay = 100ms;
// A backoff ends after a random number of short round trips up to these, so that the viewers return one by one.
constexpr int kInitialMaxCount = 12;
constexpr int kMaxCount = 48;
constexpr Duration kMinPollInterval = 500ms;
constexpr Duration kMaxPollInterval = 2s;
constexpr Duration kMaxResumptionLag = 300ms;  // Of the first segment's ingest, before the end of a backoff.
// The time per rise of `route_rtt_`. It is shorter during a backoff, which a longer route would never end.
constexpr int kInverseRouteRise = 50;
constexpr int kInverseBackoffRouteRise = 10;
constexpr Duration kMaxRouteRtt = 2s;
// That is an outage, which needs polls and other senders. A growing queue spaces the answers by round trips.
constexpr Duration kMinSilenceTimeout = 3s;
constexpr int kSilenceRttCount = 3;

// Whether most senders exceed `rtt` by the evidence of their requests. That excludes the queue of one seeder, and that
// of a fading downlink, which the viewer's window controls.
bool have_most_senders_longer_rtt(const FetchState& state, Duration rtt) {
  const auto path_count = std::ranges::count_if(state.paths, [&](const auto& path) {
    const PathEstimates& estimates = path->get_estimates();
    return !path->is_reliable() && estimates.get_base_rtt() + 2 * estimates.get_request_queue_delay() > rtt;
  });
  return 2 * path_count > std::ssize(state.paths);
}

}  // namespace

bool QueueBackoff::has_ended_recently(TimePoint now) const { return now < end_time_ + kYieldDuration; }

bool QueueBackoff::has_queue() const { return last_rtt_ > route_rtt_ + kRttIncrement; }

bool QueueBackoff::is_omitted(const Download& download) const {
  return is_active() || download.ingest_time + kMaxResumptionLag < end_time_;
}

void QueueBackoff::add_rtt(TimePoint now, const FetchState& state, Duration rtt) {
  const Duration elapsed = now - std::exchange(sample_time_, now);
  if (rtt < kMaxRouteRtt) route_rtt_ += elapsed / (is_active() ? kInverseBackoffRouteRise : kInverseRouteRise);
  route_rtt_ = std::min(route_rtt_, rtt);
  last_rtt_ = rtt;
  if (remaining_count_) {
    if (rtt < route_rtt_ + kMaxDrainedDelay) --*remaining_count_;
    return;
  }
  const Duration queued_rtt = route_rtt_ + kRttIncrement;
  // HostOverloadControl acts on a viewer whose own process is late.
  if (rtt <= queued_rtt || state.host.is_saturated()) {
    first_queued_rtt_.reset();
    excess_time_ = kNever;
    return;
  }
  if (!have_most_senders_longer_rtt(state, queued_rtt)) return;
  first_queued_rtt_ = first_queued_rtt_.value_or(rtt);
  // The queue may be that of an upload at home, which no backoff drains. It must not cost a viewer that keeps up.
  const bool keeps_up = state.subscription.has_played && !state.subscription.has_skipped_last;
  const bool has_excess = has_ended_recently(now) || (!keeps_up && rtt > *first_queued_rtt_ + kRttIncrement);
  excess_time_ = has_excess ? std::min(excess_time_, now) : kNever;
}

bool QueueBackoff::update_state(TimePoint now, const FetchState& state) {
  if (!remaining_count_) {
    if (excess_time_ == kNever || sample_time_ < excess_time_ + kMinExcessDuration) return false;
    // The more viewers the queue lacks capacity for, the more slowly they must return.
    max_count_ = has_ended_recently(now) ? std::min(2 * max_count_, kMaxCount) : kInitialMaxCount;
    remaining_count_ = 1 + static_cast<int>(random_.draw_index(max_count_));
    return false;
  }
  // A Welcome that is too old for a round trip still brings a commit.
  const Duration silence = now - std::max(sample_time_, state.subscription.newest_commit_time);
  if (*remaining_count_ > 0 && silence < std::max(kMinSilenceTimeout, kSilenceRttCount * last_rtt_)) return false;
  remaining_count_.reset();
  first_queued_rtt_.reset();
  excess_time_ = kNever;
  end_time_ = now;
  return true;
}

void QueueBackoff::record_poll(TimePoint now) {
  poll_time_ = now + std::clamp(last_rtt_ / 2, kMinPollInterval, kMaxPollInterval);
}

}  // namespace braidcast

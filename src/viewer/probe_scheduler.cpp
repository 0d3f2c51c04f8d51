#include "viewer/probe_scheduler.h"

#include <algorithm>

namespace braidcast {
namespace {

constexpr int kSurveyProbeCount = 7;
constexpr int kShortageProbeCount = 3;
// If commits stop, some of the first probes must reach a seeder that is not cut off together with the senders.
constexpr Duration kStallSearchDuration = 200ms;
// A seeder that is found within this time can still deliver the first late segment. Then the intervals double.
constexpr Duration kStallBackoffDelay = 750ms;
// A failure that starves the viewer may have taken most of the pool, so at first it probes all of its candidates.
constexpr int kSweepProbeCount = 12;
constexpr Duration kSweepDuration = 1s;
constexpr int kListSweepRoundCount = 8;  // For a list of seeders of which none has answered yet.
// A starvation this soon after the last one continues it, and does not restart the backoff.
constexpr Duration kStarvationWindow = 1s;
// An epoch's first commit follows its start within about two segments.
constexpr Duration kEpochSearchDuration = 3s;
constexpr Duration kEpochSearchInterval = 400ms;
// The epoch of a clock reading is not signed, so a false one must not keep the search running.
constexpr Duration kEpochSearchPause = 10s;
constexpr Duration kMemberRequestInterval = 1s;

}  // namespace

void ProbeScheduler::send_survey(TimePoint now) {
  urgent_probe_time_ = now;
  senders_.get_pool().send_probes(now, senders_.get_fetcher(),
                                  budget_.take_probes(now, kSurveyProbeCount, now - urgency_start_time_));
}

void ProbeScheduler::start_epoch_search(TimePoint now, SegmentNumber epoch) {
  if (now < epoch_search_end_time_ + kEpochSearchPause) return;
  searched_epoch_ = epoch;
  epoch_search_end_time_ = now + kEpochSearchDuration;
  probe_time_ = std::min(probe_time_, now + kEpochSearchInterval);
}

void ProbeScheduler::request_new_members(TimePoint now) {
  if (now - member_request_time_ < kMemberRequestInterval || senders_.get_pool().is_full()) return;
  for (const Path* path : senders_.get_state().senders) {
    const Status& status = path->get_status();
    if (!status.has_new_members || status.load.is_cpu_limited || path->is_near_capacity() ||
        path->get_last_receive_time() <= member_request_time_)
      continue;
    member_request_time_ = now;
    return senders_.get_fetcher().send_probe(now, path->get_endpoint(), kMaxWelcomeMemberCount);
  }
}

void ProbeScheduler::send_probes(TimePoint now, bool is_urgent, bool needs_grants) {
  request_new_members(now);
  const FetchState& state = senders_.get_state();
  urgency_start_time_ = is_urgent ? std::min(urgency_start_time_, now) : kNever;
  const Shortage shortage = senders_.get_shortage(now);
  // A lasting lack of a fourth sender must not slow the search once the stream is at stake.
  if (is_urgent && shortage == Shortage::kRate && now - std::exchange(starvation_time_, now) > kStarvationWindow) {
    urgency_start_time_ = now;
  }
  if (is_urgent && needs_grants && std::ranges::any_of(state.paths, &Path::is_suspected)) urgency_start_time_ = now;
  // Welcomes that queue in a stalled link would take the time of media when it returns.
  const bool may_be_queued = state.link.is_variable() && !state.paths.empty() &&
                             senders_.get_contact().get_contact_time() <= state.link.get_queue().get_arrival_time() &&
                             state.link.get_queue().may_hold(urgent_probe_time_ + state.shortest_rtt);
  // Backs off, so that viewers who cannot be served do not become a load themselves.
  Duration urgent_interval =
      may_be_queued ? kSweepDuration / 2
                    : std::clamp<Duration>((now - urgency_start_time_) / (needs_grants ? 32 : 8), 120ms, 1s);
  // The whole audience searches when publication pauses, and each answer makes it less likely that any seeder has more.
  const auto is_answering = [](const auto& path) {
    return path->is_open() && !path->is_suspected() && !path->is_lagging();
  };
  if (is_urgent && shortage == Shortage::kNone && !needs_grants && state.subscription.is_idle(now) &&
      std::ranges::all_of(state.paths, is_answering))
    urgent_interval = std::clamp<Duration>(urgent_probe_time_ - urgency_start_time_ - kStallBackoffDelay,
                                           urgent_interval, 2 * kProbeInterval);
  if (is_urgent && now - urgent_probe_time_ >= urgent_interval) {
    urgent_probe_time_ = now;
    int probe_count = shortage == Shortage::kNone && !needs_grants ? 1 : kShortageProbeCount;
    if (now - urgency_start_time_ < kStallSearchDuration && state.pool_delay == 0ms &&
        now > senders_.get_fetcher().get_commit_due_time())
      probe_count = kShortageProbeCount;
    const bool has_failed_sender =
        senders_.find_failure_time(now) != kDistantPast ||
        std::ranges::any_of(state.paths, [](const auto& path) { return path->get_status().load.is_draining; });
    if (shortage == Shortage::kRate && has_failed_sender && now - urgency_start_time_ < kSweepDuration)
      probe_count = kSweepProbeCount;
    // The first probes have shown that few entries of the list are live.
    if (senders_.get_contact().get_contact_time() == kDistantPast && now - urgency_start_time_ > kSweepDuration)
      probe_count = std::max(probe_count, senders_.get_pool().get_candidate_count() / kListSweepRoundCount);
    senders_.get_pool().send_probes(now, senders_.get_fetcher(),
                                    budget_.take_probes(now, probe_count, now - urgency_start_time_), shortage,
                                    /*is_urgent=*/true);
  } else if (now >= probe_time_) {
    const Duration interval = kProbeInterval * senders_.get_pool().get_probe_interval_factor(state);
    probe_time_ = now + scale_duration(interval, random_.draw_between(0.5, 1.5) / (state.policy.hysteresis ? 1 : 5));
    if (now < epoch_search_end_time_ && state.subscription.newest_epoch < searched_epoch_)
      probe_time_ = now + kEpochSearchInterval;
    senders_.get_pool().send_probes(now, senders_.get_fetcher(), 1);
  }
}

}  // namespace braidcast

#include "fetch/outage_detector.h"

#include <algorithm>

namespace braidcast {
namespace {

constexpr Duration kMaxSilence = 450ms;  // More than the turn of one sender whose request was lost.
constexpr Duration kPartMargin = 150ms;  // A job may be due this long before its part reaches the sender.
constexpr Duration kMinPollInterval = 25ms;

TimePoint find_last_receive_time(const FetchState& state) {
  TimePoint time = kDistantPast;
  for (const auto& path : state.paths) {
    if (path->is_open()) time = std::max(time, path->get_last_receive_time());
  }
  return time;
}

TimePoint find_first_due_time(const FetchState& state) {
  TimePoint time = kNever;
  for (const auto& path : state.paths) {
    if (path->is_suspected() || path->get_liveness().has_lost_request()) return kDistantPast;
    for (const PendingJob& job : path->get_jobs()) {
      if (job.part_index != kCommitPartIndex)
        time = std::min(time, job.send_time + path->get_rtt() + path->get_backlog());
    }
  }
  return time;
}

// Once a sender has answered in a pause of the publication, one answer at a time shows that the home link and the pool
// work. It is requested so early that all senders are still polled at `poll_time` if it fails. Returns when to call
// again.
TimePoint poll_one_sender(TimePoint now, const FetchState& state, Paths& paths, TimePoint poll_time) {
  const auto get_priority = [](const auto& path) {
    return std::pair(path->get_unanswered_time() != kNever, path->get_last_receive_time());
  };
  Path& path = **std::ranges::min_element(paths, {}, get_priority);
  const TimePoint time = poll_time - path.get_rtt() - path.get_estimates().get_timeout_margin();
  if (now < time) return time;
  const auto is_pending = [&](const auto& other) {
    return other->get_unanswered_time() != kNever && other->get_unanswered_time() >= time;
  };
  if (path.get_unanswered_time() == kNever && std::ranges::none_of(state.paths, is_pending))
    path.get_liveness().schedule_poll();
  return kNever;
}

}  // namespace

TimePoint OutageDetector::check_senders(TimePoint now, const FetchState& state, Paths& paths) {
  const TimePoint receive_time = find_last_receive_time(state);
  if (receive_time == kDistantPast || !state.policy.fast_failover) return kNever;
  if (is_silent_ && now - receive_time < kMaxSilence) {
    is_silent_ = false;
    // The silence of all senders says nothing about any one of them.
    for (auto& path : paths) {
      if (path->get_unanswered_time() == kNever) continue;
      path->get_liveness().restart_timer(now);
      path->get_liveness().schedule_poll();
    }
  }

  const TimePoint poll_time =
      std::max(find_first_due_time(state) + kPartMargin, receive_time + kMaxSilence) + state.pool_delay;
  TimePoint next_time = now < poll_time ? poll_time : kNever;
  if (now < poll_time && receive_time > state.subscription.idle_time)
    next_time = std::min(next_time, poll_one_sender(now, state, paths, poll_time));
  for (auto& path : paths) {
    if (path->is_suspected()) continue;
    const TimePoint answer_time = std::min(path->get_unanswered_time(), now) + path->get_rtt() + state.pool_delay;
    if (receive_time > answer_time + kPollTimeout && !state.is_answer_queued(*path))
      path->get_liveness().mark_suspected();
    if (now < poll_time) continue;
    if (path->get_unanswered_time() == kNever) path->get_liveness().schedule_poll();
    const TimePoint timeout =
        answer_time + (path->is_open() ? path->get_estimates().get_timeout_margin() : kPollTimeout);
    if (now < timeout) {
      next_time = std::min(next_time, timeout);
    } else {
      path->get_liveness().mark_suspected();
    }
  }
  is_silent_ = is_silent_ || (now >= poll_time && std::ranges::all_of(state.paths, &Path::is_suspected));
  return is_silent_ ? std::min(next_time, poll_before_deadline(now, state, paths)) : next_time;
}

// The senders' own polls back off. Further ones are only worth their cost while an answer could just save a segment.
TimePoint OutageDetector::poll_before_deadline(TimePoint now, const FetchState& state, Paths& paths) {
  const auto download = std::ranges::find_if(state.subscription.downloads, [&](const Download& candidate) {
    return !candidate.has_all_parts() && candidate.get_known_part_count() > 0 &&
           now < candidate.deadline - 2 * state.rtt;
  });
  if (download == state.subscription.downloads.end()) return kNever;
  const Duration interval = std::max((download->deadline - 2 * state.rtt - now) / 5, kMinPollInterval);
  const auto [oldest, newest] = std::ranges::minmax_element(paths, {}, &Path::get_last_send_time);
  if (now < (*newest)->get_last_send_time() + interval) return (*newest)->get_last_send_time() + interval;
  (*oldest)->get_liveness().schedule_poll();
  return now + interval;
}

}  // namespace braidcast

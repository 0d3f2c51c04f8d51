#include "fetch/job_timeouts.h"

#include <algorithm>
#include <bit>

#include "fetch/sender_rates.h"

namespace braidcast {
namespace {

// A sender near its capacity reports a job that waits in its queue, so only missing notices show a failure. The
// timeouts allow for the loss of one. A lost burst is detected earlier, because the next Status lists it as sent.
constexpr Duration kFirstNoticeTimeout = 140ms;
constexpr Duration kNoticeMargin = 40ms;
// If another sender has capacity, a job moves when it is this much later than the reported backlog explains, or when
// only this many rounds are left.
constexpr Duration kMaxQueueDelayError = 300ms;
constexpr int kQueuedJobRoundCount = 3;
constexpr int kRepeatedJobRoundCount = 6;     // With fewer left, the time is worth more than the duplicates.
constexpr Duration kCpuBacklogError = 150ms;  // A sender that lacks CPU time reports the mean of its viewers' backlogs.
// Between saturated senders, only a queue that is longer by this much is worth leaving.
constexpr Duration kMaxBacklogDifference = 700ms;

Duration get_expected_rtt(const FetchState& state, const Path& path) { return std::min(path.get_rtt(), state.max_rtt); }

// How long a job may wait in the queue of a sender near its capacity.
TimePoint compute_queue_timeout(const FetchState& state, const Path& path, const PendingJob& job,
                                TimePoint expected_time) {
  const bool is_queued = path.get_backlog() > kMinBacklog;
  if (job.received != 0 && !is_queued) return kDistantPast;
  const TimePoint silence_timeout =
      is_queued ? std::max(expected_time, path.get_last_receive_time()) +
                      2 * compute_backlog_notice_interval(path.get_grant().get_committed_rate()) + kNoticeMargin
                : expected_time + kFirstNoticeTimeout;
  const Duration round_duration = state.rtt + kRepairMargin;
  // Elsewhere the job would only wait again, and could be sent twice. Windows keep the senders' queues about equal,
  // unless a sender's capacity falls.
  const auto is_no_faster = [&](const Path* other) {
    return (other == &path || other->is_near_capacity()) &&
           other->get_backlog() + kMaxBacklogDifference > path.get_backlog();
  };
  if (std::ranges::all_of(state.senders, is_no_faster))
    return is_queued ? silence_timeout : std::min(silence_timeout, job.deadline - round_duration);
  // The jobs at the head of the queue would be sent before a cancellation arrives, so those at its tail move.
  const TimePoint arrival_time = expected_time + path.get_backlog();
  if (arrival_time > std::max(expected_time, path.get_last_receive_time()) + path.get_rtt() + kTolerableBacklog)
    return kDistantPast;
  TimePoint move_time = job.deadline - round_duration * kQueuedJobRoundCount;
  // A job that is about to be sent, and will leave a round for its repairs, would only be duplicated. The backlog
  // of a sender that serves other clients first grows with the wait, so its job would always seem about to be sent.
  const Duration min_backlog = std::ranges::min(state.senders, {}, &Path::get_backlog)->get_backlog();
  if (is_queued && path.get_backlog() < min_backlog + 2 * kMaxQueueDelayError &&
      arrival_time + kTolerableBacklog < job.deadline - round_duration)
    move_time = std::max(move_time, arrival_time + kTolerableBacklog);
  return std::min({silence_timeout, arrival_time + kMaxQueueDelayError, move_time});
}

}  // namespace

TimePoint compute_due_time(const FetchState& state, const Path& path, const PendingJob& job, const Download& download) {
  // The evidence for the part may have come over a shorter path.
  const Duration extra_delay = std::max<Duration>(get_expected_rtt(state, path) - state.shortest_rtt, 0ms);
  const bool awaits_next_part =
      job.awaits_next_part && (job.part_index + 1) * kPacketsPerPart < download.get_packet_count();
  const TimePoint available_time =
      std::min(download.get_known_time(job.part_index + (awaits_next_part ? 1 : 0)), job.first_arrival_time) +
      extra_delay;
  return std::max(job.send_time + get_expected_rtt(state, path), available_time);
}

TimePoint compute_timeout(const FetchState& state, const Path& path, const PendingJob& job, const Download& download) {
  if (job.sent_report_time != kNever) {
    return job.sent_report_time + (job.received == job.packets ? 0ms : kReorderingWindow);
  }
  // A sender with a low cap splits a job, and serves other clients in between.
  const Duration transmission_time =
      std::max(path.get_packet_interval() * 2, job.train_interval) * std::popcount(job.packets & ~job.received);
  const Duration link_lateness = std::max<Duration>(std::ranges::min(state.recent_lateness), 0ms);
  const TimePoint expected_time =
      job.received != 0 ? job.last_arrival_time : compute_due_time(state, path, job, download) + link_lateness;
  TimePoint timeout = expected_time + path.get_estimates().get_timeout_margin() + transmission_time;
  // If its first request was lost, the repetition is answered sooner than another sender could, which would duplicate
  // it.
  if (!state.is_replica && !job.is_acknowledged && job.received == 0 && job.repeat_time > job.send_time &&
      state.compute_round_count(job.repeat_time, job.deadline) >= kRepeatedJobRoundCount) {
    timeout =
        std::max(timeout, job.repeat_time + get_expected_rtt(state, path) + path.get_estimates().get_timeout_margin());
  }
  // A job counts as queued until a Status shows that its request was lost.
  const bool may_be_queued =
      job.is_acknowledged || (!state.is_replica && path.get_last_receive_time() < job.send_time + path.get_rtt());
  if (may_be_queued && job.received != job.packets && path.is_near_capacity() &&
      (!state.is_replica || path.is_origin())) {
    const TimePoint notice_timeout =
        job.is_acknowledged ? kNever : expected_time + path.get_backlog() + kFirstNoticeTimeout;
    timeout = std::max(timeout, std::min(compute_queue_timeout(state, path, job, expected_time), notice_timeout));
  }
  const auto is_much_faster = [&](const Path* other) {
    return other->get_backlog() + kMaxBacklogDifference < path.get_backlog();
  };
  if (state.pool_delay > 0ms && job.received == 0 &&
      2 * std::ranges::count_if(state.senders, is_much_faster) <= std::ssize(state.senders)) {
    const Duration backlog = path.get_backlog() + (path.is_saturated() ? kCpuBacklogError : 0ms);
    const TimePoint latest_time =
        std::max(job.deadline - state.round_duration * kQueuedJobRoundCount, expected_time + backlog);
    timeout = std::max(timeout, std::min(expected_time + state.pool_delay, latest_time));
  }
  return std::min(timeout, job.deadline);
}

TimePoint compute_earliest_timeout(const FetchState& state, const Path& path, const PendingJob& job) {
  return std::min(
      {job.send_time + get_expected_rtt(state, path), job.first_arrival_time, job.sent_report_time, job.deadline});
}

TimePoint find_next_job_timeout(const FetchState& state) {
  TimePoint timeout = kNever;
  for (const auto& path : state.paths) {
    for (const PendingJob& job : path->get_jobs()) {
      if (is_background(job.priority)) continue;
      if (job.part_index == kCommitPartIndex || compute_earliest_timeout(state, *path, job) > timeout) continue;
      timeout = std::min(timeout, compute_timeout(state, *path, job, *find_download(state.downloads, job.segment)));
    }
  }
  return timeout;
}

}  // namespace braidcast

#include "fetch/job_monitor.h"

#include <algorithm>
#include <bit>

namespace braidcast {
namespace {

constexpr Duration kNoticeMargin = 40ms;
// If another sender has capacity, a job moves when it is this much later than the reported backlog explains.
constexpr Duration kMaxQueueDelayError = 300ms;
constexpr Duration kTolerableMargin = 100ms;
// A longer delay at a sender near its capacity is a backlog, which it reports, and which ends abruptly.
constexpr Duration kMaxSchedulingDelay = 60ms;

// The nofeedback timer of RFC 5348, Section 4.4, at no less than the interval between requests.
Duration compute_nofeedback_timeout(const Path& path) { return std::max<Duration>(4 * path.get_rtt(), 1s); }

}  // namespace

TimePoint JobMonitor::compute_queue_timeout(const Path& path, const PendingJob& job, TimePoint expected_time) const {
  const bool is_queued = path.get_backlog() > kMinBacklog;
  if (!path.is_near_capacity() || job.received == job.packets || (job.received != 0 && !is_queued)) return kDistantPast;
  const TimePoint silence_timeout =
      is_queued ? std::max(expected_time, path.get_last_receive_time()) +
                      2 * compute_backlog_notice_interval(path.get_grant().get_committed_rate()) + kNoticeMargin
                : expected_time + kFirstNoticeTimeout;
  const Duration round_duration = state_.rtt + kRepairMargin;
  // Elsewhere the job would only wait again, and could be sent twice. Windows keep the senders' queues about equal,
  // unless a sender's capacity falls.
  const auto is_no_faster = [&](const Path* other) {
    return (other == &path || other->is_near_capacity()) &&
           other->get_backlog() + kMaxBacklogDifference > path.get_backlog();
  };
  if (std::ranges::all_of(state_.senders, is_no_faster))
    return is_queued ? silence_timeout : std::min(silence_timeout, job.deadline - round_duration);
  // The jobs at the head of the queue would be sent before a cancellation arrives, so those at its tail move.
  const TimePoint arrival_time = expected_time + path.get_backlog();
  if (arrival_time > std::max(expected_time, path.get_last_receive_time()) + path.get_rtt() + kTolerableBacklog)
    return kDistantPast;
  TimePoint move_time = job.deadline - round_duration * kQueuedJobRoundCount;
  // A job that is about to be sent, and will leave a round for its repairs, would only be duplicated. The backlog
  // of a sender that serves other clients first grows with the wait, so its job would always seem about to be sent.
  const Duration min_backlog = std::ranges::min(state_.senders, {}, &Path::get_backlog)->get_backlog();
  if (is_queued && path.get_backlog() < min_backlog + 2 * kMaxQueueDelayError &&
      arrival_time + kTolerableBacklog < job.deadline - round_duration)
    move_time = std::max(move_time, arrival_time + kTolerableBacklog);
  return std::min({silence_timeout, arrival_time + kMaxQueueDelayError, move_time});
}

TimePoint JobMonitor::compute_due_time(const Path& path, const PendingJob& job, const Download& download) const {
  // The evidence for the part may have come over a shorter path.
  const Duration extra_delay = std::max<Duration>(get_expected_rtt(path) - state_.shortest_rtt, 0ms);
  const bool awaits_next_part =
      job.awaits_next_part && (job.part_index + 1) * kPacketsPerPart < download.get_packet_count();
  const TimePoint available_time =
      std::min(download.get_known_time(job.part_index + (awaits_next_part ? 1 : 0)), job.first_arrival_time) +
      extra_delay;
  return std::max(job.send_time + get_expected_rtt(path), available_time);
}

TimePoint JobMonitor::compute_timeout(const Path& path, const PendingJob& job, const Download& download) const {
  return state_.is_queued_on_link(path, job) ? job.deadline : compute_overdue_time(path, job, download);
}

TimePoint JobMonitor::compute_overdue_time(const Path& path, const PendingJob& job, const Download& download) const {
  if (job.sent_report_time != kNever) {
    return job.sent_report_time + (job.received == job.packets ? 0ms : kReorderingWindow);
  }
  // A sender with a low cap splits a job, and serves other clients in between.
  const Duration transmission_time =
      std::max(job.packet_interval * 2, job.train_interval) * std::popcount(job.packets & ~job.received);
  const Duration link_lateness = std::max<Duration>(std::ranges::min(recent_lateness_), 0ms);
  const TimePoint expected_time =
      job.received != 0 ? job.last_arrival_time : compute_due_time(path, job, download) + link_lateness;
  const TimePoint timeout = expected_time + path.get_estimates().get_timeout_margin() + transmission_time;
  return std::min(std::max(timeout, compute_min_timeout(path, job, expected_time)), job.deadline);
}

TimePoint JobMonitor::compute_earliest_timeout(const Path& path, const PendingJob& job) const {
  return std::min({job.send_time + get_expected_rtt(path), job.first_arrival_time, job.sent_report_time, job.deadline});
}

TimePoint JobMonitor::find_next_timeout() const {
  TimePoint timeout = kNever;
  for (const auto& path : state_.paths) {
    for (const PendingJob& job : path->get_jobs()) {
      if (is_background(job.priority)) continue;
      if (job.part_index == kCommitPartIndex || compute_earliest_timeout(*path, job) > timeout) continue;
      timeout =
          std::min(timeout, compute_timeout(*path, job, *find_download(state_.subscription.downloads, job.segment)));
    }
  }
  return timeout;
}

// A peer's job moves to another source, but the origin may be the only one.
TimePoint JobMonitor::compute_min_timeout(const Path& path, const PendingJob& job, TimePoint expected_time) const {
  return job.is_acknowledged && path.is_origin() ? compute_queue_timeout(path, job, expected_time) : kDistantPast;
}

// What a seeder leaves in a queue selects no packets, so a cancellation would only add to the load.
bool JobMonitor::is_cancelable(TimePoint now, const Path& /*path*/, const PendingJob& job) const {
  return job.send_time > now;
}

void JobMonitor::record_sent_job(TimePoint now, Path& path, const PendingJob& job) {
  const int packet_count = std::popcount(job.packets);
  path.get_estimates().add_packets(now, packet_count, packet_count - std::popcount(job.received));
}

// If the sender had the job, that counts as loss only if the other senders are far earlier.
void JobMonitor::record_late_job(TimePoint now, Path& path, const PendingJob& job) {
  if (!job.is_acknowledged) return;
  PathEstimates& estimates = path.get_estimates();
  const Duration usual_margin = state_.timeout_margin * 3 / 2;
  if (estimates.get_timeout_margin() > std::max(usual_margin, kTolerableMargin))
    estimates.add_packets(now, std::popcount(job.packets), std::popcount(job.packets));
  estimates.add_spurious_timeout(now);
}

void JobMonitor::record_silent_job(TimePoint now, Path& path, const PendingJob& job) {
  const int packet_count = std::popcount(job.packets);
  const bool is_small_repair = !job.is_acknowledged && packet_count < 2 * kSuspicionPacketCount;
  const int silent_count = path.get_liveness().add_silent_packets(is_small_repair ? 1 : packet_count + 1);
  if (state_.policy.fast_failover ? silent_count >= kSuspicionPacketCount
                                  : path.get_silence(now) > compute_nofeedback_timeout(path)) {
    path.get_liveness().mark_suspected();
  }
}

bool JobMonitor::try_finish_job(TimePoint now, Path& path, PendingJob& job, Downloads& downloads) {
  if (is_background(job.priority) || now < compute_earliest_timeout(path, job)) return false;
  Download* download = find_download(downloads, job.segment);
  if (job.part_index == kCommitPartIndex) return download->has_commit() || now >= job.deadline;
  job.packets &= make_position_mask(job.part_index, download->get_packet_count());
  job.received &= job.packets;
  if (job.packets == 0) return true;
  if (now < compute_timeout(path, job, *download)) return false;
  if (download->get_known_time(job.part_index) == kNever || job.spans_pause || state_.is_queued_on_link(path, job))
    return true;
  path.get_reputation().record_job_end(job);

  const TimePoint due_time = compute_due_time(path, job, *download);
  if (job.received != 0) {
    Duration lateness = job.first_arrival_time - due_time;
    if (path.is_near_capacity())
      lateness = std::min(lateness, kMaxSchedulingDelay + 2 * path.get_estimates().get_queue_delay());
    if (state_.link.is_buffering()) lateness -= job.queue_delay.value_or(lateness);
    path.get_estimates().add_lateness(lateness);
    recent_lateness_ = {lateness, recent_lateness_[0]};
  }
  // The rest of a job that a queued sender has begun is not lost, but not sent yet.
  if (job.sent_report_time != kNever || (job.received != 0 && path.get_backlog() <= kMinBacklog)) {
    record_sent_job(now, path, job);
    download->sent_count += std::popcount(job.packets);
  } else if (now < job.deadline || job.received != 0) {
    path.cancel_job(job);
    if (path.is_near_capacity()) path.schedule_request();  // The job may still be in the sender's queue.
    if (path.get_last_receive_time() > due_time) {
      record_late_job(now, path, job);
    } else {
      record_silent_job(now, path, job);
    }
  }
  PartDownload& part = download->get_part(job.part_index);
  for (PacketMask lost = job.packets & ~part.assembler.get_stored_mask(); lost != 0; lost &= lost - 1) {
    part.senders[std::countr_zero(lost)] = path.get_id();
  }
  return true;
}

}  // namespace braidcast

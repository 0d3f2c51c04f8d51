#include "fetch/job_monitor.h"

#include <algorithm>
#include <bit>

#include "fetch/sender_rates.h"
#include "fetch/silence_detector.h"

namespace braidcast {
namespace {

// At 10% independent loss, this many packets in a row are lost with a probability of 1e-6.
constexpr int kSuspicionPacketCount = 6;
constexpr double kHeavyLoss = 0.15;
constexpr Duration kTolerableMargin = 100ms;
// While all senders are silent, other jobs wait this long, if that leaves enough repair rounds. Reassigning them would
// not help against the home link, and would add to the load of seeders that are merely late.
constexpr Duration kMaxStallDuration = 600ms;
constexpr int kStallRoundCount = 5;
constexpr Duration kStallMemory = 5s;
// A sender near its capacity reports a job that waits in its queue, so only missing notices show a failure. The
// timeouts allow for the loss of one. A lost burst is detected earlier, because the next Status lists it as sent.
constexpr Duration kFirstNoticeTimeout = 140ms;
constexpr Duration kNoticeMargin = 40ms;
// If another sender has capacity, a job moves when it is this much later than the reported backlog explains, or when
// only this many rounds are left.
constexpr Duration kMaxQueueDelayError = 300ms;
constexpr int kQueuedJobRoundCount = 3;
// Between saturated senders, only a queue that is longer by this much is worth leaving.
constexpr Duration kMaxBacklogDifference = 700ms;
// A longer delay at a sender near its capacity is a backlog, which it reports, and which ends abruptly.
constexpr Duration kMaxSchedulingDelay = 60ms;

// A full seeder's delay counts against it only once the other senders have had capacity to replace it for this long.
constexpr Duration kShortageMemory = 1s;

// The nofeedback timer of RFC 5348, Section 4.4, at no less than the interval between requests.
Duration compute_nofeedback_timeout(const Path& path) { return std::max<Duration>(4 * path.get_rtt(), 1s); }

// A lower bound that needs no download, because most jobs are not due yet.
TimePoint get_earliest_timeout(Duration rtt, const PendingJob& job) {
  return std::min({job.send_time + rtt, job.first_arrival_time, job.sent_report_time, job.deadline});
}

}  // namespace

TimePoint JobMonitor::get_due_time(const Path& path, const PendingJob& job, const Download& download) const {
  // The evidence for the part may have come over a shorter path.
  const Duration extra_delay = std::max<Duration>(get_expected_rtt(path) - state_.shortest_rtt, 0ms);
  const TimePoint available_time = download.get_known_time(job.part_index) + extra_delay;
  return std::max(job.send_time + get_expected_rtt(path), available_time);
}

TimePoint JobMonitor::get_queue_timeout(const Path& path, const PendingJob& job, TimePoint expected_time) const {
  const bool is_queued = path.get_backlog() > kMinBacklog;
  if (job.received != 0 && !is_queued) return kDistantPast;
  const TimePoint silence_timeout = is_queued ? std::max(expected_time, path.get_last_receive_time()) +
                                                    2 * compute_backlog_notice_interval(path.get_committed_rate()) +
                                                    kNoticeMargin
                                              : expected_time + kFirstNoticeTimeout;
  const Duration round_duration = state_.rtt + kRepairMargin;
  // Elsewhere the job would only wait again, and could be sent twice. Windows keep the senders' queues about equal,
  // unless a sender's capacity falls.
  const auto is_no_faster = [&](const Path* other) {
    return (state_.is_windowed || other->is_saturated()) &&
           other->get_backlog() + kMaxBacklogDifference > path.get_backlog();
  };
  if (std::ranges::all_of(state_.senders, is_no_faster))
    return is_queued ? silence_timeout : std::min(silence_timeout, job.deadline - round_duration);
  // The jobs at the head of the queue would be sent before a cancellation arrives, so those at its tail move.
  const TimePoint arrival_time = expected_time + path.get_backlog();
  if (arrival_time > std::max(expected_time, path.get_last_receive_time()) + path.get_rtt() + kTolerableBacklog)
    return kDistantPast;
  TimePoint move_time = job.deadline - round_duration * kQueuedJobRoundCount;
  // A job that is about to be sent, and will leave a round for its repairs, would only be duplicated.
  if (is_queued && arrival_time + kTolerableBacklog < job.deadline - round_duration)
    move_time = std::max(move_time, arrival_time + kTolerableBacklog);
  return std::min({silence_timeout, arrival_time + kMaxQueueDelayError, move_time});
}

TimePoint JobMonitor::get_timeout(const Path& path, const PendingJob& job, const Download& download) const {
  if (job.sent_report_time != kNever) {
    return job.sent_report_time + (job.received == job.packets ? 0ms : kReorderingWindow);
  }
  // A sender with a low cap splits a job, and serves other clients in between.
  const Duration transmission_time =
      std::max(path.get_packet_interval() * 2, job.train_interval) * std::popcount(job.packets & ~job.received);
  const Duration link_lateness = std::max<Duration>(std::ranges::min(recent_lateness_), 0ms);
  const TimePoint expected_time =
      job.received != 0 ? job.last_arrival_time : get_due_time(path, job, download) + link_lateness;
  TimePoint timeout = expected_time + path.get_estimates().get_timeout_margin() + transmission_time;
  if (job.is_acknowledged && job.received != job.packets && path.is_near_capacity() &&
      (!state_.is_replica || path.is_origin())) {
    timeout = std::max(timeout, get_queue_timeout(path, job, expected_time));
  }
  if (stall_time_ != kNever) {
    timeout = std::max(
        timeout, std::min(stall_time_ + kMaxStallDuration, job.deadline - state_.round_duration * kStallRoundCount));
  }
  return std::min(timeout, job.deadline);
}

void JobMonitor::record_outcome(TimePoint now, Path& path, const PendingJob& job) {
  const int packet_count = std::popcount(job.packets);
  path.get_estimates().add_packets(now, packet_count, packet_count - std::popcount(job.received));
  BurstSample sample{job.send_time, job.packets, job.received, job.burst_offset, job.queue_delay};
  const int received_count = std::popcount(job.received);
  sample.is_train = job.train_interval > 0us;
  sample.is_split = job.is_split;
  sample.is_probe = find_download(state_.downloads, job.segment)->is_abandoned;
  DataRate arrival_rate = job.last_burst_rate;
  if (!job.is_split && job.queue_delay && received_count >= BurstSizer::kMinBurstSize) {
    const Duration duration = std::max(job.last_arrival_time - job.first_arrival_time, Duration{1});
    arrival_rate = kMaxIpPacketSize * (received_count - 1) / duration;
  }
  if (arrival_rate > DataRate{}) {
    // Near the sender's cap, the narrowest link may be the sender's own, and the home link's rate is unknown.
    const bool is_home_rate = arrival_rate < path.get_upload_cap() * 0.7;
    sample.arrival_rate = is_home_rate ? arrival_rate : kUnlimitedRate;
  }

  // A seeder's paths have no bottleneck in common, and their servers' grants limit them.
  if (!state_.is_replica) state_.rate_controller.add_burst(now, path, sample);
}

// The sender is alive and had the job. That counts as loss only if the other senders are far earlier.
void JobMonitor::record_lateness(TimePoint now, Path& path, int packet_count) {
  if (path.is_near_capacity() && now - shortage_time_ < kShortageMemory) return;
  PathEstimates& estimates = path.get_estimates();
  const Duration usual_margin = state_.timeout_margin * 3 / 2;
  if (estimates.get_timeout_margin() > std::max(usual_margin, kTolerableMargin))
    estimates.add_packets(now, packet_count, packet_count);
  estimates.add_spurious_timeout(now);
}

void JobMonitor::record_silence(TimePoint now, Path& path, const PendingJob& job, TimePoint due_time) {
  path.cancel_job(job);
  if (path.is_near_capacity()) path.schedule_request();  // The job may still be in the sender's queue.
  const int packet_count = std::popcount(job.packets);
  // A full queue drops small bursts whole. Under heavy loss that is likelier than a dead sender or a lost request.
  // All paced bursts are small, so those of a dead sender would prove the heavy loss by themselves.
  const bool is_link_alive = std::ranges::any_of(state_.paths, [&](const auto& other) {
    return (!state_.is_paced || other.get() == &path) && other->get_silence(now) < now - due_time;
  });
  if (!state_.is_replica && is_link_alive && path.is_open() && !path.is_suspected() &&
      packet_count < 2 * kSuspicionPacketCount && state_.rate_controller.get_link_loss() > kHeavyLoss) {
    state_.rate_controller.add_burst(now, path, {.send_time = job.send_time, .requested = job.packets});
  }
  if (path.get_silence(now) < now - due_time) {
    if (job.is_acknowledged) record_lateness(now, path, packet_count);
    return;
  }
  // A small unacknowledged job is a repair, whose request is far likelier to be lost than all of its packets.
  const bool is_weak = !job.is_acknowledged && packet_count < 2 * kSuspicionPacketCount;
  const int silent_count = path.add_silent_packets(is_weak ? 1 : packet_count + 1);
  if (state_.policy.fast_failover ? silent_count >= kSuspicionPacketCount
                                  : path.get_silence(now) > compute_nofeedback_timeout(path)) {
    if (!path.is_suspected() && !state_.is_replica) stall_time_ = std::min(stall_time_, now);
    path.mark_suspected(job.is_acknowledged ? packet_count : 0);
  }
}

bool JobMonitor::try_finish_job(TimePoint now, Path& path, PendingJob& job) {
  if (job.backfill_priority || now < get_earliest_timeout(get_expected_rtt(path), job)) return false;
  Download* download = find_download(state_.downloads, job.segment);
  if (job.part_index == kCommitPartIndex) return download->has_commit() || now >= job.deadline;
  job.packets &= make_position_mask(job.part_index, download->get_packet_count());
  job.received &= job.packets;
  if (job.packets == 0) return true;
  if (now < get_timeout(path, job, *download)) return false;
  if (download->get_known_time(job.part_index) == kNever || job.spans_pause) return true;
  path.record_job_end(job);

  const TimePoint due_time = get_due_time(path, job, *download);
  if (job.received != 0) {
    Duration lateness = job.first_arrival_time - due_time;
    if (path.is_near_capacity())
      lateness = std::min(lateness, kMaxSchedulingDelay + 2 * path.get_estimates().get_queue_delay());
    path.get_estimates().add_lateness(lateness);
    recent_lateness_ = {lateness, recent_lateness_[0]};
  }
  // The rest of a job that a queued sender has begun is not lost, but not sent yet.
  if (job.sent_report_time != kNever || (job.received != 0 && path.get_backlog() <= kMinBacklog)) {
    record_outcome(now, path, job);
  } else if (now < job.deadline || job.received != 0) {
    record_silence(now, path, job, due_time);
  }
  PartDownload& part = download->get_part(job.part_index);
  for (PacketMask lost = job.packets & ~part.assembler.get_stored_mask(); lost != 0; lost &= lost - 1) {
    part.senders[std::countr_zero(lost)] = path.get_id();
  }
  return true;
}

void JobMonitor::update_stall(TimePoint now) {
  const Duration duration = now - stall_time_;
  if (std::ranges::none_of(state_.paths, [&](const auto& path) { return path->get_silence(now) < duration; })) return;
  stall_time_ = kNever;
  // After one sender's death, the others answer within a round. A longer silence means that all of them are late.
  if (duration < 2 * state_.round_duration) return;
  // A sender that was added meanwhile shows nothing of that kind: the others may all be dead.
  const auto has_resumed = [&](const auto& path) {
    return now - path->get_creation_time() > duration && path->get_silence(now) < duration;
  };
  if (std::ranges::none_of(state_.paths, has_resumed)) return;
  // One stall may be an outage or a pause. Longer timeouts would slow the repairs that must make up for it.
  if (now - std::exchange(stall_end_time_, now) > kStallMemory) return;
  for (const auto& path : state_.paths) {
    if (!path->is_near_capacity()) path->get_estimates().add_lateness(std::min(duration, kMaxStallDuration));
  }
}

void JobMonitor::finish_jobs(TimePoint now) {
  update_stall(now);
  for (const auto& path : state_.paths) {
    if (const int late_count = path->take_late_count()) record_lateness(now, *path, late_count);
    const bool was_suspected = path->is_suspected();
    if (std::erase_if(path->get_jobs(), [&](PendingJob& job) { return try_finish_job(now, *path, job); }) > 0)
      has_ended_jobs_ = true;
    if (now >= compute_silence_poll_time(state_, *path)) path->schedule_poll();
    if (has_poll_timeout(state_, *path)) path->mark_suspected(0);
    if (path->is_suspected() && !was_suspected) output_.emit_event(ReassignedEvent{path->get_endpoint()});
  }
  state_.update_senders();
  if (!has_ample_spare_capacity(state_)) shortage_time_ = now;
  for (const auto& path : state_.paths) {
    const bool is_refused = path->get_usable_rate() <= DataRate{};
    if (path->is_suspected() || path->is_corrupt() || path->is_lagging() || is_refused) reassign_jobs(now, *path);
  }
  if (std::exchange(has_ended_jobs_, false)) update_pending_packets();
}

void JobMonitor::reassign_jobs(TimePoint now, Path& path) {
  if (path.get_jobs().empty()) return;
  has_ended_jobs_ = true;
  if (std::ranges::all_of(state_.senders, [&](const Path* sender) { return sender == &path; })) {
    state_.has_lost_all_jobs = true;
  }
  path.schedule_request();
  const int request_copy_count = state_.compute_request_copy_count(0.003);
  for (const PendingJob& job : std::exchange(path.get_jobs(), {})) {
    path.cancel_job(job);
    Download* download = find_download(state_.downloads, job.segment);
    // A seeder's repair planner asks whichever peer announces the part, and the pacer and the windows keep their order.
    if (job.part_index == kCommitPartIndex || state_.is_replica || state_.is_paced || state_.is_windowed) continue;
    const PacketMask packets = job.packets & ~download->get_part(job.part_index).assembler.get_stored_mask();
    const TimePoint send_time = std::max(job.send_time, now);
    Path* best_path = nullptr;
    int best_count = std::popcount(packets) - 1;
    for (Path* sender : state_.senders) {
      const int available_count = sender == &path ? 0 : sender->get_available_count(send_time);
      if (available_count > best_count) std::tie(best_path, best_count) = std::pair{sender, available_count};
    }
    if (packets == 0 || best_path == nullptr) continue;
    state_.request_packets(*best_path, *download, job.part_index, packets, send_time, request_copy_count);
  }
}

void JobMonitor::update_pending_packets() {
  for (Download& download : state_.downloads) {
    for (int index = 0; index < std::ssize(download.get_parts()); ++index) download.get_part(index).pending = 0;
  }
  for (const auto& path : state_.paths) {
    for (const PendingJob& job : path->get_jobs()) {
      if (job.part_index == kCommitPartIndex) continue;
      find_download(state_.downloads, job.segment)->get_part(job.part_index).pending |= job.packets & ~job.received;
    }
  }
}

TimePoint JobMonitor::get_next_timeout() {
  TimePoint timeout = kNever;
  for (const auto& path : state_.paths) {
    timeout = std::min(timeout, compute_silence_poll_time(state_, *path));
    for (const PendingJob& job : path->get_jobs()) {
      if (job.backfill_priority) continue;
      if (job.part_index == kCommitPartIndex || get_earliest_timeout(get_expected_rtt(*path), job) > timeout) continue;
      timeout = std::min(timeout, get_timeout(*path, job, *find_download(state_.downloads, job.segment)));
    }
  }
  return timeout;
}

}  // namespace braidcast

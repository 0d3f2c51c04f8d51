#include "fetch/job_table.h"

#include <algorithm>
#include <bit>

#include "fetch/job_timeouts.h"
#include "fetch/sender_rates.h"

namespace braidcast {
namespace {

// At 10% independent loss, this many packets in a row are lost with a probability of 1e-6.
constexpr int kSuspicionPacketCount = 6;
constexpr Duration kSenderBurstDuration = 5ms;  // What a sender's cap lets leave back to back.
constexpr int kConclusiveRoundCount = 4;
constexpr double kConclusiveProbability = 0.002;  // That random loss takes a whole job and its Status.
constexpr double kHeavyLoss = 0.15;
constexpr Duration kTolerableMargin = 100ms;
// A longer delay at a sender near its capacity is a backlog, which it reports, and which ends abruptly.
constexpr Duration kMaxSchedulingDelay = 60ms;

// A full seeder's delay counts against it only once the other senders have had capacity to replace it for this long.
constexpr Duration kShortageMemory = 1s;

// The nofeedback timer of RFC 5348, Section 4.4, at no less than the interval between requests.
Duration compute_nofeedback_timeout(const Path& path) { return std::max<Duration>(4 * path.get_rtt(), 1s); }

// A takeover or a split cancels a second of jobs that wait for their parts, just before the viewer must catch up.
void refund_void_job(const FetchState& state, Path& path, const PendingJob& job) {
  if (!state.is_replica && find_download(state.downloads, job.segment)->get_known_time(job.part_index) == kNever)
    path.refund_job(job);
}

}  // namespace

void JobTable::add_job(TimePoint now, Path& path, const PendingJob& job, int request_copy_count) {
  path.add_job(job, request_copy_count);
  Download& download = *find_download(state_.downloads, job.segment);
  PartDownload& part = download.get_part(job.part_index);
  const PacketMask repeated = part.requested & job.packets;
  download.first_request_time = std::min(download.first_request_time, job.send_time);
  if (state_.compute_round_count(now, job.deadline) <= 1) part.hedged |= part.pending & job.packets;
  part.requested_twice |= repeated;
  part.requested |= job.packets;
  part.pending |= job.packets;
  if (repeated != 0 && !download.has_lost_packets()) download.loss_time = kNever;
}

void JobTable::add_commit_job(TimePoint now, Path& path, SegmentNumber segment, TimePoint deadline,
                              int request_copy_count) {
  Download& download = *find_download(state_.downloads, segment);
  download.commit_request_time = now;
  ++download.commit_request_count;
  if (path.get_available_count(now) > 0)
    path.add_job({.segment = segment, .part_index = kCommitPartIndex, .send_time = now, .deadline = deadline},
                 request_copy_count);
}

void JobTable::set_abandonment(SegmentNumber segment, std::optional<SkipReason> reason) {
  Download& download = *find_download(state_.downloads, segment);
  download.is_abandoned = reason.has_value();
  download.abandonment_reason = reason.value_or(SkipReason::kLate);
}

void JobTable::release_jobs(Path& path) {
  has_ended_jobs_ = has_ended_jobs_ || !path.get_jobs().empty();
  for (const PendingJob& job : path.get_jobs()) refund_void_job(state_, path, job);
  path.cancel_jobs([](const PendingJob&) { return true; });
}

void JobTable::cancel_parts(SegmentNumber segment, int first_part_index) {
  for (const auto& path : state_.paths) {
    path->cancel_jobs([&](const PendingJob& job) {
      if (job.segment != segment || job.part_index < first_part_index || job.part_index == kCommitPartIndex)
        return false;
      refund_void_job(state_, *path, job);
      return true;
    });
  }
  has_ended_jobs_ = true;
}

bool JobTable::drop_jobs(TimePoint now, SegmentNumber segment) {
  bool has_canceled_jobs = false;
  for (const auto& path : state_.paths) {
    std::erase_if(path->get_jobs(), [&](const PendingJob& job) {
      if (job.segment != segment) return false;
      refund_void_job(state_, *path, job);
      // What a seeder leaves in a queue selects no packets, so a cancellation would only add to the load.
      if (job.send_time + (state_.is_replica ? 0ms : path->get_backlog()) > now) {
        path->cancel_job(job);
        path->schedule_request();
        has_canceled_jobs = true;
      }
      return true;
    });
  }
  return has_canceled_jobs;
}

void JobTable::record_outcome(TimePoint now, Path& path, const PendingJob& job) {
  const int packet_count = std::popcount(job.packets);
  path.get_estimates().add_packets(now, packet_count, packet_count - std::popcount(job.received));
  BurstSample sample{job.send_time, job.packets, job.received, job.burst_offset, job.queue_delay};
  const int received_count = std::popcount(job.received);
  sample.is_train = job.train_interval > 0us;
  sample.is_probe = job.is_probe;
  DataRate arrival_rate = job.last_burst_rate;
  // An overflow takes the Status that tells whether the sender split the burst.
  const bool is_whole =
      job.queue_delay ? !job.is_split : path.get_packet_interval() * packet_count < kSenderBurstDuration;
  sample.is_split = !is_whole;
  if (is_whole && !job.is_ambiguous && received_count >= BurstSizer::kMinBurstSize) {
    const Duration duration = std::max(job.last_arrival_time - job.first_arrival_time, Duration{1});
    arrival_rate = kMaxIpPacketSize * (received_count - 1) / duration;
  }
  if (arrival_rate > DataRate{}) {
    const bool is_home_rate = arrival_rate < path.get_upload_cap() * kMeasurableCapFraction;
    sample.arrival_rate = is_home_rate ? arrival_rate : kUnlimitedRate;
  }

  // A seeder's paths have no bottleneck in common, and their servers' grants limit them.
  if (!state_.is_replica) state_.link.add_burst(now, path, sample);
}

// The sender is alive and had the job. That counts as loss only if the other senders are far earlier.
void JobTable::record_lateness(TimePoint now, Path& path, int packet_count) const {
  if (path.is_near_capacity() && now - shortage_time_ < kShortageMemory) return;
  PathEstimates& estimates = path.get_estimates();
  const Duration usual_margin = state_.timeout_margin * 3 / 2;
  if (estimates.get_timeout_margin() > std::max(usual_margin, kTolerableMargin))
    estimates.add_packets(now, packet_count, packet_count);
  estimates.add_spurious_timeout(now);
}

void JobTable::record_silence(TimePoint now, Path& path, const PendingJob& job, TimePoint due_time) {
  path.cancel_job(job);
  if (path.is_near_capacity()) path.schedule_request();  // The job may still be in the sender's queue.
  const int packet_count = std::popcount(job.packets);
  // A full queue drops small bursts whole. Under heavy loss that is likelier than a dead sender or a lost request.
  if (!state_.is_replica && !path.is_near_capacity() && path.get_silence(now) < now - due_time &&
      packet_count < 2 * kSuspicionPacketCount && state_.link.get_loss() > kHeavyLoss) {
    state_.link.add_burst(now, path, {.send_time = job.send_time, .requested = job.packets});
  }
  if (path.get_silence(now) < now - due_time) {
    if (job.is_acknowledged) record_lateness(now, path, packet_count);
    return;
  }
  // A request is far likelier to be lost than all packets of a burst. A viewer's poll shows which it was.
  if (!job.is_acknowledged && !state_.is_replica && state_.policy.fast_failover) {
    // Near the deadline, the request was sent often enough, and there is no time for the poll.
    const bool is_conclusive = state_.compute_round_count(job.send_time, job.deadline) <= kConclusiveRoundCount &&
                               std::pow(state_.link.get_loss(), packet_count + 1) < kConclusiveProbability;
    return is_conclusive ? path.mark_suspected(0) : path.record_lost_request(job);
  }
  const bool is_small_repair = !job.is_acknowledged && packet_count < 2 * kSuspicionPacketCount;
  const int silent_count = path.add_silent_packets(is_small_repair ? 1 : packet_count + 1);
  if (state_.policy.fast_failover ? silent_count >= kSuspicionPacketCount
                                  : path.get_silence(now) > compute_nofeedback_timeout(path)) {
    path.mark_suspected(job.is_acknowledged ? packet_count : 0);
  }
}

bool JobTable::try_finish_job(TimePoint now, Path& path, PendingJob& job) {
  if (is_background(job.priority) || now < compute_earliest_timeout(state_, path, job)) return false;
  Download* download = find_download(state_.downloads, job.segment);
  if (job.part_index == kCommitPartIndex) return download->has_commit() || now >= job.deadline;
  job.packets &= make_position_mask(job.part_index, download->get_packet_count());
  job.received &= job.packets;
  if (job.packets == 0) return true;
  if (now < compute_timeout(state_, path, job, *download)) return false;
  if (download->get_known_time(job.part_index) == kNever || job.spans_pause) return true;
  path.get_reputation().record_job_end(job);

  const TimePoint due_time = compute_due_time(state_, path, job, *download);
  if (job.received != 0) {
    Duration lateness = job.first_arrival_time - due_time;
    if (path.is_near_capacity())
      lateness = std::min(lateness, kMaxSchedulingDelay + 2 * path.get_estimates().get_queue_delay());
    path.get_estimates().add_lateness(lateness);
    state_.recent_lateness = {lateness, state_.recent_lateness[0]};
  }
  // The rest of a job that a queued sender has begun is not lost, but not sent yet.
  if (job.sent_report_time != kNever || (job.received != 0 && path.get_backlog() <= kMinBacklog)) {
    record_outcome(now, path, job);
    download->sent_count += std::popcount(job.packets);
  } else if (now < job.deadline || job.received != 0) {
    record_silence(now, path, job, due_time);
  }
  PartDownload& part = download->get_part(job.part_index);
  for (PacketMask lost = job.packets & ~part.assembler.get_stored_mask(); lost != 0; lost &= lost - 1) {
    part.senders[std::countr_zero(lost)] = path.get_id();
  }
  return true;
}

void JobTable::finish_jobs(TimePoint now) {
  for (const auto& path : state_.paths) {
    if (std::erase_if(path->get_jobs(), [&](PendingJob& job) { return try_finish_job(now, *path, job); }) > 0)
      has_ended_jobs_ = true;
    if (path->is_suspected() && std::ranges::count(state_.senders, path.get()) > 0)
      output_.emit_event(ReassignedEvent{path->get_endpoint()});
    if (path->is_suspected() || path->get_reputation().is_corrupt() || path->is_lagging() ||
        path->get_usable_rate() <= DataRate{})
      release_jobs(*path);
    // The later jobs of a lost request need not wait for their own timeouts.
    if (path->has_lost_request())
      path->cancel_jobs([&](const PendingJob& job) { return path->is_in_lost_request(job); });
  }
  state_.update_senders();
  if (!has_ample_spare_capacity(state_)) shortage_time_ = now;
  if (std::exchange(has_ended_jobs_, false)) update_pending_packets(now);
}

void JobTable::update_pending_packets(TimePoint now) {
  for (Download& download : state_.downloads) {
    for (int index = 0; index < std::ssize(download.get_parts()); ++index) download.get_part(index).pending = 0;
  }
  for (const auto& path : state_.paths) {
    for (const PendingJob& job : path->get_jobs()) {
      if (job.part_index == kCommitPartIndex) continue;
      find_download(state_.downloads, job.segment)->get_part(job.part_index).pending |= job.packets & ~job.received;
    }
  }
  for (Download& download : state_.downloads)
    download.loss_time = download.has_lost_packets() ? std::min(download.loss_time, now) : kNever;
}

}  // namespace braidcast

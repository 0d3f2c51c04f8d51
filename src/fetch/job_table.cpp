#include "fetch/job_table.h"

#include <algorithm>

#include "common/assert.h"

namespace braidcast {
namespace {

constexpr Duration kMaxCancellationDelay = 120ms;  // The ranges of a segment are requested within this time.

bool is_void(const FetchState& state, const PendingJob& job) {
  return find_download(state.subscription.downloads, job.segment)->get_known_time(job.part_index) == kNever;
}

// Such a job waits for a part that will not come, so its cancellation is not worth a request of its own.
bool is_superseded(const FetchState& state, const PendingJob& job) {
  return job.segment < state.subscription.newest_epoch && is_void(state, job);
}

// A takeover or a split cancels a second of jobs that wait for their parts, just before the viewer must catch up.
void refund_void_job(const FetchState& state, Path& path, const PendingJob& job) {
  if (is_void(state, job)) path.refund_job(job);
}

// Whether the packets that are marked as pending are those of the jobs. Any other would never be requested again.
bool are_pending_packets_in_jobs(const Paths& paths, const Download& download) {
  absl::InlinedVector<PacketMask, 16> job_packets(download.get_parts().size());
  for (const auto& path : paths) {
    for (const PendingJob& job : path->get_jobs()) {
      if (job.segment == download.get_segment() && job.part_index != kCommitPartIndex)
        job_packets[job.part_index] |= job.packets;
    }
  }
  for (int index = 0; index < std::ssize(job_packets); ++index) {
    const PartDownload& part = download.get_parts()[index];
    const PacketMask needed = make_position_mask(index, download.get_packet_count()) & ~part.get_stored_mask();
    if ((part.pending & needed & ~job_packets[index]) != 0 || (part.pending & ~part.requested) != 0) return false;
  }
  return true;
}

}  // namespace

Path& JobTable::get_path(const Path& path) { return **std::ranges::find(paths_, path.get_id(), &Path::get_id); }

void JobTable::add_job(TimePoint now, const Path& path, const PendingJob& job, int request_copy_count) {
  BRAIDCAST_ASSERT(is_background(job.priority) || path.is_within_upload_cap(job));
  PendingJob timed_job = job;
  timed_job.packet_interval = path.get_packet_interval();
  get_path(path).add_job(timed_job, request_copy_count);
  Download& download = *find_download(downloads_, job.segment);
  BRAIDCAST_ASSERT(!download.is_abandoned);
  PartDownload& part = download.get_part(job.part_index);
  const PacketMask repeated = part.requested & job.packets;
  download.first_request_time = std::min(download.first_request_time, job.send_time);
  if (state_.compute_round_count(now, job.deadline) <= 1) part.hedged |= part.pending & job.packets;
  part.requested_twice |= repeated;
  part.requested |= job.packets;
  part.pending |= job.packets;
  if (repeated != 0 && !download.has_lost_packets()) download.loss_time = kNever;
}

void JobTable::clear_hedges(SegmentNumber segment, std::span<const PacketMask> packets) {
  Download& download = *find_download(downloads_, segment);
  for (int index = 0; index < std::ssize(packets); ++index) download.get_part(index).hedged &= ~packets[index];
}

void JobTable::add_commit_job(TimePoint now, const Path& path, SegmentNumber segment, TimePoint deadline,
                              int request_copy_count) {
  Download& download = *find_download(downloads_, segment);
  download.commit_request_time = now;
  ++download.commit_request_count;
  if (path.get_available_count(now) > 0)
    get_path(path).add_job({.segment = segment, .part_index = kCommitPartIndex, .send_time = now, .deadline = deadline},
                           request_copy_count);
}

void JobTable::mark_copied(const Path& path, JobId id) {
  Path& mutable_path = get_path(path);
  std::ranges::find(mutable_path.get_jobs(), id, &PendingJob::id)->is_copied = true;
  if (path.get_unanswered_time() == kNever) mutable_path.get_liveness().schedule_poll();
}

void JobTable::set_abandonment(SegmentNumber segment, std::optional<SkipReason> reason) {
  Download& download = *find_download(downloads_, segment);
  download.is_abandoned = reason.has_value();
  download.abandonment_reason = reason.value_or(SkipReason::kIncomplete);
}

void JobTable::release_jobs(Path& path) {
  has_ended_jobs_ = has_ended_jobs_ || !path.get_jobs().empty();
  for (const PendingJob& job : path.get_jobs()) refund_void_job(state_, path, job);
  std::erase_if(path.get_jobs(), [&](const PendingJob& job) {
    if (!is_superseded(state_, job)) return false;
    path.cancel_job(job);
    return true;
  });
  path.cancel_jobs([](const PendingJob&) { return true; });
}

void JobTable::release_unanswered_jobs(TimePoint now, Path& path) {
  path.cancel_jobs([&](const PendingJob& job) {
    // The later jobs of a lost request need not wait for their own timeouts.
    if (!path.is_suspected() && !path.get_liveness().is_in_lost_request(job)) return false;
    if (job.send_time < now && state_.is_queued_on_link(path, job)) return false;
    if (path.is_suspected()) refund_void_job(state_, path, job);
    has_ended_jobs_ = true;
    return true;
  });
}

void JobTable::cancel_parts(TimePoint now, SegmentNumber segment, int first_part_index) {
  const auto is_canceled = [&](const PendingJob& job) {
    return job.segment == segment && job.part_index >= first_part_index && job.part_index != kCommitPartIndex;
  };
  for (auto& path : paths_) {
    // In a pause the jobs move to the next segment, and the request for that carries their cancellations.
    std::erase_if(path->get_jobs(), [&](const PendingJob& job) {
      if (!state_.subscription.is_idle(now) || !is_canceled(job) || !is_void(state_, job)) return false;
      path->refund_job(job);
      path->cancel_job(job);
      path->get_liveness().await_status(now + kMaxCancellationDelay);
      return true;
    });
    path->cancel_jobs([&](const PendingJob& job) {
      if (!is_canceled(job)) return false;
      refund_void_job(state_, *path, job);
      return true;
    });
  }
  has_ended_jobs_ = true;
}

bool JobTable::drop_jobs(TimePoint now, SegmentNumber segment, const JobMonitor& monitor) {
  bool has_canceled_jobs = false;
  for (auto& path : paths_) {
    std::erase_if(path->get_jobs(), [&](const PendingJob& job) {
      if (job.segment != segment) return false;
      refund_void_job(state_, *path, job);
      if (monitor.is_cancelable(now, *path, job)) {
        path->cancel_job(job);
        if (!is_superseded(state_, job)) path->schedule_request();
        has_canceled_jobs = true;
      }
      return true;
    });
  }
  return has_canceled_jobs;
}

void JobTable::finish_jobs(TimePoint now, JobMonitor& monitor) {
  for (auto& path : paths_) {
    if (std::erase_if(path->get_jobs(),
                      [&](PendingJob& job) { return monitor.try_finish_job(now, *path, job, downloads_); }) > 0)
      has_ended_jobs_ = true;
    if (path->is_suspected() && std::ranges::count(state_.senders, path.get()) > 0)
      output_.emit_event(ReassignedEvent{path->get_endpoint()});
    if (path->get_reputation().is_corrupt() || path->is_lagging() || path->get_usable_rate() <= DataRate{})
      release_jobs(*path);
    if (path->is_suspected() || path->get_liveness().has_lost_request()) release_unanswered_jobs(now, *path);
  }
  if (std::exchange(has_ended_jobs_, false)) update_pending_packets(now);
  BRAIDCAST_ASSERT(std::ranges::all_of(
      downloads_, [&](const Download& download) { return are_pending_packets_in_jobs(paths_, download); }));
}

void JobTable::update_pending_packets(TimePoint now) {
  for (Download& download : downloads_) {
    for (int index = 0; index < std::ssize(download.get_parts()); ++index) download.get_part(index).pending = 0;
  }
  for (auto& path : paths_) {
    for (const PendingJob& job : path->get_jobs()) {
      if (job.part_index == kCommitPartIndex) continue;
      find_download(downloads_, job.segment)->get_part(job.part_index).pending |= job.packets & ~job.received;
    }
  }
  for (Download& download : downloads_)
    download.loss_time = download.has_lost_packets() ? std::min(download.loss_time, now) : kNever;
}

}  // namespace braidcast

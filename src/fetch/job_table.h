#pragma once

#include "fetch/job_monitor.h"

namespace braidcast {

// The only owner of a packet's state: missing, pending in a job, or stored. When a job ends, the packets
// that did not arrive are missing again.
class JobTable {
 public:
  JobTable(FetchState& state, NodeOutput& output)
      : state_(state), paths_(state.paths), downloads_(state.subscription.downloads), output_(output) {}

  // The request that carries `job` is sent at least `request_copy_count` times. Requires a download of its segment.
  void add_job(TimePoint now, const Path& path, const PendingJob& job, int request_copy_count);
  void add_commit_job(TimePoint now, const Path& path, SegmentNumber segment, TimePoint deadline,
                      int request_copy_count);
  // Also polls `path`, which may have failed.
  void mark_copied(const Path& path, JobId id);
  void set_abandonment(SegmentNumber segment, std::optional<SkipReason> reason);

  // Ends the jobs that are sent, overdue or void, and those of failed senders.
  void finish_jobs(TimePoint now, JobMonitor& monitor);
  // Records that `packets`, by part index, have fewer copies than a last round calls for.
  void clear_hedges(SegmentNumber segment, std::span<const PacketMask> packets);
  // Cancels all jobs of `path`.
  void release_jobs(Path& path);
  // Cancels the jobs of `path` that satisfy `predicate`. Their packets are missing again at once.
  template <typename Predicate>
  void cancel_jobs(const Path& path, const Predicate& predicate) {
    get_path(path).cancel_jobs([&](const PendingJob& job) {
      if (!predicate(job)) return false;
      if (job.part_index != kCommitPartIndex)
        find_download(downloads_, job.segment)->get_part(job.part_index).pending &= ~job.packets;
      return true;
    });
  }
  // Cancels the jobs for the parts of `segment` from `first_part_index` on.
  void cancel_parts(TimePoint now, SegmentNumber segment, int first_part_index);
  // Removes the jobs for `segment`, and returns whether a sender must be told.
  bool drop_jobs(TimePoint now, SegmentNumber segment, const JobMonitor& monitor);

 private:
  Path& get_path(const Path& path);
  void release_unanswered_jobs(TimePoint now, Path& path);
  void update_pending_packets(TimePoint now);

  const FetchState& state_;
  Paths& paths_;
  Downloads& downloads_;
  NodeOutput& output_;
  bool has_ended_jobs_ = false;
};

}  // namespace braidcast

#pragma once

#include "fetch/fetch_state.h"

namespace braidcast {

// The only owner of a packet's state: missing, pending in a job, or stored. It ends the jobs that are sent or overdue,
// turns their outcomes into measurements, and returns the packets that did not arrive to the missing ones.
class JobTable {
 public:
  JobTable(FetchState& state, NodeOutput& output) : state_(state), output_(output) {}

  // The request that carries `job` is sent at least `request_copy_count` times. Requires a download of its segment.
  void add_job(TimePoint now, Path& path, const PendingJob& job, int request_copy_count);
  void add_commit_job(TimePoint now, Path& path, SegmentNumber segment, TimePoint deadline, int request_copy_count);
  void set_abandonment(SegmentNumber segment, std::optional<SkipReason> reason);

  // Ends the jobs that are sent, overdue or void, and those of failed senders.
  void finish_jobs(TimePoint now);
  // Cancels all jobs of `path`.
  void release_jobs(Path& path);
  // Cancels the jobs of `path` that satisfy `predicate`. Their packets are missing again at once.
  template <typename Predicate>
  void cancel_jobs(Path& path, const Predicate& predicate) {
    path.cancel_jobs([&](const PendingJob& job) {
      if (!predicate(job)) return false;
      if (job.part_index != kCommitPartIndex)
        find_download(state_.downloads, job.segment)->get_part(job.part_index).pending &= ~job.packets;
      return true;
    });
  }
  // Cancels the jobs for the parts of `segment` from `first_part_index` on.
  void cancel_parts(SegmentNumber segment, int first_part_index);
  // Removes the jobs for `segment`, and returns whether a sender must be told.
  bool drop_jobs(TimePoint now, SegmentNumber segment);

 private:
  // Returns whether the job is over.
  bool try_finish_job(TimePoint now, Path& path, PendingJob& job);
  void record_outcome(TimePoint now, Path& path, const PendingJob& job);
  void record_silence(TimePoint now, Path& path, const PendingJob& job, TimePoint due_time);
  void record_lateness(TimePoint now, Path& path, int packet_count) const;
  void update_pending_packets(TimePoint now);

  FetchState& state_;
  NodeOutput& output_;
  TimePoint shortage_time_ = kDistantPast;  // When the senders last lacked ample spare capacity.
  bool has_ended_jobs_ = false;
};

}  // namespace braidcast

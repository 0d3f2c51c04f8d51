#pragma once

#include <vector>

#include "fetch/client_connection.h"
#include "fetch/path_estimates.h"
#include "fetch/pending_job.h"

namespace braidcast {

// The jobs at one sender: what the requests say of them, and what its packets and Statuses have shown.
class PendingJobList {
 public:
  [[nodiscard]] const std::vector<PendingJob>& get_jobs() const { return jobs_; }
  std::vector<PendingJob>& get_jobs() { return jobs_; }
  [[nodiscard]] bool is_full() const;

  // Job IDs restart with each connection.
  void reset_ids();
  // `request_sequence` is that of the next request.
  void add_job(PendingJob job, std::uint32_t request_sequence);
  void add_cancellation(JobId id, std::uint32_t request_sequence);
  // For a job that has timed out while its sender was silent. It counts as lost if a later Status lists it as sent.
  void record_silent_job(const PendingJob& job) { silent_job_ = job; }
  // Adds the jobs and cancellations that the sender has not acknowledged. Deadlines are earlier by `transit_time`.
  void fill_request(TimePoint now, Duration transit_time, Request& request);

  // Returns the packet's job, or null if none is waiting for it.
  PendingJob* record_packet(TimePoint now, const PacketHeader& header);
  // Returns whether all jobs are now acknowledged.
  bool acknowledge_jobs(const Status& status, const ClientConnection& connection);
  // Also adds the one-way delay of the burst that `status` ends to `estimates`.
  void record_sent_jobs(TimePoint now, const Status& status, PathEstimates& estimates);

 private:
  static constexpr int kArrivalTimeCount = 4;

  // Sets `job.last_burst_rate` and returns when that burst began to arrive, each if known. `earlier_count` packets of
  // the job left before it.
  std::optional<TimePoint> measure_last_burst(PendingJob& job, const Status& status, int earlier_count) const;

  std::vector<PendingJob> jobs_;
  std::optional<PendingJob> silent_job_;  // Only the latest, so that an outage counts as at most one burst.
  std::array<TimePoint, kArrivalTimeCount> arrival_times_{};  // Of the latest packets, newest first.
  absl::InlinedVector<JobId, 8> canceled_jobs_;
  std::uint32_t cancellation_sequence_ = 0;
  JobId next_job_id_ = 0;
};

}  // namespace braidcast

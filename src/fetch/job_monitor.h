#pragma once

#include "fetch/fetch_state.h"

namespace braidcast {

// Decides when a job is over, turns its outcome into measurements, and moves a silent sender's jobs to the others.
// The client knows when each burst is due, so one overdue burst is evidence long before a loss estimate moves.
class JobMonitor {
 public:
  JobMonitor(FetchState& state, NodeOutput& output) : state_(state), output_(output) {}

  // Ends the jobs that are sent, overdue or void.
  void finish_jobs(TimePoint now);
  // Gives the jobs of `path` to the other senders, at the same send times.
  void reassign_jobs(TimePoint now, Path& path);
  [[nodiscard]] TimePoint get_next_timeout();

  // How long a packet may trail the Status of its burst.
  static constexpr Duration kReorderingWindow = 12ms;

 private:
  [[nodiscard]] Duration get_expected_rtt(const Path& path) const { return std::min(path.get_rtt(), state_.max_rtt); }
  [[nodiscard]] TimePoint get_due_time(const Path& path, const PendingJob& job, const Download& download) const;
  // How long a job may wait in the queue of a sender near its capacity.
  [[nodiscard]] TimePoint get_queue_timeout(const Path& path, const PendingJob& job, TimePoint expected_time) const;
  [[nodiscard]] TimePoint get_timeout(const Path& path, const PendingJob& job, const Download& download) const;
  // Returns whether the job is over.
  bool try_finish_job(TimePoint now, Path& path, PendingJob& job);
  void record_silence(TimePoint now, Path& path, const PendingJob& job, TimePoint due_time);
  void record_lateness(TimePoint now, Path& path, int packet_count);
  void record_outcome(TimePoint now, Path& path, const PendingJob& job);
  void update_stall(TimePoint now);
  void update_pending_packets();

  FetchState& state_;
  NodeOutput& output_;
  // Of the last two bursts. What both have in common is a queue on the home link, which delays every sender.
  std::array<Duration, 2> recent_lateness_{};
  // When a sender became suspected, if nothing has arrived from any sender since. Otherwise kNever.
  TimePoint stall_time_ = kNever;
  TimePoint stall_end_time_ = kDistantPast;
  TimePoint shortage_time_ = kDistantPast;  // When the senders last lacked ample spare capacity.
  bool has_ended_jobs_ = false;
};

}  // namespace braidcast

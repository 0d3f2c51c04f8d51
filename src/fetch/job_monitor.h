#pragma once

#include "fetch/fetch_state.h"

namespace braidcast {

// How long a packet may trail the Status of its burst.
inline constexpr Duration kReorderingWindow = 12ms;

// Decides when a job is over, and turns its outcome into measurements of its path. The client knows when each burst is
// due, so one overdue burst is evidence long before a loss estimate moves.
class JobMonitor {
 public:
  explicit JobMonitor(const FetchState& state) : state_(state) {}
  virtual ~JobMonitor() = default;

  // Returns whether `job` is sent, overdue or void. If so, its outcome is recorded.
  virtual bool try_finish_job(TimePoint now, Path& path, PendingJob& job, Downloads& downloads);
  [[nodiscard]] virtual TimePoint find_next_timeout() const;
  // Whether a cancellation could still save the sender the work of `job`.
  [[nodiscard]] virtual bool is_cancelable(TimePoint now, const Path& path, const PendingJob& job) const;

 protected:
  // At 10% independent loss, this many packets in a row are lost with a probability of 1e-6.
  static constexpr int kSuspicionPacketCount = 6;
  // A sender near its capacity reports a job that waits in its queue, so only missing notices show a failure. The
  // timeouts allow for the loss of one.
  static constexpr Duration kFirstNoticeTimeout = 140ms;
  static constexpr int kQueuedJobRoundCount = 3;  // With only these left, a job leaves a queue for another sender.
  // Between saturated senders, only a queue that is longer by this much is worth leaving.
  static constexpr Duration kMaxBacklogDifference = 700ms;

  [[nodiscard]] const FetchState& get_state() const { return state_; }
  [[nodiscard]] Duration get_expected_rtt(const Path& path) const { return std::min(path.get_rtt(), state_.max_rtt); }
  // When the packets of `job` that have not arrived are overdue.
  [[nodiscard]] TimePoint compute_overdue_time(const Path& path, const PendingJob& job, const Download& download) const;
  // Until when a job that was due at `expected_time` may wait in the queue of a sender near its capacity.
  [[nodiscard]] TimePoint compute_queue_timeout(const Path& path, const PendingJob& job, TimePoint expected_time) const;

  // Until when something other than a failure explains that `job` is overdue.
  [[nodiscard]] virtual TimePoint compute_min_timeout(const Path& path, const PendingJob& job,
                                                      TimePoint expected_time) const;
  virtual void record_sent_job(TimePoint now, Path& path, const PendingJob& job);
  // For an overdue job whose sender has been heard since it was due.
  virtual void record_late_job(TimePoint now, Path& path, const PendingJob& job);
  // For one whose sender has not.
  virtual void record_silent_job(TimePoint now, Path& path, const PendingJob& job);

 private:
  // When the first packet of `job` should arrive. About kNever while its part is not known to exist.
  [[nodiscard]] TimePoint compute_due_time(const Path& path, const PendingJob& job, const Download& download) const;
  // When the packets of `job` that have not arrived count as lost.
  [[nodiscard]] TimePoint compute_timeout(const Path& path, const PendingJob& job, const Download& download) const;
  // A lower bound of that which needs no download, because most jobs are not due yet.
  [[nodiscard]] TimePoint compute_earliest_timeout(const Path& path, const PendingJob& job) const;

  const FetchState& state_;
  // Of the last two bursts. What both have in common is a queue on the client's link, which delays every sender.
  std::array<Duration, 2> recent_lateness_{};
};

}  // namespace braidcast

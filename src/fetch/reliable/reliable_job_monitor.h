#pragma once

#include "fetch/job_monitor.h"

namespace braidcast {

// A reliable connection loses nothing, so a job ends only when its packets have arrived from any sender, or at its
// deadline. A retransmission and a dead sender look the same, so a sender owes an answer only after the usual stall.
class ReliableJobMonitor final : public JobMonitor {
 public:
  ReliableJobMonitor(const FetchState& state, DeliveryEstimator& delivery, OutstandingWindow& window)
      : JobMonitor(state), delivery_(delivery), window_(window) {}

  // Precedes JobTable::finish_jobs. `packet_count` is the viewer's total.
  void update_estimates(TimePoint now, std::uint64_t packet_count, Paths& paths);
  // For the newest Status of a reliable `path`.
  void add_status(TimePoint now, Path& path);
  bool try_finish_job(TimePoint now, Path& path, PendingJob& job, Downloads& downloads) override;

  [[nodiscard]] TimePoint find_next_timeout() const override;
  [[nodiscard]] bool is_cancelable(TimePoint /*now*/, const Path& /*path*/, const PendingJob& job) const override {
    return job.received != job.packets;
  }

 private:
  DeliveryEstimator& delivery_;
  OutstandingWindow& window_;
};

// When the first packet of `job` can arrive. kNever while its part is not known to exist.
[[nodiscard]] TimePoint find_due_time(const FetchState& state, const Path& path, const PendingJob& job);
// The earliest of those times of `path`.
[[nodiscard]] TimePoint find_first_due_time(const FetchState& state, const Path& path);

}  // namespace braidcast

#pragma once

#include "fetch/job_monitor.h"

namespace braidcast {

// A viewer's senders share its home link, which also loses requests, and they serve many viewers with the same backlog.
class ViewerJobMonitor final : public JobMonitor {
 public:
  ViewerJobMonitor(const FetchState& state, LinkModel& link) : JobMonitor(state), link_(link) {}

  // Records that the senders lack ample spare capacity.
  void record_shortage(TimePoint now) { shortage_time_ = now; }
  [[nodiscard]] bool is_cancelable(TimePoint now, const Path& path, const PendingJob& job) const override {
    return job.send_time + path.get_backlog() > now;
  }
  // Polls if a job that is presumed to be queued on the link is overdue. The answer overtakes the job if that is lost.
  // Returns when to call again.
  TimePoint probe_link_queue(TimePoint now, Paths& paths) const;

 private:
  [[nodiscard]] TimePoint compute_min_timeout(const Path& path, const PendingJob& job,
                                              TimePoint expected_time) const override;
  void record_sent_job(TimePoint now, Path& path, const PendingJob& job) override;
  void record_late_job(TimePoint now, Path& path, const PendingJob& job) override;
  void record_silent_job(TimePoint now, Path& path, const PendingJob& job) override;

  LinkModel& link_;
  TimePoint shortage_time_ = kDistantPast;
};

}  // namespace braidcast

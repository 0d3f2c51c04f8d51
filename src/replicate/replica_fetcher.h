#pragma once

#include "fetch/fetcher.h"
#include "replicate/backfill_scheduler.h"
#include "replicate/live_scheduler.h"

namespace braidcast {

// The Fetcher of a seeder or a publisher. It fetches as fast as its senders allow: the segments of add_segment with
// live jobs, and those of set_backfill_segments with background jobs.
class ReplicaFetcher final : public Fetcher {
 public:
  ReplicaFetcher(const FetcherConfig& config, NodeOutput& output, FetchObserver& observer)
      : Fetcher(config, output, observer, {}),
        live_scheduler_(get_state(), get_job_table(), derive_random_seed(config.entropy, "sources")) {}

  void add_segment(TimePoint now, SegmentNumber segment, TimePoint deadline) override;
  // Replaces the segments to fetch in the background. They are newest first, and none was passed to add_segment.
  void set_backfill_segments(TimePoint now, std::vector<BackfillSegment> segments) {
    if (!segments.empty()) schedule_timeout(now);
    backfill_scheduler_.set_segments(std::move(segments));
  }

 private:
  void update_senders() override { select_healthy_senders(get_mutable_state()); }
  JobMonitor& get_job_monitor() override { return job_monitor_; }
  void update_jobs(TimePoint now) override;
  void send_requests(TimePoint now) override;
  void apply_status(TimePoint now, Path& path) override;

  JobMonitor job_monitor_{get_state()};
  LiveScheduler live_scheduler_;
  BackfillScheduler backfill_scheduler_{get_state(), get_paths(), get_mutable_state().subscription.downloads,
                                        get_job_table()};
};

}  // namespace braidcast

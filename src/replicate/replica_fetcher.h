#pragma once

#include "fetch/fetcher.h"
#include "replicate/backfill_scheduler.h"
#include "replicate/live_scheduler.h"
#include "replicate/origin_preference.h"

namespace braidcast {

// The Fetcher of a seeder or a publisher. It fetches as fast as its senders allow: the segments of add_segment with
// live jobs, and those of set_backfill_segments with background jobs.
class ReplicaFetcher final : public Fetcher {
 public:
  ReplicaFetcher(const FetcherConfig& config, NodeOutput& output, FetchObserver& observer)
      : Fetcher(config, output, observer),
        live_scheduler_(get_state(), get_job_table(), derive_random_seed(config.entropy, "sources")) {}

  // Replaces the segments to fetch in the background. They are newest first, and none was passed to add_segment.
  void set_backfill_segments(TimePoint now, std::vector<BackfillSegment> segments) {
    if (!segments.empty()) schedule_timeout(now);
    backfill_scheduler_.set_segments(std::move(segments));
  }

 private:
  TimePoint schedule_jobs(TimePoint now) override {
    // The origin may have returned after an outage.
    for (const auto& path : get_paths()) {
      get_job_table().cancel_jobs(*path, [&](const PendingJob& job) {
        return job.part_index != kCommitPartIndex &&
               is_reserved_for_origin(get_state(), *path, job.segment, job.part_index);
      });
    }
    const TimePoint backfill_time = backfill_scheduler_.update_jobs(now);
    return std::min(backfill_time, live_scheduler_.schedule_jobs(now));
  }

  LiveScheduler live_scheduler_;
  BackfillScheduler backfill_scheduler_{get_state(), get_downloads(), get_job_table()};
};

}  // namespace braidcast

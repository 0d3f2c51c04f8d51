// How much backfill each sender may have pending, and which sender would finish a new job first.
#pragma once

#include "fetch/fetch_state.h"

namespace braidcast {

constexpr bool is_urgent(JobPriority priority) { return priority < JobPriority::kFallbackCopy; }

// Whether a request to `path` has been unanswered for too long to wait for its jobs.
[[nodiscard]] bool is_silent(TimePoint now, const Path& path);
// Whether `job` is a backfill job of at least `min_priority`.
[[nodiscard]] bool has_priority(const PendingJob& job, JobPriority min_priority);
// The most packets that may be pending in jobs of at least `priority`.
[[nodiscard]] int compute_window_packet_count(TimePoint now, const Path& path, JobPriority priority);
[[nodiscard]] bool can_add_job(TimePoint now, const Path& path, JobPriority priority);
// How long a new job would take.
[[nodiscard]] Duration estimate_job_duration(TimePoint now, const Path& path, JobPriority priority);
// Returns null if no good source has room for a job.
[[nodiscard]] const Path* select_source(TimePoint now, const PathList& sources, JobPriority priority);

}  // namespace braidcast

#pragma once

#include "fetch/fetch_state.h"

namespace braidcast {

// Whether `job` is a repair, which its sender serves ahead of any backlog.
[[nodiscard]] bool precedes_queue(const PendingJob& job);

// Whether `job` has a repair's size, and is so near its deadline that it passes the backlog of `path` even if the home
// link's pacing has delayed it.
[[nodiscard]] bool is_small_and_urgent(const Path& path, const PendingJob& job);

// When a viewer repeats the unacknowledged jobs of `path`, or kNever. Senders that are short of CPU time acknowledge a
// request only with its burst, and job timeouts are then too long to repair a lost one. A repetition duplicates no
// media.
[[nodiscard]] TimePoint compute_repetition_time(const FetchState& state, const Path& path);

}  // namespace braidcast

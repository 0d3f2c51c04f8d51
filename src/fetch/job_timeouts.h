// The client knows when each burst is due, so one overdue burst is evidence long before a loss estimate moves.
#pragma once

#include "fetch/fetch_state.h"

namespace braidcast {

// How long a packet may trail the Status of its burst.
inline constexpr Duration kReorderingWindow = 12ms;

// When the first packet of `job` should arrive. About kNever while its part is not known to exist.
[[nodiscard]] TimePoint compute_due_time(const FetchState& state, const Path& path, const PendingJob& job,
                                         const Download& download);
// When the packets of `job` that have not arrived count as lost.
[[nodiscard]] TimePoint compute_timeout(const FetchState& state, const Path& path, const PendingJob& job,
                                        const Download& download);
// A lower bound of that which needs no download, because most jobs are not due yet.
[[nodiscard]] TimePoint compute_earliest_timeout(const FetchState& state, const Path& path, const PendingJob& job);
[[nodiscard]] TimePoint find_next_job_timeout(const FetchState& state);

}  // namespace braidcast

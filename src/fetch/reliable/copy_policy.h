// When a viewer asks a second sender for a job on a reliable connection. The original stays, because its bytes are
// usually in the connection already, and either may arrive first.
#pragma once

#include "fetch/fetch_state.h"

namespace braidcast {

// kNever if `job` has a copy, is not due, or a copy would come too late.
[[nodiscard]] TimePoint compute_copy_time(const FetchState& state, const Path& path, const PendingJob& job);
// For a job whose copy time has passed. 0 while too many other packets have copies.
[[nodiscard]] int count_copies(TimePoint now, const FetchState& state, const PendingJob& job);
// Those of `job` that no sender has delivered.
[[nodiscard]] PacketMask find_needed_packets(const FetchState& state, const PendingJob& job);

}  // namespace braidcast

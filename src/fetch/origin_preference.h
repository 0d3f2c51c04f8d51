// Keeps a seeder's requests away from small peers while the origin can serve them.
#pragma once

#include "fetch/fetch_state.h"

namespace braidcast {

// Whether `peer` must not be asked for the part, because the origin holds it and is far faster. Such a peer would add
// little capacity, take it from its viewers, and finish last.
[[nodiscard]] bool is_reserved_for_origin(const FetchState& state, const Path& peer, SegmentNumber segment,
                                          int part_index);

// Cancels the peers' jobs for such parts, as when the origin returns after an outage.
void cancel_reserved_jobs(FetchState& state);

}  // namespace braidcast

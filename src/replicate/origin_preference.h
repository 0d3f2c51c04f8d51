// Keeps a seeder's requests away from small peers while the origin can serve them.
#pragma once

#include "fetch/fetch_state.h"

namespace braidcast {

// Whether a peer that sends at `peer_rate` would add little to the capacity of `origin`, take it from its viewers, and
// finish last.
[[nodiscard]] bool is_origin_preferred(const Path& origin, DataRate peer_rate);

// Whether `peer` must not be asked for the part, because the origin holds it and is far faster.
[[nodiscard]] bool is_reserved_for_origin(const FetchState& state, const Path& peer, SegmentNumber segment,
                                          int part_index);

}  // namespace braidcast

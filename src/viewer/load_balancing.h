#pragma once

#include "viewer/sender_set.h"

namespace braidcast {

// Returns the sender that `candidate`, which has just answered a probe, should replace to even out the seeders' load,
// or null. The probability is the relative difference of their utilizations, so the flow ends as they approach each
// other. See journal/overload.md.
[[nodiscard]] const Path* choose_sender_to_relieve(TimePoint now, SenderSet& senders, const Candidate& candidate,
                                                   const SenderRanking& ranking, Random& random);

}  // namespace braidcast

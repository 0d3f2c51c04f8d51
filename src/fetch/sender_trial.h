// A seeder's own figures make it attractive, and each viewer must find out by itself whether it delivers. A new sender
// therefore starts with a small share, so that a dishonest one gets little traffic from the viewers that try it.
#pragma once

#include "fetch/sender_rates.h"

namespace braidcast {

// Whether `path` has yet to deliver one equal share of a segment, and has shown no fault so far.
[[nodiscard]] bool is_on_trial(const FetchState& state, const Path& path);

// Lowers the `max_rates` of the new and the distrusted `state.senders`, if the others can deliver `fetch_rate`.
void limit_trial_rates(const FetchState& state, DataRate fetch_rate, SenderRates& max_rates);

}  // namespace braidcast

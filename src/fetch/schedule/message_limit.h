// The rate of a viewer's MessageBudget: a multiple of the requests that it would send at a round trip of 100 ms.
#pragma once

#include "fetch/fetch_state.h"

namespace braidcast {

// The rounds that the last part of a segment would have at that round trip.
[[nodiscard]] int count_reference_rounds(const FetchState& state);

// Whether the senders have a backlog, or the round trip shows a queue. Only then does an empty budget withhold jobs.
[[nodiscard]] bool is_overload_suspected(const FetchState& state);

// Whether the viewer saves messages wherever that costs no round: while its budget is scarce, and while its round trip
// leaves every segment so few rounds that the budget soon would be.
[[nodiscard]] bool needs_fewer_messages(const FetchState& state);

// In messages per second. `range_rate` is the requests per second for ranges at that round trip.
[[nodiscard]] double compute_message_limit(const FetchState& state, double range_rate);

}  // namespace braidcast

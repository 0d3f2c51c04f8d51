// What a viewer may plan to take from its senders without building a queue at any of them.
#pragma once

#include "fetch/fetch_state.h"

namespace braidcast {

// Of the required rate. Smaller changes of a desired rate are not sent.
inline constexpr double kSufficientGrantRatio = 0.97;
// Of the stream's rate. A viewer to which a full pool grants less waits.
inline constexpr double kMinAdmissionGrantRatio = 0.95;

using SenderRates = absl::InlinedVector<DataRate, 12>;

// What a viewer takes from one sender, repairs included.
struct SenderRate {
  const Path* path = nullptr;
  DataRate share_rate;     // Its part of the demand.
  DataRate max_rate;       // While there is a backlog.
  int max_range_size = 0;  // The most packets that it is given at once.
};

using RateAllocation = absl::InlinedVector<SenderRate, 12>;

// Orders `state.senders` by loss per unit of bandwidth, and divides the demand among them. Each rate is above 0, and
// within what the TCP-friendly equation and the sender's grant allow.
[[nodiscard]] RateAllocation allocate_rates(const FetchState& state);

// The rate of the stream and of the repairs of its random loss.
[[nodiscard]] DataRate compute_wire_rate(const FetchState& state);
// What the home link and the equation allow, as a multiple of that.
[[nodiscard]] double compute_link_headroom(const FetchState& state);
// The highest rate at which a backlog arrives. Above 0.
[[nodiscard]] DataRate compute_max_fetch_rate(const FetchState& state);
// What a new viewer can expect of its senders while other viewers join them too. Above 0.
[[nodiscard]] DataRate compute_join_rate(const FetchState& state);

// Whether the senders' caps are near or below the stream's rate.
[[nodiscard]] bool has_small_senders(const FetchState& state);
// Whether the senders that are far from their capacity could carry the stream by themselves.
[[nodiscard]] bool has_ample_spare_capacity(const FetchState& state);
// Whether the senders have confirmed grants for the whole of a running stream.
[[nodiscard]] bool has_granted_stream(const FetchState& state);

}  // namespace braidcast

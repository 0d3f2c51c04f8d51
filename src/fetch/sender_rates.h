// What a viewer may plan to take from its senders without building a queue at any of them.
#pragma once

#include "fetch/fetch_state.h"

namespace braidcast {

// A busy sender's queue varies by this much without growing.
inline constexpr Duration kTolerableBacklog = 100ms;

// Of the required rate. Smaller changes of a desired rate are not sent.
inline constexpr double kSufficientGrantRatio = 0.97;

using SenderRates = absl::InlinedVector<DataRate, 12>;

[[nodiscard]] DataRate sum_committed_rates(const FetchState& state);
// The highest rates of first transmissions that leave room for their repairs: on the home link, at the senders,
// and on both. Above 0.
[[nodiscard]] DataRate compute_max_link_rate(const FetchState& state);
[[nodiscard]] DataRate compute_max_sender_rate(const FetchState& state);
[[nodiscard]] DataRate compute_max_fetch_rate(const FetchState& state);
// The rate of first transmissions if all viewers of the senders want more than their grants, and each sender has
// at least `min_utilization`.
[[nodiscard]] DataRate compute_fair_fetch_rate(const FetchState& state, double min_utilization);
// The weights of `state.senders` in a first transmission at `rate`. What exceeds the grants goes to those with spare
// capacity.
[[nodiscard]] SenderRates divide_fetch_rate(const FetchState& state, DataRate rate);
// Whether the senders that are far from their capacity could carry the stream by themselves.
[[nodiscard]] bool has_ample_spare_capacity(const FetchState& state);
// Whether the senders have confirmed grants for the whole of a running stream.
[[nodiscard]] bool has_granted_stream(const FetchState& state);
// Whether the senders are full, and have committed less than the stream's rate.
[[nodiscard]] bool has_insufficient_grants(const FetchState& state);

}  // namespace braidcast

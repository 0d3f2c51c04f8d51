#pragma once

#include "fetch/estimate/sender_rates.h"
#include "viewer/sender_ranking.h"

namespace braidcast {

inline constexpr std::size_t kMinSenderCount = 4;
inline constexpr std::size_t kMaxSenderCount = 8;
// Enough for a connection, but no reservation of the real demand.
inline constexpr DataRate kTokenRate = DataRate::from_kbps(50);
// A sender with this much loss beyond the home link's is asked for no share of the stream.
inline constexpr double kSevereExcessLoss = 0.3;

struct SenderCapacity {
  DataRate granted_rate;   // What the senders have committed, or may be expected to.
  DataRate failover_rate;  // What they may send without the largest of them.
  DataRate burst_rate;     // The sum of their burst limits.
  DataRate headroom;       // The sum of compute_headroom.
};

// The rate of the stream and its repairs.
[[nodiscard]] DataRate compute_demand(const FetchState& state);
// What the sender could commit to this viewer, the present grant included.
[[nodiscard]] DataRate compute_headroom(const Path& path);
[[nodiscard]] SenderCapacity compute_capacity(const FetchState& state, const PathList& paths);
// Divides the demand among `paths`, and returns the share to ask of a further sender.
DataRate assign_desired_rates(Fetcher& fetcher, const PathList& paths, const SenderRanking& ranking);

}  // namespace braidcast

#include "replicate/origin_preference.h"

#include <algorithm>

namespace braidcast {
namespace {

// The clients of one peer share its rate, so below this ratio each gets less than from an origin that feeds a hundred.
constexpr double kMinPeerRateRatio = 1.0 / 16;
// With more, the origin's link is narrower than it reports, or it corrupts packets.
constexpr double kMaxOriginLoss = 0.25;

}  // namespace

bool is_origin_preferred(const Path& origin, DataRate peer_rate) {
  return peer_rate < origin.get_grant().get_burst_rate() * kMinPeerRateRatio &&
         origin.get_estimates().get_recent_loss().get_loss() < kMaxOriginLoss;
}

bool is_reserved_for_origin(const FetchState& state, const Path& peer, SegmentNumber segment, int part_index) {
  return !peer.is_origin() && std::ranges::any_of(state.senders, [&](const Path* path) {
    return path->is_origin() && is_origin_preferred(*path, peer.get_grant().get_burst_rate()) &&
           path->holds_part(segment, part_index);
  });
}

}  // namespace braidcast

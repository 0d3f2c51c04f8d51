#include "viewer/rate_shares.h"

#include <algorithm>

namespace braidcast {
namespace {

constexpr double kLossMargin = 1.2;
constexpr double kMaxReservedLoss = 0.2;
// Until a viewer plays, its loss is uncertain and partly its own, and reserving for it would keep other viewers out.
constexpr double kMaxInitialReservedLoss = 0.05;
// Of a cap: what is free at the highest utilization to which `recovery` applies. A large sender always has headroom.
constexpr double kMinHeadroomFraction = 0.1;

// Water-filling: every sender is asked for the same share, raised until the limited ones are made up for.
DataRate compute_share_rate(DataRate demand, SenderRates ceilings) {
  std::ranges::sort(ceilings);
  DataRate share_rate = demand / kMinSenderCount;
  for (std::size_t index = 0; index < ceilings.size(); ++index) {
    share_rate = demand / static_cast<double>(ceilings.size() - index);
    if (ceilings[index] >= share_rate) break;
    demand -= ceilings[index];
  }
  return share_rate;
}

}  // namespace

DataRate compute_demand(const FetchState& state) {
  const DataRate stream_rate = state.subscription.profile.get_reserved_rate();
  const double loss = std::min(state.link.get_loss(), state.subscription.has_played ? 1 : kMaxInitialReservedLoss);
  // In a full pool, a margin would take the grants that other viewers lack.
  if (2 * std::ranges::count_if(state.paths, &Path::is_full) > std::ssize(state.paths) || state.is_pool_saturated()) {
    return std::max(stream_rate * (1 / (1 - std::min(loss, kMaxReservedLoss))),
                    kTokenRate * static_cast<double>(std::max<std::size_t>(state.paths.size(), kMinSenderCount)));
  }
  const double factor =
      std::max(1 / (1 - std::min(loss * kLossMargin, kMaxReservedLoss)), state.subscription.request_ratio);
  return std::max(stream_rate * factor, kTokenRate * kMaxSenderCount);
}

DataRate compute_headroom(const Path& path) {
  const double free_fraction = std::max(kMaxGrantedUtilization - path.get_status().load.utilization, 0.0);
  // The utilization in a Welcome does not include this viewer's grant.
  const DataRate granted_rate = path.is_open() ? path.get_grant().get_committed_rate() : DataRate{};
  return std::max(granted_rate + path.get_upload_cap() * free_fraction, path.get_upload_cap() * kMinHeadroomFraction);
}

SenderCapacity compute_capacity(const FetchState& state, const PathList& paths) {
  SenderCapacity capacity;
  DataRate largest_rate;
  for (const Path* path : paths) {
    const DataRate usable_rate = path->is_open() ? path->get_usable_rate() : path->get_grant().get_committed_rate() * 2;
    const bool is_limited = state.policy.grants && (path->get_grant().is_partial() || !path->is_open());
    capacity.granted_rate += is_limited ? path->get_grant().get_committed_rate() : usable_rate;
    capacity.failover_rate += usable_rate;
    capacity.burst_rate += path->get_grant().get_burst_rate();
    capacity.headroom += compute_headroom(*path);
    largest_rate = std::max(largest_rate, usable_rate);
  }
  capacity.failover_rate -= largest_rate;
  return capacity;
}

DataRate assign_desired_rates(Fetcher& fetcher, const PathList& paths, const SenderRanking& ranking) {
  const FetchState& state = fetcher.get_state();
  const DataRate demand = compute_demand(state);
  const auto get_ceiling = [&](const Path& path) {
    const bool is_lossy = ranking.get_excess_loss(path) > kSevereExcessLoss;
    return is_lossy ? kTokenRate : std::max(path.is_open() ? path.get_usable_rate() : demand, kTokenRate);
  };
  SenderRates ceilings;
  SenderRates open_ceilings;
  for (const Path* path : paths) {
    if (path->is_suspected()) continue;
    ceilings.push_back(
        std::min(get_ceiling(*path), path->get_grant().is_partial() ? path->get_grant().get_committed_rate() : demand));
    if (path->is_open()) open_ceilings.push_back(ceilings.back());
  }
  const DataRate share_rate = compute_share_rate(demand, ceilings);
  // In a full pool another viewer takes a released grant at once, so none is released for a sender that may refuse.
  const DataRate max_kept_rate = std::max(share_rate, compute_share_rate(demand, open_ceilings));
  for (const Path* path : paths) {
    if (path->is_suspected()) continue;
    const DataRate rate =
        std::clamp(path->get_grant().get_desired_rate(), share_rate, path->is_open() ? max_kept_rate : share_rate);
    fetcher.find_path(path->get_endpoint())
        ->get_grant()
        .set_desired_rate(state.policy.grants ? std::min(rate, get_ceiling(*path)) : kTokenRate);
  }
  return std::min(share_rate, demand / kMinSenderCount);
}

}  // namespace braidcast

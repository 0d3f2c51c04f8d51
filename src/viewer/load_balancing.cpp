#include "viewer/load_balancing.h"

#include <algorithm>

namespace braidcast {
namespace {

// Above the noise of a measured CPU utilization.
constexpr double kMinUtilizationDifference = 0.1;
constexpr double kMinLinkHeadroom = 3;
constexpr double kMaxLossDifference = 0.02;
// An idle seeder may be a lossy one, which only the comparison with the other senders shows.
constexpr Duration kMeasurementDuration = 3s;

// Seeders that share a core each report a fraction of its utilization, so their differences count relatively.
double compute_min_difference(const ConnectionOffer& offer, double utilization) {
  const DataRate unused_cap = offer.upload_cap * offer.load.capacity_fraction * (1 - offer.load.utilization);
  const bool is_cpu_bound = offer.available_rate < unused_cap / 2;
  return is_cpu_bound ? std::clamp(utilization / 5, 0.04, kMinUtilizationDifference) : kMinUtilizationDifference;
}

}  // namespace

const Path* choose_sender_to_relieve(TimePoint now, SenderSet& senders, const Candidate& candidate,
                                     const SenderRanking& ranking, Random& random) {
  const Paths& paths = senders.get_state().paths;
  const auto is_settled = [&](const auto& path) {
    return path->is_open() && !path->is_retiring() && !is_doubtful(now, *path) &&
           !path->get_reputation().is_distrusted() && now - path->get_creation_time() > kMeasurementDuration &&
           path->get_endpoint() != candidate.get_endpoint();
  };
  if (paths.empty() || !std::ranges::all_of(paths, is_settled)) return nullptr;
  const auto get_utilization = [](const auto& path) { return path->get_status().load.utilization; };
  const Path* path = std::ranges::max_element(paths, {}, get_utilization)->get();

  const ConnectionOffer& offer = candidate.offer;
  const DataRate rate = path->get_grant().get_committed_rate();
  // On a small seeder, the move itself changes the utilization.
  const double difference =
      get_utilization(path) - rate / path->get_upload_cap() - (offer.load.utilization + rate / offer.upload_cap);
  // A change of sender costs a margin that lossy and narrow links lack, so other viewers make the small corrections.
  const bool is_narrow = compute_link_headroom(senders.get_state()) < kMinLinkHeadroom;
  const double min_difference =
      compute_min_difference(offer, get_utilization(path)) * (is_narrow ? 3 : 1) + 2 * path->get_loss();
  // Viewers have left a lossy seeder for a reason.
  if (offer.load.excess_loss > path->get_status().load.excess_loss + kMaxLossDifference) return nullptr;
  if (difference < min_difference || !offer.is_valid(now) || offer.available_rate < rate ||
      offer.clock.epoch < senders.get_state().subscription.newest_epoch || candidate.avoided_until != kDistantPast) {
    return nullptr;
  }
  // Balance is not worth a worse path. The same tie-break applies to both.
  Candidate reference = candidate;
  const Candidate* own_candidate = senders.get_pool().find_candidate(path->get_endpoint());
  reference.tie_break = own_candidate != nullptr ? own_candidate->tie_break : 1;
  if (ranking.compute_score(reference) > ranking.compute_score(*path, own_candidate)) return nullptr;
  return random.draw_bernoulli(difference / get_utilization(path)) ? path : nullptr;
}

}  // namespace braidcast

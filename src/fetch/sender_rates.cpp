#include "fetch/sender_rates.h"

#include <algorithm>

#include "fetch/sender_trial.h"

namespace braidcast {
namespace {

constexpr double kFirstTransmissionShare = 0.85;       // Of a path's limit. The rest is kept for repairs.
constexpr DataRate kMinRate = DataRate::from_kbps(8);  // Keeps durations finite.

// Multiples of the committed rate. Few viewers exceed their grants at once, so each may take more than its share of the
// uncommitted capacity; when many do, the sender's backlog returns them to that share.
constexpr double kFullSenderFactor = 1.25;
constexpr double kSpareCapacityGain = 3;
constexpr double kMaxFactor = 4;
constexpr double kMaxFairFactor = 2;
constexpr double kMaxPartialGrantFactor = 2.2;
// Between these backlogs, the rate falls to that share.
constexpr Duration kLowBacklog = 50ms;
constexpr Duration kHighBacklog = 200ms;

constexpr double kMinWeight = 0.25;  // Of a sender with a long backlog, which needs bursts to show that it has ended.

double get_delivery_ratio(const FetchState& state) { return std::max(1 - state.rate_controller.get_link_loss(), 0.75); }

// Repairs included.
DataRate compute_sustainable_rate(const Path& path) {
  const double utilization = std::clamp<double>(path.get_status().load.utilization, 0.01, kMaxGrantedUtilization);
  const double factor =
      std::min(kFullSenderFactor + (kMaxGrantedUtilization / utilization - 1) * kSpareCapacityGain, kMaxFactor);
  const double backlog_fraction = to_seconds(path.get_backlog() - kLowBacklog) / to_seconds(kHighBacklog - kLowBacklog);
  const DataRate committed_rate = path.get_committed_rate();
  // While segments are small, a sender is fully committed and yet not saturated. That makes up for a partial grant.
  const DataRate needed_rate = std::min(path.get_desired_rate(), committed_rate * kMaxPartialGrantFactor);
  const DataRate idle_rate = std::max(committed_rate * factor, path.is_saturated() ? DataRate{} : needed_rate);
  const DataRate fair_rate = committed_rate * std::min(kMaxGrantedUtilization / utilization, kMaxFairFactor);
  return idle_rate + (fair_rate - idle_rate) * std::clamp(backlog_fraction, 0.0, 1.0);
}

DataRate compute_max_path_rate(const FetchState& state, const Path& path) {
  const DataRate usable_rate = path.get_usable_rate() * std::min(kFirstTransmissionShare, get_delivery_ratio(state));
  return state.policy.grants ? std::min(usable_rate, compute_sustainable_rate(path) * get_delivery_ratio(state))
                             : usable_rate;
}

}  // namespace

DataRate sum_committed_rates(const FetchState& state) {
  DataRate total_rate;
  for (const Path* path : state.senders) total_rate += path->get_committed_rate();
  return total_rate;
}

DataRate compute_max_link_rate(const FetchState& state) {
  constexpr double kMaxLinkShare = 0.94;
  return std::max(state.rate_controller.get_link_rate() * std::min(get_delivery_ratio(state), kMaxLinkShare), kMinRate);
}

DataRate compute_max_sender_rate(const FetchState& state) {
  DataRate total_rate;
  for (const Path* path : state.senders) total_rate += compute_max_path_rate(state, *path);
  // A suspected sender soon answers or is replaced. No segment is given up for that moment.
  for (const auto& path : state.paths) {
    if (!path->is_suspected() || !path->is_open() || path->is_retiring()) continue;
    total_rate += std::min(compute_max_path_rate(state, *path), path->get_committed_rate() * get_delivery_ratio(state));
  }
  return std::max(total_rate, kMinRate);
}

DataRate compute_max_fetch_rate(const FetchState& state) {
  return std::min(compute_max_sender_rate(state), compute_max_link_rate(state));
}

DataRate compute_fair_fetch_rate(const FetchState& state, double min_utilization) {
  DataRate total_rate;
  for (const Path* path : state.senders) {
    const double utilization = std::clamp(std::max<double>(path->get_status().load.utilization, min_utilization), 0.01,
                                          kMaxGrantedUtilization);
    total_rate += path->get_committed_rate() * (kMaxGrantedUtilization / utilization);
  }
  return std::clamp(total_rate * get_delivery_ratio(state), kMinRate, compute_max_fetch_rate(state));
}

SenderRates divide_fetch_rate(const FetchState& state, DataRate rate) {
  SenderRates max_rates;
  for (const Path* path : state.senders) max_rates.push_back(compute_max_path_rate(state, *path));
  limit_trial_rates(state, rate, max_rates);
  SenderRates rates;
  SenderRates spare_rates;
  DataRate total_spare_rate;
  for (const Path* path : state.senders) {
    const DataRate max_rate = max_rates[rates.size()];
    const DataRate granted_rate =
        std::min(path->get_committed_rate(), path->get_desired_rate()) * get_delivery_ratio(state);
    rates.push_back(state.policy.grants ? std::min(granted_rate, max_rate) : max_rate);
    rate -= rates.back();
    total_spare_rate += spare_rates.emplace_back(max_rate - rates.back());
  }
  const double spare_fraction = total_spare_rate > DataRate{} ? std::clamp(rate / total_spare_rate, 0.0, 1.0) : 0;
  Duration min_backlog = Duration::max();
  for (const Path* path : state.senders) min_backlog = std::min(min_backlog, path->get_backlog());
  for (std::size_t index = 0; index < rates.size(); ++index) {
    // A backlog beyond the other senders' drains within one segment.
    const Duration excess_backlog = state.senders[index]->get_backlog() - min_backlog - kTolerableBacklog;
    const double weight = 1 - to_seconds(excess_backlog) / to_seconds(state.profile.get_segment_duration());
    rates[index] = (rates[index] + spare_rates[index] * spare_fraction) * std::clamp(weight, kMinWeight, 1.0);
  }
  return rates;
}

bool has_ample_spare_capacity(const FetchState& state) {
  DataRate total_rate;
  for (const Path* path : state.senders) {
    if (path->is_open() && !path->is_near_capacity()) total_rate += compute_sustainable_rate(*path);
  }
  return total_rate > state.profile.get_rate();
}

bool has_granted_stream(const FetchState& state) {
  return state.profile.has_samples() && std::ranges::all_of(state.senders, &Path::is_open) &&
         sum_committed_rates(state) >= state.profile.get_rate();
}

bool has_insufficient_grants(const FetchState& state) {
  return sum_committed_rates(state) < state.profile.get_rate() * kSufficientGrantRatio &&
         std::ranges::any_of(state.senders, &Path::is_grant_partial);
}

}  // namespace braidcast

#include "fetch/estimate/sender_rates.h"

#include <algorithm>

#include "common/assert.h"
#include "fetch/switch_backlog.h"

namespace braidcast {
namespace {

constexpr DataRate kMinRate = DataRate::from_kbps(8);  // Keeps durations finite.

// Multiples of the committed rate. Few viewers exceed their grants at once, so each may take more than its share of the
// uncommitted capacity; when many do, the sender's backlog returns them to that share.
constexpr double kFullSenderFactor = 1.25;
constexpr double kSpareCapacityGain = 3;
constexpr double kMaxFactor = 8;
constexpr double kMaxFairFactor = 2;
constexpr double kMaxPartialGrantFactor = 2.2;
// Between these backlogs, the rate falls to that share.
constexpr Duration kLowBacklog = 50ms;
constexpr Duration kHighBacklog = 200ms;
// Senders that lack CPU time are asked for more than that share, and serve the viewers that are furthest behind first.
constexpr double kCpuBacklogFactor = 1.5;
constexpr Duration kMaxCpuBacklog = 700ms;  // A longer queue would leave too few rounds for repairs.
constexpr double kNegligibleLoss = 0.005;

constexpr double kSmallCapRatio = 3.5;  // Of the stream's rate. A larger sender averages over enough viewers.

// A range takes at most this long at a share of its sender's uncommitted capacity, or else at the grant.
constexpr Duration kMaxRangeDuration = 150ms;
constexpr double kUncommittedShare = 0.6;
constexpr double kMinUncommittedFraction = 0.1;
// A new viewer counts on this share of what a sender has free below this utilization.
constexpr double kJoinShare = 0.15;
constexpr double kMaxJoinUtilization = 0.85;

// A seeder's own figures make it attractive, and each viewer must find out by itself whether it delivers. A new
// sender's weight therefore starts low, and grows with the packets that it has delivered.
constexpr double kInitialWeight = 0.125;
constexpr double kDistrustedWeight = 1.0 / 32;  // A few packets of each segment show whether the fault has ended.
// Of the demand: what the other senders must be able to deliver, so that a low weight costs no margin for a failure.
constexpr double kMinEstablishedRateFactor = 1.5;

double get_delivery_ratio(const FetchState& state) { return 1 - std::min(state.link.get_loss(), kMaxRandomLoss); }

// Repairs included.
DataRate compute_sustainable_rate(const Path& path) {
  const double utilization = std::clamp<double>(path.get_status().load.utilization, 0.01, kMaxGrantedUtilization);
  const double factor =
      std::min(kFullSenderFactor + (kMaxGrantedUtilization / utilization - 1) * kSpareCapacityGain, kMaxFactor);
  const double backlog_fraction = to_seconds(path.get_backlog() - kLowBacklog) / to_seconds(kHighBacklog - kLowBacklog);
  const DataRate committed_rate = path.get_grant().get_committed_rate();
  // While segments are small, a sender is fully committed and yet not saturated. That makes up for a partial grant.
  const DataRate needed_rate = std::min(path.get_grant().get_desired_rate(), committed_rate * kMaxPartialGrantFactor);
  const DataRate idle_rate = std::max(committed_rate * factor, path.is_saturated() ? DataRate{} : needed_rate);
  const DataRate fair_rate = committed_rate * (path.is_saturated() ? 1 : kFullSenderFactor) *
                             std::min(kMaxGrantedUtilization / utilization, kMaxFairFactor);
  return idle_rate + (fair_rate - idle_rate) * std::clamp(backlog_fraction, 0.0, 1.0);
}

DataRate compute_max_path_rate(const FetchState& state, const Path& path) {
  const double factor = state.pool_delay > 0ms && (state.subscription.has_played || can_start_on_cpu_backlog(state)) &&
                                (path.get_backlog() < kMaxCpuBacklog || state.link.get_loss() < kNegligibleLoss)
                            ? kCpuBacklogFactor
                            : 1;
  const DataRate rate = state.policy.grants ? compute_sustainable_rate(path) * factor : kUnlimitedRate;
  return std::max(std::min(path.get_usable_rate(), rate), kMinRate);
}

double compute_weight(const FetchState& state, const Path& path) {
  if (path.get_reputation().is_distrusted() || path.get_bottleneck_detector().has_bottleneck())
    return kDistrustedWeight;
  // Only a new sender's bursts can show that the limit is not the home link's.
  if (state.link.get_link_rate() < compute_wire_rate(state))
    return state.link.is_slow() && path.get_bottleneck_detector().is_slow() ? kDistrustedWeight : 1;
  const LossEstimator& packets = path.get_estimates().get_long_term_loss();
  const double delivered_count = packets.get_packet_count() * (1 - packets.get_loss());
  return std::clamp(
      delivered_count * static_cast<double>(state.senders.size()) / state.subscription.profile.get_mean_packet_count(),
      kInitialWeight, 1.0);
}

int compute_max_range_size(const FetchState& state, const Path& path) {
  const double free_fraction = std::max<double>(1 - path.get_status().load.utilization, kMinUncommittedFraction);
  const DataRate rate =
      std::max(path.get_upload_cap() * free_fraction * kUncommittedShare, path.get_grant().get_committed_rate());
  DataSize size = rate * kMaxRangeDuration;
  // The first sender with a successor's segment is about to copy it to its peers, and the others follow in a moment.
  // It therefore gets no more than its own share at once.
  if (std::ranges::any_of(state.paths, &Path::is_lagging))
    size = std::min(size, path.get_grant().get_committed_rate() * 1s);
  return static_cast<int>(std::clamp<double>(size / kMaxIpPacketSize, BurstSizer::kMinBurstSize, kMaxPacketCount));
}

// The wait in the sender's queue counts as part of the round trip.
double compute_loss_per_bandwidth(const FetchState& state, const Path& path) {
  const double loss = std::min(state.estimate_loss(path) + kLossFloor, 1.0);
  const Duration delay = path.get_rtt() + path.get_backlog() + path.get_estimates().get_timeout_margin();
  return loss / compute_tcp_friendly_rate(kMaxIpPacketSize, delay, loss).bytes_per_second;
}

DataRate sum_committed_rates(const FetchState& state) {
  DataRate total_rate;
  for (const Path* path : state.senders) total_rate += path->get_grant().get_committed_rate();
  return total_rate;
}

}  // namespace

RateAllocation allocate_rates(const FetchState& state) {
  absl::InlinedVector<std::pair<double, const Path*>, 12> order;
  DataRate established_rate;
  for (const Path* path : state.senders) {
    const double weight = compute_weight(state, *path);
    order.emplace_back(path->is_open() ? compute_loss_per_bandwidth(state, *path) / weight : HUGE_VAL, path);
    if (weight >= 1) established_rate += compute_max_path_rate(state, *path);
  }
  std::ranges::stable_sort(order, {}, &std::pair<double, const Path*>::first);
  // Seeders often fail together, so repairs go first to those that were heard after one that may have.
  TimePoint failure_time = kDistantPast;
  for (const auto& path : state.paths) {
    if (path->is_suspected() || path->get_liveness().has_lost_request())
      failure_time = std::max(failure_time, path->get_last_receive_time());
  }
  std::ranges::stable_partition(
      order, [&](const auto& entry) { return entry.second->get_last_receive_time() > failure_time; });

  const DataRate demand = compute_wire_rate(state);
  RateAllocation senders;
  DataRate total_rate;
  for (const auto& [score, path] : order) {
    const double weight = established_rate >= demand * kMinEstablishedRateFactor ? compute_weight(state, *path) : 1;
    const DataRate max_rate = compute_max_path_rate(state, *path);
    const DataRate granted_rate =
        state.policy.grants ? std::min(path->get_grant().get_committed_rate(), path->get_grant().get_desired_rate())
                            : demand;
    const DataRate share_rate = std::max(std::min(granted_rate, max_rate) * weight, kMinRate);
    senders.push_back({path, share_rate, weight < 1 ? share_rate : max_rate, compute_max_range_size(state, *path)});
    total_rate += share_rate;
  }
  // The shares follow the grants, also when those add up to more or less than the demand.
  for (SenderRate& sender : senders) {
    sender.share_rate = std::min(sender.share_rate * (demand / total_rate), sender.max_rate);
    BRAIDCAST_ASSERT(sender.share_rate > DataRate{});
    BRAIDCAST_ASSERT(sender.max_rate <= std::max(sender.path->get_usable_rate(), kMinRate));
  }
  return senders;
}

DataRate compute_wire_rate(const FetchState& state) {
  return state.subscription.profile.get_rate() / get_delivery_ratio(state);
}

double compute_link_headroom(const FetchState& state) {
  DataRate allowed_rate;
  for (const Path* path : state.senders) allowed_rate += path->get_allowed_rate();
  const DataRate link_rate = state.link.has_shallow_queue() ? state.link.get_pacing_rate() : state.link.get_link_rate();
  return std::min(allowed_rate, link_rate) / compute_wire_rate(state);
}

DataRate compute_max_fetch_rate(const FetchState& state) {
  DataRate total_rate = kMinRate;
  for (const auto& path : state.paths) {
    const DataRate max_rate = compute_max_path_rate(state, *path);
    if (std::ranges::count(state.senders, path.get()) > 0) {
      total_rate += max_rate;
    } else if (!path->is_retiring()) {
      // It soon answers or is replaced. No segment is given up for that moment.
      total_rate += std::min(max_rate, path->get_grant().get_committed_rate());
    }
  }
  return std::min(total_rate, state.link.get_expected_rate()) * get_delivery_ratio(state);
}

DataRate compute_join_rate(const FetchState& state) {
  DataRate total_rate = kMinRate;
  for (const auto& path : state.paths) {
    const double free_fraction = std::max(kMaxJoinUtilization - path->get_status().load.utilization, 0.0);
    total_rate += path->get_grant().get_committed_rate() + path->get_upload_cap() * free_fraction * kJoinShare;
  }
  return total_rate * get_delivery_ratio(state);
}

bool has_small_senders(const FetchState& state) {
  DataRate total_cap;
  for (const auto& path : state.paths) total_cap += path->get_upload_cap();
  return total_cap < state.subscription.profile.get_rate() * kSmallCapRatio * static_cast<double>(state.paths.size());
}

bool has_ample_spare_capacity(const FetchState& state) {
  DataRate total_rate;
  for (const Path* path : state.senders) {
    if (path->is_open() && !path->is_near_capacity()) total_rate += compute_sustainable_rate(*path);
  }
  return total_rate > state.subscription.profile.get_rate();
}

bool has_granted_stream(const FetchState& state) {
  return state.subscription.profile.has_samples() && std::ranges::all_of(state.senders, &Path::is_open) &&
         sum_committed_rates(state) >= state.subscription.profile.get_rate();
}

}  // namespace braidcast

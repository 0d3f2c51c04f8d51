#include "viewer/sender_ranking.h"

#include <algorithm>
#include <cmath>

namespace braidcast {
namespace {

// The largest ratio between the losses that an overflowing home link causes on two paths.
constexpr double kMaxLossSpread = 1.5;
constexpr double kMinRemoteUtilization = 0.9;

// Rises steeply near a full seeder, whose queue delays bursts, and falls near an empty one, so that it attracts load.
// An idle seeder of another site ranks like a near one that admits no more viewers.
double compute_load_penalty(double utilization, bool is_remote) {
  utilization = std::min(utilization, 1.0);
  if (is_remote) utilization = std::lerp(kMinRemoteUtilization, 1.0, utilization);
  return std::sqrt(utilization + 0.05) / (1.05 - utilization);
}

}  // namespace

SenderRanking::SenderRanking(const FetchState& state, DataRate share_rate) : state_(state), share_rate_(share_rate) {
  absl::InlinedVector<double, 12> losses;
  for (const auto& path : state.paths) losses.push_back(state.estimate_loss(*path));
  if (losses.empty()) return;
  std::ranges::sort(losses);
  // The home link's loss is on every path, so one much better path shows that a lossy majority has loss of its own.
  home_loss_ = std::min(losses[(losses.size() - 1) / 2], std::max(losses.front() * kMaxLossSpread, kMaxRandomLoss));
}

double SenderRanking::get_excess_loss(const Path& path) const { return state_.estimate_loss(path) - home_loss_; }

double SenderRanking::compute_score(const Properties& properties) const {
  const double loss = std::max(home_loss_ + properties.excess_loss, 0.0) + kLossFloor;
  const double congestive_loss = std::max(properties.excess_loss, 0.0) + kLossFloor;
  const DataRate equation_rate = compute_tcp_friendly_rate(kMaxIpPacketSize, std::max<Duration>(properties.rtt, 1ms),
                                                           std::min(congestive_loss, 1.0));
  if (!state_.policy.grants) return loss / equation_rate.to_mbps();
  // A smooth minimum of the two rates, so that a shorter round trip counts even where the grant is the limit.
  const DataRate granted_rate = std::min(properties.granted_rate, share_rate_);
  const DataRate usable_rate = granted_rate / (1 + granted_rate / equation_rate);
  const double tie_break = state_.policy.hysteresis ? properties.tie_break : 1;
  return loss / std::max(usable_rate.to_mbps(), 1e-6) *
         compute_load_penalty(properties.utilization, properties.is_remote) * tie_break;
}

double SenderRanking::compute_score(const Candidate& candidate) const {
  const ConnectionOffer& offer = candidate.offer;
  // A report rests on other viewers' word, so the seeder ranks last but stays eligible.
  return compute_score(
      {.excess_loss = candidate.is_reported() ? 1 : candidate.excess_loss.value_or(offer.load.excess_loss),
       .rtt = offer.rtt,
       .granted_rate = offer.available_rate,
       .utilization = offer.load.utilization + std::min(share_rate_, offer.available_rate) / offer.upload_cap,
       .tie_break = candidate.tie_break,
       .is_remote = candidate.is_remote});
}

double SenderRanking::compute_score(const Path& path, const Candidate* candidate) const {
  // A measured difference counts only as far as it exceeds its noise. The seeder's own figure pools many viewers.
  double excess_loss = get_excess_loss(path);
  if (state_.policy.pooled_loss) {
    const double noise = 2 * path.get_estimates().get_long_term_loss().get_standard_error(home_loss_ + kLossFloor);
    excess_loss = std::clamp<double>(path.get_status().load.excess_loss, excess_loss - noise, excess_loss + noise);
  }
  // A candidate's round trip is that of a small Welcome, so a sender's must not include its bursts' queueing.
  const bool has_offer = candidate != nullptr && candidate->offer.rtt > 0ms;
  return compute_score(
      {.excess_loss = excess_loss,
       .rtt = has_offer ? std::min(path.get_rtt(), candidate->offer.rtt) : path.get_rtt(),
       .granted_rate = path.get_grant().is_partial() ? path.get_grant().get_committed_rate() : share_rate_,
       .utilization = path.get_status().load.utilization,
       .tie_break = candidate != nullptr ? candidate->tie_break : 1,
       .is_remote = candidate != nullptr && candidate->is_remote});
}

}  // namespace braidcast

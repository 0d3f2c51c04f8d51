#include "viewer/edge_filter.h"

#include <algorithm>

namespace braidcast {
namespace {

// A seeder counts as heard for this long after a Status, so one lost keep-alive does not silence it.
constexpr Duration kContradictionDuration = 3s;
constexpr std::size_t kMaxClaimCount = 32;  // More than the senders and the recently removed ones.
constexpr std::size_t kMaxEpochCount = 16;  // More changes of publisher than fit in the seeders' window.

}  // namespace

void EdgeFilter::add_signed_segment(SegmentNumber segment, SegmentNumber epoch) {
  auto edge = std::ranges::lower_bound(signed_edges_, epoch, {}, &Edge::epoch);
  if (edge == signed_edges_.end() || edge->epoch != epoch) edge = signed_edges_.insert(edge, {.epoch = epoch});
  edge->segment = std::max(edge->segment, segment);
  if (signed_edges_.size() > kMaxEpochCount) signed_edges_.erase(signed_edges_.begin());
}

EdgeFilter::Verdict EdgeFilter::judge_edge(TimePoint now, const Endpoint& source, const Edge& edge,
                                           SegmentNumber elapsed_count) {
  auto own_claim = std::ranges::find(claims_, source, &Claim::source);
  if (own_claim == claims_.end()) {
    own_claim = claims_.size() < kMaxClaimCount ? claims_.emplace(claims_.end())
                                                : std::ranges::min_element(claims_, {}, &Claim::time);
  }
  *own_claim = {source, edge, now};

  const auto supports_edge = [&](const Edge& other) {
    return other.epoch == edge.epoch && (edge.segment <= other.segment || edge.segment - other.segment <= kMaxLead);
  };
  if (std::ranges::any_of(signed_edges_, supports_edge)) return Verdict::kSupported;
  // After an outage, a single honest seeder may hold the publisher's newest part, while all others contradict it.
  if (!signed_edges_.empty() && edge.epoch >= signed_edges_.back().epoch) {
    const SegmentNumber base_segment = std::max(signed_edges_.back().segment, edge.epoch);
    if (edge.segment - base_segment <= kMaxLead + elapsed_count) return Verdict::kSupported;
  }
  Verdict verdict = Verdict::kUncontradicted;
  for (const Claim& claim : claims_) {
    if (claim.source == source) continue;
    if (supports_edge(claim.edge)) return Verdict::kSupported;
    if (now - claim.time < kContradictionDuration) verdict = Verdict::kContradicted;
  }
  return verdict;
}

}  // namespace braidcast

#include "serve/shedding_order.h"

#include "common/assert.h"

namespace braidcast {
namespace {

// A viewer has at least four senders if it can, and three in the smallest pool. It adds a margin for repairs.
constexpr double kShareFraction = 0.75;
constexpr DataRate kUnknownMediaRate = DataRate::from_mbps(8);
// Below this, the minimum grant and the padding of packets determine what a viewer takes.
constexpr DataRate kMinMediaRate = DataRate::from_kbps(500);
// Keeps two large tokens from displacing each other in turn.
constexpr double kMinDisplacementRatio = 1.25;

}  // namespace

DataRate get_share_rate(DataRate media_rate) {
  return (media_rate == DataRate{} ? kUnknownMediaRate : std::max(media_rate, kMinMediaRate)) * kShareFraction;
}

// Modified viewers can share one ID, so the count of a token's viewers does not bound what they take.
bool SheddingOrder::Token::exceeds_viewer_limit() const {
  return viewer_limit > 0 && share_count > viewer_limit * kMaxOrdinaryShareCount;
}

// A connection costs CPU time and memory whatever its rate, so it counts as at least 1 Mbit/s.
double SheddingOrder::Token::compute_weight() const {
  return std::max(committed_rate.to_mbps(), static_cast<double>(connections.size()));
}

SheddingOrder::TokenRank SheddingOrder::compute_rank(const Token& token) {
  const auto [start_time, index] = *token.connections.rbegin();
  return {token.exceeds_viewer_limit(), token.is_ordinary() ? 0 : token.compute_weight(), start_time, index};
}

template <typename Change>
void SheddingOrder::change_usage(std::uint64_t token_id, const Change& change) {
  Token& token = tokens_[token_id];
  if (!token.connections.empty()) ranks_.erase(compute_rank(token));
  change(token);
  BRAIDCAST_ASSERT(token.share_count >= std::ssize(token.connections));
  if (token.connections.empty()) {
    tokens_.erase(token_id);
  } else {
    ranks_.insert(compute_rank(token));
  }
  BRAIDCAST_ASSERT(ranks_.size() == tokens_.size());
}

void SheddingOrder::add_connection(const ViewerSession& session, std::uint32_t index, int viewer_limit) {
  change_usage(session.token_id, [&](Token& token) {
    token.connections.emplace(session.start_time, index);
    token.viewer_limit = viewer_limit;
    ++token.share_count;
  });
}

void SheddingOrder::remove_connection(const ViewerSession& session, std::uint32_t index) {
  change_usage(session.token_id, [&](Token& token) {
    token.connections.erase({session.start_time, index});
    --token.share_count;
  });
}

void SheddingOrder::add_usage(std::uint64_t token_id, DataRate rate, int share_count) {
  change_usage(token_id, [&](Token& token) {
    token.committed_rate += rate;
    token.share_count += share_count;
  });
}

std::optional<std::uint32_t> SheddingOrder::find_first_connection() const {
  if (ranks_.empty()) return std::nullopt;
  return ranks_.rbegin()->latest_index;
}

bool SheddingOrder::can_displace(std::uint64_t token_id) const {
  if (ranks_.empty()) return false;
  const TokenRank& first = *ranks_.rbegin();
  const auto entry = tokens_.find(token_id);
  if (entry == tokens_.end()) return first.weight > 0;
  const Token& token = entry->second;
  return !token.exceeds_viewer_limit() &&
         (first.exceeds_viewer_limit || first.weight > token.compute_weight() * kMinDisplacementRatio);
}

TokenUsage SheddingOrder::get_usage(std::uint64_t token_id) const {
  const auto entry = tokens_.find(token_id);
  return entry == tokens_.end() ? TokenUsage{} : static_cast<const TokenUsage&>(entry->second);
}

}  // namespace braidcast

#include "serve/shedding_order.h"

#include "common/assert.h"

namespace braidcast {
namespace {

// The devices of one household never yield to a new viewer.
constexpr std::size_t kMaxOrdinaryConnectionCount = 4;
// Keeps two large tokens from displacing each other in turn.
constexpr double kMinDisplacementRatio = 1.25;

}  // namespace

// A connection costs CPU time and memory whatever its rate, so it counts as at least 1 Mbit/s.
double SheddingOrder::TokenUsage::compute_weight() const {
  return std::max(committed_rate.to_mbps(), static_cast<double>(connections.size()));
}

SheddingOrder::TokenRank SheddingOrder::compute_rank(const TokenUsage& usage) {
  const auto [start_time, index] = *usage.connections.rbegin();
  return {usage.connections.size() > kMaxOrdinaryConnectionCount ? usage.compute_weight() : 0, start_time, index};
}

template <typename Change>
void SheddingOrder::change_usage(std::uint64_t token_id, const Change& change) {
  TokenUsage& usage = tokens_[token_id];
  if (!usage.connections.empty()) ranks_.erase(compute_rank(usage));
  change(usage);
  if (usage.connections.empty()) {
    tokens_.erase(token_id);
  } else {
    ranks_.insert(compute_rank(usage));
  }
  BRAIDCAST_ASSERT(ranks_.size() == tokens_.size());
}

void SheddingOrder::add_connection(const ViewerSession& session, std::uint32_t index) {
  change_usage(session.token_id, [&](TokenUsage& usage) { usage.connections.emplace(session.start_time, index); });
}

void SheddingOrder::remove_connection(const ViewerSession& session, std::uint32_t index) {
  change_usage(session.token_id, [&](TokenUsage& usage) { usage.connections.erase({session.start_time, index}); });
}

void SheddingOrder::add_committed_rate(std::uint64_t token_id, DataRate rate) {
  change_usage(token_id, [&](TokenUsage& usage) { usage.committed_rate += rate; });
}

std::optional<std::uint32_t> SheddingOrder::find_first_connection() const {
  if (ranks_.empty()) return std::nullopt;
  return ranks_.rbegin()->latest_index;
}

bool SheddingOrder::can_displace(std::uint64_t token_id) const {
  if (ranks_.empty()) return false;
  const auto entry = tokens_.find(token_id);
  return ranks_.rbegin()->weight >
         (entry == tokens_.end() ? 0 : entry->second.compute_weight()) * kMinDisplacementRatio;
}

int SheddingOrder::count_connections(std::uint64_t token_id) const {
  const auto entry = tokens_.find(token_id);
  return entry == tokens_.end() ? 0 : static_cast<int>(entry->second.connections.size());
}

}  // namespace braidcast

#include "webtransport/eviction_order.h"

namespace braidcast {
namespace {

// A crowd's sessions must not replace each other before any has opened a connection.
constexpr Duration kMinLifetime = 3s;
// An address with more sessions cannot keep its other clients waiting for as long.
constexpr std::ptrdiff_t kMaxProtectedCount = 16;
constexpr Duration kMinUnprotectedLifetime = 400ms;

}  // namespace

void EvictionOrder::add_session(const Entry& entry) {
  std::set<Entry>& entries = entries_by_address_[entry.address_tag];
  if (!entries.empty()) ranks_.erase(get_rank(entries));
  entries.insert(entry);
  ranks_.insert(get_rank(entries));
}

void EvictionOrder::remove_session(const Entry& entry) {
  const auto address = entries_by_address_.find(entry.address_tag);
  auto rank = ranks_.extract(get_rank(address->second));
  address->second.erase(entry);
  if (address->second.empty()) return entries_by_address_.erase(address);
  rank.value() = get_rank(address->second);
  ranks_.insert(std::move(rank));
}

std::optional<std::uint32_t> EvictionOrder::find_victim(TimePoint now, std::uint32_t address_tag) const {
  if (ranks_.empty()) return std::nullopt;
  const std::ptrdiff_t victim_count = -ranks_.begin()->first;
  const Entry& victim = ranks_.begin()->second;
  const std::ptrdiff_t own_count = count_sessions(address_tag);
  const Duration min_lifetime = victim_count > kMaxProtectedCount ? kMinUnprotectedLifetime : kMinLifetime;
  if (victim_count <= own_count + 1 && now - victim.start_time < min_lifetime) return std::nullopt;
  return victim.session_index;
}

std::ptrdiff_t EvictionOrder::count_sessions(std::uint32_t address_tag) const {
  const auto address = entries_by_address_.find(address_tag);
  return address == entries_by_address_.end() ? 0 : std::ssize(address->second);
}

}  // namespace braidcast

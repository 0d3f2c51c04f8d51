#include "webtransport/connected_sessions.h"

#include "serve/shedding_order.h"

namespace braidcast {

std::optional<std::uint32_t> ConnectedSessions::add_session(TimePoint now, std::uint32_t index, std::uint64_t token_id,
                                                            std::size_t max_count) {
  const auto token_tag = static_cast<std::uint32_t>(token_id ^ token_id >> 32);
  remove_session(index);
  if (index >= entries_.size()) entries_.resize(index + 1);
  order_.add_session(
      entries_[index].emplace(EvictionOrder::Entry{TimePoint{-now.time_since_epoch()}, index, token_tag}));
  if (++count_ <= max_count) return std::nullopt;
  const EvictionOrder::Entry& first = order_.get_first_session();
  const std::ptrdiff_t min_count = std::max<std::ptrdiff_t>(order_.count_sessions(token_tag), kMaxOrdinaryShareCount);
  return order_.count_sessions(first.address_tag) > min_count ? first.session_index : index;
}

void ConnectedSessions::remove_session(std::uint32_t index) {
  if (index >= entries_.size()) return;
  if (const auto entry = std::exchange(entries_[index], {})) {
    order_.remove_session(*entry);
    --count_;
  }
}

}  // namespace braidcast

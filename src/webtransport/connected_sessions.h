#pragma once

#include "webtransport/eviction_order.h"

namespace braidcast {

// This part of a full server's sessions carries no connection, so that a client of another token can show it.
inline constexpr std::size_t kHandshakeReserveDivisor = 8;

// The sessions that carry a connection, which no handshake replaces. Beyond their limit, the token that has the most
// loses its latest.
class ConnectedSessions {
 public:
  // Adds the session, or moves it to `token_id`. Returns one that the caller must remove and end, which may be this.
  [[nodiscard]] std::optional<std::uint32_t> add_session(TimePoint now, std::uint32_t index, std::uint64_t token_id,
                                                         std::size_t max_count);
  void remove_session(std::uint32_t index);
  [[nodiscard]] std::size_t get_count() const { return count_; }

 private:
  EvictionOrder order_;                                       // With tokens for addresses, and negated times.
  std::vector<std::optional<EvictionOrder::Entry>> entries_;  // By session index.
  std::size_t count_ = 0;
};

}  // namespace braidcast

#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <set>

#include "common/time.h"

namespace braidcast {

// The sessions that carry no connection, from which a full server takes the slot for a new one. The address that has
// the most loses its oldest.
class EvictionOrder {
 public:
  struct Entry {
    TimePoint start_time;
    std::uint32_t session_index = 0;
    std::uint32_t address_tag = 0;

    auto operator<=>(const Entry&) const = default;
  };

  void add_session(const Entry& entry);
  void remove_session(const Entry& entry);
  // Returns the index of the session that a new one from `address_tag` may replace.
  [[nodiscard]] std::optional<std::uint32_t> find_victim(TimePoint now, std::uint32_t address_tag) const;
  // Requires a session.
  [[nodiscard]] const Entry& get_first_session() const { return ranks_.begin()->second; }
  [[nodiscard]] std::ptrdiff_t count_sessions(std::uint32_t address_tag) const;

 private:
  using Rank = std::pair<std::ptrdiff_t, Entry>;  // An address's negated session count, and its oldest session.

  static Rank get_rank(const std::set<Entry>& entries) { return {-std::ssize(entries), *entries.begin()}; }

  absl::flat_hash_map<std::uint32_t, std::set<Entry>> entries_by_address_;
  std::set<Rank> ranks_;
};

}  // namespace braidcast

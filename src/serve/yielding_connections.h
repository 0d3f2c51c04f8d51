// The granted connections of streams above their admitted rate. Playing viewers of the other streams take those grants
// before they lack any.
#pragma once

#include <absl/container/btree_set.h>

#include <optional>
#include <tuple>

#include "serve/connection.h"

namespace braidcast {

class YieldingConnections {
 public:
  // The committed rate of `connection` must not change until it is removed.
  void add_connection(const Connection& connection, std::uint32_t index) {
    entries_.insert(make_entry(connection, index));
    committed_rate_ += connection.grant.committed_rate;
  }
  // Ignores a connection that was not added.
  void remove_connection(const Connection& connection, std::uint32_t index) {
    if (!entries_.empty() && entries_.erase(make_entry(connection, index)) > 0)
      committed_rate_ -= connection.grant.committed_rate;
  }

  // That of the latest viewer, or of a seeder if no viewer remains.
  [[nodiscard]] std::optional<std::uint32_t> find_first_connection() const {
    return entries_.empty() ? std::nullopt : std::optional(std::get<std::uint32_t>(*entries_.rbegin()));
  }
  [[nodiscard]] DataRate get_committed_rate() const { return committed_rate_; }

 private:
  using Entry = std::tuple<bool, TimePoint, std::uint32_t>;

  static Entry make_entry(const Connection& connection, std::uint32_t index) {
    return {connection.role == Claims::Role::kViewer, connection.session.start_time, index};
  }

  absl::btree_set<Entry> entries_;
  DataRate committed_rate_;
};

}  // namespace braidcast

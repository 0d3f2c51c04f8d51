// The order in which a server sheds viewers' connections: those of the token that uses most, if it has many, and then
// the latest sessions. A viewer needs all of its senders, so the order depends only on what all seeders see alike.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <optional>

#include "common/units.h"

namespace braidcast {

// Until the CPU estimate includes a session's load.
inline constexpr Duration kNewSessionDuration = 4s;

struct ViewerSession {
  std::uint64_t token_id = 0;
  TimePoint start_time;

  [[nodiscard]] bool is_new(TimePoint now) const { return now - start_time < kNewSessionDuration; }
};

class SheddingOrder {
 public:
  // A connection is added and removed with a committed rate of 0.
  void add_connection(const ViewerSession& session, std::uint32_t index);
  void remove_connection(const ViewerSession& session, std::uint32_t index);
  // `rate` may be negative.
  void add_committed_rate(std::uint64_t token_id, DataRate rate);

  [[nodiscard]] std::optional<std::uint32_t> find_first_connection() const;
  // Whether the token of the first connection uses so much more that it must make room for `token_id`.
  [[nodiscard]] bool can_displace(std::uint64_t token_id) const;
  [[nodiscard]] int count_connections(std::uint64_t token_id) const;

 private:
  struct TokenUsage {
    absl::btree_set<std::pair<TimePoint, std::uint32_t>> connections;  // Session start times and indexes.
    DataRate committed_rate;

    [[nodiscard]] double compute_weight() const;
  };
  struct TokenRank {
    double weight = 0;  // 0 with few connections.
    TimePoint latest_start_time;
    std::uint32_t latest_index = 0;

    auto operator<=>(const TokenRank&) const = default;
  };

  [[nodiscard]] static TokenRank compute_rank(const TokenUsage& usage);
  template <typename Change>
  void change_usage(std::uint64_t token_id, const Change& change);

  absl::flat_hash_map<std::uint64_t, TokenUsage> tokens_;
  absl::btree_set<TokenRank> ranks_;  // The last is shed first.
};

}  // namespace braidcast

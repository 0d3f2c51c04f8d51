// The order in which a server sheds viewers' connections: those of a token beyond its viewer limit, those of the token
// that uses most, if that is more than a household does, and then the latest sessions. A viewer needs all of its
// senders, so the order depends only on what all seeders see alike.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <optional>

#include "common/units.h"

namespace braidcast {

// Until the CPU estimate includes a session's load.
inline constexpr Duration kNewSessionDuration = 4s;

// A connection counts as one share for each get_share_rate that it is granted, and as at least one. A token with up to
// this many, like that of a household, never yields to a new viewer.
inline constexpr int kMaxOrdinaryShareCount = 4;
// More than a viewer usually takes from one sender. `media_rate` is that of its stream, or 0 if unknown.
DataRate get_share_rate(DataRate media_rate);

struct ViewerSession {
  std::uint64_t token_id = 0;
  TimePoint start_time;

  [[nodiscard]] bool is_new(TimePoint now) const { return now - start_time < kNewSessionDuration; }
};

// What the connections of one token hold of a server.
struct TokenUsage {
  DataRate committed_rate;
  int share_count = 0;
  int viewer_limit = 0;  // As in its Claims.

  [[nodiscard]] bool is_ordinary() const { return share_count <= kMaxOrdinaryShareCount; }
};

class SheddingOrder {
 public:
  // A connection is added and removed with a committed rate of 0 and one share.
  void add_connection(const ViewerSession& session, std::uint32_t index, int viewer_limit);
  void remove_connection(const ViewerSession& session, std::uint32_t index);
  // `rate` and `share_count` may be negative.
  void add_usage(std::uint64_t token_id, DataRate rate, int share_count);

  [[nodiscard]] std::optional<std::uint32_t> find_first_connection() const;
  // Whether the token of the first connection uses so much more that it must make room for `token_id`.
  [[nodiscard]] bool can_displace(std::uint64_t token_id) const;
  [[nodiscard]] TokenUsage get_usage(std::uint64_t token_id) const;
  [[nodiscard]] bool has_several_tokens() const { return tokens_.size() > 1; }

 private:
  struct Token : TokenUsage {
    absl::btree_set<std::pair<TimePoint, std::uint32_t>> connections;  // Session start times and indexes.

    [[nodiscard]] bool exceeds_viewer_limit() const;
    [[nodiscard]] double compute_weight() const;
  };
  struct TokenRank {
    bool exceeds_viewer_limit = false;
    double weight = 0;  // 0 for an ordinary token.
    TimePoint latest_start_time;
    std::uint32_t latest_index = 0;

    auto operator<=>(const TokenRank&) const = default;
  };

  [[nodiscard]] static TokenRank compute_rank(const Token& token);
  template <typename Change>
  void change_usage(std::uint64_t token_id, const Change& change);

  absl::flat_hash_map<std::uint64_t, Token> tokens_;
  absl::btree_set<TokenRank> ranks_;  // The last is shed first.
};

}  // namespace braidcast

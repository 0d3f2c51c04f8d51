#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cmath>
#include <mutex>

#include "common/random.h"
#include "protocol/keys.h"

namespace braidcast {

// A set that one thread extends while others read it. No call takes long, even with millions of IDs.
class TokenIdSet {
 public:
  // Revokes it for the streams under the prefix whose hash is `scope`, by default all. Returns whether that is new.
  bool add_token_id(std::uint64_t token_id, StreamNumber scope = kDefaultStream) {
    if (has_token_id_in_scope(token_id, scope)) return false;
    Shard& shard = shards_[select_shard(token_id)];
    const std::lock_guard lock(shard.mutex);
    if (scope == kDefaultStream) return shard.token_ids.insert(token_id).second;
    shard.scopes[token_id].push_back(scope);
    return true;
  }

  // Revokes all tokens of the issuer keys with this ID. Returns whether that is new.
  bool withdraw_issuer(IssuerId issuer_id) { return !withdrawn_issuers_.at(issuer_id).exchange(true); }
  [[nodiscard]] bool is_withdrawn(IssuerId issuer_id) const {
    return issuer_id <= kMaxIssuerId && withdrawn_issuers_[issuer_id];
  }

  [[nodiscard]] bool has_token(const Claims& claims, std::string_view stream_name) const {
    return (claims.is_issued && is_withdrawn(claims.issuer_id)) || has_token_id(claims.token_id, stream_name);
  }
  [[nodiscard]] bool has_token_id(std::uint64_t token_id, std::string_view stream_name) const {
    return has_matching_scope(token_id, [&](StreamNumber scope) {
      return std::ranges::count(list_stream_prefixes(stream_name), scope, compute_stream_number) > 0;
    });
  }
  [[nodiscard]] bool has_token_id_in_scope(std::uint64_t token_id, StreamNumber scope) const {
    return has_matching_scope(token_id, [&](StreamNumber each) { return each == scope; });
  }

 private:
  static constexpr std::size_t kShardCount = 256;

  struct Shard {
    mutable std::mutex mutex;
    absl::flat_hash_set<std::uint64_t> token_ids;  // Those that are revoked for all streams.
    absl::flat_hash_map<std::uint64_t, absl::InlinedVector<StreamNumber, 2>> scopes;  // By token ID.
  };

  template <typename Predicate>
  [[nodiscard]] bool has_matching_scope(std::uint64_t token_id, const Predicate& matches_scope) const {
    const Shard& shard = shards_[select_shard(token_id)];
    const std::lock_guard lock(shard.mutex);
    if (shard.token_ids.contains(token_id)) return true;
    const auto entry = shard.scopes.find(token_id);
    return entry != shard.scopes.end() && std::ranges::any_of(entry->second, matches_scope);
  }

  // The shards' sizes span a factor of two, so that they rehash at different times.
  static std::size_t select_shard(std::uint64_t token_id) {
    return static_cast<std::size_t>(std::log2(1 + Random(token_id).draw_fraction()) * kShardCount) % kShardCount;
  }

  std::array<Shard, kShardCount> shards_;
  std::array<std::atomic<bool>, kMaxIssuerId + 1> withdrawn_issuers_{};
};

}  // namespace braidcast

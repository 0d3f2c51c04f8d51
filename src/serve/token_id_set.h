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

// The streams for which an ID is revoked: those under the prefix with this hash, or only the default stream.
using RevocationScope = std::optional<StreamNumber>;
inline constexpr RevocationScope kAllStreamsScope = kDefaultStream;  // The hash of the empty prefix.
inline constexpr RevocationScope kDefaultStreamScope = std::nullopt;

// A set that one thread extends while others read it. No call takes long, even with millions of IDs.
class TokenIdSet {
 public:
  // Returns whether `token_id` was not yet revoked in any scope.
  bool add_token_id(std::uint64_t token_id, RevocationScope scope = kAllStreamsScope) {
    if (has_token_id_in_scope(token_id, scope)) return false;
    Shard& shard = shards_[select_shard(token_id)];
    const std::lock_guard lock(shard.mutex);
    const bool is_new = !shard.scopes.contains(token_id);
    if (scope == kAllStreamsScope) {
      shard.token_ids.insert(token_id);
    } else {
      shard.scopes[token_id].push_back(scope);
    }
    return is_new;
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
    return has_matching_scope(token_id, [&](RevocationScope scope) {
      return scope ? covers_name(*scope, stream_name) : stream_name.empty();
    });
  }
  [[nodiscard]] bool has_token_id_in_scope(std::uint64_t token_id, RevocationScope scope) const {
    return has_matching_scope(token_id, [&](RevocationScope each) { return each == scope; });
  }
  // Whether the token is revoked for every stream that it covers. Scopes are hashes, so only one of `stream_names` can
  // show that a scope of the token lies below that of a revocation.
  [[nodiscard]] bool has_whole_token(const Claims& claims, std::span<const std::string_view> stream_names) const {
    if (claims.scopes.count == 0) return has_token(claims, "");
    if (claims.is_issued && is_withdrawn(claims.issuer_id)) return true;
    if (!has_matching_scope(claims.token_id, [](RevocationScope) { return true; })) return false;
    return std::ranges::all_of(claims.scopes.get_hashes(), [&](StreamNumber scope) {
      const auto is_revoked_prefix = [&](std::string_view prefix) {
        return !prefix.empty() && compute_stream_number(prefix) == scope && has_token_id(claims.token_id, prefix);
      };
      return has_token_id_in_scope(claims.token_id, scope) ||
             std::ranges::any_of(stream_names, [&](std::string_view name) {
               return std::ranges::any_of(list_stream_prefixes(name), is_revoked_prefix);
             });
    });
  }

 private:
  static constexpr std::size_t kShardCount = 256;

  struct Shard {
    mutable std::mutex mutex;
    absl::flat_hash_set<std::uint64_t> token_ids;  // Those that are revoked for all streams.
    absl::flat_hash_map<std::uint64_t, absl::InlinedVector<RevocationScope, 2>> scopes;  // By token ID.
  };

  static bool covers_name(StreamNumber scope, std::string_view stream_name) {
    return std::ranges::count(list_stream_prefixes(stream_name), scope, compute_stream_number) > 0;
  }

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

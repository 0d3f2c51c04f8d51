#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <cmath>
#include <mutex>

#include "common/random.h"

namespace braidcast {

// A set that one thread extends while others read it. No call takes long, even with millions of IDs.
class TokenIdSet {
 public:
  // Returns whether it is new.
  bool add_token_id(std::uint64_t token_id) {
    Shard& shard = shards_[select_shard(token_id)];
    const std::lock_guard lock(shard.mutex);
    return shard.token_ids.insert(token_id).second;
  }

  [[nodiscard]] bool has_token_id(std::uint64_t token_id) const {
    const Shard& shard = shards_[select_shard(token_id)];
    const std::lock_guard lock(shard.mutex);
    return shard.token_ids.contains(token_id);
  }

 private:
  static constexpr std::size_t kShardCount = 256;

  struct Shard {
    mutable std::mutex mutex;
    absl::flat_hash_set<std::uint64_t> token_ids;
  };

  // The shards' sizes span a factor of two, so that they rehash at different times.
  static std::size_t select_shard(std::uint64_t token_id) {
    return static_cast<std::size_t>(std::log2(1 + Random(token_id).draw_fraction()) * kShardCount) % kShardCount;
  }

  std::array<Shard, kShardCount> shards_;
};

}  // namespace braidcast

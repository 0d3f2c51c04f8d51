#pragma once

#include <absl/container/btree_map.h>

#include <memory>

#include "protocol/token_messages.h"
#include "serve/token_id_set.h"

namespace braidcast {

// A server with this many revocations refuses submissions. That bounds its memory, and the time that its start takes to
// verify them.
inline constexpr std::uint32_t kMaxRevocationCount = 100'000;
// It still takes those that servers with fewer have confirmed.
inline constexpr std::uint32_t kMaxReplicatedRevocationCount = 2 * kMaxRevocationCount;

using RevocationPointer = std::shared_ptr<const Revocation>;

// A server's disk. No call blocks, except load_revocations.
class RevocationStorage {
 public:
  virtual ~RevocationStorage() = default;

  // Returns those that earlier processes saved, verified.
  virtual std::vector<RevocationPointer> load_revocations() = 0;
  virtual void save_revocation(RevocationPointer revocation) = 0;
  // Returns a number that get_finished_sync reaches once every revocation so far has been found or made durable.
  virtual std::uint64_t request_sync() = 0;
  [[nodiscard]] virtual std::uint64_t get_finished_sync() const = 0;
};

// The revocations that a server knows, by hash.
class RevocationLog {
 public:
  // `storage` may be null.
  RevocationLog(const PublicKey& publisher_public_key, RevocationStorage* storage);

  // Returns false if it is known, its signature is invalid, or the log has `max_count` revocations.
  bool add_revocation(const Revocation& revocation, std::uint32_t max_count = kMaxReplicatedRevocationCount);

  // Null if it is unknown.
  [[nodiscard]] const Revocation* find_revocation(std::uint64_t hash) const;
  [[nodiscard]] const RevocationSummary& get_summary() const { return summary_; }
  [[nodiscard]] std::uint64_t compute_hash_sum(const HashRange& range) const;
  // Returns the first `max_count` hashes in `range`.
  [[nodiscard]] std::vector<std::uint64_t> list_hashes(const HashRange& range, std::size_t max_count) const;

  // Whether `revocation` would add nothing.
  [[nodiscard]] bool has_token_ids(const Revocation& revocation) const;
  [[nodiscard]] bool is_withdrawn(IssuerId issuer_id) const {
    return token_ids_ && token_ids_->is_withdrawn(issuer_id);
  }
  // Null while it is empty.
  [[nodiscard]] std::shared_ptr<const TokenIdSet> get_token_ids() const { return token_ids_; }
  // Of distinct token IDs and withdrawn issuer IDs.
  [[nodiscard]] std::size_t get_token_count() const { return token_count_; }

 private:
  void insert_revocation(const RevocationPointer& revocation);

  SignatureCache signature_cache_;  // All revocations have the same certificate.
  PublicKey publisher_public_key_;
  RevocationStorage* storage_;
  absl::btree_map<std::uint64_t, RevocationPointer> revocations_;
  RevocationSummary summary_;
  std::array<std::uint64_t, HashRange::kChildCount> top_level_sums_{};
  std::shared_ptr<TokenIdSet> token_ids_;
  std::size_t token_count_ = 0;
};

}  // namespace braidcast

#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "protocol/token_messages.h"

namespace braidcast {

// Bounds a server's memory, and the time that its start takes to verify the saved revocations.
inline constexpr std::uint32_t kMaxRevocationCount = 100'000;

using TokenIdSet = absl::flat_hash_set<std::uint64_t>;

// A server's disk. No call blocks, except load_revocations.
class RevocationStorage {
 public:
  virtual ~RevocationStorage() = default;

  // Returns those that earlier processes saved, verified.
  virtual std::vector<Revocation> load_revocations() = 0;
  virtual void save_revocation(const Revocation& revocation) = 0;
  // The first this many revocations passed to save_revocation are durable.
  [[nodiscard]] virtual std::size_t get_saved_count() const = 0;
};

// The revocations that a server knows, in the order in which it learned them.
class RevocationLog {
 public:
  // `storage` may be null.
  RevocationLog(const PublicKey& publisher_public_key, RevocationStorage* storage);

  // Returns its index, which may be an old one, or std::nullopt if its signature is invalid or the log is full.
  std::optional<std::size_t> add_revocation(const Revocation& revocation);

  [[nodiscard]] const Revocation& get_revocation(std::size_t index) const { return revocations_[index]; }
  [[nodiscard]] const RevocationSummary& get_summary() const { return summary_; }
  [[nodiscard]] bool is_saved(std::size_t index) const;
  // Copies the set if it has changed since the last call.
  const std::shared_ptr<const TokenIdSet>& share_token_ids();

 private:
  void append_revocation(const Revocation& revocation);

  SignatureCache signature_cache_;  // All revocations have the same certificate.
  PublicKey publisher_public_key_;
  RevocationStorage* storage_;
  std::size_t loaded_count_ = 0;
  std::vector<Revocation> revocations_;
  absl::flat_hash_map<std::uint64_t, std::size_t> indexes_;  // By hash.
  RevocationSummary summary_;
  std::shared_ptr<const TokenIdSet> token_ids_;  // Null while there is none.
  std::size_t shared_count_ = 0;                 // The revocations that `token_ids_` includes.
};

}  // namespace braidcast

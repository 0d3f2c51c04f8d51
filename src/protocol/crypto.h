// Thin wrappers around the cryptographic libraries. All functions are deterministic, except generate_secret.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <memory>
#include <string>

#include "common/bytes.h"
#include "protocol/identifiers.h"

namespace braidcast {

using Secret = ByteArray<32>;
using Sha256Digest = ByteArray<32>;
using PublicKey = ByteArray<32>;
using Signature = ByteArray<64>;
using MacKey = ByteArray<16>;
using CipherKey = ByteArray<16>;

// Authenticates the messages of one stream. Their encoders write `stream` into the header, and verify_mac checks it.
struct MessageKey {
  MacKey mac_key{};
  StreamNumber stream = kDefaultStream;

  bool operator==(const MessageKey&) const = default;
};

Secret generate_secret();
Sha256Digest compute_sha256(ByteView bytes);
std::string format_hex(ByteView bytes);

// A pseudorandom function, keyed BLAKE2b. `label` separates its uses, and contains no NUL.
Secret derive_secret(const Secret& secret, std::string_view label, ByteView context = {});
// Prefixes of derive_secret.
MacKey derive_mac_key(const Secret& secret, std::string_view label, ByteView context = {});
std::uint64_t derive_random_seed(const Secret& entropy, std::string_view label);

// SipHash-2-4.
std::uint64_t compute_mac(const MacKey& key, ByteView bytes);

// Encrypts or decrypts in place with AES-128-CTR. Each `stream_index` selects a disjoint range of counters.
void apply_keystream(const CipherKey& key, std::uint8_t stream_index, MutableByteView bytes);

// Ed25519. Each kind of signed statement starts with its own label. A key signs the records of one stream.
class Signer {
 public:
  explicit Signer(const Secret& seed, StreamNumber stream = kDefaultStream);
  [[nodiscard]] Signature sign_message(ByteView message) const;
  [[nodiscard]] const PublicKey& get_public_key() const { return public_key_; }
  [[nodiscard]] StreamNumber get_stream() const { return stream_; }

 private:
  ByteArray<64> secret_key_{};
  PublicKey public_key_{};
  StreamNumber stream_;
};

// Remembers recent valid (key, message, signature) triples, so that nodes on one thread verify each only once.
// Bounded, and not thread-safe.
class SignatureCache {
 private:
  friend class Verifier;
  absl::flat_hash_set<std::string> entries_;
  absl::flat_hash_set<std::string> previous_entries_;  // `entries_` when it was last full.
  std::string lookup_key_;                             // Reused, so that a hit does not allocate.
};

class Verifier {
 public:
  // `certified_keys` sign on behalf of `public_key`. See StreamVerifier.
  explicit Verifier(const PublicKey& public_key, SignatureCache* cache = nullptr, StreamNumber stream = kDefaultStream,
                    std::shared_ptr<const std::vector<PublicKey>> certified_keys = nullptr)
      : public_key_(public_key), cache_(cache), stream_(stream), certified_keys_(std::move(certified_keys)) {}
  [[nodiscard]] bool has_key(const PublicKey& key) const;
  [[nodiscard]] bool verify_signature(ByteView message, const Signature& signature) const;
  [[nodiscard]] const PublicKey& get_public_key() const { return public_key_; }
  // It changes when a certificate replaces the key of a named stream.
  [[nodiscard]] const PublicKey& get_newest_key() const {
    return certified_keys_ && !certified_keys_->empty() ? certified_keys_->front() : public_key_;
  }
  [[nodiscard]] StreamNumber get_stream() const { return stream_; }

 private:
  [[nodiscard]] bool verify_with_key(const PublicKey& key, ByteView message, const Signature& signature) const;

  PublicKey public_key_;
  SignatureCache* cache_;
  StreamNumber stream_;
  std::shared_ptr<const std::vector<PublicKey>> certified_keys_;
};

}  // namespace braidcast

// Each primitive comes from the library that measured fastest: see journal/cryptography.md. Those that
// process every media byte are in media_crypto.cpp.
#include "protocol/crypto.h"

#include <absl/container/inlined_vector.h>
#include <sodium.h>

#include <algorithm>
#include <cstring>

#include "protocol/wire.h"

namespace braidcast {
namespace {

// Selects libsodium's implementations for this processor. They also work, more slowly, before this has run.
[[maybe_unused]] const int kSodiumStatus = sodium_init();

// Above the member records of a pool of thousands of seeders, plus a window of manifests and commits.
constexpr std::size_t kCacheGenerationSize = 8192;

}  // namespace

Secret generate_secret() {
  Secret secret;
  randombytes_buf(secret.data(), secret.size());
  return secret;
}

std::string format_hex(ByteView bytes) {
  std::string text(2 * bytes.size(), '\0');
  sodium_bin2hex(text.data(), text.size() + 1, bytes.data(), bytes.size());
  return text;
}

Secret derive_secret(const Secret& secret, std::string_view label, ByteView context) {
  absl::InlinedVector<std::uint8_t, 128> input(label.begin(), label.end());
  input.push_back(0);
  input.insert(input.end(), context.begin(), context.end());
  Secret result;
  crypto_generichash_blake2b(result.data(), result.size(), input.data(), input.size(), secret.data(), secret.size());
  return result;
}

MacKey derive_mac_key(const Secret& secret, std::string_view label, ByteView context) {
  return WireReader(derive_secret(secret, label, context)).read_array<sizeof(MacKey)>();
}

std::uint64_t derive_random_seed(const Secret& entropy, std::string_view label) {
  return WireReader(derive_secret(entropy, label)).read_u64();
}

std::uint64_t compute_mac(const MacKey& key, ByteView bytes) {
  std::uint64_t mac = 0;
  crypto_shorthash_siphash24(reinterpret_cast<std::uint8_t*>(&mac), bytes.data(), bytes.size(), key.data());
  return mac;
}

Signer::Signer(const Secret& seed, StreamNumber stream) : stream_(stream) {
  crypto_sign_seed_keypair(public_key_.data(), secret_key_.data(), seed.data());
}

Signature Signer::sign_message(ByteView message) const {
  Signature signature;
  crypto_sign_detached(signature.data(), nullptr, message.data(), message.size(), secret_key_.data());
  return signature;
}

bool Verifier::has_key(const PublicKey& key) const {
  return key == public_key_ || (certified_keys_ && std::ranges::count(*certified_keys_, key) > 0);
}

bool Verifier::verify_signature(ByteView message, const Signature& signature) const {
  const auto is_signed_by = [&](const PublicKey& key) { return verify_with_key(key, message, signature); };
  return (certified_keys_ && std::ranges::any_of(*certified_keys_, is_signed_by)) || is_signed_by(public_key_);
}

bool Verifier::verify_with_key(const PublicKey& key, ByteView message, const Signature& signature) const {
  const auto verify_uncached = [&] {
    return crypto_sign_verify_detached(signature.data(), message.data(), message.size(), key.data()) == 0;
  };
  if (cache_ == nullptr) return verify_uncached();

  std::string& entry = cache_->lookup_key_;
  entry.clear();
  for (const ByteView field : {ByteView(key), ByteView(signature), message}) {
    entry.append(reinterpret_cast<const char*>(field.data()), field.size());
  }
  if (cache_->entries_.contains(entry)) return true;
  if (!cache_->previous_entries_.contains(entry) && !verify_uncached()) return false;
  if (cache_->entries_.size() == kCacheGenerationSize) {
    cache_->previous_entries_.swap(cache_->entries_);
    cache_->entries_.clear();
  }
  cache_->entries_.insert(entry);
  return true;
}

}  // namespace braidcast

// Conversions to the types of ngtcp2, and its standard callbacks.
#pragma once

#include <gnutls/crypto.h>
#include <malloc.h>
#include <ngtcp2/ngtcp2_crypto.h>

#include "common/endpoint.h"

namespace braidcast {

inline ngtcp2_tstamp to_timestamp(TimePoint time) { return time.time_since_epoch().count() * NGTCP2_MICROSECONDS; }

inline ngtcp2_cid to_ngtcp2_id(ByteView bytes) {
  ngtcp2_cid id{};
  ngtcp2_cid_init(&id, bytes.data(), bytes.size());
  return id;
}

// ngtcp2 only compares and copies addresses, so all are in the IPv6 form, with the port in host byte order.
inline sockaddr_in6 to_ngtcp2_address(const Endpoint& endpoint) {
  sockaddr_in6 address{.sin6_family = AF_INET6, .sin6_port = endpoint.port};
  std::memcpy(&address.sin6_addr, endpoint.address.data(), endpoint.address.size());
  return address;
}

inline ngtcp2_callbacks make_crypto_callbacks() {
  ngtcp2_callbacks callbacks{};
  callbacks.client_initial = ngtcp2_crypto_client_initial_cb;
  callbacks.recv_retry = ngtcp2_crypto_recv_retry_cb;
  callbacks.recv_client_initial = ngtcp2_crypto_recv_client_initial_cb;
  callbacks.recv_crypto_data = ngtcp2_crypto_recv_crypto_data_cb;
  callbacks.encrypt = ngtcp2_crypto_encrypt_cb;
  callbacks.decrypt = ngtcp2_crypto_decrypt_cb;
  callbacks.hp_mask = ngtcp2_crypto_hp_mask_cb;
  callbacks.update_key = ngtcp2_crypto_update_key_cb;
  callbacks.delete_crypto_aead_ctx = ngtcp2_crypto_delete_crypto_aead_ctx_cb;
  callbacks.delete_crypto_cipher_ctx = ngtcp2_crypto_delete_crypto_cipher_ctx_cb;
  callbacks.get_path_challenge_data = ngtcp2_crypto_get_path_challenge_data_cb;
  callbacks.version_negotiation = ngtcp2_crypto_version_negotiation_cb;
  callbacks.rand = [](std::uint8_t* output, std::size_t size, const ngtcp2_rand_ctx*) {
    gnutls_rnd(GNUTLS_RND_RANDOM, output, size);
  };
  return callbacks;
}

// An allocator that keeps `total_size` at the size of its live blocks.
inline ngtcp2_mem make_counting_allocator(std::size_t& total_size) {
  static constexpr auto kCountBlock = [](void* block, void* total, std::size_t old_size) {
    if (block != nullptr) *static_cast<std::size_t*>(total) += malloc_usable_size(block) - old_size;
    return block;
  };
  return {.user_data = &total_size,
          .malloc = [](std::size_t size, void* total) { return kCountBlock(malloc(size), total, 0); },
          .free =
              [](void* block, void* total) {
                *static_cast<std::size_t*>(total) -= malloc_usable_size(block);
                free(block);
              },
          .calloc = [](std::size_t count, std::size_t size,
                       void* total) { return kCountBlock(calloc(count, size), total, 0); },
          .realloc =
              [](void* block, std::size_t size, void* total) {
                const std::size_t old_size = malloc_usable_size(block);
                return kCountBlock(realloc(block, size), total, old_size);
              }};
}

class QuicPath {
 public:
  explicit QuicPath(const Endpoint& peer = {}) {
    const sockaddr_in6 local = to_ngtcp2_address({});
    const sockaddr_in6 remote = to_ngtcp2_address(peer);
    ngtcp2_path_storage_init(&storage_, reinterpret_cast<const sockaddr*>(&local), sizeof local,
                             reinterpret_cast<const sockaddr*>(&remote), sizeof remote, nullptr);
  }
  QuicPath(const QuicPath&) = delete;
  QuicPath& operator=(const QuicPath&) = delete;

  ngtcp2_path* get_path() { return &storage_.path; }
  [[nodiscard]] Endpoint get_peer() const {
    Endpoint peer{.port = storage_.remote_addrbuf.in6.sin6_port};
    std::memcpy(peer.address.data(), &storage_.remote_addrbuf.in6.sin6_addr, peer.address.size());
    return peer;
  }

 private:
  ngtcp2_path_storage storage_{};
};

}  // namespace braidcast

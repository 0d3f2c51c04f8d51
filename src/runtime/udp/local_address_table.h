#pragma once

#include <absl/container/flat_hash_map.h>

#include "common/endpoint.h"

namespace braidcast {

// Remembers the local address to which each peer last sent. On a machine with several addresses, the kernel would
// otherwise choose a reply's source by route, and the peer would not recognize it. Holds the most recent peers only.
class LocalAddressTable {
 public:
  using Address = ByteArray<16>;

  void set_local_address(const Endpoint& peer, const Address& address) {
    if (current_.size() >= kGenerationSize) {
      previous_.swap(current_);
      current_.clear();
    }
    current_[peer] = address;
  }

  void remove_peer(const Endpoint& peer) {
    current_.erase(peer);
    previous_.erase(peer);
  }

  // Null if the peer is unknown.
  [[nodiscard]] const Address* find_local_address(const Endpoint& peer) const {
    for (const auto* generation : {&current_, &previous_}) {
      if (const auto entry = generation->find(peer); entry != generation->end()) return &entry->second;
    }
    return nullptr;
  }

 private:
  // Above the 20,000 connections of a 20 Gbit/s seeder, and within a table of 32,768 slots.
  static constexpr std::size_t kGenerationSize = 28'000;

  absl::flat_hash_map<Endpoint, Address> current_;
  absl::flat_hash_map<Endpoint, Address> previous_;
};

}  // namespace braidcast

// Two pools may share a key set, and a seeder's address may pass from one to the other. A member record therefore
// names a seeder by its address and its pool tag, which summarizes the addresses of its publishers or bootstrap peers.
// A process with a different tag at that address is another seeder. See journal/pool-tags.md.
#pragma once

#include <cstdint>
#include <span>
#include <string>

namespace braidcast {

// The 16-bit hashes of two addresses, or twice that of one. It is 0 for a publisher.
using PoolTag = std::uint32_t;

[[nodiscard]] PoolTag compute_pool_tag(std::span<const std::string> addresses);

// Whether they have an address in common, so a seeder stays the same when a standby is added or replaced.
constexpr bool is_same_pool(PoolTag first, PoolTag second) {
  const auto is_in_second = [&](PoolTag hash) { return hash == (second & 0xFFFF) || hash == second >> 16; };
  return is_in_second(first & 0xFFFF) || is_in_second(first >> 16);
}

}  // namespace braidcast

// Each simulated node has the IPv4 address 10.0.0.0 plus its index.
#pragma once

#include "common/endpoint.h"
#include "testbed/scenario/world.h"

namespace braidcast {

inline constexpr std::uint32_t kFirstSimulatedAddress = 0x0A000000;
// Each `rebind` fault, and each start of a viewer, adds 1.
inline constexpr std::uint16_t kFirstSimulatedPort = 7000;
inline constexpr DataSize kSimulatedHeaderSize{28};

constexpr Endpoint make_simulated_endpoint(NodeIndex node, std::uint16_t port = kFirstSimulatedPort) {
  return Endpoint::from_ipv4(kFirstSimulatedAddress + node, port);
}

// The result is at least the world's node count if no node has the address.
inline NodeIndex find_simulated_node(const Endpoint& endpoint) {
  if (!endpoint.is_ipv4()) return UINT32_MAX;
  const ByteArray<16>& bytes = endpoint.address;
  return (std::uint32_t{bytes[12]} << 24 | bytes[13] << 16 | bytes[14] << 8 | bytes[15]) - kFirstSimulatedAddress;
}

inline std::vector<Endpoint> make_simulated_endpoints(std::span<const NodeIndex> nodes) {
  std::vector<Endpoint> endpoints;
  for (const NodeIndex node : nodes) endpoints.push_back(make_simulated_endpoint(node));
  return endpoints;
}

}  // namespace braidcast

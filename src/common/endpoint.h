#pragma once

#include <compare>
#include <cstring>
#include <optional>
#include <string>
#include <type_traits>

#include "common/bytes.h"
#include "common/units.h"

namespace braidcast {

enum class Transport : std::uint16_t {
  kDatagram,   // UDP or WebTransport.
  kWebSocket,  // Reliable and ordered: a datagram may be late, but is lost only with its connection.
};

// The address of a peer. IPv4 addresses are stored in the mapped form of RFC 4291, Section 2.5.5.2.
struct Endpoint {
  ByteArray<16> address{};
  std::uint16_t port = 0;
  Transport transport = Transport::kDatagram;  // Not on the wire.

  // `ipv4` is in host byte order.
  static constexpr Endpoint from_ipv4(std::uint32_t ipv4, std::uint16_t port) {
    Endpoint endpoint{.port = port};
    endpoint.address[10] = endpoint.address[11] = 0xFF;
    for (int index = 0; index < 4; ++index) endpoint.address[15 - index] = static_cast<std::uint8_t>(ipv4 >> 8 * index);
    return endpoint;
  }

  [[nodiscard]] bool is_ipv4() const { return std::memcmp(address.data(), from_ipv4(0, 0).address.data(), 12) == 0; }

  [[nodiscard]] bool is_reliable() const { return transport == Transport::kWebSocket; }

  // The size of the IP and UDP headers of a datagram to this address.
  [[nodiscard]] DataSize get_header_size() const { return {is_ipv4() ? 28 : 48}; }

  bool operator==(const Endpoint& other) const {
    return port == other.port && transport == other.transport &&
           std::memcmp(address.data(), other.address.data(), address.size()) == 0;
  }
  auto operator<=>(const Endpoint&) const = default;

  template <typename State>
  friend State AbslHashValue(State state, const Endpoint& endpoint) {
    return State::combine(std::move(state), endpoint.address,
                          endpoint.port | static_cast<std::uint32_t>(endpoint.transport) << 16);
  }
};

static_assert(std::has_unique_object_representations_v<Endpoint>, "nonces hash all of its bytes");

// Returns "192.0.2.1:7000" or "[2001:db8::1]:7000".
std::string format_endpoint(const Endpoint& endpoint);
// Accepts an IPv4 address, or an IPv6 address without brackets.
std::optional<ByteArray<16>> parse_ip_address(const std::string& text);

}  // namespace braidcast

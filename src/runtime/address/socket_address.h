// Conversions between text, Endpoint and the kernel's socket addresses.
#pragma once

#include <netinet/in.h>

#include <string>
#include <string_view>
#include <vector>

#include "common/endpoint.h"

namespace braidcast {

union SocketAddress {
  sockaddr_in6 ipv6;
  sockaddr_in ipv4;
  sockaddr generic;
};

// `family` is that of the socket: AF_INET6 represents an IPv4 endpoint in its mapped form.
SocketAddress to_socket_address(const Endpoint& endpoint, int family);
Endpoint to_endpoint(const SocketAddress& address);

// The 4 or 16 bytes of the address.
inline ByteView view_address(const Endpoint& endpoint) {
  return ByteView(endpoint.address).last(endpoint.is_ipv4() ? 4 : 16);
}

// Whether the address is 0.0.0.0 or ::.
bool is_wildcard_address(const Endpoint& endpoint);
// Whether the address is in 127.0.0.0/8 or is ::1.
bool is_loopback_address(const Endpoint& endpoint);
// Whether a socket that is bound to `local_endpoint` has the IP version of `destination`.
bool can_send_to(const Endpoint& local_endpoint, const Endpoint& destination);

struct HostAndPort {
  std::string host;  // Without brackets.
  std::uint16_t port = 0;
};

// Parses "HOST:PORT" or "[IPV6]:PORT". The functions below throw a UserError that names `option_name`.
HostAndPort parse_host_and_port(std::string_view option_name, std::string_view text);

// Whether the host of the valid HOST:PORT `text` is not a numeric address.
bool has_host_name(std::string_view text);

// Returns one address of the host: its first IPv4 address if it has one. Blocks while a name is resolved.
Endpoint resolve_endpoint(std::string_view option_name, std::string_view text);

// Returns every address of each host, in one family per host as above. Logs a host that does not resolve, and throws
// only if none does.
std::vector<Endpoint> resolve_endpoints(std::string_view option_name, const std::vector<std::string>& texts);

}  // namespace braidcast

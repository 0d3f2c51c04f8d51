#include "runtime/address/socket_address.h"

#include <absl/strings/ascii.h>
#include <arpa/inet.h>
#include <netdb.h>

#include <algorithm>
#include <charconv>

#include "common/error.h"
#include "runtime/logging/log.h"

namespace braidcast {
namespace {

constexpr std::size_t kIpv4Offset = 12;

std::vector<Endpoint> resolve_host(std::string_view option_name, const HostAndPort& address) {
  const addrinfo hints{.ai_socktype = SOCK_DGRAM};
  addrinfo* results = nullptr;
  if (const int error = getaddrinfo(address.host.c_str(), nullptr, &hints, &results)) {
    throw UserError("{}: cannot resolve host \"{}\": {}", option_name, address.host, gai_strerror(error));
  }
  std::vector<Endpoint> endpoints;
  for (const addrinfo* result = results; result != nullptr; result = result->ai_next) {
    SocketAddress socket_address{};
    std::memcpy(&socket_address, result->ai_addr, result->ai_addrlen);
    endpoints.push_back({to_endpoint(socket_address).address, address.port});
  }
  freeaddrinfo(results);
  // One family per name, so that a dual-stack host is not taken for two, and all roles agree on which.
  if (std::ranges::any_of(endpoints, &Endpoint::is_ipv4)) {
    std::erase_if(endpoints, [](const Endpoint& endpoint) { return !endpoint.is_ipv4(); });
  }
  return endpoints;
}

}  // namespace

SocketAddress to_socket_address(const Endpoint& endpoint, int family) {
  SocketAddress address{};
  // The kernel rejects an IPv6 address on an IPv4 socket, which is the correct result.
  if (family == AF_INET && endpoint.is_ipv4()) {
    address.ipv4 = {.sin_family = AF_INET, .sin_port = htons(endpoint.port)};
    std::memcpy(&address.ipv4.sin_addr, &endpoint.address[kIpv4Offset], sizeof(in_addr));
  } else {
    address.ipv6 = {.sin6_family = AF_INET6, .sin6_port = htons(endpoint.port)};
    std::memcpy(&address.ipv6.sin6_addr, endpoint.address.data(), sizeof(in6_addr));
  }
  return address;
}

Endpoint to_endpoint(const SocketAddress& address) {
  if (address.generic.sa_family == AF_INET) {
    return Endpoint::from_ipv4(ntohl(address.ipv4.sin_addr.s_addr), ntohs(address.ipv4.sin_port));
  }
  Endpoint endpoint{.port = ntohs(address.ipv6.sin6_port)};
  std::memcpy(endpoint.address.data(), &address.ipv6.sin6_addr, sizeof(in6_addr));
  return endpoint;
}

bool is_wildcard_address(const Endpoint& endpoint) {
  return endpoint.address == Endpoint{}.address || endpoint.address == Endpoint::from_ipv4(0, 0).address;
}

bool is_loopback_address(const Endpoint& endpoint) {
  if (endpoint.is_ipv4()) return endpoint.address[kIpv4Offset] == IN_LOOPBACKNET;
  return std::memcmp(endpoint.address.data(), &in6addr_loopback, sizeof in6addr_loopback) == 0;
}

bool can_send_to(const Endpoint& local_endpoint, const Endpoint& destination) {
  return local_endpoint.address == Endpoint{}.address || local_endpoint.is_ipv4() == destination.is_ipv4();
}

HostAndPort parse_host_and_port(std::string_view option_name, std::string_view text) {
  const absl::string_view stripped = absl::StripAsciiWhitespace({text.data(), text.size()});
  text = {stripped.data(), stripped.size()};
  const std::size_t separator = text.rfind(':');
  std::string_view host = text.substr(0, separator);
  const bool is_bracketed = host.starts_with('[') && host.ends_with(']');
  if (is_bracketed) host = host.substr(1, host.size() - 2);
  if (separator == std::string_view::npos || host.empty() ||
      (!is_bracketed && host.find(':') != std::string_view::npos)) {
    throw UserError("{} is \"{}\"; expected HOST:PORT or [IPV6]:PORT", option_name, text);
  }
  HostAndPort result{.host = std::string(host)};
  const auto [end, error] = std::from_chars(text.begin() + separator + 1, text.end(), result.port);
  if (error != std::errc{} || end != text.end()) {
    throw UserError("{} is \"{}\"; expected a port from 0 to 65535", option_name, text);
  }
  return result;
}

bool has_host_name(std::string_view text) {
  const std::string host = parse_host_and_port("address", text).host;
  in6_addr address{};
  return inet_pton(AF_INET, host.c_str(), &address) != 1 && inet_pton(AF_INET6, host.c_str(), &address) != 1;
}

Endpoint resolve_endpoint(std::string_view option_name, std::string_view text) {
  return resolve_host(option_name, parse_host_and_port(option_name, text)).front();
}

std::vector<Endpoint> resolve_endpoints(std::string_view option_name, const std::vector<std::string>& texts) {
  std::vector<Endpoint> endpoints;
  for (const std::string& text : texts) {
    const HostAndPort address = parse_host_and_port(option_name, text);
    if (address.port == 0) throw UserError("{} is \"{}\"; expected a port from 1 to 65535", option_name, text);
    try {
      for (const Endpoint& endpoint : resolve_host(option_name, address)) {
        if (std::ranges::find(endpoints, endpoint) == endpoints.end()) endpoints.push_back(endpoint);
      }
    } catch (const UserError& error) {
      if (endpoints.empty() && &text == &texts.back()) throw;
      log_warning("{}", error.what());
    }
  }
  return endpoints;
}

}  // namespace braidcast

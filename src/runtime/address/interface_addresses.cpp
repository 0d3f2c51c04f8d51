#include "runtime/address/interface_addresses.h"

#include <arpa/inet.h>
#include <ifaddrs.h>
#include <net/if.h>

#include <fstream>
#include <set>

#include "runtime/address/socket_address.h"

namespace braidcast {
namespace {

// The columns of /proc/net/route are the interface, the destination and others.
std::set<std::string> list_default_route_interfaces() {
  std::set<std::string> names;
  std::ifstream routes("/proc/net/route");
  for (std::string name, destination, rest; std::getline(routes >> name >> destination, rest);) {
    if (destination == "00000000") names.insert(name);
  }
  return names;
}

// 169.254.0.0/16 or fe80::/10.
bool is_link_local_address(const Endpoint& endpoint) {
  const auto& bytes = endpoint.address;
  return endpoint.is_ipv4() ? bytes[12] == 169 && bytes[13] == 254 : bytes[0] == 0xFE && (bytes[1] & 0xC0) == 0x80;
}

}  // namespace

std::vector<InterfaceAddress> list_interface_addresses() {
  ifaddrs* entries = nullptr;
  if (getifaddrs(&entries) != 0) return {};
  const std::set<std::string> default_interfaces = list_default_route_interfaces();
  std::vector<InterfaceAddress> addresses;
  for (const ifaddrs* entry = entries; entry != nullptr; entry = entry->ifa_next) {
    const int family = entry->ifa_addr == nullptr ? AF_UNSPEC : entry->ifa_addr->sa_family;
    if ((entry->ifa_flags & IFF_UP) == 0 || (family != AF_INET && family != AF_INET6)) continue;
    SocketAddress address{};
    std::memcpy(&address, entry->ifa_addr, family == AF_INET ? sizeof address.ipv4 : sizeof address.ipv6);
    addresses.push_back({{to_endpoint(address).address}, default_interfaces.contains(entry->ifa_name)});
  }
  freeifaddrs(entries);
  return addresses;
}

// Each "|-- ADDRESS" line of /proc/net/fib_trie precedes the routes with that prefix.
std::vector<InterfaceAddress> list_local_ipv4_addresses() {
  std::vector<InterfaceAddress> addresses;
  SocketAddress address{};
  address.ipv4.sin_family = AF_INET;
  std::ifstream routes("/proc/net/fib_trie");
  for (std::string line; std::getline(routes >> std::ws, line);) {
    if (line.starts_with("|-- ")) inet_pton(AF_INET, line.substr(4).c_str(), &address.ipv4.sin_addr);
    if (line.starts_with("/32 host LOCAL")) addresses.push_back({{to_endpoint(address).address}});
  }
  return addresses;
}

std::optional<Endpoint> select_external_address(std::span<const InterfaceAddress> addresses, bool allows_ipv6) {
  const auto get_rank = [](const InterfaceAddress& address) {
    return std::pair(address.endpoint.is_ipv4(), address.has_default_route);
  };
  const InterfaceAddress* best = nullptr;
  for (const InterfaceAddress& address : addresses) {
    const Endpoint& endpoint = address.endpoint;
    if (is_loopback_address(endpoint) || is_link_local_address(endpoint) || !(allows_ipv6 || endpoint.is_ipv4()))
      continue;
    if (best == nullptr || get_rank(address) > get_rank(*best)) best = &address;
  }
  return best == nullptr ? std::nullopt : std::optional(best->endpoint);
}

}  // namespace braidcast

// The addresses of this machine.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "common/endpoint.h"

namespace braidcast {

struct InterfaceAddress {
  Endpoint endpoint;  // With port 0.
  bool has_default_route = false;
};

// Of the interfaces that are up, in the kernel's order. Waits for the kernel's RTNL lock, which the creation and
// removal of containers hold for seconds.
std::vector<InterfaceAddress> list_interface_addresses();

// The IPv4 addresses alone, with port 0, from the routing table. Takes no lock.
std::vector<InterfaceAddress> list_local_ipv4_addresses();

// The address that other machines most likely reach: neither loopback nor link-local, preferably IPv4, and then
// preferably on an interface with a default route.
std::optional<Endpoint> select_external_address(std::span<const InterfaceAddress> addresses, bool allows_ipv6);

}  // namespace braidcast

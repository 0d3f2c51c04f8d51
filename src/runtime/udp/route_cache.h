#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "common/endpoint.h"
#include "common/file_descriptor.h"
#include "runtime/loop/detached_task.h"

namespace braidcast {

using MacAddress = ByteArray<6>;

struct EthernetRoute {
  Endpoint source;  // The address that the kernel would send from, with port 0.
  MacAddress next_hop{};
};

// The kernel's routes and neighbors on one device, read with rtnetlink(7).
class RouteCache {
 public:
  explicit RouteCache(int device_index);

  // Returns std::nullopt if the datagram must go through the kernel: its route uses another device or has a small MTU,
  // or the next hop is unresolved. That is also the result once a second for each next hop, because the kernel probes
  // only the neighbors that it sends to.
  std::optional<EthernetRoute> find_route(TimePoint now, const Endpoint& destination);

 private:
  struct Route {
    TimePoint expiry_time = kDistantPast;
    bool is_usable = false;
    Endpoint source;
    Endpoint next_hop;
  };
  using NeighborTable = absl::flat_hash_map<Endpoint, MacAddress>;

  [[nodiscard]] Route query_route(const Endpoint& destination) const;
  void refresh_neighbors(TimePoint now);

  int device_index_;
  FileDescriptor netlink_;
  // By address, with port 0.
  absl::flat_hash_map<Endpoint, Route> routes_;
  absl::flat_hash_map<Endpoint, TimePoint> kernel_send_times_;  // When the next is due, for each next hop in use.
  NeighborTable neighbors_;
  std::future<NeighborTable> pending_neighbors_;
  TimePoint refresh_time_ = kDistantPast;
  TimePoint eviction_time_ = kDistantPast;
};

}  // namespace braidcast

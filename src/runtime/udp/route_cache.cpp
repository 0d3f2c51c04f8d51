#include "runtime/udp/route_cache.h"

#include <linux/neighbour.h>
#include <linux/rtnetlink.h>
#include <sys/socket.h>

#include "protocol/part.h"
#include "runtime/address/socket_address.h"

namespace braidcast {
namespace {

constexpr Duration kRouteLifetime = 10s;
constexpr Duration kNeighborLifetime = 1s;

template <typename Value>
Value read_value(ByteView bytes) {
  Value value{};
  if (bytes.size() >= sizeof value) std::memcpy(&value, bytes.data(), sizeof value);
  return value;
}

// Empty if it is absent.
ByteView find_attribute(ByteView attributes, int type) {
  for (rtattr header; header = read_value<rtattr>(attributes),
                      header.rta_len >= sizeof header && header.rta_len <= attributes.size();) {
    if ((header.rta_type & NLA_TYPE_MASK) == type) return attributes.first(header.rta_len).subspan(sizeof header);
    attributes = attributes.subspan(std::min<std::size_t>(RTA_ALIGN(header.rta_len), attributes.size()));
  }
  return {};
}

// `bytes` has the IP version of `endpoint`, or is empty.
Endpoint replace_address(Endpoint endpoint, ByteView bytes) {
  std::ranges::copy_backward(bytes, endpoint.address.end());
  return endpoint;
}

std::uint8_t get_family(const Endpoint& endpoint) { return endpoint.is_ipv4() ? AF_INET : AF_INET6; }

// A request whose one attribute is an address, and then the kernel's reply.
template <typename Body>
struct Query {
  // Returns the reply's attributes, or none after an error. The kernel replies within the call of send.
  ByteView fetch_attributes(int descriptor, std::uint16_t attribute_type, ByteView address) {
    const rtattr attribute{static_cast<std::uint16_t>(RTA_LENGTH(address.size())), attribute_type};
    std::memcpy(attributes.data(), &attribute, sizeof attribute);
    std::ranges::copy(address, attributes.begin() + sizeof attribute);
    header.nlmsg_len = NLMSG_LENGTH(sizeof body) + attribute.rta_len;
    header.nlmsg_flags = NLM_F_REQUEST;
    const ssize_t size = send(descriptor, this, header.nlmsg_len, 0) < 0 ? -1 : recv(descriptor, this, sizeof *this, 0);
    if (size < ssize_t{NLMSG_LENGTH(sizeof body)} || header.nlmsg_type == NLMSG_ERROR) return {};
    return ByteView(attributes).first(size - NLMSG_LENGTH(sizeof body));
  }

  nlmsghdr header;
  Body body;
  ByteArray<512> attributes{};
};

// If this fails, so does every query.
FileDescriptor open_netlink_socket() {
  return FileDescriptor(socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE));
}

}  // namespace

RouteCache::RouteCache(int device_index) : device_index_(device_index), netlink_(open_netlink_socket()) {}

std::optional<EthernetRoute> RouteCache::find_route(TimePoint now, const Endpoint& destination) {
  if (now >= eviction_time_) {
    eviction_time_ = now + kRouteLifetime;
    absl::erase_if(routes_, [now](const auto& entry) { return entry.second.expiry_time <= now; });
    absl::erase_if(kernel_send_times_, [now](const auto& entry) { return entry.second + kRouteLifetime <= now; });
  }
  Route& route = routes_[{destination.address}];
  if (route.expiry_time <= now) {
    route = query_route({destination.address});
    route.expiry_time = now + kRouteLifetime;
  }
  if (!route.is_usable) return std::nullopt;
  TimePoint& kernel_send_time = kernel_send_times_[route.next_hop];
  refresh_neighbors(now);
  if (kernel_send_time <= now) {
    kernel_send_time = now + kNeighborLifetime;
    return std::nullopt;
  }
  const auto neighbor = neighbors_.find(route.next_hop);
  if (neighbor == neighbors_.end()) return std::nullopt;
  return EthernetRoute{route.source, neighbor->second};
}

RouteCache::Route RouteCache::query_route(const Endpoint& destination) const {
  Query<rtmsg> query{{.nlmsg_type = RTM_GETROUTE}, {.rtm_family = get_family(destination)}};
  const ByteView attributes = query.fetch_attributes(netlink_.get(), RTA_DST, view_address(destination));
  const auto mtu = read_value<int>(find_attribute(find_attribute(attributes, RTA_METRICS), RTAX_MTU));
  return {.is_usable = read_value<int>(find_attribute(attributes, RTA_OIF)) == device_index_ &&
                       query.body.rtm_type == RTN_UNICAST && (mtu == 0 || mtu >= kMaxIpMessageSize.bytes) &&
                       find_attribute(attributes, RTA_VIA).empty() && find_attribute(attributes, RTA_ENCAP).empty(),
          .source = replace_address(destination, find_attribute(attributes, RTA_PREFSRC)),
          .next_hop = replace_address(destination, find_attribute(attributes, RTA_GATEWAY))};
}

// Unlike a route query, a neighbor query can wait for the kernel's RTNL lock.
void RouteCache::refresh_neighbors(TimePoint now) {
  if (has_result(pending_neighbors_)) neighbors_ = pending_neighbors_.get();
  if (now < refresh_time_ || pending_neighbors_.valid()) return;
  refresh_time_ = now + kNeighborLifetime;
  pending_neighbors_ = start_detached_task([next_hops = kernel_send_times_, device_index = device_index_] {
    const FileDescriptor netlink = open_netlink_socket();
    NeighborTable neighbors;
    for (const auto& [next_hop, time] : next_hops) {
      Query<ndmsg> query{{.nlmsg_type = RTM_GETNEIGH},
                         {.ndm_family = get_family(next_hop), .ndm_ifindex = device_index}};
      // The kernel includes the address only while it is valid.
      const ByteView address =
          find_attribute(query.fetch_attributes(netlink.get(), NDA_DST, view_address(next_hop)), NDA_LLADDR);
      if (address.size() == sizeof(MacAddress)) neighbors[next_hop] = read_value<MacAddress>(address);
    }
    return neighbors;
  });
}

}  // namespace braidcast

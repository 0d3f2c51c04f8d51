#include "runtime/udp/udp_socket.h"

#include <linux/sock_diag.h>
#include <netinet/udp.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include "common/error.h"
#include "runtime/address/socket_address.h"

namespace braidcast {
namespace {

// For event loops, files and HTTP connections.
constexpr std::size_t kReservedDescriptorCount = 256;

FileDescriptor open_socket(int family) {
  return FileDescriptor(socket(family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

bool set_option(int descriptor, int level, int name, int value) {
  return setsockopt(descriptor, level, name, &value, sizeof value) == 0;
}

template <typename Value>
Value read_option(int descriptor, int name, int level = SOL_SOCKET) {
  Value value{};
  socklen_t size = sizeof value;
  getsockopt(descriptor, level, name, &value, &size);
  return value;
}

}  // namespace

UdpSocket::UdpSocket(const SocketConfig& config)
    : family_(config.local_endpoint.is_ipv4() ? AF_INET : AF_INET6),
      descriptor_(open_socket(family_)),
      packets_per_datagram_(config.packets_per_datagram),
      accepts_jumbo_datagrams_(config.accepts_jumbo_datagrams) {
  Endpoint endpoint = config.local_endpoint;
  if (!descriptor_.is_open() && errno == EAFNOSUPPORT && is_wildcard_address(endpoint)) {
    endpoint = Endpoint::from_ipv4(0, endpoint.port);
    family_ = AF_INET;
    descriptor_ = open_socket(family_);
  }
  if (!descriptor_.is_open()) {
    throw UserError("cannot open a UDP socket for {}: {}", format_endpoint(endpoint), format_errno());
  }

  const int descriptor = descriptor_.get();
  const auto buffer_size = static_cast<int>(config.buffer_size.bytes);
  for (const auto& [privileged_name, name] : {std::pair{SO_RCVBUFFORCE, SO_RCVBUF}, {SO_SNDBUFFORCE, SO_SNDBUF}}) {
    if (!set_option(descriptor, SOL_SOCKET, privileged_name, buffer_size)) {
      set_option(descriptor, SOL_SOCKET, name, buffer_size);
    }
  }
  if (family_ == AF_INET6) set_option(descriptor, IPPROTO_IPV6, IPV6_V6ONLY, 0);
  if (config.reuses_port) set_option(descriptor, SOL_SOCKET, SO_REUSEPORT, 1);
  if (config.uses_timestamps) set_option(descriptor, SOL_SOCKET, SO_TIMESTAMP, 1);
  if (config.uses_gro) set_option(descriptor, SOL_UDP, UDP_GRO, 1);
  // A kernel without UDP_SEGMENT rejects the option, but would ignore the control message and send one large datagram.
  uses_gso_ = config.uses_gso && set_option(descriptor, SOL_UDP, UDP_SEGMENT, 0);
  if (is_wildcard_address(endpoint) && endpoint.port != 0) {
    local_addresses_ = std::make_shared<LocalAddressTable>();
    if (family_ == AF_INET) set_option(descriptor, IPPROTO_IP, IP_PKTINFO, 1);
    if (family_ == AF_INET6) set_option(descriptor, IPPROTO_IPV6, IPV6_RECVPKTINFO, 1);
  }

  SocketAddress address = to_socket_address(endpoint, family_);
  socklen_t address_size = sizeof address;
  if (bind(descriptor, &address.generic, address_size) != 0) {
    const std::string reason = format_errno();
    throw UserError("cannot listen on UDP address {}: {}", format_endpoint(endpoint), reason);
  }
  check_system_call(getsockname(descriptor, &address.generic, &address_size), "getsockname");
  local_endpoint_ = to_endpoint(address);
  if (!config.packet_ring_device.empty()) {
    packet_ring_ = std::make_unique<PacketRing>(config.packet_ring_device);
  } else if (config.zero_copy_mode != ZeroCopyMode::kOff && uses_gso_ &&
             set_option(descriptor, SOL_SOCKET, SO_ZEROCOPY, 1)) {
    zero_copy_arena_ =
        std::make_unique<ZeroCopyArena>(descriptor, config.zero_copy_mode, config.zero_copy_generation_capacity);
  }
}

UdpSocket UdpSocket::open_receive_queue(SocketConfig config, DataSize buffer_size) const {
  // Set only now, so that the first bind has failed if another process uses the port.
  set_option(get_descriptor(), SOL_SOCKET, SO_REUSEPORT, 1);
  config.local_endpoint = local_endpoint_;
  config.buffer_size = buffer_size;
  config.reuses_port = true;
  config.zero_copy_mode = ZeroCopyMode::kOff;
  config.packet_ring_device.clear();
  UdpSocket socket(config);
  if (local_addresses_) socket.local_addresses_ = local_addresses_;
  return socket;
}

DataSize UdpSocket::read_buffer_size() const {
  // The kernel reports twice the configured value; see socket(7).
  return {std::min(read_option<int>(get_descriptor(), SO_RCVBUF), read_option<int>(get_descriptor(), SO_SNDBUF)) / 2};
}

std::uint64_t UdpSocket::read_receive_drop_count() const {
  return read_option<std::array<std::uint32_t, SK_MEMINFO_VARS>>(get_descriptor(), SO_MEMINFO)[SK_MEMINFO_DROPS];
}

std::size_t read_max_payload_size(const Endpoint& destination) {
  const int family = destination.is_ipv4() ? AF_INET : AF_INET6;
  const FileDescriptor descriptor = open_socket(family);
  const SocketAddress address = to_socket_address(destination, family);
  if (connect(descriptor.get(), &address.generic, sizeof address) != 0) return 0;
  const int mtu = destination.is_ipv4() ? read_option<int>(descriptor.get(), IP_MTU, IPPROTO_IP)
                                        : read_option<int>(descriptor.get(), IPV6_MTU, IPPROTO_IPV6);
  return std::max<std::int64_t>(mtu - destination.get_header_size().bytes, 0);
}

std::size_t raise_descriptor_limit(std::size_t socket_count) {
  rlimit limit{};
  check_system_call(getrlimit(RLIMIT_NOFILE, &limit), "getrlimit");
  if (limit.rlim_max < socket_count + kReservedDescriptorCount) {
    throw UserError("the limit on open files (ulimit -Hn) is {}; expected at least {} for {} sockets", limit.rlim_max,
                    socket_count + kReservedDescriptorCount, socket_count);
  }
  limit.rlim_cur = limit.rlim_max;
  check_system_call(setrlimit(RLIMIT_NOFILE, &limit), "setrlimit");
  return limit.rlim_cur - kReservedDescriptorCount;
}

}  // namespace braidcast

#include "runtime/udp/packet_ring.h"

#include <linux/if_packet.h>
#include <net/ethernet.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <netinet/ip.h>
#include <netinet/ip6.h>
#include <netinet/udp.h>
#include <sys/ioctl.h>

#include <atomic>

#include "common/error.h"
#include "common/prefetch.h"
#include "protocol/part.h"
#include "runtime/address/socket_address.h"
#include "runtime/logging/log.h"

namespace braidcast {
namespace {

constexpr unsigned kSlotSize = 1 << 16;
// The device holds a slot until it has sent it. This is 3 ms of full bursts at 20 Gbit/s.
constexpr unsigned kSlotCount = 128;
// The device reads the frames while they are still in the cache.
constexpr int kMaxUnflushedCount = 8;
constexpr std::size_t kFrameOffset = TPACKET_ALIGN(sizeof(tpacket2_hdr));
constexpr std::uint8_t kHopLimit = 64;

// struct virtio_net_hdr, whose header does not compile as C++.
struct OffloadHeader {
  static constexpr std::uint8_t kNeedsChecksum = 1;
  static constexpr std::uint8_t kUdpSegmentation = 5;

  std::uint8_t flags = kNeedsChecksum;
  std::uint8_t segmentation_type = 0;
  std::uint16_t header_size = 0;
  std::uint16_t segment_size = 0;
  std::uint16_t checksum_start = 0;
  std::uint16_t checksum_offset = offsetof(udphdr, check);
};

constexpr std::size_t kMaxPayloadSize =
    kSlotSize - kFrameOffset - sizeof(OffloadHeader) - ETH_HLEN - sizeof(ip6_hdr) - sizeof(udphdr);

// The ones' complement sum of RFC 1071, in host byte order. `bytes` has an even size.
std::uint16_t add_checksum(std::uint32_t sum, ByteView bytes) {
  for (std::size_t index = 0; index < bytes.size(); index += 2) sum += bytes[index] << 8 | bytes[index + 1];
  sum = (sum & 0xFFFF) + (sum >> 16);
  return static_cast<std::uint16_t>(sum + (sum >> 16));
}

template <typename... Values>
std::uint8_t* append_values(std::uint8_t* output, const Values&... values) {
  ((output = static_cast<std::uint8_t*>(mempcpy(output, &values, sizeof values))), ...);
  return output;
}

// Writes the EtherType, the IP header and the UDP header, whose checksum field has the sum of the pseudo-header.
std::uint8_t* append_headers(std::uint8_t* output, const Endpoint& source, const Endpoint& destination,
                             std::size_t payload_size) {
  const auto udp_size = static_cast<std::uint16_t>(sizeof(udphdr) + payload_size);
  if (destination.is_ipv4()) {
    iphdr header{.tot_len = htons(sizeof(iphdr) + udp_size),
                 .frag_off = htons(IP_DF),
                 .ttl = kHopLimit,
                 .protocol = IPPROTO_UDP,
                 .saddr = to_socket_address(source, AF_INET).ipv4.sin_addr.s_addr,
                 .daddr = to_socket_address(destination, AF_INET).ipv4.sin_addr.s_addr};
    header.version = IPVERSION;
    header.ihl = sizeof header / 4;
    header.check = htons(~add_checksum(0, {reinterpret_cast<const std::uint8_t*>(&header), sizeof header}));
    output = append_values(output, htons(ETH_P_IP), header);
  } else {
    output = append_values(output, htons(ETH_P_IPV6), htonl(6U << 28), htons(udp_size), std::uint8_t{IPPROTO_UDP},
                           kHopLimit, source.address, destination.address);
  }
  const std::uint16_t sum =
      add_checksum(add_checksum(IPPROTO_UDP + udp_size, view_address(source)), view_address(destination));
  return append_values(output, htons(source.port), htons(destination.port), htons(udp_size), htons(sum));
}

template <typename Value>
void set_option(const FileDescriptor& socket, int level, int name, const Value& value) {
  check_system_call(setsockopt(socket.get(), level, name, &value, sizeof value), "setsockopt on a packet socket");
}

}  // namespace

PacketRing::PacketRing(const std::string& device)
    : device_index_(static_cast<int>(if_nametoindex(device.c_str()))), routes_(device_index_) {
  if (device_index_ == 0) throw UserError("--packet-ring is \"{}\"; expected the name of a network device", device);
  socket_ = FileDescriptor(socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0));  // Protocol 0 receives nothing.
  if (!socket_.is_open())
    throw UserError("--packet-ring needs CAP_NET_RAW: cannot open a packet socket: {}", format_errno());

  ifreq request{};
  device.copy(request.ifr_name, IFNAMSIZ - 1);
  check_system_call(ioctl(socket_.get(), SIOCGIFMTU, &request), "ioctl(SIOCGIFMTU)");
  const int mtu = request.ifr_mtu;
  check_system_call(ioctl(socket_.get(), SIOCGIFHWADDR, &request), "ioctl(SIOCGIFHWADDR)");
  if (request.ifr_hwaddr.sa_family != ARPHRD_ETHER || mtu < kMaxIpMessageSize.bytes) {
    throw UserError("--packet-ring is \"{}\"; expected an Ethernet device with an MTU of at least {}", device,
                    kMaxIpMessageSize.bytes);
  }
  std::memcpy(device_address_.data(), request.ifr_hwaddr.sa_data, device_address_.size());

  set_option(socket_, SOL_SOCKET, SO_SNDBUF, int{kSlotSize * kSlotCount});
  set_option(socket_, SOL_PACKET, PACKET_VERSION, int{TPACKET_V2});
  set_option(socket_, SOL_PACKET, PACKET_VNET_HDR, 1);
  set_option(socket_, SOL_PACKET, PACKET_TX_RING, tpacket_req{kSlotSize, kSlotCount, kSlotSize, kSlotCount});
  slots_ = map_memory(std::size_t{kSlotSize} * kSlotCount, socket_.get());
  const sockaddr_ll address{.sll_family = AF_PACKET, .sll_ifindex = device_index_};
  check_system_call(bind(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address), "bind");
}

bool PacketRing::add_message(TimePoint now, Endpoint source, const Endpoint& destination,
                             std::span<const iovec> buffers, std::uint16_t segment_size) {
  std::size_t payload_size = 0;
  for (const iovec& buffer : buffers) payload_size += buffer.iov_len;
  std::uint8_t* slot = slots_.get() + slot_index_ * kSlotSize;
  auto& slot_header = *reinterpret_cast<tpacket2_hdr*>(slot);
  const std::atomic_ref status(slot_header.tp_status);
  if (is_rejected_ || payload_size > kMaxPayloadSize || status.load(std::memory_order_acquire) != TP_STATUS_AVAILABLE)
    return false;
  const std::optional<EthernetRoute> route = routes_.find_route(now, destination);
  if (!route) return false;
  if (is_wildcard_address(source)) source.address = route->source.address;
  if (source.is_ipv4() != destination.is_ipv4()) return false;

  const auto header_size = static_cast<std::uint16_t>(ETH_HLEN + destination.get_header_size().bytes);
  OffloadHeader offload{.header_size = header_size,
                        .checksum_start = static_cast<std::uint16_t>(header_size - sizeof(udphdr))};
  if (segment_size != 0) {
    offload.segmentation_type = OffloadHeader::kUdpSegmentation;
    offload.segment_size = segment_size;
  }
  std::uint8_t* output = append_values(slot + kFrameOffset, offload, route->next_hop, device_address_);
  output = append_headers(output, source, destination, payload_size);
  for (const iovec& buffer : buffers)
    output = static_cast<std::uint8_t*>(mempcpy(output, buffer.iov_base, buffer.iov_len));
  slot_header.tp_len = static_cast<std::uint32_t>(output - slot - kFrameOffset);
  status.store(TP_STATUS_SEND_REQUEST, std::memory_order_release);
  slot_index_ = (slot_index_ + 1) % kSlotCount;
  prefetch_memory(slots_.get() + (slot_index_ + 1) % kSlotCount * kSlotSize, sizeof slot_header);
  if (++unflushed_count_ >= kMaxUnflushedCount) flush_messages();
  return true;
}

void PacketRing::flush_messages() {
  if (unflushed_count_ == 0 || is_rejected_) return;
  if (send(socket_.get(), nullptr, 0, MSG_DONTWAIT) < 0 && (errno == EINVAL || errno == EMSGSIZE)) {
    log_warning("--packet-ring: the kernel rejects the frames, as before Linux 6.2: {}; sending through the socket",
                format_errno());
    is_rejected_ = true;
  }
  // Refused frames are discarded, because they would leave unpaced later. The kernel resumes at the first of their
  // slots.
  for (; unflushed_count_ > 0; --unflushed_count_) {
    const auto index = (slot_index_ + kSlotCount - 1) % kSlotCount;
    const std::atomic_ref status(reinterpret_cast<tpacket2_hdr*>(slots_.get() + index * kSlotSize)->tp_status);
    if (status.load() != TP_STATUS_SEND_REQUEST) break;
    status.store(TP_STATUS_AVAILABLE);
    slot_index_ = index;
  }
  unflushed_count_ = 0;
}

}  // namespace braidcast

#pragma once

#include <memory>

#include "common/file_descriptor.h"
#include "runtime/udp/local_address_table.h"
#include "runtime/udp/packet_ring.h"
#include "runtime/udp/zero_copy_arena.h"

namespace braidcast {

// Holds the longest burst that a viewer's senders can deliver together, and 2 s of the stream.
inline constexpr DataSize kClientBufferSize{1 << 20};
// Holds 3 ms of a 20 Gbit/s seeder's output, or about 100 ms of its requests.
inline constexpr DataSize kServerBufferSize{8 << 20};

// In a jumbo datagram, each Request but the last follows this byte, which is no message type, and its size as a u16.
inline constexpr std::uint8_t kJumboPrefixType = 0;
inline constexpr std::size_t kJumboPrefixSize = 3;

struct SocketConfig {
  // The default, [::]:0, is a free port for both IPv4 and IPv6, or for IPv4 on a kernel without IPv6.
  Endpoint local_endpoint;
  DataSize buffer_size = kClientBufferSize;  // Each direction. Without CAP_NET_ADMIN, sysctl limits it.
  bool uses_gro = true;
  bool uses_gso = true;
  bool reuses_port = false;      // SO_REUSEPORT.
  bool uses_timestamps = false;  // SO_TIMESTAMP, for the `arrival_time` of each Datagram.
  ZeroCopyMode zero_copy_mode = ZeroCopyMode::kOff;
  std::size_t zero_copy_generation_capacity = PartCopies::kGenerationCapacity;
  // A PACKET_TX_RING on this device saves the UDP and IP layers but copies each burst, so it about equals MSG_ZEROCOPY.
  // It is off because it needs CAP_NET_RAW and bypasses the firewall. Turn it on where it measures faster and the
  // machine needs no output rules, NAT or IPsec. See journal/send-backends.md.
  std::string packet_ring_device;
  // A jumbo datagram is several media packets and the message after them, or successive Requests to one server. It
  // saves a software network most of its work, but only `lab` accepts it, because a real path would lose all of its
  // packets at once. See journal/density.md.
  int packets_per_datagram = 1;
  bool accepts_jumbo_datagrams = false;
};

// A bound, non-blocking UDP socket. SendBatch and ReceiveBatch perform its I/O.
class UdpSocket {
 public:
  // Throws UserError if the address cannot be bound.
  explicit UdpSocket(const SocketConfig& config);

  // Binds a further receive queue to this socket's address. Both share the table of local addresses.
  [[nodiscard]] UdpSocket open_receive_queue(SocketConfig config, DataSize buffer_size) const;

  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }
  [[nodiscard]] int get_family() const { return family_; }
  [[nodiscard]] const Endpoint& get_local_endpoint() const { return local_endpoint_; }
  // The smaller of the two buffer sizes that the kernel granted.
  [[nodiscard]] DataSize read_buffer_size() const;
  // Datagrams that the kernel discarded because the receive buffer was full.
  [[nodiscard]] std::uint64_t read_receive_drop_count() const;

  [[nodiscard]] bool uses_gso() const { return uses_gso_; }
  void disable_gso() { uses_gso_ = false; }
  [[nodiscard]] int get_packets_per_datagram() const { return packets_per_datagram_; }
  [[nodiscard]] bool accepts_jumbo_datagrams() const { return accepts_jumbo_datagrams_; }

  // Null unless the socket listens on a fixed port of a wildcard address.
  [[nodiscard]] LocalAddressTable* get_local_address_table() const { return local_addresses_.get(); }
  // Each is null unless it is configured.
  [[nodiscard]] ZeroCopyArena* get_zero_copy_arena() const { return zero_copy_arena_.get(); }
  [[nodiscard]] PacketRing* get_packet_ring() const { return packet_ring_.get(); }

 private:
  int family_;
  FileDescriptor descriptor_;
  Endpoint local_endpoint_;
  bool uses_gso_ = false;
  int packets_per_datagram_;
  bool accepts_jumbo_datagrams_;
  std::shared_ptr<LocalAddressTable> local_addresses_;
  std::unique_ptr<ZeroCopyArena> zero_copy_arena_;
  std::unique_ptr<PacketRing> packet_ring_;
};

// The largest UDP payload that this machine's route to `destination` carries unfragmented, or 0 without a route.
// Sends nothing.
std::size_t read_max_payload_size(const Endpoint& destination);

// Raises the soft limit on open files to the hard limit. Throws UserError if that is too low for `socket_count`.
// Returns how many sockets the process can then open.
std::size_t raise_descriptor_limit(std::size_t socket_count);

}  // namespace braidcast

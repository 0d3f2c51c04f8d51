#include "runtime/udp/send_batch.h"

#include <netinet/udp.h>

#include <algorithm>
#include <bit>
#include <stdexcept>

#include "runtime/loop/clock.h"
#include "runtime/udp/control_value.h"

namespace braidcast {
namespace {

constexpr int kMaxBurstDatagramCount = 64;  // UDP_MAX_SEGMENTS.

const LocalAddressTable::Address* find_source_address(const UdpSocket& socket, const Endpoint& destination) {
  const LocalAddressTable* table = socket.get_local_address_table();
  return table ? table->find_local_address(destination) : nullptr;
}

bool append_source_address(msghdr& header, const UdpSocket& socket, const Endpoint& destination) {
  const LocalAddressTable::Address* address = find_source_address(socket, destination);
  if (address == nullptr) return false;
  const SocketAddress source = to_socket_address({*address}, socket.get_family());
  if (socket.get_family() == AF_INET) {
    append_control_value(header, IPPROTO_IP, IP_PKTINFO, in_pktinfo{.ipi_spec_dst = source.ipv4.sin_addr});
  } else {
    append_control_value(header, IPPROTO_IPV6, IPV6_PKTINFO, in6_pktinfo{.ipi6_addr = source.ipv6.sin6_addr});
  }
  return true;
}

// Sends a UDP_SEGMENT message as one message per datagram. Returns whether the kernel accepted all of them.
bool send_unsegmented(const UdpSocket& socket, const msghdr& burst, std::size_t segment_size) {
  std::array<iovec, kMaxBurstDatagramCount> buffers;
  std::array<mmsghdr, kMaxBurstDatagramCount> messages;
  int count = 0;
  for (const iovec& run : std::span(burst.msg_iov, burst.msg_iovlen)) {
    for (std::size_t offset = 0; offset < run.iov_len; offset += segment_size, ++count) {
      buffers[count] = {static_cast<std::uint8_t*>(run.iov_base) + offset,
                        std::min(segment_size, run.iov_len - offset)};
      msghdr& header = messages[count].msg_hdr = burst;
      header.msg_iov = &buffers[count];
      header.msg_iovlen = 1;
      header.msg_controllen -= CMSG_SPACE(sizeof(std::uint16_t));
    }
  }
  return sendmmsg(socket.get_descriptor(), messages.data(), count, 0) == count;
}

}  // namespace

SendBatch::SendBatch() : slots_(kMessageCapacity), messages_(kMessageCapacity) {
  buffers_.reserve(kMessageCapacity * kMaxBurstDatagramCount);
  copied_messages_.reserve(kMessageCapacity * kMaxMessageSize);
}

void SendBatch::add_burst(const UdpSocket& socket, const Burst& burst) {
  int packet_count = 0;
  for (const PacketSelection& selection : burst.selections) packet_count += std::popcount(selection.packets);
  if (packet_count > kMaxBurstPacketCount ||
      burst.message.size() > (packet_count > 0 ? kPacketSize : kMaxMessageSize)) {
    throw std::length_error("a burst exceeds kMaxBurstPacketCount, or its message exceeds a datagram");
  }
  const int datagram_count = packet_count + (burst.message.empty() ? 0 : 1);
  if (datagram_count == 0 || (packet_count == 0 && (append_request(burst) || append_copy(burst)))) return;
  references_parts_ |= packet_count > 0;

  ZeroCopyArena* arena = socket.get_zero_copy_arena();
  if (arena != nullptr && !arena->can_store_burst(burst)) arena = nullptr;
  const std::size_t first_buffer_index = buffers_.size();
  const auto append_buffer = [&](const std::uint8_t* data, std::size_t size) {
    if (buffers_.size() == first_buffer_index ||
        static_cast<std::uint8_t*>(buffers_.back().iov_base) + buffers_.back().iov_len != data)
      buffers_.push_back({const_cast<std::uint8_t*>(data), 0});
    buffers_.back().iov_len += size;
  };
  for (const PacketSelection& selection : burst.selections) {
    const std::uint8_t* part = arena ? arena->store_part(*selection.part) : selection.part->get_packets(0).data();
    for (PacketMask packets = selection.packets; packets != 0;) {
      const int first_index = std::countr_zero(packets);
      const int run_length = std::countr_one(packets >> first_index);
      append_buffer(part + first_index * kPacketSize, run_length * kPacketSize);
      packets &= ~make_prefix_mask(first_index + run_length);
    }
  }
  if (const ByteView message = burst.message; !message.empty()) {
    const std::uint8_t* copy = arena
                                   ? arena->store_bytes(message)
                                   : &*copied_messages_.insert(copied_messages_.end(), message.begin(), message.end());
    append_buffer(copy, message.size());
  }
  const int packets_per_datagram = socket.get_packets_per_datagram();
  add_message(socket, burst.destination, first_buffer_index,
              datagram_count > packets_per_datagram ? packets_per_datagram * kPacketSize : 0, arena != nullptr);
  if (packet_count == 0 && arena == nullptr && buffers_.size() > first_buffer_index) {
    const bool may_become_jumbo = packets_per_datagram > 1 && has_message_type(burst.message, MessageType::kRequest);
    last_request_size_ = may_become_jumbo ? burst.message.size() : 0;
    if (!may_become_jumbo) last_lone_message_ = ByteView(copied_messages_).last(burst.message.size());
  }
}

bool SendBatch::append_request(const Burst& burst) {
  if (last_request_size_ == 0 || !has_message_type(burst.message, MessageType::kRequest) ||
      to_endpoint(slots_[message_count_ - 1].destination) != burst.destination)
    return false;
  // The limit keeps `copied_messages_` within its reserved size.
  const std::size_t size = buffers_.back().iov_len + kJumboPrefixSize + burst.message.size();
  if (size > kMaxMessageSize) return false;
  copied_messages_.insert(copied_messages_.end() - static_cast<std::ptrdiff_t>(last_request_size_),
                          {kJumboPrefixType, static_cast<std::uint8_t>(last_request_size_),
                           static_cast<std::uint8_t>(last_request_size_ >> 8)});
  copied_messages_.insert(copied_messages_.end(), burst.message.begin(), burst.message.end());
  referenced_copy_size_ = copied_messages_.size();
  buffers_.back().iov_len = size;
  last_request_size_ = burst.message.size();
  return true;
}

bool SendBatch::append_copy(const Burst& burst) {
  if (!std::ranges::equal(last_lone_message_, burst.message)) return false;
  Slot& slot = slots_[message_count_ - 1];
  msghdr& header = messages_[message_count_ - 1].msg_hdr;
  if (to_endpoint(slot.destination) != burst.destination || header.msg_iovlen == kMaxBurstPacketCount) return false;
  buffers_.push_back(buffers_.back());
  if (++header.msg_iovlen == 2) {
    slot.segment_size = static_cast<std::uint16_t>(burst.message.size());
    append_control_value(header, SOL_UDP, UDP_SEGMENT, slot.segment_size);
  }
  return true;
}

void SendBatch::add_datagrams(const UdpSocket& socket, const Endpoint& destination, ByteView datagrams,
                              std::size_t segment_size) {
  if (datagrams.size() > kMaxBurstDatagramCount * segment_size)
    throw std::length_error("a message exceeds 64 datagrams");
  buffers_.push_back({const_cast<std::uint8_t*>(datagrams.data()), datagrams.size()});
  const ZeroCopyArena* arena = socket.get_zero_copy_arena();
  add_message(socket, destination, buffers_.size() - 1, datagrams.size() > segment_size ? segment_size : 0,
              arena != nullptr && arena->can_pin_message(datagrams));
}

void SendBatch::add_message(const UdpSocket& socket, const Endpoint& destination, std::size_t first_buffer_index,
                            std::size_t segment_size, bool is_zero_copy) {
  last_lone_message_ = {};
  last_request_size_ = 0;
  Slot& slot = slots_[message_count_];
  slot.segment_size = static_cast<std::uint16_t>(segment_size);
  if (PacketRing* ring = socket.get_packet_ring()) {
    Endpoint source = socket.get_local_endpoint();
    if (const LocalAddressTable::Address* address = find_source_address(socket, destination)) source.address = *address;
    if (ring->add_message(read_clock(), source, destination, std::span(buffers_).subspan(first_buffer_index),
                          slot.segment_size)) {
      buffers_.resize(first_buffer_index);
      copied_messages_.resize(referenced_copy_size_);
      return;
    }
  }
  referenced_copy_size_ = copied_messages_.size();
  slot.destination = to_socket_address(destination, socket.get_family());
  slot.is_zero_copy = is_zero_copy;
  msghdr& header = messages_[message_count_++].msg_hdr;
  header = {.msg_name = &slot.destination,
            .msg_namelen = sizeof slot.destination,
            .msg_iov = &buffers_[first_buffer_index],
            .msg_iovlen = buffers_.size() - first_buffer_index,
            .msg_control = slot.control.data()};
  slot.write_control(header, socket);
}

void SendBatch::Slot::write_control(msghdr& header, const UdpSocket& socket) {
  header.msg_controllen = 0;
  has_source = append_source_address(header, socket, to_endpoint(destination));
  if (segment_size != 0) append_control_value(header, SOL_UDP, UDP_SEGMENT, segment_size);
}

int SendBatch::send_messages(UdpSocket& socket, int index) {
  Slot& slot = slots_[index];
  if (socket.uses_gso() || slot.segment_size == 0) {
    int count = 1;
    while (socket.uses_gso() && index + count < message_count_ &&
           slots_[index + count].is_zero_copy == slot.is_zero_copy)
      ++count;
    const std::span messages(&messages_[index], count);
    int sent_count = slot.is_zero_copy ? socket.get_zero_copy_arena()->send_messages(messages) : 0;
    if (sent_count == 0)
      sent_count = sendmmsg(socket.get_descriptor(), messages.data(), slot.is_zero_copy ? 1 : count, 0);
    if (sent_count > 0) return sent_count;
    // EIO: the device has no checksum offload. EINVAL or EMSGSIZE: this route's MTU is below the packet size.
    if (slot.segment_size == 0 || (errno != EIO && errno != EINVAL && errno != EMSGSIZE)) return 0;
    if (errno == EIO) socket.disable_gso();
  }
  return send_unsegmented(socket, messages_[index].msg_hdr, slot.segment_size) ? 1 : 0;
}

int SendBatch::send_bursts(UdpSocket& socket) {
  if (PacketRing* ring = socket.get_packet_ring()) ring->flush_messages();
  int refused_count = 0;
  for (int index = 0; index < message_count_;) {
    Slot& slot = slots_[index];
    if (const int sent_count = send_messages(socket, index); sent_count > 0) {
      index += sent_count;
    } else if (slot.has_source && (errno == ENETUNREACH || errno == EINVAL)) {
      // The machine no longer has the source address. IPv4 reports that with ENETUNREACH, and IPv6 with EINVAL.
      socket.get_local_address_table()->remove_peer(to_endpoint(slot.destination));
      slot.write_control(messages_[index].msg_hdr, socket);
    } else {
      ++refused_count;
      ++index;
    }
  }
  if (ZeroCopyArena* arena = socket.get_zero_copy_arena(); arena && message_count_ > 0) arena->reclaim_memory();
  referenced_copy_size_ = 0;
  message_count_ = 0;
  references_parts_ = false;
  buffers_.clear();
  copied_messages_.clear();
  last_lone_message_ = {};
  last_request_size_ = 0;
  return refused_count;
}

bool send_segmented_message(UdpSocket& socket, const Endpoint& destination, ByteView datagrams,
                            std::size_t segment_size) {
  thread_local SendBatch batch;
  batch.add_datagrams(socket, destination, datagrams, segment_size);
  return batch.send_bursts(socket) == 0;
}

}  // namespace braidcast

#include "runtime/send_batch.h"

#include <netinet/udp.h>

#include <bit>
#include <stdexcept>

namespace braidcast {
namespace {

constexpr int kMaxBurstDatagramCount = kMaxBurstPacketCount + 1;

template <typename Value>
void append_control_value(msghdr& header, int level, int type, const Value& value) {
  auto* control = reinterpret_cast<cmsghdr*>(static_cast<std::uint8_t*>(header.msg_control) + header.msg_controllen);
  control->cmsg_len = CMSG_LEN(sizeof value);
  control->cmsg_level = level;
  control->cmsg_type = type;
  std::memcpy(CMSG_DATA(control), &value, sizeof value);
  header.msg_controllen += CMSG_SPACE(sizeof value);
}

bool append_source_address(msghdr& header, const UdpSocket& socket, const Endpoint& destination) {
  const LocalAddressTable* table = socket.get_local_address_table();
  const LocalAddressTable::Address* address = table ? table->find_local_address(destination) : nullptr;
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
bool send_unsegmented(const UdpSocket& socket, const msghdr& burst) {
  std::array<iovec, kMaxBurstDatagramCount> buffers;
  std::array<mmsghdr, kMaxBurstDatagramCount> messages;
  int count = 0;
  for (const iovec& run : std::span(burst.msg_iov, burst.msg_iovlen)) {
    for (std::size_t offset = 0; offset < run.iov_len; offset += kPacketSize, ++count) {
      buffers[count] = {static_cast<std::uint8_t*>(run.iov_base) + offset, std::min(kPacketSize, run.iov_len - offset)};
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
  copied_messages_.reserve(kMessageCapacity * kPacketSize);
}

void SendBatch::add_burst(const UdpSocket& socket, const Burst& burst) {
  int packet_count = 0;
  for (const PacketSelection& selection : burst.selections) packet_count += std::popcount(selection.packets);
  if (packet_count > kMaxBurstPacketCount || burst.message.size() > kPacketSize) {
    throw std::length_error("a burst exceeds kMaxBurstPacketCount, or its message exceeds kPacketSize");
  }
  const int datagram_count = packet_count + (burst.message.empty() ? 0 : 1);
  if (datagram_count == 0) return;
  references_parts_ |= packet_count > 0;

  const std::size_t first_buffer_index = buffers_.size();
  for (const PacketSelection& selection : burst.selections) {
    for (PacketMask packets = selection.packets; packets != 0;) {
      const int first_index = std::countr_zero(packets);
      const int run_length = std::countr_one(packets >> first_index);
      const ByteView run = selection.part->get_packets(first_index, run_length);
      buffers_.push_back({const_cast<std::uint8_t*>(run.data()), run.size()});
      packets &= ~make_prefix_mask(first_index + run_length);
    }
  }
  if (!burst.message.empty()) {
    const auto copy = copied_messages_.insert(copied_messages_.end(), burst.message.begin(), burst.message.end());
    buffers_.push_back({&*copy, burst.message.size()});
  }

  Slot& slot = slots_[message_count_];
  slot.destination = to_socket_address(burst.destination, socket.get_family());
  slot.is_segmented = datagram_count > 1;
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
  if (is_segmented) append_control_value(header, SOL_UDP, UDP_SEGMENT, std::uint16_t{kPacketSize});
}

int SendBatch::send_bursts(UdpSocket& socket) {
  int refused_count = 0;
  for (int index = 0; index < message_count_;) {
    bool needs_unsegmented_send = !socket.uses_gso() && slots_[index].is_segmented;
    if (!needs_unsegmented_send) {
      const int count = socket.uses_gso() ? message_count_ - index : 1;
      if (const int sent_count = sendmmsg(socket.get_descriptor(), &messages_[index], count, 0); sent_count > 0) {
        index += sent_count;
        continue;
      }
      // EIO: the device has no checksum offload. EINVAL or EMSGSIZE: this route's MTU is below the packet size.
      needs_unsegmented_send = slots_[index].is_segmented && (errno == EIO || errno == EINVAL || errno == EMSGSIZE);
      if (needs_unsegmented_send && errno == EIO) socket.disable_gso();
    }
    if (!needs_unsegmented_send || !send_unsegmented(socket, messages_[index].msg_hdr)) {
      // The kernel rejects a source address that the machine no longer has: IPv4 with ENETUNREACH, IPv6 with EINVAL.
      if (Slot& slot = slots_[index]; slot.has_source && (errno == ENETUNREACH || errno == EINVAL)) {
        socket.get_local_address_table()->remove_peer(to_endpoint(slot.destination));
        slot.write_control(messages_[index].msg_hdr, socket);
        continue;
      }
      ++refused_count;
    }
    ++index;
  }
  message_count_ = 0;
  references_parts_ = false;
  buffers_.clear();
  copied_messages_.clear();
  return refused_count;
}

}  // namespace braidcast

#include "runtime/udp/receive_batch.h"

#include <netinet/udp.h>

#include <utility>

#include "common/write_prefetch.h"
#include "runtime/loop/clock.h"
#include "runtime/udp/control_value.h"

namespace braidcast {
namespace {

// Fits any UDP message. The excess over a power of two spreads short messages over the cache sets.
constexpr std::size_t kBufferSize = 65'536 + 320;

// Removes and returns the first message of a jumbo datagram. Returns nothing if `datagram` is a single message.
ByteView take_jumbo_message(ByteView& datagram) {
  const bool has_prefix = datagram.size() > kJumboPrefixSize && datagram[0] == kJumboPrefixType;
  if (!has_prefix && !has_message_type(datagram, MessageType::kMedia)) return {};
  const std::size_t offset = has_prefix ? kJumboPrefixSize : 0;
  const std::size_t size = has_prefix ? datagram[1] | datagram[2] << 8 : kPacketSize;
  if (size == 0 || offset + size >= datagram.size()) return {};
  return std::exchange(datagram, datagram.subspan(offset + size)).subspan(offset, size);
}

}  // namespace

ReceiveBatch::ReceiveBatch()
    // Uninitialized, so that only the pages that receive data become resident.
    : payloads_(std::make_unique_for_overwrite<std::uint8_t[]>(kMessageCapacity * kBufferSize)),
      slots_(kMessageCapacity),
      messages_(kMessageCapacity) {}

std::span<const Datagram> ReceiveBatch::receive_datagrams(const UdpSocket& socket, int max_count) {
  max_count_ = std::min(max_count, kMessageCapacity);
  // Completions make the socket ready too.
  if (ZeroCopyArena* arena = socket.get_zero_copy_arena()) arena->read_completions();
  // The kernel overwrote the lengths of the messages that it filled.
  for (int index = 0; index < message_count_; ++index) {
    Slot& slot = slots_[index];
    slot.buffer = {&payloads_[index * kBufferSize], kBufferSize};
    messages_[index].msg_hdr = {.msg_name = &slot.source,
                                .msg_namelen = sizeof slot.source,
                                .msg_iov = &slot.buffer,
                                .msg_iovlen = 1,
                                .msg_control = slot.control.data(),
                                .msg_controllen = slot.control.size()};
  }
  message_count_ = std::max(0, recvmmsg(socket.get_descriptor(), messages_.data(), max_count_, 0, nullptr));
  datagrams_.clear();
  unix_time_offset_.reset();
  for (int index = 0; index < message_count_; ++index) {
    split_message(messages_[index], slots_[index], socket);
  }
  return datagrams_;
}

void ReceiveBatch::prefetch_slots(int message_count) const {
  for (int index = 0; index < std::min(message_count, kMessageCapacity); ++index) {
    prefetch_for_writing(&payloads_[index * kBufferSize], 1);
    prefetch_for_writing(&slots_[index], sizeof(Slot));
    prefetch_for_writing(&messages_[index], sizeof(mmsghdr));
  }
}

void ReceiveBatch::split_message(mmsghdr& message, const Slot& slot, const UdpSocket& socket) {
  LocalAddressTable* local_addresses = socket.get_local_address_table();
  const Endpoint source = to_endpoint(slot.source);
  const ByteView payload(static_cast<const std::uint8_t*>(slot.buffer.iov_base), message.msg_len);
  std::size_t datagram_size = payload.size();
  TimePoint arrival_time = kNever;
  for (cmsghdr* control = CMSG_FIRSTHDR(&message.msg_hdr); control; control = CMSG_NXTHDR(&message.msg_hdr, control)) {
    if (control->cmsg_level == SOL_UDP && control->cmsg_type == UDP_GRO) {
      datagram_size = read_control_value<int>(control);
    } else if (control->cmsg_level == SOL_SOCKET && control->cmsg_type == SCM_TIMESTAMP) {
      const auto unix_time = read_control_value<timeval>(control);
      if (!unix_time_offset_) unix_time_offset_ = read_unix_time_offset();
      arrival_time = TimePoint{unix_time.tv_sec * 1s + Duration{unix_time.tv_usec} - *unix_time_offset_};
    } else if (control->cmsg_level == IPPROTO_IP && control->cmsg_type == IP_PKTINFO) {
      const in_addr address = read_control_value<in_pktinfo>(control).ipi_spec_dst;
      local_addresses->set_local_address(source, Endpoint::from_ipv4(ntohl(address.s_addr), 0).address);
    } else if (control->cmsg_level == IPPROTO_IPV6 && control->cmsg_type == IPV6_PKTINFO) {
      // The address is the first member of in6_pktinfo.
      local_addresses->set_local_address(source, read_control_value<LocalAddressTable::Address>(control));
    }
  }
  for (std::size_t offset = 0; offset < payload.size(); offset += datagram_size) {
    ByteView rest = payload.subspan(offset, std::min(datagram_size, payload.size() - offset));
    while (socket.accepts_jumbo_datagrams()) {
      const ByteView first_message = take_jumbo_message(rest);
      if (first_message.empty()) break;
      datagrams_.push_back({source, first_message, nullptr, arrival_time});
    }
    datagrams_.push_back({source, rest, nullptr, arrival_time});
  }
}

}  // namespace braidcast

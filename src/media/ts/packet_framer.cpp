#include "media/ts/packet_framer.h"

#include <algorithm>

namespace braidcast {
namespace {

constexpr std::size_t kSyncSpan = (kSyncByteCount - 1) * kTsPacketSize + 1;

}  // namespace

bool has_sync_bytes(ByteView data, std::size_t stride) {
  for (std::size_t offset = 0; offset < std::min(data.size(), kSyncByteCount * stride); offset += stride) {
    if (data[offset] != kTsSyncByte) return false;
  }
  return true;
}

std::size_t find_sync_candidate(ByteView data, std::size_t offset) {
  while (offset < data.size() && !has_sync_bytes(data.subspan(offset))) ++offset;
  return offset;
}

PacketFramer::Result PacketFramer::append_data(ByteView data) {
  append_bytes(buffer_, data);
  return extract_packets(false);
}

PacketFramer::Result PacketFramer::finish_stream() {
  Result result = extract_packets(true);
  result.discarded_size += buffer_.size();
  *this = {};
  return result;
}

PacketFramer::Result PacketFramer::extract_packets(bool is_final) {
  Result result;
  ByteView rest = buffer_;
  while (rest.size() >= kTsPacketSize) {
    const bool starts_packet = is_aligned_ && rest[0] == kTsSyncByte;
    std::size_t next_offset = kTsPacketSize;
    // A packet that ends the available data is accepted unconfirmed, so that live input is not delayed.
    if (!starts_packet || (rest.size() > kTsPacketSize && rest[kTsPacketSize] != kTsSyncByte)) {
      next_offset = find_sync_candidate(rest, starts_packet ? 1 : 0);
      const std::size_t remaining_size = rest.size() - next_offset;
      is_aligned_ = remaining_size >= (is_final ? kTsPacketSize : kSyncSpan);
      if (!is_aligned_ && !is_final && next_offset < kTsPacketSize) {
        is_aligned_ = starts_packet;
        break;
      }
    }
    const std::size_t packet_size = starts_packet && next_offset >= kTsPacketSize ? kTsPacketSize : 0;
    append_bytes(result.packets, rest.first(packet_size));
    result.discarded_size += next_offset - packet_size;
    rest = rest.subspan(next_offset);
  }
  buffer_.erase(buffer_.begin(), buffer_.end() - std::ssize(rest));
  return result;
}

}  // namespace braidcast

#pragma once

#include "media/ts/packet.h"

namespace braidcast {

// Sync bytes at this many consecutive packet starts establish alignment, as in ETSI TR 101 290, Section 5.2.1.
inline constexpr std::size_t kSyncByteCount = 5;

// Whether `data` has a sync byte at every multiple of `stride` that it covers, up to kSyncByteCount of them.
[[nodiscard]] bool has_sync_bytes(ByteView data, std::size_t stride = kTsPacketSize);

// Returns the first offset from `offset` on that is consistent with a packet start, or is not within `data`.
[[nodiscard]] std::size_t find_sync_candidate(ByteView data, std::size_t offset);

// Finds packet boundaries in a byte stream that may start, end or break off within a packet.
class PacketFramer {
 public:
  struct Result {
    Bytes packets;
    std::size_t discarded_size = 0;  // Bytes that belong to no whole packet.
  };

  Result append_data(ByteView data);
  // Returns what remains at the end of a stream, and prepares for a new one.
  Result finish_stream();

  // The bytes that wait for the rest of their packet, or for more sync bytes.
  [[nodiscard]] ByteView get_fragment() const { return buffer_; }
  // Where a packet starts in the next data, if that continues the previous data.
  [[nodiscard]] std::size_t get_packet_offset() const {
    return (kTsPacketSize - buffer_.size() % kTsPacketSize) % kTsPacketSize;
  }
  [[nodiscard]] bool keeps_alignment(ByteView data) const {
    return get_packet_offset() >= data.size() || has_sync_bytes(data.subspan(get_packet_offset()));
  }

 private:
  Result extract_packets(bool is_final);

  Bytes buffer_;
  bool is_aligned_ = false;  // Whether a packet starts at buffer_[0].
};

}  // namespace braidcast

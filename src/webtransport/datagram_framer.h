#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/node.h"

namespace braidcast {

// Turns bursts into DATAGRAM frames. The cipher needs a contiguous plaintext, and a part has no space for a frame's
// prefix. Each media packet is therefore copied behind its prefix once, and all sessions are encrypted from that copy.
class DatagramFramer {
 public:
  static constexpr std::size_t kPrefixSize = 2;       // The frame's type, and the quarter stream ID of RFC 9297.
  static constexpr std::size_t kMaxEntryCount = 512;  // 39 MB, or 1.5 s of 50 streams.

  // Requires `quarter_stream_id` < 64. The frames are valid until the next call.
  std::span<const ByteView> list_frames(TimePoint now, const Burst& burst, std::uint8_t quarter_stream_id);

 private:
  using Frame = ByteArray<kPrefixSize + kPacketSize>;
  using Key = std::pair<const Part*, std::uint8_t>;
  struct Entry {
    PartPointer part;  // Keeps another part from taking the address.
    TimePoint use_time;
    std::uint64_t use_sequence = 0;  // `use_count_` at that time.
    PacketMask copied_packets = 0;
    std::unique_ptr<Frame[]> frames;
  };

  Entry& find_or_add_entry(TimePoint now, const Part& part, std::uint8_t quarter_stream_id);
  // Takes the memory of the least recently used entry, if that is idle or there are kMaxEntryCount.
  std::unique_ptr<Frame[]> allocate_frames(TimePoint now);

  // Uses far outnumber replacements, so a replacement searches it, and a use updates no order.
  absl::flat_hash_map<Key, Entry> entries_;
  std::uint64_t use_count_ = 0;
  Bytes message_frame_;
  std::vector<ByteView> frames_;
};

}  // namespace braidcast

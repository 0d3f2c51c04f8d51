#pragma once

#include <deque>

#include "media/ts/packet.h"

namespace braidcast {

// Remembers where a feed's recent PES packets started, so that another copy of the feed can be aligned with it.
class SpliceIndex {
 public:
  void append_packets(ByteView packets);

  // The bytes appended so far.
  [[nodiscard]] std::int64_t get_size() const { return size_; }
  // Returns what to add to an offset in this feed to get that of the same byte in `other`, if it is a copy.
  [[nodiscard]] std::optional<std::int64_t> find_displacement(const SpliceIndex& other) const;

 private:
  struct Marker {
    // Of a packet with a timestamp, the previous such packet and their distance: two encoders may have the same audio.
    std::size_t digest;
    std::int64_t offset;
  };

  std::deque<Marker> markers_;
  std::size_t last_packet_digest_ = 0;
  std::int64_t size_ = 0;
};

}  // namespace braidcast

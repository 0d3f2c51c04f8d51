#pragma once

#include <deque>
#include <map>

#include "common/time.h"
#include "media/ts/packet.h"

namespace braidcast {

// Remembers where a feed's recent PES packets started, so that another copy of the feed can be aligned with it.
class SpliceIndex {
 public:
  void append_packets(TimePoint arrival_time, ByteView packets);

  // The bytes appended so far.
  [[nodiscard]] std::int64_t get_size() const { return size_; }
  // Whether enough has been appended for find_displacement to recognize a copy.
  [[nodiscard]] bool can_align() const { return markers_.size() >= kMinMarkerCount; }
  // Whether both feeds began with the same PES packet.
  [[nodiscard]] bool has_same_start(const SpliceIndex& other) const { return first_digest_ == other.first_digest_; }
  // Returns what to add to an offset in this feed to get that of the same byte in `other`, if it is a copy that
  // arrives at most `max_lag` earlier or later.
  [[nodiscard]] std::optional<std::int64_t> find_displacement(const SpliceIndex& other, Duration max_lag) const;
  // Whether `other`, which begins at `offset` in this feed, begins a clip again: with the PES packet at which the
  // timestamps were reset, or within `tolerance` of it if this feed is known to loop.
  [[nodiscard]] bool is_clip_restart(const SpliceIndex& other, std::int64_t offset, Duration tolerance) const;

 private:
  static constexpr std::size_t kMinMarkerCount = 2;

  struct Marker {
    // Of a packet with a timestamp, the previous such packet and their distance: two encoders may have the same audio.
    std::size_t digest;
    std::int64_t offset;
    TimePoint arrival_time;
    std::optional<std::size_t> reset_digest;  // Of the packet alone, if the timestamps begin again with it.
  };

  std::deque<Marker> markers_;
  std::map<std::uint16_t, std::uint64_t> last_timestamps_;  // By PID.
  std::size_t first_digest_ = 0;
  std::size_t loop_digest_ = 0;  // Of the second marker, which is the first that covers two packets.
  bool has_looped_ = false;      // That marker has recurred.
  std::size_t last_packet_digest_ = 0;
  std::int64_t size_ = 0;
};

}  // namespace braidcast

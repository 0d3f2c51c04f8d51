// Plain UDP has no sequence numbers, and an intact stream can repeat a datagram, as in filler data or a still picture.
// A repeated datagram is therefore a duplicate only if the stream cannot continue with it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <vector>

#include "media/ts/packet.h"
#include "media/ts/packet_run.h"

namespace braidcast {

// Removes the datagrams that the network has duplicated. They need not consist of whole packets. Performs no I/O and
// reads no clock.
class DuplicateFilter {
 public:
  // How late a duplicate may be.
  static constexpr Duration kDigestLifetime = 600ms;
  // One duplicate in 16 continues the counters by chance. It waits this long for the next datagram, which shows that.
  static constexpr Duration kMaxHoldDuration = 50ms;

  void add_datagram(PacketRun datagram);
  // Returns the next datagram, unless it is held at `now`.
  std::optional<PacketRun> take_datagram(TimePoint now);
  // When the next datagram arrived, or kNever.
  [[nodiscard]] TimePoint get_next_arrival_time() const { return queue_.empty() ? kNever : queue_.front().ingest_time; }
  [[nodiscard]] TimePoint get_last_duplicate_time() const { return duplicate_time_; }

 private:
  enum class Match : std::uint8_t { kUnknown, kContinues, kConflicts };

  // What the next datagram has to continue.
  class StreamState {
   public:
    Match read_datagram(ByteView datagram);

   private:
    struct PidState {
      std::optional<std::uint8_t> counter;
      bool has_advanced = false;  // Some muxers never advance a counter.
      std::optional<std::uint64_t> pcr;
    };

    Match read_packet(ByteView bytes);

    absl::flat_hash_map<std::uint16_t, PidState> pids_;
    std::size_t packet_offset_ = 0;  // Of the first packet that starts in the next datagram.
  };

  struct Arrival {
    TimePoint time;
    std::size_t digest;
    std::int64_t original_index;  // Of the previous arrival with `digest`, if there is one.
  };

  // Returns whether `digest` is the next of a complete second copy of the stream.
  [[nodiscard]] bool continues_copy(TimePoint now, std::size_t digest) const;
  // `index` is that of the original.
  void record_duplicate(TimePoint now, std::int64_t index);
  void discard_held_datagrams(TimePoint now);
  void remove_old_arrivals(TimePoint now);

  std::deque<PacketRun> queue_;
  std::size_t held_count_ = 0;  // At the end of `queue_`.
  StreamState state_;
  StreamState state_before_hold_;
  std::deque<Arrival> arrivals_;                            // Without the duplicates.
  std::int64_t first_index_ = 0;                            // Of `arrivals_`.
  absl::flat_hash_map<std::size_t, std::int64_t> indexes_;  // The latest for each digest.
  TimePoint duplicate_time_ = kDistantPast;
  std::int64_t duplicate_index_ = 0;
  int duplicate_run_length_ = 0;  // Of duplicates with consecutive indexes.
};

}  // namespace braidcast

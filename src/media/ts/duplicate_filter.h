#pragma once

#include <deque>
#include <unordered_map>

#include "media/ts/filler_gate.h"

namespace braidcast {

// Finds the plain UDP datagrams that the network has duplicated. Equal bytes alone do not prove that, because null
// packets, filler data and still pictures repeat too.
class DuplicateFilter {
 public:
  enum class Classification : std::uint8_t { kNew, kRepeated, kDuplicate };

  // The first whole packet of `datagram` is expected at `packet_offset`.
  Classification read_datagram(TimePoint now, ByteView datagram, std::size_t packet_offset);

 private:
  struct PidState {
    std::uint8_t counter = 0;
    int advance_count = 0;   // Of the latest packets that had consecutive counters.
    std::size_t digest = 0;  // Of its latest datagram.
  };

  // Whether `datagram` repeats the latest one of a PID whose counter otherwise advances.
  [[nodiscard]] bool repeats_counter(ByteView datagram, std::size_t digest) const;
  void record_counters(TimePoint now, ByteView packets, std::size_t digest);
  // Returns how many bytes after the start of `packets` an intact stream can have them again.
  std::int64_t compute_min_period(ByteView packets);

  MediaDetector media_detector_;
  // By the digest of each recent datagram: the stream offset below which the same bytes are a duplicate.
  std::unordered_map<std::size_t, std::int64_t> end_offsets_;
  std::deque<std::pair<TimePoint, std::size_t>> expiry_times_;
  std::int64_t offset_ = 0;
  std::unordered_map<std::uint16_t, PidState> pids_;
  std::size_t last_digest_ = 0;
  // Of the datagram with which a muxer has last begun to count its PATs.
  std::size_t start_digest_ = 0;
  TimePoint start_time_ = kNever;
};

}  // namespace braidcast

#pragma once

#include "serve/denials.h"
#include "serve/segment_window.h"

namespace braidcast {

// What the owning role offers. Immutable once passed to a server, so that threads can share it.
struct ServerContent {
  SegmentWindow window;
  std::shared_ptr<const std::vector<MemberRecord>> members;
  SegmentNumber clock_epoch = 0;
  Duration clock_offset{};   // Stream time minus the node's time.
  bool is_accepting = true;  // False while catching up or stale: new connections get no committed rate.
  bool is_draining = false;
  double uplink_fraction = 1;    // Of the upload cap: what the link has been measured to carry.
  bool may_drop_packets = true;  // False while all probes over the link arrive.
  CorruptionFlags corruption_flags;
  Denials denials;
  bool has_open_stream = false;  // As in a Welcome.

  [[nodiscard]] ClockReading read_clock(TimePoint now) const {
    return {clock_epoch, StreamTime{clock_epoch != 0 ? now.time_since_epoch() + clock_offset : Duration{}}};
  }
};

}  // namespace braidcast

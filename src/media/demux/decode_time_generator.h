#pragma once

#include <deque>

#include "media/demux/elementary_buffer.h"

namespace braidcast {

// Gives decoding times to reordered pictures that have only presentation times, as some muxers write them although
// ITU-T H.222.0, Section 2.7.5, requires both. They are the presentation times in ascending order, delayed by the depth
// of the reordering. Decoding times that never decrease stay as they are.
class DecodeTimeGenerator {
 public:
  // Pass each frame in order. `frame_duration` is an estimate.
  FrameTimes complete_times(FrameTimes times, Ticks frame_duration);
  // Call at a break. It keeps the depth.
  void discard_times();
  [[nodiscard]] bool is_generating() const { return depth_ > 0; }

 private:
  std::deque<Ticks> recent_times_;  // Presentation times, in decoding order.
  std::vector<Ticks> unused_times_;
  Ticks decode_time_ = 0;  // The latest, if there are `recent_times_`.
  std::ptrdiff_t depth_ = 0;
};

}  // namespace braidcast

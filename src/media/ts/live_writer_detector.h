#pragma once

#include <deque>

#include "media/ts/backlog_probe.h"

namespace braidcast {

// Tells whether the writer of a pipe that is read without delay keeps to real time, whatever its lead. It may write in
// bursts, so the detector compares the most delayed reading of each interval.
class LiveWriterDetector {
 public:
  void add_reading(MediaClockReading reading);
  // For a live writer: the time of position 0, counted back from its most delayed recent reading.
  [[nodiscard]] std::optional<TimePoint> get_live_origin() const { return live_origin_; }

 private:
  struct Interval {
    TimePoint start_time{};
    TimePoint max_origin{};
  };

  std::deque<Interval> intervals_;
  std::optional<TimePoint> live_origin_;
};

}  // namespace braidcast

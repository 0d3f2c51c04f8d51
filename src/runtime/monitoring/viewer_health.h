#pragma once

#include <string>

#include "common/time.h"

namespace braidcast {

// Decides what a viewer's /health says.
class ViewerHealth {
 public:
  void record_play(TimePoint now) { play_time_ = now; }
  void record_skip(TimePoint now, int segment_count = 1) {
    previous_skip_time_ = segment_count > 1 ? now : skip_time_;
    skip_time_ = now;
  }

  // Empty if the viewer is healthy. `cause` says why it is not playing.
  [[nodiscard]] std::string describe_problem(TimePoint now, const std::string& cause) const {
    if (now - play_time_ > kMaxPlayAge) return "not playing: " + cause;
    return now - previous_skip_time_ < kSkipWindow ? "skipping segments" : "";
  }

 private:
  // Several segment durations, so that one long segment is no problem.
  static constexpr Duration kMaxPlayAge = 5s;
  // Two skips within it are a tenth of the segments.
  static constexpr Duration kSkipWindow = 20s;

  TimePoint play_time_ = kDistantPast;
  TimePoint skip_time_ = kDistantPast;
  TimePoint previous_skip_time_ = kDistantPast;
};

}  // namespace braidcast

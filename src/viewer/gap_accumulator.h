#pragma once

#include <optional>
#include <utility>

#include "protocol/events.h"

namespace braidcast {

inline GapEvent make_exact_gap(Duration duration) { return {.min_duration = duration, .max_duration = duration}; }

inline GapEvent add_gaps(const std::optional<GapEvent>& earlier, const GapEvent& later) {
  if (!earlier) return later;
  GapEvent sum{later.segment, earlier->min_duration + later.min_duration};
  if (earlier->max_duration && later.max_duration) sum.max_duration = *earlier->max_duration + *later.max_duration;
  return sum;
}

// Widens a viewer's gaps by the segments that a later stage drops, so that the bounds hold for that stage's output.
class GapAccumulator {
 public:
  void add_gap(const GapEvent& gap) { gap_ = add_gaps(gap_, gap); }
  void add_dropped_media(Duration duration) { add_gap(make_exact_gap(duration)); }
  [[nodiscard]] const std::optional<GapEvent>& get_gap() const { return gap_; }

  // Records that `segment` is played, and returns the gap before it.
  std::optional<GapEvent> take_gap(SegmentNumber segment) {
    std::optional<GapEvent> gap = std::exchange(gap_, std::nullopt);
    if (gap) gap->segment = segment;
    return gap;
  }

 private:
  std::optional<GapEvent> gap_;
};

// The bounds of a GapEvent in milliseconds, rounded outward so that they stay true.
struct RoundedGap {
  std::int64_t min_duration_ms = 0;
  std::optional<std::int64_t> max_duration_ms;
};

inline RoundedGap round_gap(const GapEvent& gap) {
  RoundedGap rounded{gap.min_duration / 1ms};
  if (gap.max_duration)
    rounded.max_duration_ms = std::chrono::ceil<std::chrono::milliseconds>(*gap.max_duration).count();
  return rounded;
}

}  // namespace braidcast

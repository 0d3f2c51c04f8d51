#include "media/ts/timeline.h"

#include <utility>

namespace braidcast {
namespace {

constexpr Ticks kMaxStep = 10s;  // Screen captures and slide shows leave seconds between frames.
constexpr Ticks kMaxSuspectedStep = 1s;
constexpr std::chrono::milliseconds kMaxReordering = 500ms;  // Some muxers omit the DTS of reordered frames.
constexpr std::chrono::milliseconds kMaxSuspectedReordering = 200ms;

}  // namespace

bool Timeline::add_timestamp(std::uint64_t timestamp) {
  const bool is_suspected = std::exchange(is_suspected_, false);
  const Ticks step = subtract_timestamps(timestamp, last_timestamp_.value_or(timestamp));
  if (step < 0s && -step <= (is_suspected ? kMaxSuspectedReordering : kMaxReordering)) return false;

  const bool is_discontinuity = step < 0s || step > (is_suspected ? kMaxSuspectedStep + step_ : kMaxStep);
  if (!is_discontinuity) step_ = step;
  position_ += step_;
  last_timestamp_ = timestamp;
  return is_discontinuity;
}

void Timeline::change_clock(Ticks elapsed_time) {
  last_timestamp_.reset();
  position_ += elapsed_time;
}

}  // namespace braidcast

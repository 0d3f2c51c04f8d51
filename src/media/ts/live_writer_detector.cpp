#include "media/ts/live_writer_detector.h"

#include <algorithm>

namespace braidcast {
namespace {

constexpr Duration kMinIntervalDuration = 1s;
constexpr std::size_t kIntervalCount = 3;
// Far above the error of any clock. A writer that is faster by more than this reads from a file.
constexpr int kMaxRateErrorPercent = 15;

}  // namespace

void LiveWriterDetector::add_reading(MediaClockReading reading) {
  const TimePoint origin = reading.time - reading.position;
  if (!intervals_.empty() && reading.time - intervals_.back().start_time < kMinIntervalDuration) {
    intervals_.back().max_origin = std::max(intervals_.back().max_origin, origin);
    return;
  }
  if (intervals_.size() == kIntervalCount) {
    const auto [earliest, latest] = std::ranges::minmax(intervals_, {}, &Interval::max_origin);
    const Duration max_spread =
        (intervals_.back().start_time - intervals_.front().start_time) * kMaxRateErrorPercent / 100;
    live_origin_.reset();
    if (latest.max_origin - earliest.max_origin <= max_spread) live_origin_ = latest.max_origin;
    intervals_.pop_front();
  }
  intervals_.push_back({reading.time, origin});
}

}  // namespace braidcast

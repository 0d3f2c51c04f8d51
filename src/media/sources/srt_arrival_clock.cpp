#include "media/sources/srt_arrival_clock.h"

#include <algorithm>
#include <utility>

namespace braidcast {
namespace {

// No connection survives such a pause, so a higher age stems from a wrap of its 32-bit timestamps.
constexpr Duration kMaxAge = 1h;
constexpr int kInverseMaxDrift = 1000;

}  // namespace

Duration SrtArrivalClock::compute_age(TimePoint now, const Times& times) {
  if (times.message_time == 0s) return now - min_due_time_.value_or(now);
  const Duration delay = times.now - times.message_time;
  const Duration max_drift =
      now.time_since_epoch() / kInverseMaxDrift - std::exchange(read_time_, now).time_since_epoch() / kInverseMaxDrift;
  if (!has_timed_delivery_) {
    has_timed_delivery_ = times.message_time > times.connection_time;
    if (!*has_timed_delivery_) offset_ = delay;
  }
  if (!*has_timed_delivery_) offset_ = std::min(offset_ + max_drift, delay);
  if (abs(delay - offset_) > kMaxAge) offset_ = delay;
  const Duration age = std::max<Duration>(delay - offset_, 0s);
  min_due_time_ = now - age;
  return age;
}

}  // namespace braidcast

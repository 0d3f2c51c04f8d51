#include "media/demux/decode_time_generator.h"

#include <algorithm>
#include <limits>

namespace braidcast {
namespace {

constexpr std::size_t kMaxReorderedFrameCount = 16;
constexpr Ticks kMinFrameDuration = kTicksPerSecond / 1000;

bool is_earlier(Ticks first, Ticks second) { return subtract_timestamps(first, second) < 0; }

// Returns whether ascending `times` have no room for a picture at `time`. A reordered picture fills a hole, which is at
// least twice the shortest interval.
bool overlaps_pictures(const std::deque<Ticks>& times, Ticks time) {
  Ticks min_interval = std::numeric_limits<Ticks>::max();
  Ticks hole = 0;
  for (std::size_t index = 1; index < times.size(); ++index) {
    const Ticks interval = subtract_timestamps(times[index], times[index - 1]);
    min_interval = std::min(min_interval, interval);
    if (is_earlier(times[index - 1], time) && is_earlier(time, times[index])) hole = interval;
  }
  return 2 * hole / 3 < min_interval;
}

}  // namespace

FrameTimes DecodeTimeGenerator::complete_times(FrameTimes times, Ticks frame_duration) {
  const Ticks time = times.presentation_time;
  if (times.decode_time != time) {
    *this = {};
    return times;
  }
  const auto later_count = std::ranges::count_if(recent_times_, [&](Ticks other) { return is_earlier(time, other); });
  // No picture is shown before all recent ones, since the first is a keyframe. This is a jump, or a leading picture.
  const bool is_jump = later_count == std::ssize(recent_times_) && later_count > 0 &&
                       subtract_timestamps(recent_times_.back(), time) > kTicksPerSecond / 2;
  // Pictures that have long been in order, and are now overlapped, show a short step of the timestamps.
  const bool is_step = depth_ == 0 && later_count > 0 && recent_times_.size() == kMaxReorderedFrameCount &&
                       !has_estimates_ && overlaps_pictures(recent_times_, time);
  if (is_jump || is_step) {
    discard_times();
  } else {
    depth_ = std::max(depth_, later_count);
  }
  unused_times_.insert(std::ranges::upper_bound(unused_times_, time, is_earlier), time);
  const std::ptrdiff_t missing_count = depth_ + 1 - std::ssize(unused_times_);
  times.decode_time = unused_times_.front() - missing_count * frame_duration;
  if (missing_count == 0) unused_times_.erase(unused_times_.begin());
  // The frames before a rise of the depth have got times that are too late.
  if (depth_ > 0 && !recent_times_.empty() && !is_earlier(decode_time_, times.decode_time))
    times.decode_time = decode_time_ + kMinFrameDuration;
  decode_time_ = times.decode_time;
  recent_times_.push_back(time);
  if (recent_times_.size() > kMaxReorderedFrameCount) recent_times_.pop_front();
  return times;
}

void DecodeTimeGenerator::discard_times() {
  recent_times_.clear();
  unused_times_.clear();
}

}  // namespace braidcast

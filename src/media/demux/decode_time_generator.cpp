#include "media/demux/decode_time_generator.h"

#include <algorithm>

namespace braidcast {
namespace {

constexpr std::size_t kMaxReorderedFrameCount = 16;
constexpr Ticks kMinFrameDuration = kTicksPerSecond / 1000;

bool is_earlier(Ticks first, Ticks second) { return subtract_timestamps(first, second) < 0; }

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
  if (is_jump) {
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

#pragma once

#include <deque>
#include <utility>

#include "common/time.h"

namespace braidcast {

// A seeder's share of one stream's viewers. Each viewer reports each segment to one seeder, so the shares add up.
class AudienceMeter {
 public:
  // Call it every second. `segment_count` is the total that viewers have reported.
  void add_sample(TimePoint now, std::uint64_t segment_count) {
    if (!samples_.empty() && segment_count < samples_.back().second) samples_.clear();
    if (samples_.size() == kMaxSampleCount) samples_.pop_front();
    samples_.emplace_back(now, segment_count);
  }

  [[nodiscard]] double count_viewers(Duration segment_duration) const {
    if (samples_.size() < 2) return 0;
    return static_cast<double>(samples_.back().second - samples_.front().second) * to_seconds(segment_duration) /
           to_seconds(samples_.back().first - samples_.front().first);
  }

 private:
  static constexpr std::size_t kMaxSampleCount = 7;

  std::deque<std::pair<TimePoint, std::uint64_t>> samples_;
};

}  // namespace braidcast

#pragma once

#include <deque>
#include <utility>

#include "protocol/records.h"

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

  // Takes the commits in ascending order. Keyframes make segments shorter than their target.
  void add_commit(const Commit& commit) {
    durations_.push_back(commit.duration);
    total_duration_ += commit.duration;
    for (; total_duration_ - durations_.front() >= kAveragedDuration || durations_.size() > kMaxDurationCount;
         durations_.pop_front()) {
      total_duration_ -= durations_.front();
    }
  }

  [[nodiscard]] double count_viewers() const {
    if (samples_.size() < 2 || durations_.empty()) return 0;
    const double segment_duration_s = to_seconds(total_duration_) / static_cast<double>(durations_.size());
    return static_cast<double>(samples_.back().second - samples_.front().second) * segment_duration_s /
           to_seconds(samples_.back().first - samples_.front().first);
  }

 private:
  static constexpr std::size_t kMaxSampleCount = 7;
  static constexpr Duration kAveragedDuration = 12s;  // Covers the samples and the live delay.
  static constexpr std::size_t kMaxDurationCount = 512;

  std::deque<std::pair<TimePoint, std::uint64_t>> samples_;
  std::deque<Duration> durations_;  // Of the newest segments.
  Duration total_duration_{};
};

}  // namespace braidcast

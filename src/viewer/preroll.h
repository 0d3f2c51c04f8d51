#pragma once

#include <algorithm>
#include <optional>

#include "protocol/records.h"

namespace braidcast {

// The segments before a viewer's first played one, from the keyframe before the present presentation time. A player
// that has its own clock decodes them, and shows motion without waiting for the next keyframe.
class Preroll {
 public:
  void start_preroll(TimePoint now) { end_time_ = now + kMaxDuration; }
  // Restores the segments' own deadlines. A segment may still continue the preroll that was released.
  void expire_preroll(TimePoint now) { end_time_ = std::min(end_time_, now); }
  void finish_preroll() { *this = {}; }
  [[nodiscard]] bool is_active(TimePoint now) const { return now < end_time_; }
  // Until when a segment with that `deadline` is worth fetching.
  [[nodiscard]] TimePoint extend_deadline(TimePoint deadline) const { return std::max(deadline, end_time_); }

  void record_released(const Commit& commit) { last_commit_ = commit; }
  [[nodiscard]] bool is_continued_by(const Commit& commit) const {
    return last_commit_ && commit.continues_segment(*last_commit_);
  }
  [[nodiscard]] bool has_gap_before(const Commit& commit) const { return last_commit_ && !is_continued_by(commit); }

 private:
  static constexpr Duration kMaxDuration = 3s;  // What the default live delay leaves any segment after its commit.

  TimePoint end_time_ = kDistantPast;
  std::optional<Commit> last_commit_;
};

}  // namespace braidcast

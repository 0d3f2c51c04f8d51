#pragma once

#include <algorithm>
#include <optional>

#include "fetch/viewer_fetcher.h"

namespace braidcast {

// Finds the end of a stream during which a viewer had no sender, as at a full pool.
class MissedEndDetector {
 public:
  // `timeline` identifies a stream that has not ended, while the viewer has neither started nor a sender.
  void record_open_stream(TimePoint now, SegmentNumber timeline) {
    first_record_time_ = std::min(first_record_time_, now);
    if (timeline_ == 0 && now - first_record_time_ > kSurveyDuration) timeline_ = timeline;
  }

  void add_commit(const Commit& commit) {
    if (commit.descriptor.segment <= newest_segment_) return;
    newest_segment_ = commit.descriptor.segment;
    if (commit.descriptor.timeline == timeline_) {
      last_segment_ = commit.flags.is_end_of_stream ? std::optional(newest_segment_) : std::nullopt;
    } else if (!last_segment_ && timeline_ != 0 && commit.history.ended_timeline >= timeline_) {
      last_segment_ = commit.descriptor.timeline - 1;
    }
  }

  // The last segment of the first such stream, or a later number before the next stream, once it has ended.
  [[nodiscard]] std::optional<SegmentNumber> get_last_segment() const { return last_segment_; }

 private:
  // The first Welcome may be that of a seeder that has missed the end of the stream.
  static constexpr Duration kSurveyDuration = 1s;

  TimePoint first_record_time_ = kNever;
  SegmentNumber timeline_ = 0;
  SegmentNumber newest_segment_ = 0;
  std::optional<SegmentNumber> last_segment_;
};

}  // namespace braidcast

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
    if (now - first_record_time_ <= kSurveyDuration) return;
    if (timeline_ == 0) timeline_ = timeline;
    record_wait();
  }

  // The pool has refused the viewer, or has offered it too little.
  void record_wait() { has_waited_ = true; }

  void add_welcome(const Welcome& welcome) {
    if (welcome.retry_delay > 0ms) record_wait();
    const std::optional<Commit>& commit = welcome.newest_commit;
    if (welcome_commit_ || !commit || commit->flags.is_end_of_stream || !is_plausible_reading(welcome.clock) ||
        welcome.clock.epoch != commit->descriptor.epoch)
      return;
    welcome_commit_ = commit;
    welcome_time_ = welcome.clock.time;
  }

  void add_commit(const Commit& commit) {
    if (commit.descriptor.segment <= newest_segment_) return;
    newest_segment_ = commit.descriptor.segment;
    if (timeline_ == 0 && welcome_commit_ && welcome_time_ < find_end_time(*welcome_commit_, commit))
      timeline_ = welcome_commit_->descriptor.timeline;
    if (commit.descriptor.timeline == timeline_) {
      last_segment_ = commit.flags.is_end_of_stream ? std::optional(newest_segment_) : std::nullopt;
    } else if (!last_segment_ && timeline_ != 0 && commit.history.ended_timeline >= timeline_) {
      last_segment_ = commit.descriptor.timeline - 1;
    }
  }

  // The last segment of the first such stream, or a later number before the next stream, once it has ended.
  [[nodiscard]] std::optional<SegmentNumber> get_last_segment() const {
    return has_waited_ ? last_segment_ : std::nullopt;
  }

 private:
  // The first Welcome may be that of a seeder that has missed the end of the stream.
  static constexpr Duration kSurveyDuration = 1s;

  static StreamTime compute_publish_time(const Commit& commit) {
    return commit.descriptor.ingest_time + commit.ingest_duration + commit.commit_delay;
  }

  // When the end of the stream of `open` was published, by the clock of its epoch, or 0 if `later` does not show it.
  static StreamTime find_end_time(const Commit& open, const Commit& later) {
    const bool is_end = later.flags.is_end_of_stream && later.descriptor.timeline == open.descriptor.timeline;
    if (is_end && later.descriptor.epoch == open.descriptor.epoch) return compute_publish_time(later);
    if (!is_end && later.history.ended_timeline != open.descriptor.timeline) return {};
    const Duration end_position = is_end ? later.get_end_position() : later.history.ended_position;
    return compute_publish_time(open) + (end_position - open.get_end_position());
  }

  std::optional<Commit> welcome_commit_;  // Of the first Welcome with an open stream.
  StreamTime welcome_time_{};             // The clock reading of the same.
  bool has_waited_ = false;
  TimePoint first_record_time_ = kNever;
  SegmentNumber timeline_ = 0;
  SegmentNumber newest_segment_ = 0;
  std::optional<SegmentNumber> last_segment_;
};

}  // namespace braidcast

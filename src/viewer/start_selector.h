#pragma once

#include "fetch/viewer_fetcher.h"
#include "viewer/deadline_schedule.h"

namespace braidcast {

// The first byte of a stream, or the first after a pause of its input.
struct StreamOrigin {
  SegmentNumber timeline = 0;
  Duration position{};
  TimePoint ingest_time{};  // On the viewer's clock.
};

// Chooses the segment with which a viewer starts.
class StartSelector {
 public:
  StartSelector(const DeadlineSchedule& schedule, ViewerFetcher& fetcher, bool adapts_live_delay = false)
      : schedule_(schedule), fetcher_(fetcher), adapts_live_delay_(adapts_live_delay) {}

  void add_welcome(TimePoint now, const Welcome& welcome);
  // A seeder does not carry the stream. That counts like a Welcome without a commit, unless the first Welcome refutes
  // it.
  void record_stream_absence(TimePoint now);
  void add_commit(TimePoint now, const Commit& commit);
  // The stream's origin, if the viewer was connected before that was published. `newest` is the newest segment that is
  // known to exist.
  [[nodiscard]] std::optional<StreamOrigin> find_awaited_origin(TimePoint now, const SegmentDescriptor& newest) const;
  // The origin of a stream that began and ended while a waiting viewer was cut off, if the next one has begun since.
  [[nodiscard]] std::optional<StreamOrigin> find_missed_origin(TimePoint now) const;
  // Whether the epoch of `commit` names a broadcast without an end that was published while the viewer waited.
  // `ingest_time` is that of `commit`, on the viewer's clock.
  [[nodiscard]] bool follows_missed_broadcast(const Commit& commit, TimePoint ingest_time) const;
  // Whether the stream on `timeline` had ended before the first Welcome.
  [[nodiscard]] bool has_ended_before_start(SegmentNumber timeline) const {
    return timeline == ended_timeline_ && waiting_time_ == welcome_time_;
  }
  // The last segment of the first stream that has ended since the first Welcome, or a later number before the next.
  [[nodiscard]] std::optional<SegmentNumber> find_missed_end() const { return missed_end_; }
  // Returns std::nullopt if a later moment is better. With `has_preroll`, the segment may be past its deadline.
  std::optional<SegmentNumber> select_first_segment(TimePoint now, const SegmentDescriptor& newest,
                                                    bool has_preroll = false);
  // Whether a viewer that has played nothing should omit the segment that is due, because it is behind with the next
  // ones, or a full pool has not admitted it.
  [[nodiscard]] bool is_premature(TimePoint now) const;

 private:
  // The position of the live edge at the first Welcome, if the input has paused or continued since its commit.
  [[nodiscard]] Duration get_join_position() const { return initial_commit_.get_end_position() + initial_commit_age_; }
  void update_missed_end(const Commit& commit);

  const DeadlineSchedule& schedule_;
  ViewerFetcher& fetcher_;
  bool adapts_live_delay_;
  SegmentDescriptor published_;                    // Of the newest commit.
  std::optional<SegmentNumber> keyframe_segment_;  // The latest, unless every segment seems to have one.
  int keyframe_period_ = 1;                        // In segments.
  Duration resume_position_{};                // From where a viewer that joined in a pause of the input accounts, or 0.
  Commit initial_commit_;                     // In the first Welcome.
  Duration initial_commit_age_{};             // Since its publication, at that Welcome.
  SegmentNumber open_timeline_ = UINT64_MAX;  // The first other one that the viewer has seen before its end.
  std::optional<SegmentNumber> missed_end_;
  StreamHistory history_;                    // Of the newest commit.
  TimePoint idle_time_ = kNever;             // Of the last answer without a running stream, before the first with one.
  SegmentNumber idle_epoch_ = 0;             // The highest of those answers.
  SegmentNumber expired_epoch_ = 0;          // The highest of them that may have had segments before the window.
  TimePoint running_time_ = kNever;          // Of the first commit of a stream that had not ended at the first Welcome.
  TimePoint absence_time_ = kNever;          // Of the first record_stream_absence.
  TimePoint welcome_time_ = kNever;          // Of the first Welcome.
  TimePoint selection_time_ = kDistantPast;  // Of a first segment that was already published.
  TimePoint waiting_time_ = kNever;          // Of the first Welcome without a running stream.
  SegmentNumber ended_timeline_ = UINT64_MAX;    // Of a stream that had ended before a Welcome.
  SegmentNumber deferred_segment_ = UINT64_MAX;  // The newest when the start was put off until the next.
};

}  // namespace braidcast

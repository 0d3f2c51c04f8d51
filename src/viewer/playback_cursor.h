#pragma once

#include "protocol/continuity.h"
#include "viewer/gap_accumulator.h"

namespace braidcast {

struct DatedCommit {
  Commit commit;
  std::optional<TimePoint> ingest_time;  // On the viewer's clock. Absent without a clock of its epoch.
};

// The `ingest_step` of classify_transition.
std::optional<Duration> compute_ingest_step(const DatedCommit& earlier, const DatedCommit& later);

// The point before which all media is played or reported, exactly once. The skips between two played segments therefore
// add up to the estimate of their gap. A recorder saves the cursor, and its next process continues from it.
struct PlaybackCursor {
  // Candidates are classified against it. It is the last played commit, or a later one beyond a stream's boundary.
  std::optional<DatedCommit> reference;
  // From the last played byte to the end of `reference`. Absent if they are the same.
  std::optional<GapEvent> missed_gap;
  Duration reported_duration{};  // Since the end of `reference`.

  SegmentNumber timeline = 0;
  Duration position{};
  Duration min_position{};               // Of a segment that may be played. Below `position` if that is estimated.
  TimePoint ingest_time = kDistantPast;  // Of `position`, unless the encoder has stalled.
  SegmentNumber last_segment = 0;        // Of the latest event of this stream.
  bool has_stream_ended = false;

  // Without a reference, the gap is from where the accounting began.
  [[nodiscard]] Transition classify_commit(const DatedCommit& candidate) const;
  // Estimates the media before `candidate` that is neither played nor reported. Negative if it precedes the cursor.
  // A commit of another timeline must have its ingest time. `timeline_reported_duration` is the part of
  // `reported_duration` that was reported under the numbers of that timeline.
  [[nodiscard]] Duration measure_distance(const DatedCommit& candidate, Duration timeline_reported_duration = {}) const;

  // Relates the cursor to the timeline of `descriptor`, which begins `distance` after it.
  void align_with_segment(const SegmentDescriptor& descriptor, std::optional<TimePoint> segment_time,
                          Duration distance);
  void record_skip(Duration duration);
  // Returns the gap before `played`, unless it is a proven continuation.
  std::optional<GapEvent> record_played(const DatedCommit& played);
  // Makes `skipped`, whose last byte has been reported, the reference unless it may precede the present one.
  void record_skipped_commit(const DatedCommit& skipped);
};

// The cursor after `segment`. With `missed_gap`, which includes that segment, it was dropped instead of played.
PlaybackCursor make_cursor_after(const DatedCommit& segment, const std::optional<GapEvent>& missed_gap = {});

}  // namespace braidcast

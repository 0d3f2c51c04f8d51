#pragma once

#include "viewer/feed_matcher.h"
#include "viewer/playout_timeline.h"
#include "viewer/start_selector.h"

namespace braidcast {

// Accounts for a viewer's media by position: all before one point is played or reported, exactly once. The durations
// of the reports between two played segments therefore add up to the gap, whichever numbers the viewer heard of.
class SkipReporter {
 public:
  using Entries = std::span<const TimelineEntry>;

  SkipReporter(Duration live_delay, ViewerFetcher& fetcher, NodeOutput& output)
      : live_delay_(live_delay), fetcher_(fetcher), output_(output) {}

  // Accounts for the media from `origin` on. Otherwise that begins with the first played segment.
  void begin_at_origin(const StreamOrigin& origin);
  [[nodiscard]] bool has_begun() const { return timeline_.has_value(); }
  // Reports the rest of the stream. Returns false if `end` only repeats the previous one.
  bool end_stream(const StreamEnd& end);
  // Whether nothing was played or reported since end_stream.
  [[nodiscard]] bool is_between_streams() const { return ended_timeline_.has_value(); }
  // Accounts for the stream of `entries` from its first byte. `end` is that stream's, or null.
  void begin_next_stream(Entries entries, const StreamEnd* end);
  // Dates an epoch in which the viewer has no sender yet. `hello_time` precedes the reading.
  void add_welcome_clock(TimePoint hello_time, const ClockReading& reading);
  // Records that the epoch of `descriptor` has media up to `position`.
  void add_position(const SegmentDescriptor& descriptor, Duration position);
  void add_commit(const Commit& commit);
  // Requires a call at least every 300 ms while the viewer runs, so that a longer interval shows a pause.
  void detect_pause(TimePoint now);

  // Whether the first byte of `entry` was played or reported under another number.
  [[nodiscard]] bool has_passed(const TimelineEntry& entry) const;
  // Whether an estimated duration has covered the start of `entry`, which has a commit.
  [[nodiscard]] bool overlaps_report(const TimelineEntry& entry) const;
  // Whether a later entry begins where the first one would have to.
  [[nodiscard]] bool is_first_entry_redundant(Entries entries) const;
  // When the first entry must be reported if it is still not timed.
  [[nodiscard]] TimePoint compute_report_time(Entries entries) const;
  // Until when the report of the first entry waits for a record that gives its exact duration.
  [[nodiscard]] TimePoint compute_estimate_time(Entries entries) const;
  // The deadline of the first byte that is neither played nor reported.
  [[nodiscard]] TimePoint get_next_deadline() const { return ingest_time_ + live_delay_; }

  // Reports the media before `entry` for which the viewer has no entry.
  void report_gap(const TimelineEntry& entry);
  // `entries` are those before `end`, which may be null.
  void report_first_entry(Entries entries, const StreamEnd* end, SkipReason reason);
  void record_played(const TimelineEntry& entry);
  // For an entry whose media has another number.
  void record_duplicate(const TimelineEntry& entry);
  // Reports the overdue media that only an earlier epoch has announced, under the number of `next_entry`.
  // Requires that no known entry is left. Returns when the next report is due.
  TimePoint report_unreplaced_media(TimePoint now, const TimelineEntry& next_entry);
  // Whether the bytes of `commit` follow those that were played last.
  [[nodiscard]] bool is_contiguous(const Commit& commit) const;
  [[nodiscard]] std::uint64_t get_skipped_count() const { return skipped_count_; }
  [[nodiscard]] const FeedMatcher& get_feed_matcher() const { return feed_matcher_; }

 private:
  // On the viewer's clock. It may rest on one seeder's word, so it never decides when a segment is played.
  [[nodiscard]] std::optional<TimePoint> find_ingest_time(const TimelineEntry& entry) const;
  // An entry of another timeline needs the clock of its epoch, and waits for a commit with the stream's timestamp.
  [[nodiscard]] bool can_measure_gap(const TimelineEntry& entry) const;
  // The media up to `entry` that is neither played nor reported. May be negative. Requires can_measure_gap.
  [[nodiscard]] Duration measure_gap(const TimelineEntry& entry) const;
  // The same for an entry of another timeline. Negative if the two overlap.
  [[nodiscard]] Duration measure_timeline_gap(const TimelineEntry& entry) const;
  // The same, if that timeline has a copy of the feed.
  [[nodiscard]] std::optional<Duration> measure_copy_gap(const TimelineEntry& entry) const;
  // The same, up to the earliest of the entries after the first.
  [[nodiscard]] std::optional<Duration> measure_later_gap(Entries entries) const;
  void report_skip(SegmentNumber segment, SkipReason reason, Duration duration);

  Duration live_delay_;
  ViewerFetcher& fetcher_;
  NodeOutput& output_;
  TimePoint run_time_ = kNever;  // Of the latest call of detect_pause.
  TimePoint resume_time_ = kDistantPast;
  std::uint64_t skipped_count_ = 0;
  std::optional<SegmentNumber> timeline_;
  Duration position_{};
  TimePoint ingest_time_ = kDistantPast;  // Of `position_`, unless the encoder has stalled.
  Duration min_position_{};               // Of a segment that may be played. Below `position_` if that is estimated.
  Duration unlocated_duration_{};         // The part of `ingest_time_` that is a gap which may follow the next entries.
  std::optional<SegmentNumber> ended_timeline_;
  TimePoint end_time_ = kDistantPast;     // `ingest_time_` at that end.
  SegmentNumber duplicate_timeline_ = 0;  // The latest other timeline that had the same media, in a split network.
  std::tuple<SegmentNumber, Duration, SegmentNumber> known_end_;  // Timeline, position and epoch.
  Duration max_segment_duration_{};
  Commit played_commit_;
  Commit timestamp_commit_;  // Relates the positions of `timeline_` to the stream's timestamps.
  Commit newest_commit_;     // By arrival.
  FeedMatcher feed_matcher_;
  SegmentNumber welcome_epoch_ = 0;
  Duration welcome_clock_offset_{};
  SegmentNumber event_segment_ = 0;  // Of the latest event of this stream.
};

}  // namespace braidcast

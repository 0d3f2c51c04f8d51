#pragma once

#include "viewer/playback_cursor.h"
#include "viewer/playout_timeline.h"
#include "viewer/start_selector.h"

namespace braidcast {

// Moves a viewer's PlaybackCursor over the entries of its timeline, and emits the skips and gaps. An entry may have a
// commit, only a descriptor or only a number, and its report is due by its deadline in each case.
class SkipReporter {
 public:
  using Entries = std::span<const TimelineEntry>;

  SkipReporter(const DeadlineSchedule& schedule, ViewerFetcher& fetcher, NodeOutput& output)
      : schedule_(schedule), fetcher_(fetcher), output_(output) {}

  // Continues from the cursor of an earlier process. The media up to this viewer's start becomes one skip.
  void resume_from_cursor(const PlaybackCursor& cursor);
  // Accounts for the media from `origin` on. Otherwise that begins with the first played segment.
  void begin_at_origin(const StreamOrigin& origin);
  // Reports the rest of the stream. Returns false if `end` only repeats the previous one.
  bool end_stream(const StreamEnd& end);
  // Accounts for the stream of `entries` from its first byte. `end` is that stream's, or null.
  void begin_next_stream(Entries entries, const StreamEnd* end);
  [[nodiscard]] bool is_resuming() const { return state_ == State::kResuming; }
  [[nodiscard]] bool has_begun() const { return state_ == State::kAccounting; }
  // Whether nothing was played or reported since end_stream.
  [[nodiscard]] bool is_between_streams() const { return cursor_.has_stream_ended && !is_resuming(); }

  // Dates an epoch in which the viewer has no sender yet. `hello_time` precedes the reading.
  void add_welcome_clock(TimePoint hello_time, const ClockReading& reading);
  // Records that the epoch of `descriptor` has media up to `position`.
  void add_position(const SegmentDescriptor& descriptor, Duration position);
  void add_commit(TimePoint now, const Commit& commit);
  // Requires a call at least every 300 ms while the viewer runs, so that a longer interval shows a pause.
  void detect_pause(TimePoint now);

  // Estimates the media from the cursor to `descriptor`, if a commit relates their timelines. May be negative.
  [[nodiscard]] std::optional<Duration> locate_descriptor(const SegmentDescriptor& descriptor) const;
  // Whether the first byte of `entry` was played or reported under another number.
  [[nodiscard]] bool has_passed(const TimelineEntry& entry) const;
  // Whether `entry` has a commit that cannot be shown to follow the last played one.
  [[nodiscard]] bool may_repeat_media(const TimelineEntry& entry) const;
  // Whether `entry` has a commit whose bytes follow those that were played last, with no skip between them.
  [[nodiscard]] bool is_contiguous(const TimelineEntry& entry) const;
  // Whether an estimated duration has covered the start of `entry`.
  [[nodiscard]] bool overlaps_report(const TimelineEntry& entry) const;
  // Whether a later entry begins where the first one would have to.
  [[nodiscard]] bool is_first_entry_redundant(Entries entries) const;
  // When the first entry must be reported if it is still not timed.
  [[nodiscard]] TimePoint compute_report_time(Entries entries) const;
  // Until when the report of the first entry waits for a record that gives its exact duration.
  [[nodiscard]] TimePoint compute_estimate_time(Entries entries) const;
  // The deadline of the first byte that is neither played nor reported.
  [[nodiscard]] TimePoint get_next_deadline() const { return schedule_.compute_deadline(cursor_.ingest_time); }

  // A successor that cannot measure its gap continues from an old commit, so its positions are only lower bounds.
  // Moves the cursor to `entry` if its position has passed but its ingest time has not. Returns false while the first
  // commit of that epoch, which tells such a successor from a late copy, is outstanding.
  bool align_with_successor(const TimelineEntry& entry);
  // Reports the media before `entry` for which the viewer has no entry.
  void report_media_before(const TimelineEntry& entry);
  // `entries` are those before `end`, which may be null.
  void report_first_entry(Entries entries, const StreamEnd* end, SkipReason reason);
  // Reports the overdue media that only an earlier epoch has announced, under the number of `next_entry`.
  // Requires that no known entry is left. Returns when the next report is due.
  TimePoint report_unreplaced_media(TimePoint now, const TimelineEntry& next_entry);
  // For an entry that leaves without an event. Logs the first of a series that may be new media.
  void record_omitted(const TimelineEntry& entry);
  // Emits the skip and the gap before `entry`, if there are any. With `follows_missed_broadcast`, the gap from an
  // awaited origin has no maximum.
  void record_played(const TimelineEntry& entry, bool follows_missed_broadcast);

  [[nodiscard]] std::uint64_t get_skipped_count() const { return skipped_count_; }
  [[nodiscard]] const PlaybackCursor& get_cursor() const { return cursor_; }

 private:
  enum class State : std::uint8_t {
    kJoining,     // It has no cursor, and reports nothing.
    kResuming,    // It has an earlier process's cursor, and reports only at its start or at the end of a stream.
    kAccounting,  // All media after the cursor is played or reported by its deadline.
  };

  struct SegmentSummary {
    MediaDigest digest = 0;
    Duration duration{};
    MediaTimestamp end_timestamp = 0;
    std::uint32_t media_size = 0;
    std::uint32_t head_digest = 0;

    // Whether `commit` has its timestamps, and other bytes than missing tables or a lost datagram explain.
    [[nodiscard]] bool contradicts_commit(const Commit& commit) const;
  };
  struct PlayedTimeline {
    Commit last_commit;
    Duration reported_duration{};  // After that commit, on its timeline.
  };
  struct KnownTimeline {
    DatedCommit newest_commit;
    std::optional<Duration> timestamp_jump_position;  // The latest.
    RunId different_run = 0;                          // A played one that has other bytes at its timestamps.
  };

  // On the viewer's clock. It may rest on one seeder's word, so it never decides when a segment is played.
  [[nodiscard]] std::optional<TimePoint> find_ingest_time(const TimelineEntry& entry) const;
  [[nodiscard]] std::optional<TimePoint> find_ingest_time(TimePoint now, const SegmentDescriptor& descriptor) const;
  // The newest commit of `timeline`, if it can be dated.
  [[nodiscard]] std::optional<DatedCommit> find_newest_commit(SegmentNumber timeline) const;
  // Adds what the viewer has compared to what its publisher has.
  [[nodiscard]] DatedCommit add_comparison(DatedCommit candidate) const;
  [[nodiscard]] std::optional<Transition> classify_entry(const TimelineEntry& entry) const;
  [[nodiscard]] Duration measure_distance(DatedCommit candidate) const;
  // As locate_descriptor. Shortly before its deadline, the clock alone locates an entry of another timeline.
  [[nodiscard]] std::optional<Duration> locate_entry(const TimelineEntry& entry) const;
  // Whether `entry` is in a later stream than `earlier`, which may have been published. A stream that was not ended
  // has no known length, so the distance to the next one says nothing about its rest.
  [[nodiscard]] bool is_in_next_stream(const TimelineEntry& entry, const TimelineEntry& earlier) const;
  // As locate_entry, up to the earliest of the entries after the first that are not in a later stream.
  [[nodiscard]] std::optional<Duration> measure_later_gap(Entries entries) const;
  // The unreported media before the end of another timeline.
  [[nodiscard]] Duration estimate_rest(const StreamEnd& end) const;
  // Whether the next report begins where the earlier process stopped.
  [[nodiscard]] bool is_at_saved_cursor() const { return saved_segment_ == cursor_.last_segment; }
  // For a restarted recorder: reports the published media between its cursor and the broadcast of `entry`.
  void report_rest_of_saved_broadcast(const TimelineEntry& entry);
  // Reports what only the other side of a split has had of a file that `commit` resumes after another broadcast.
  void report_rest_of_displaced_file(const Commit& commit);
  // Sets `event.segment_count`.
  void report_skip(SkippedEvent event);

  const DeadlineSchedule& schedule_;
  ViewerFetcher& fetcher_;
  NodeOutput& output_;
  State state_ = State::kJoining;
  PlaybackCursor cursor_;
  std::optional<PlaybackCursor> cursor_at_end_;  // After the last end_stream.
  std::optional<SegmentNumber> saved_segment_;   // The last of the earlier process.
  bool has_played_ = false;                      // In this process or the earlier one.
  bool has_logged_omission_ = false;
  SegmentNumber ended_timeline_ = 0;
  TimePoint run_time_ = kDistantPast;  // Of the latest call of detect_pause.
  TimePoint resume_time_ = kDistantPast;
  std::uint64_t skipped_count_ = 0;
  Duration unlocated_duration_{};  // The part of the cursor's time that is a gap which may follow the next entries.
  std::tuple<SegmentNumber, Duration, SegmentNumber> known_end_;  // Timeline, position and epoch.
  Duration target_duration_ = kDefaultSegmentDuration;
  Duration max_segment_duration_{};
  std::map<SegmentNumber, KnownTimeline> timelines_;
  std::map<SegmentNumber, PlayedTimeline> played_timelines_;
  // By epoch: the durations of entries without a position that were reported since the last played segment.
  std::map<SegmentNumber, Duration> unlocated_reports_;
  std::vector<SegmentSummary> played_segments_;  // Those that a late copy can still repeat.
  SegmentNumber commit_epoch_ = 0;               // Of the commit that arrived last.
  SegmentNumber welcome_epoch_ = 0;
  Duration welcome_clock_offset_{};
};

}  // namespace braidcast

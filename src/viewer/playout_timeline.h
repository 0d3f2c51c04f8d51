#pragma once

#include <map>

#include "fetch/viewer_fetcher.h"
#include "viewer/deadline_schedule.h"

namespace braidcast {

// Epochs are further apart than this, so a larger gap in numbers holds another epoch, whose segments are unknown.
inline constexpr SegmentNumber kMaxEpochGap = 100'000;

// The packets that a viewer had received of a part when its segment was replaced.
struct IncompletePart {
  PartAssembler packets;
  Manifest manifest;  // Of any part of that segment, for its key.
};

// A segment number that a viewer has yet to play or report.
struct TimelineEntry {
  SegmentNumber segment = 0;
  SegmentNumber epoch = 0;
  std::optional<SegmentDescriptor> descriptor;
  std::optional<Commit> commit;
  std::vector<PartPointer> parts;                  // By index; null where missing.
  std::map<int, IncompletePart> incomplete_parts;  // By index.
  TimePoint learn_time = kNever;         // When a signed record showed that it exists. kNever for a prediction.
  TimePoint local_ingest_time{};         // Never later than the true time if `is_timed`; otherwise an estimate.
  std::optional<Duration> clock_offset;  // The latest of its epoch, which the fetcher forgets after three more epochs.
  bool is_timed = false;
  bool is_replaced = false;  // A later number carries some of its media, or its publisher has failed before the commit.
  bool has_reused_parts = false;
  bool can_reuse_parts = true;

  // Returns false if it has a part with that index.
  bool add_part(const PartPointer& part);
  // Whether `parts` are all the media that the commit names.
  [[nodiscard]] bool is_complete() const;
};

struct StreamEnd {
  SegmentNumber timeline = 0;
  Duration position{};
  SegmentNumber last_segment = 0;  // Or any later number before the next stream.
};

// The segments ahead of a viewer, of all epochs, in the order of their numbers and with their times on its clock.
class PlayoutTimeline {
 public:
  PlayoutTimeline(const DeadlineSchedule& schedule, ViewerFetcher& fetcher) : schedule_(schedule), fetcher_(fetcher) {}

  // A descriptor also shows that the earlier segments of its epoch exist. Returns whether it changes the timeline.
  bool add_descriptor(TimePoint now, const SegmentDescriptor& descriptor);
  void add_commit(TimePoint now, const Commit& commit);

  void start_timeline(TimePoint now, SegmentNumber first_segment);
  [[nodiscard]] bool has_started() const { return first_segment_ != 0; }
  // Predicts the next segment, dates all entries and marks the replaced ones.
  void update_entries(TimePoint now);
  // For an entry that is played or reported. Lower numbers are ignored from then on.
  void remove_first_entry(TimePoint now);

  // Starts with the last `segment_count` segments of `epoch`, which precedes the newest one. No sender has its clock.
  void start_in_previous_epoch(TimePoint now, SegmentNumber epoch, Duration clock_offset, SegmentNumber segment_count);
  // Ends with the segment after get_newest(), which may not exist yet.
  [[nodiscard]] std::span<TimelineEntry> get_entries() { return entries_; }
  [[nodiscard]] TimelineEntry* find_entry(SegmentNumber segment);
  [[nodiscard]] const SegmentDescriptor& get_newest() const { return newest_; }
  // When the ingest of the segment after that began, unless the encoder has stalled.
  [[nodiscard]] std::optional<TimePoint> predict_next_ingest_time(TimePoint now) const;

  // The first end from which no other publisher has continued, or null.
  [[nodiscard]] const StreamEnd* get_next_end() const { return ends_.empty() ? nullptr : &ends_.begin()->second; }
  // The entries before that end.
  [[nodiscard]] std::span<const TimelineEntry> get_stream_entries() const;
  [[nodiscard]] bool has_reached_end() const { return has_started() && !ends_.empty() && get_stream_entries().empty(); }
  // Continues with the next stream. Requires has_reached_end().
  void remove_next_end();
  [[nodiscard]] StreamEnd get_reached_end() const { return has_reached_end() ? *get_next_end() : removed_end_; }

 private:
  void add_missed_end(const Commit& previous, const Commit& next);
  void add_end(const StreamEnd& end);
  void add_entries(TimePoint now, SegmentNumber epoch, SegmentNumber last_segment);
  TimelineEntry& insert_entry(SegmentNumber segment, SegmentNumber epoch);
  void update_times(TimePoint now);
  void mark_replaced_entries();

  const DeadlineSchedule& schedule_;
  ViewerFetcher& fetcher_;
  std::vector<TimelineEntry> entries_;
  SegmentNumber first_segment_ = 0;  // 0 until the timeline starts.
  SegmentNumber min_segment_ = 0;    // Above all that were removed.
  SegmentDescriptor newest_;
  SegmentNumber previous_timeline_ = 0;  // Before that of `newest_`.
  Commit newest_commit_;
  std::optional<Duration> newest_ingest_duration_;
  std::map<SegmentNumber, StreamEnd> ends_;  // By timeline.
  StreamEnd removed_end_;
};

}  // namespace braidcast

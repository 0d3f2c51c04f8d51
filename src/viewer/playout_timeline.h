#pragma once

#include "fetch/fetcher.h"
#include "viewer/skip_reporter.h"

namespace braidcast {

// The segments that a viewer has yet to play, in order, with their times on its clock. It moves only on commits and
// manifests, and passes the segments that are merely announced to the SkipReporter.
class PlayoutTimeline {
 public:
  struct Entry {
    SegmentNumber segment = 0;
    SegmentNumber epoch = 0;
    std::optional<StreamTime> ingest_time;
    std::optional<Commit> commit;
    std::vector<PartPointer> parts;
    TimePoint local_ingest_time{};  // Never later than the true time if `is_timed`; otherwise an estimate.
    bool is_timed = false;
    bool is_superseded = false;     // The viewer takes its media from another epoch.
    bool is_reported = false;       // As skipped, before it became the first entry.
    TimePoint learn_time = kNever;  // When a signed record showed that it exists.
  };

  PlayoutTimeline(Duration live_delay, Fetcher& fetcher, SkipReporter& reporter)
      : live_delay_(live_delay), fetcher_(fetcher), reporter_(reporter) {}

  // Returns whether `descriptor` changes the timeline.
  bool add_descriptor(const SegmentDescriptor& descriptor);
  void add_commit(const Commit& commit);
  // Records a sender's newest segment. That does not move the timeline, because its epoch may never publish one.
  void add_edge(TimePoint now, const SegmentDescriptor& edge);
  // Records that a seeder had no published segment, so that the viewer plays the stream from its first.
  void mark_stream_unstarted() { was_stream_unstarted_ = was_stream_unstarted_ || newest_.segment == 0; }

  // Chooses the first segment, if the moment allows it.
  void start_timeline(TimePoint now);
  [[nodiscard]] bool has_started() const { return next_entry_segment_ != 0; }
  // Appends the new entries and dates all. Returns false if the first must be removed to make room.
  bool update_entries(TimePoint now);
  // For an entry that is played or reported.
  void remove_first_entry(TimePoint now);

  // From the next segment to play up to the one after get_newest(), which may not exist yet.
  [[nodiscard]] std::span<Entry> get_entries() { return entries_; }
  [[nodiscard]] Entry* find_entry(SegmentNumber segment);
  [[nodiscard]] const SegmentDescriptor& get_newest() const { return newest_; }
  // What the viewer knows of an entry that is not timed.
  [[nodiscard]] Announcement get_announcement(const Entry& entry) const;
  // Whether the stream's last segment is played or reported.
  [[nodiscard]] bool is_end_settled() const;

 private:
  // When the ingest of the segment after `newest_` began, unless the encoder has stalled. `default_duration` stands
  // for the duration of `newest_` until its commit arrives.
  [[nodiscard]] std::optional<TimePoint> predict_next_ingest_time(TimePoint now, Duration default_duration) const;
  // For bounds that must err early.
  [[nodiscard]] Duration get_min_segment_duration() const;
  // Both return false if there is no room for an entry.
  bool switch_epoch(TimePoint now, const SegmentDescriptor& descriptor);
  bool append_entries(SegmentNumber last_segment, SegmentNumber epoch);
  void update_times(TimePoint now);
  // Transfers what was announced of each segment to its entry, once the timeline has reached it.
  void confirm_entries(TimePoint now);

  Duration live_delay_;
  Fetcher& fetcher_;
  SkipReporter& reporter_;
  std::vector<Entry> entries_;
  SegmentNumber next_entry_segment_ = 0;         // 0 until the timeline starts.
  SegmentNumber deferred_segment_ = UINT64_MAX;  // The newest when the start was put off until the next.
  SegmentDescriptor newest_;
  std::optional<Commit> newest_commit_;
  bool was_stream_unstarted_ = false;
};

}  // namespace braidcast

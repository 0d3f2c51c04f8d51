#pragma once

#include "fetch/fetcher.h"
#include "viewer/skip_reporter.h"

namespace braidcast {

// The viewer's timeline: which segments to fetch, and when each is played or reported as skipped. It moves only on
// what the publisher signed, but reports every segment that it has learned of.
class Playout {
 public:
  Playout(Duration live_delay, Fetcher& fetcher, NodeOutput& output);

  void add_descriptor(TimePoint now, const SegmentDescriptor& descriptor);
  void add_commit(TimePoint now, const Commit& commit);
  void add_part(TimePoint now, const PartPointer& part);
  // Records a sender's newest segment. That does not move the timeline, because its epoch may never publish one.
  void add_edge(TimePoint now, const SegmentDescriptor& edge);
  // Records that a seeder had no published segment, so that the viewer plays the stream from its first.
  void mark_stream_unstarted() { was_stream_unstarted_ = was_stream_unstarted_ || newest_.segment == 0; }

  void process_timeouts(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const { return next_timeout_; }

  [[nodiscard]] bool is_finished() const { return is_finished_; }
  [[nodiscard]] std::uint64_t get_played_count() const { return played_count_; }
  [[nodiscard]] std::uint64_t get_skipped_count() const { return reporter_.get_skipped_count(); }
  [[nodiscard]] Duration get_playout_delay() const { return playout_delay_; }

 private:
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

  // When the ingest of the segment after `newest_` began, unless the encoder has stalled. `default_duration` stands
  // for the duration of `newest_` until its commit arrives.
  [[nodiscard]] std::optional<TimePoint> predict_next_ingest_time(TimePoint now, Duration default_duration) const;
  // For bounds that must err early.
  [[nodiscard]] Duration get_min_segment_duration() const;
  [[nodiscard]] Entry* find_entry(SegmentNumber segment);
  [[nodiscard]] static bool is_complete(const Entry& entry);
  void start_timeline(TimePoint now);
  void switch_epoch(TimePoint now, const SegmentDescriptor& descriptor);
  void append_entries(TimePoint now, SegmentNumber last_segment, SegmentNumber epoch);
  void update_times(TimePoint now);
  // Transfers what was announced of each segment to its entry, once a signed record shows that it exists.
  void confirm_entries(TimePoint now);
  void mark_superseded_entries(TimePoint now);
  // What the viewer knows of an entry that is not timed.
  [[nodiscard]] Announcement get_announcement(const Entry& entry) const;
  // Returns when the first entry must next be looked at.
  TimePoint release_entries(TimePoint now);
  void play_first_entry(TimePoint now);
  void skip_first_entry(TimePoint now, SkipReason reason);
  void remove_first_entry(TimePoint now);

  Duration live_delay_;
  Fetcher& fetcher_;
  NodeOutput& output_;
  SkipReporter reporter_;
  TimePoint next_timeout_ = kNever;
  // From the next segment to play up to the one after `newest_`, which may not exist yet.
  std::vector<Entry> entries_;
  SegmentNumber next_entry_segment_ = 0;         // 0 until the timeline starts.
  SegmentNumber deferred_segment_ = UINT64_MAX;  // The newest when the start was put off until the next.
  SegmentDescriptor newest_;
  std::optional<Commit> newest_commit_;
  SegmentNumber last_played_segment_ = 0;
  SegmentNumber last_played_epoch_ = 0;
  TimePoint last_played_end_time_ = kDistantPast;  // The end of that segment's ingest.
  bool was_stream_unstarted_ = false;
  bool is_finished_ = false;
  std::uint64_t played_count_ = 0;
  Duration playout_delay_{};
};

}  // namespace braidcast

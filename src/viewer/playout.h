#pragma once

#include "viewer/playout_timeline.h"

namespace braidcast {

// Has the segments of the timeline fetched, and plays each at its deadline or reports it as skipped.
class Playout {
 public:
  Playout(Duration live_delay, Fetcher& fetcher, NodeOutput& output);

  void add_descriptor(TimePoint now, const SegmentDescriptor& descriptor);
  void add_commit(TimePoint now, const Commit& commit);
  void add_part(TimePoint now, const PartPointer& part);
  void add_edge(TimePoint now, const SegmentDescriptor& edge) { timeline_.add_edge(now, edge); }
  void mark_stream_unstarted() { timeline_.mark_stream_unstarted(); }

  void process_timeouts(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const { return next_timeout_; }

  [[nodiscard]] bool is_finished() const { return is_finished_; }
  [[nodiscard]] std::uint64_t get_played_count() const { return played_count_; }
  [[nodiscard]] std::uint64_t get_skipped_count() const { return reporter_.get_skipped_count(); }
  [[nodiscard]] Duration get_playout_delay() const { return playout_delay_; }

 private:
  using Entry = PlayoutTimeline::Entry;

  [[nodiscard]] static bool is_complete(const Entry& entry);
  void mark_superseded_entries(TimePoint now);
  // Returns when the first entry must next be looked at.
  TimePoint release_entries(TimePoint now);
  void play_first_entry(TimePoint now);
  void skip_first_entry(TimePoint now, SkipReason reason);
  void remove_first_entry(TimePoint now);

  Duration live_delay_;
  Fetcher& fetcher_;
  NodeOutput& output_;
  SkipReporter reporter_;
  PlayoutTimeline timeline_;
  TimePoint next_timeout_ = kNever;
  SegmentNumber last_played_segment_ = 0;
  SegmentNumber last_played_epoch_ = 0;
  TimePoint last_played_end_time_ = kDistantPast;  // The end of that segment's ingest.
  bool is_finished_ = false;
  std::uint64_t played_count_ = 0;
  Duration playout_delay_{};
};

}  // namespace braidcast

#pragma once

#include <deque>

#include "protocol/node.h"
#include "publisher/seeder_registry.h"

namespace braidcast {

// Judges the active publisher and its seeders by the segments that they complete, because a slow node still exchanges
// heartbeats. If three seeders hold a segment, the ones that delay its quorum are lagging. If fewer do, the publisher
// is stalled: it feeds other seeders, and lets a standby take over.
class ProgressMonitor {
 public:
  // The references must outlive the monitor.
  ProgressMonitor(Duration stall_timeout, SeederRegistry& registry, NodeOutput& output)
      : stall_timeout_(stall_timeout), registry_(registry), output_(output) {}

  // `epoch` is the own one, or 0 when that ends.
  void set_epoch(TimePoint now, SegmentNumber epoch);
  // Call it periodically for the oldest finished segment that awaits its quorum.
  void check_pending_segment(TimePoint now, SegmentNumber segment, TimePoint finish_time);
  void record_commit(TimePoint now, const Commit& commit);
  // Call it periodically. `has_media` says that a segment is open or awaits its quorum.
  void check_published_segments(TimePoint now, bool has_media);

  [[nodiscard]] bool is_stalled() const { return is_stalled_; }
  // Whether a standby should take over.
  [[nodiscard]] bool should_yield(TimePoint now) const;
  // Whether it has published several consecutive segments in time in this epoch.
  [[nodiscard]] bool has_kept_up() const { return has_kept_up_; }

 private:
  void report_lagging_seeders(TimePoint now);

  Duration stall_timeout_;
  SeederRegistry& registry_;
  NodeOutput& output_;
  SegmentNumber epoch_ = 0;
  ReplicatedSegment pending_segment_;
  std::deque<ReplicatedSegment> published_segments_;  // Whose late seeders are not known yet.
  TimePoint wait_start_time_{};                       // An earlier wait has another cause than a slow link.
  TimePoint trial_start_time_{};  // The latest commit, or the latest replacement of the last fed seeder.
  TimePoint stall_time_{};
  TimePoint recovery_time_ = kDistantPast;  // The end of the latest stall in which a standby could have taken over.
  TimePoint catch_up_end_time_ = kDistantPast;
  TimePoint next_lag_warning_time_ = kDistantPast;
  Duration commit_delay_{};  // Of the latest.
  int timely_count_ = 0;
  bool has_replaced_feeds_ = false;  // Since the latest commit.
  bool is_stalled_ = false;
  bool has_kept_up_ = false;
};

}  // namespace braidcast

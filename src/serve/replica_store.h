#pragma once

#include <map>
#include <set>

#include "protocol/control_messages.h"
#include "protocol/node.h"
#include "serve/segment_window.h"

namespace braidcast {

// The parts and commits that a node has fetched and verified, and when each segment leaves the window.
class ReplicaStore {
 public:
  // A segment that must have three live holders.
  struct PromisedSegment {
    SegmentNumber segment = 0;
    bool is_spreading = false;  // It is so new that other seeders may not have it yet.
  };

  // `output` receives the StoredEvents and EvictedEvents.
  explicit ReplicaStore(NodeOutput& output) : output_(output) {}

  // Returns whether `part` completed its segment.
  bool add_part(TimePoint now, const PartPointer& part);
  // `clock_offset` is that of the commit's epoch, if known. It dates a commit that arrives late.
  void add_commit(TimePoint now, const Commit& commit, std::optional<Duration> clock_offset);
  // Records that a sender announces the stored `segment` as published. Its commit may never arrive.
  void mark_announced(SegmentNumber segment) { find_or_add_entry(segment)->is_announced = true; }
  // Records that the segments from `first_segment` on may still be published.
  void retain_pending_segments(TimePoint now, SegmentNumber first_segment);
  void evict_segments(TimePoint now);

  [[nodiscard]] const SegmentWindow& get_window() const { return window_; }
  // Whether there is nothing to fetch: it holds all parts and the commit, the segment has left the window, or `segment`
  // is 0.
  [[nodiscard]] bool is_settled(SegmentNumber segment) const;
  // Whether it holds all parts of `segment`, or has held them for the whole window.
  [[nodiscard]] bool has_stored_segment(SegmentNumber segment) const;
  // Includes the few that expired last.
  [[nodiscard]] SegmentSet get_stored_segments() const;
  // The stored segments that are or may be published, and are still in their window at `time`. Newest first.
  // A new segment counts as spreading for `report_delay` longer.
  [[nodiscard]] std::vector<PromisedSegment> find_promised_segments(TimePoint now, TimePoint time,
                                                                    Duration report_delay = {}) const;
  [[nodiscard]] int get_stored_count() const { return stored_count_; }

 private:
  struct Entry {
    SegmentNumber segment = 0;
    TimePoint eviction_time{};
    TimePoint store_time = kNever;
    SegmentNumber commit_epoch = 0;  // 0 without a commit.
    bool is_announced = false;
    Duration min_clock_offset{};  // What the arrival time of its commit shows of the publisher's clock.

    [[nodiscard]] bool is_stored() const { return store_time != kNever; }
  };

  std::vector<Entry>::iterator find_or_add_entry(SegmentNumber segment);
  void remove_from_window(SegmentNumber segment);
  [[nodiscard]] bool has_expired(SegmentNumber segment) const;

  NodeOutput& output_;
  SegmentWindow window_;
  // Ascending. Each inventory reads all of them, and with many streams they have left the cache by then.
  std::vector<Entry> entries_;
  std::map<SegmentNumber, SegmentNumber> newest_expired_segments_;  // By epoch.
  std::set<SegmentNumber> expired_uncommitted_segments_;
  SegmentNumber ended_segment_ = 0;                     // An expired one whose commit is still in the window.
  Duration target_duration_ = kDefaultSegmentDuration;  // By the latest commit.
  int stored_count_ = 0;
};

}  // namespace braidcast

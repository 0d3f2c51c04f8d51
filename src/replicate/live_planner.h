#pragma once

#include <map>

#include "fetch/fetcher.h"
#include "replicate/stream_position.h"
#include "serve/replica_store.h"

namespace braidcast {

// Chooses the segments at the live edge that a seeder fetches. One that is published meanwhile stays until it stalls.
class LivePlanner {
 public:
  // The references must outlive the planner.
  LivePlanner(const StreamPosition& position, const ReplicaStore& store, Fetcher& fetcher)
      : position_(position), store_(store), fetcher_(fetcher) {}

  // `active_publisher_reply` is the active publisher's latest reply, or null. Returns the first live segment.
  SegmentNumber update_plan(TimePoint now, const HeartbeatReply* active_publisher_reply, bool starts_fetches);
  // Those below `end_segment`. Also withdraws the jobs that wait at its senders.
  void cancel_fetches(TimePoint now, SegmentNumber end_segment = UINT64_MAX);
  void record_progress(TimePoint now, SegmentNumber segment);

 private:
  struct Fetch {
    TimePoint deadline{};
    TimePoint progress_time{};
  };

  // The segments beyond the next one that begin before a request for them could reach a sender.
  [[nodiscard]] SegmentNumber count_lookahead_segments() const;
  void start_fetch(TimePoint now, SegmentNumber segment);

  const StreamPosition& position_;
  const ReplicaStore& store_;
  Fetcher& fetcher_;
  std::map<SegmentNumber, Fetch> fetches_;
  SegmentNumber epoch_ = 0;  // Of the last plan.
};

}  // namespace braidcast

// Chooses the segments behind the live edge that a seeder fetches, and the priority of each.
#pragma once

#include <set>

#include "replicate/copy_assignment.h"
#include "replicate/holder_monitor.h"
#include "replicate/replica_fetcher.h"

namespace braidcast {

// A viewer that connects now may need this much of the newest published media. Older media is past the default play
// deadline.
inline constexpr Duration kJoinDuration = 3s;

// Whether any of `paths` announces `segment` as published.
bool is_announced(const Paths& paths, SegmentNumber segment);

// The segments that a plan may include.
struct BackfillScope {
  SegmentNumber end_segment = 0;
  SegmentNumber newest_published_segment = 0;
  SegmentNumber join_segment_count = kJoinDuration / kDefaultSegmentDuration;
  // Those from here to `end_segment` await their quorum.
  SegmentNumber first_pending_segment = UINT64_MAX;
  int fed_count = 0;           // The seeders that the origin feeds, or 0 if that is unknown.
  bool serves_viewers = true;  // Otherwise the newest segments have no priority.
  bool has_spare_cpu = true;   // Otherwise most spare copies wait, because they would delay its viewers.
};

class BackfillPlanner {
 public:
  // The references must outlive the planner.
  BackfillPlanner(const ReplicaStore& store, const MemberTable& members, const HolderMonitor& monitor,
                  ReplicaFetcher& fetcher)
      : store_(store), members_(members), monitor_(monitor), fetcher_(fetcher) {}

  // Plans the announced segments in `scope` that have no live fetch.
  void update_plan(TimePoint now, const BackfillScope& scope);
  // When update_plan must be called again, because it has deferred a call.
  [[nodiscard]] TimePoint get_next_timeout() const { return is_update_due_ ? next_update_time_ : kNever; }

  // The newest published segment that it lacks and a sender announces, or 0.
  [[nodiscard]] SegmentNumber get_newest_missing_segment() const { return newest_missing_segment_; }

 private:
  using ReplicationRequests = std::span<const ReplicationRequest* const>;

  // Descending.
  std::set<SegmentNumber, std::greater<>> find_missing_segments(const BackfillScope& scope,
                                                                ReplicationRequests replication_requests);
  // The copies that a published segment lacks for three holders. Also sets its `holder_count`.
  [[nodiscard]] CopyDeficit find_holder_deficit(TimePoint now, ReplicationRequests replication_requests,
                                                BackfillSegment& segment) const;
  // The copies that a pending segment may lack for its quorum.
  [[nodiscard]] CopyDeficit find_quorum_deficit(ReplicationRequests replication_requests, SegmentNumber segment) const;
  // Whether the origin can send all fed seeders the newest segments first, and still restore the whole window in time.
  [[nodiscard]] bool has_fast_origin(const BackfillScope& scope) const;

  const ReplicaStore& store_;
  const MemberTable& members_;
  const HolderMonitor& monitor_;
  ReplicaFetcher& fetcher_;
  SegmentNumber newest_missing_segment_ = 0;
  TimePoint start_time_ = kNever;  // Of the first plan.
  TimePoint next_update_time_ = kDistantPast;
  bool has_awaited_origin_ = false;
  bool is_update_due_ = false;
};

}  // namespace braidcast

// Chooses the segments behind the live edge that a seeder fetches, and how urgent each is.
//
// The seeders that lack a scarce segment rank themselves by a hash of its number, and all get the same order. The first
// fetches it from its holder, the next from the first as the parts arrive, and the others with what capacity is left.
// Each byte then leaves a sole holder once.
#pragma once

#include "fetch/fetcher.h"
#include "seeder/holder_monitor.h"

namespace braidcast {

// A viewer that joins now may need this many of the newest segments.
inline constexpr SegmentNumber kJoinSegmentCount = 4;

// How many of `members` precede the one at `endpoint` for `segment`, or their number if there is none. A member is
// first for a share of the segments in proportion to its upload cap, so that it can pass on what it fetches.
int compute_copy_rank(SegmentNumber segment, const Endpoint& endpoint, std::span<const MemberRecord> members);

class BackfillPlanner {
 public:
  // The references must outlive the planner.
  BackfillPlanner(const ReplicaStore& store, const MemberTable& members, const HolderMonitor& monitor, Fetcher& fetcher)
      : store_(store), members_(members), monitor_(monitor), fetcher_(fetcher) {}

  // Plans the announced segments below `end_segment` that have no live fetch.
  void update_plan(TimePoint now, SegmentNumber end_segment, SegmentNumber newest_published_segment);

  // The newest published segment that it lacks and a sender announces, or 0.
  [[nodiscard]] SegmentNumber get_newest_missing_segment() const { return newest_missing_segment_; }

 private:
  // Sets the priorities that restore three holders, if the segment has fewer.
  void assign_copy(TimePoint now, std::span<const Invitation* const> invitations, BackfillSegment& segment) const;

  const ReplicaStore& store_;
  const MemberTable& members_;
  const HolderMonitor& monitor_;
  Fetcher& fetcher_;
  SegmentNumber newest_missing_segment_ = 0;
};

}  // namespace braidcast

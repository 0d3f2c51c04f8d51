// Divides the missing copies of a segment among seeders that do not communicate.
//
// All candidates compute the same order, by rendezvous hashing. The first fetches the segment from its holders, the
// next from the first as the parts arrive, and the others with spare capacity. Each byte then leaves a sole holder
// once.
#pragma once

#include <vector>

#include "replicate/backfill_segment.h"

namespace braidcast {

// The most copies that a segment can lack: the largest quorum, and two for members that have failed.
inline constexpr int kMaxMissingCopyCount = 7;

struct CopyDeficit {
  int missing_count = 0;
  std::vector<MemberRecord> candidates;  // The seeders that may make those copies.
  bool is_at_origin = false;             // The origin has the capacity to send every copy itself.
};

// Exponentially distributed, at a rate of the upload cap. A member therefore has the lowest score for a share of the
// segments in proportion to its cap, and can forward them.
[[nodiscard]] double compute_copy_score(SegmentNumber segment, const MemberRecord& member);

// How many of `members` have a lower score than the one at `endpoint`: at most kMaxMissingCopyCount, which is also the
// rank of a non-member.
[[nodiscard]] int compute_copy_rank(SegmentNumber segment, const Endpoint& endpoint,
                                    std::span<const MemberRecord> members);

// Sets the priorities of `segment` if the seeder at `endpoint` is to make one of the missing copies. None becomes
// higher than `highest_priority`.
void assign_copy(const CopyDeficit& deficit, const Endpoint& endpoint, JobPriority highest_priority,
                 BackfillSegment& segment);

}  // namespace braidcast

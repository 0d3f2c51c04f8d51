#pragma once

#include "protocol/messages.h"

namespace braidcast {

// A segment behind the live edge that a server lacks.
struct BackfillSegment {
  SegmentNumber segment = 0;
  std::uint64_t held_part_mask = 0;
  JobPriority holder_only_priority = JobPriority::kSpareCopy;  // For a part that only its holders announce.
  JobPriority copied_priority = JobPriority::kSpareCopy;       // For a part that another sender announces too.
  int holder_count = 1;  // The senders that had the segment before its restoration began.
  // If set and the origin announces it, it is fetched only there, as a kFirstCopy, and this replaces its holder count.
  std::optional<int> origin_rank;
  double score = 0;  // Breaks ties between the parts that are not urgent: lowest first.
};

}  // namespace braidcast

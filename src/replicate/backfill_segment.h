#pragma once

#include <limits>

#include "protocol/messages.h"

namespace braidcast {

// A segment behind the live edge that a seeder lacks.
struct BackfillSegment {
  SegmentNumber segment = 0;
  std::uint64_t held_part_mask = 0;
  JobPriority holder_only_priority = JobPriority::kSpareCopy;  // For a part that only its holders announce.
  JobPriority shared_priority = JobPriority::kSpareCopy;       // For a part that has been copied.
  int holder_count = 1;             // The senders that had the segment before the restoration.
  bool may_expire = false;          // It may leave the window before its copies are due.
  bool is_first_at_origin = false;  // If the origin announces it, it is fetched only there, as a kFirstCopy.
  double spare_order = std::numeric_limits<double>::infinity();  // Spare copies go lowest first, and then newest first.
};

}  // namespace braidcast

#pragma once

#include <limits>

#include "protocol/part.h"

namespace braidcast {

// In descending order.
enum class BackfillPriority : std::uint8_t {
  kFirstCopy,     // Only its holders have the part, and this seeder is to fetch it for the others.
  kRequiredCopy,  // This seeder is to become one of three holders.
  kJoin,          // Viewers that join now need the segment.
  kTakeover,      // As kFirstCopy, in case the seeder that is to fetch it is slow. Taken oldest first.
  kSpareCopy,
};

// A segment behind the live edge that a seeder lacks.
struct BackfillSegment {
  SegmentNumber segment = 0;
  std::uint64_t held_part_mask = 0;
  BackfillPriority holder_only_priority = BackfillPriority::kSpareCopy;  // For a part that only its holders announce.
  BackfillPriority shared_priority = BackfillPriority::kSpareCopy;       // For a part that has been copied.
  int holder_count = 1;             // The senders that had the segment before the restoration.
  bool may_expire = false;          // It may leave the window before its copies are due.
  bool is_first_at_origin = false;  // If the origin announces it, it is fetched only there, as a kFirstCopy.
  double spare_order = std::numeric_limits<double>::infinity();  // Spare copies go lowest first, and then newest first.
};

}  // namespace braidcast

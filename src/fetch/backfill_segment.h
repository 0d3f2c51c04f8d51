#pragma once

#include "protocol/part.h"

namespace braidcast {

// In descending order.
enum class BackfillPriority : std::uint8_t {
  kFirstCopy,     // Only one node has the part, and this seeder is to fetch it for the others.
  kRequiredCopy,  // This seeder is to become one of three holders.
  kJoin,          // Viewers that join now need the segment.
  kTakeover,      // As kFirstCopy, in case the seeder that is to fetch it is slow. Taken oldest first.
  kSpareCopy,
};

// A segment behind the live edge that a seeder lacks.
struct BackfillSegment {
  SegmentNumber segment = 0;
  std::uint64_t held_part_mask = 0;
  BackfillPriority sole_source_priority = BackfillPriority::kSpareCopy;  // For a part that one sender announces.
  BackfillPriority shared_priority = BackfillPriority::kSpareCopy;       // For the other parts.
  bool is_first_at_origin = false;  // If the origin announces it, it is fetched only there, as a kFirstCopy.
};

}  // namespace braidcast

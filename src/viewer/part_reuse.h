#pragma once

#include "viewer/playout_timeline.h"

namespace braidcast {

// A successor publishes its predecessor's open segment again, under a new number and key. Viewers hold most of that
// media already, and a pool cannot send it twice within the deadline. This gives the complete parts of replaced entries
// to their replacements, and takes them back if a later record shows that the media differs. It may guess, because a
// segment is played only if its parts have the digest that its commit names.
class PartReuse {
 public:
  PartReuse(PlayoutTimeline& timeline, ViewerFetcher& fetcher) : timeline_(timeline), fetcher_(fetcher) {}

  // Removes the download of `entry` if it relies on wrong parts.
  void revoke_wrong_parts(TimePoint now, TimelineEntry& entry);
  // Requires the download of `entry`.
  void reuse_parts(TimePoint now, TimelineEntry& entry);

 private:
  [[nodiscard]] bool has_same_start(const TimelineEntry& source, const TimelineEntry& entry) const;

  PlayoutTimeline& timeline_;
  ViewerFetcher& fetcher_;
};

}  // namespace braidcast

#pragma once

#include "viewer/playout_timeline.h"

namespace braidcast {

// A successor publishes its predecessor's open segment again, under a new number and key. Viewers hold most of that
// media already, and a pool cannot send it twice within the deadline. This gives the complete parts of replaced entries
// to their replacements, and takes them back if a later record shows that the media differs. It may guess, because a
// segment is played only if its parts have the digest that its commit names. On a lossy link most parts lack a
// few packets. Those parts are encrypted again under the new key, and verified against the new manifests.
class PartReuse {
 public:
  PartReuse(const Secret& content_secret, PlayoutTimeline& timeline, ViewerFetcher& fetcher)
      : content_secret_(content_secret), timeline_(timeline), fetcher_(fetcher) {}

  // Removes the download of the replaced `entry`, and keeps its incomplete parts.
  void cancel_download(TimePoint now, TimelineEntry& entry);
  // Removes the download of `entry` if it relies on wrong parts.
  void revoke_wrong_parts(TimePoint now, TimelineEntry& entry);
  // Requires the download of `entry`.
  void reuse_parts(TimePoint now, TimelineEntry& entry);

 private:
  void supply_incomplete_parts(TimePoint now, TimelineEntry& entry);
  [[nodiscard]] bool has_same_start(const TimelineEntry& source, const TimelineEntry& entry) const;

  Secret content_secret_;
  PlayoutTimeline& timeline_;
  ViewerFetcher& fetcher_;
};

}  // namespace braidcast

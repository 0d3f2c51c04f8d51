// Converts segments to the records that web/segment_record.js parses, on every transport of both pages.
#pragma once

#include <string>

#include "media/demux/demuxer.h"

namespace braidcast {

class BrowserFeed {
 public:
  explicit BrowserFeed(std::vector<std::string> video_codec_names) : demuxer_(std::move(video_codec_names)) {}

  // Returns the sizes of a JSON description and of the frames' data, as big-endian 32-bit integers, then both. Pass
  // segments in order. `now` is on the clock of the segment's deadline.
  Bytes make_record(const PlayerSegment& segment, TimePoint now);

 private:
  Demuxer demuxer_;
  std::optional<Ticks> latest_time_;  // Without wraps.
};

}  // namespace braidcast

// Converts played segments for web/live_player.js. It performs no I/O and needs no thread, so that a viewer that runs
// in the browser can use it too.
//
// mpegts.js plays the first program's first tracks, and waits for ever if one of them has no packets. The feed
// therefore passes on only one video and one audio track that can be played, under tables that list nothing else.
#pragma once

#include <string>

#include "media/outputs/audio_format_filter.h"
#include "media/outputs/track_selector.h"

namespace braidcast {

class BrowserFeed {
 public:
  // `codec_names` are those that the browser decodes, as in ElementaryStream.
  explicit BrowserFeed(std::vector<std::string> codec_names) : selector_(std::move(codec_names)) {}

  // Returns the sizes of a JSON description and of the MPEG-TS, as big-endian 32-bit integers, then both.
  // web/segment_record.js parses it. Pass segments in order, from a keyframe. `age` is the time since the viewer
  // released it.
  Bytes make_record(const PlayerSegment& segment, Duration age = {});

 private:
  [[nodiscard]] Bytes filter_media(const PlayerSegment& segment) const;

  TrackSelector selector_;
  TrackSelection selection_;
  AudioFormatFilter audio_filter_;
  Bytes sequence_parameters_;
  Duration seek_point_age_{};
};

}  // namespace braidcast

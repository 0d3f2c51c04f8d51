#pragma once

#include "media/outputs/track_selector.h"

namespace braidcast {

// Returns 0 if `pes` has no whole header.
std::size_t get_header_size(ByteView pes);

// Returns a PAT and a PMT that list only the selected tracks.
Bytes make_tables(const TrackSelection& selection);

// Returns the format in the H.264 or HEVC sequence parameter set at the start of `video` in `media`, or nothing.
Bytes find_picture_format(ByteView media, const ElementaryStream& video);

struct KeyframeSegment {
  Bytes media;
  // For a decoder that has seen no earlier picture. Empty if `media` will do, as with a closed GOP.
  Bytes entry_media;
};

// Lets a browser start at the keyframe of `video` with which `media` begins. See journal/player-page.md.
// A seek that lands on an open-GOP keyframe in the result's `media` can fail, so that shows it only if `is_seek_point`.
KeyframeSegment adapt_keyframe_segment(Bytes media, const ElementaryStream& video, bool is_seek_point);

}  // namespace braidcast

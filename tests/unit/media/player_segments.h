#pragma once

#include "media/player_segment.h"

namespace braidcast {

inline PlayerSegment make_segment(Bytes media, SegmentFlags flags = {.starts_with_keyframe = true}) {
  return {.media = std::make_shared<const Bytes>(std::move(media)), .flags = flags, .duration = 1s};
}

}  // namespace braidcast

// Converts AV1 from the start codes of "Carriage of AV1 in MPEG-2 TS" to MP4 samples. A sample is one temporal unit: a
// shown frame, after any hidden ones. Each of the `units` is an OBU that is not empty, with emulation prevention bytes.
#pragma once

#include "media/demux/frame.h"

namespace braidcast {

// The header of the shown frame counts as the first slice.
NalRole classify_av1_unit(ByteView unit);

// Returns a frame without times. Only a keyframe has a format, and it is one only after a valid sequence header.
Frame build_av1_frame(const std::vector<ByteView>& units);

}  // namespace braidcast

#pragma once

#include <functional>

#include "common/bytes.h"
#include "media/sources/ffmpeg_library.h"

namespace braidcast {

// Reads FLV from `input` to its end, and passes each frame at once to `handle_packets` as whole MPEG-TS packets. Throws
// UserError if the stream is unreadable, or has a codec that MPEG-TS does not carry.
void remux_flv(AVIOContext& input, const std::function<void(Bytes)>& handle_packets);

}  // namespace braidcast

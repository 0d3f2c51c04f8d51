// Each function returns the bits of a sequence parameter set up to the sample aspect ratio, which include all that
// mpegts.js compares. The rest of the VUI follows the bitrate. A truncated `unit` is returned whole.
#pragma once

#include "common/bytes.h"

namespace braidcast {

Bytes read_h264_picture_format(ByteView unit);
Bytes read_hevc_picture_format(ByteView unit);

}  // namespace braidcast

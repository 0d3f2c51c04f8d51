// Recognizes media that another connection of the RTMP remuxer has produced from the same frames.
#pragma once

#include "protocol/media_digest.h"
#include "protocol/records.h"

namespace braidcast {

// Whether `media` has the size and the head of `commit`, apart from its continuity counters, which depend on where its
// connection began. The size alone proves nothing, because encoders with a constant bitrate all have the same.
[[nodiscard]] bool is_remuxed_copy(const MacKey& digest_key, const Commit& commit, ByteView media);

}  // namespace braidcast

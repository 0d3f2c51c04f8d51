// Recognizes media that another connection of the RTMP remuxer has produced from the same frames.
#pragma once

#include "protocol/media_digest.h"
#include "protocol/records.h"

namespace braidcast {

// Whether `media` is that of `commit`, apart from its continuity counters, which depend on where its connection began.
// Hashes `media` up to 16 times.
[[nodiscard]] bool is_remuxed_copy(const MacKey& digest_key, const Commit& commit, ByteView media);

}  // namespace braidcast

// Identifies media by its bytes, whichever publisher sealed it and under whichever number. The key derives from the
// content secret, so seeders learn only whether two digests are equal.
#pragma once

#include "protocol/part.h"

namespace braidcast {

inline MacKey derive_digest_key(const Secret& content_secret) { return derive_mac_key(content_secret, "media digest"); }

// A segment's digest starts at 0 and takes in that of each part, so a viewer computes it from the manifests alone.
constexpr MediaDigest append_part_digest(MediaDigest segment_digest, MediaDigest part_digest) {
  return segment_digest * 0x9E3779B97F4A7C15 + part_digest;
}

inline MediaDigest compute_segment_digest(const MacKey& key, ByteView media) {
  MediaDigest digest = 0;
  for (; media.size() > kPartMediaSize; media = media.subspan(kPartMediaSize)) {
    digest = append_part_digest(digest, compute_mac(key, media.first(kPartMediaSize)));
  }
  return append_part_digest(digest, compute_mac(key, media));
}

}  // namespace braidcast

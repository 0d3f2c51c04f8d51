// Identifies media by its bytes, whichever publisher sealed it and under whichever number. The key derives from the
// content secret, so seeders learn only whether two digests are equal.
#pragma once

#include <algorithm>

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

// Lets a standby find the start of a segment in its input without hashing a whole segment at each offset. The size
// exceeds that of the tables which precede a frame.
inline constexpr std::size_t kHeadSize = 1536;
inline std::uint32_t compute_head_digest(const MacKey& key, ByteView media) {
  return static_cast<std::uint32_t>(compute_mac(key, media.first(std::min(media.size(), kHeadSize))));
}

}  // namespace braidcast

// Deterministic keys, media and sealed segments for tests and fuzz targets.
#pragma once

#include "common/random.h"
#include "protocol/keys.h"
#include "protocol/segment.h"

namespace braidcast::sample {

inline constexpr PublisherKey kPublisherKey{{1, 2, 3}};
inline constexpr SegmentNumber kEpoch = 1'800'000'000'000'000;
inline constexpr SegmentDescriptor kDescriptor{kEpoch + 7, kEpoch, 99, StreamTime{Duration{kEpoch} + 7s}, 55, 7s};

inline Bytes generate_media(std::size_t size, std::uint64_t seed = 1) {
  Random random(seed);
  Bytes media(size);
  for (std::uint8_t& byte : media) byte = static_cast<std::uint8_t>(random.draw_bits());
  return media;
}

inline Segment seal_segment(ByteView media, const SegmentDescriptor& descriptor = kDescriptor,
                            const StreamKey& key = kPublisherKey, const Salt& salt = {5}) {
  const Signer signer = derive_signer(key);
  SegmentSealer sealer(descriptor, salt, derive_content_secret(key), signer);
  Segment segment{
      {descriptor, 1s, 0s, static_cast<std::uint32_t>(media.size()), 1s, 0, 0, {.starts_with_keyframe = true}},
      sealer.append_media(media)};
  segment.parts.push_back(sealer.seal_last_part());
  segment.commit.digest = sealer.get_digest();
  sign_record(segment.commit, signer);
  return segment;
}

}  // namespace braidcast::sample

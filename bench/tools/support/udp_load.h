// The traffic of one viewer in the roofline benchmark: Braidcast's datagrams, without a protocol.
#pragma once

namespace braidcast::bench {

inline constexpr int kDatagramSize = 1184;
inline constexpr int kDatagramsPerSegment = 436;  // 429 with 1,168 media bytes each, and 7 manifests.

}  // namespace braidcast::bench

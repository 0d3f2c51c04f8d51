// The numbers that name a stream and a site on the wire.
#pragma once

#include <cstdint>

namespace braidcast {

// Derives from the stream's name.
using StreamNumber = std::uint32_t;
// The stream of a pool's own publisher key.
inline constexpr StreamNumber kDefaultStream = 0;
// The named streams that one pool carries at a time.
inline constexpr int kMaxStreamCount = 64;

// Derives from the site's name.
using SiteId = std::uint32_t;
// The site of all servers that name none.
inline constexpr SiteId kDefaultSite = 0;

}  // namespace braidcast

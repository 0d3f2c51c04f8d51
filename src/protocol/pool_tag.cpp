#include "protocol/pool_tag.h"

#include <algorithm>

#include "protocol/wire.h"

namespace braidcast {

// The lowest and the highest hash, of which a further address changes at most one.
PoolTag compute_pool_tag(std::span<const std::string> addresses) {
  PoolTag min_hash = UINT16_MAX;
  PoolTag max_hash = 1;
  for (const std::string& address : addresses) {
    const PoolTag hash = std::max<PoolTag>(WireReader(compute_sha256(view_bytes(address))).read_u16(), 1);
    min_hash = std::min(min_hash, hash);
    max_hash = std::max(max_hash, hash);
  }
  return max_hash << 16 | min_hash;
}

}  // namespace braidcast

#include "media/ts/splice_index.h"

#include <bitstream/mpeg/pes.h>

#include <algorithm>
#include <bit>
#include <utility>

namespace braidcast {
namespace {

constexpr std::size_t kMaxMarkerCount = 256;  // 2 s at 60 frames per second with audio.

}  // namespace

void SpliceIndex::append_packets(ByteView packets) {
  visit_packets(packets, [&](TsPacket packet) {
    const std::int64_t offset = std::exchange(size_, size_ + std::ssize(packet.get_bytes()));
    const ByteView payload = packet.starts_unit() ? packet.get_payload() : ByteView{};
    if (payload.size() < PES_HEADER_SIZE_PTS || !pes_validate(payload.data()) || !pes_has_pts(payload.data())) return;
    const std::size_t digest = hash_bytes(payload);
    const std::int64_t distance = markers_.empty() ? 0 : offset - markers_.back().offset;
    markers_.push_back({digest + std::rotl(std::exchange(last_packet_digest_, digest), 1) + distance, offset});
    if (markers_.size() > kMaxMarkerCount) markers_.pop_front();
  });
}

std::optional<std::int64_t> SpliceIndex::find_displacement(const SpliceIndex& other) const {
  std::optional<std::int64_t> displacement;  // That of the newest match, because each loss changes it.
  for (const Marker& marker : markers_) {
    const auto match = std::ranges::find(other.markers_, marker.digest, &Marker::digest);
    if (match != other.markers_.end()) displacement = match->offset - marker.offset;
  }
  return displacement;
}

}  // namespace braidcast

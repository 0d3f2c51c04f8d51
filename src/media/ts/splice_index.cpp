#include "media/ts/splice_index.h"

#include <algorithm>
#include <bit>
#include <unordered_map>
#include <utility>

#include "media/ts/stream_parser.h"
#include "media/ts/timeline.h"

namespace braidcast {
namespace {

constexpr Duration kMarkerLifetime = 12s;  // The longest lag of a copy.
constexpr Duration kMaxLagVariation = 500ms;
constexpr Ticks kMaxFrameReordering = 1s;

}  // namespace

void SpliceIndex::append_packets(TimePoint arrival_time, ByteView packets) {
  visit_packets(packets, [&](TsPacket packet) {
    const std::int64_t offset = std::exchange(size_, size_ + std::ssize(packet.get_bytes()));
    if (!packet.has_presentation_timestamp()) return;
    const std::size_t digest = hash_bytes(packet.get_payload());
    if (markers_.empty()) first_digest_ = digest;
    const std::int64_t distance = markers_.empty() ? 0 : offset - markers_.back().offset;
    Marker marker{digest + std::rotl(std::exchange(last_packet_digest_, digest), 1) + distance, offset, arrival_time};
    if (const std::optional<std::uint64_t> timestamp = parse_decoding_timestamp(packet)) {
      std::uint64_t& last_timestamp = last_timestamps_.try_emplace(packet.get_pid(), *timestamp).first->second;
      if (subtract_timestamps(std::exchange(last_timestamp, *timestamp), *timestamp) > kMaxFrameReordering) {
        marker.reset_digest = digest;
        last_timestamps_ = {{packet.get_pid(), *timestamp}};  // The other PIDs follow the same reset.
      }
    }
    has_looped_ |= marker.digest == loop_digest_;
    if (markers_.size() == 1) loop_digest_ = marker.digest;
    markers_.push_back(marker);
    while (markers_.size() > kMinMarkerCount && arrival_time - markers_.front().arrival_time > kMarkerLifetime) {
      markers_.pop_front();
    }
  });
}

std::optional<std::int64_t> SpliceIndex::find_displacement(const SpliceIndex& other, Duration max_lag) const {
  std::unordered_multimap<std::size_t, const Marker*> other_markers;
  for (const Marker& marker : other.markers_) other_markers.emplace(marker.digest, &marker);
  std::optional<std::int64_t> displacement;
  Duration min_lag = 2 * kMarkerLifetime;
  // The newest match counts, because each loss changes the displacement. A looped clip also matches in other rounds,
  // at a larger lag.
  for (auto marker = markers_.rbegin(); marker != markers_.rend(); ++marker) {
    for (auto [match, end] = other_markers.equal_range(marker->digest); match != end; ++match) {
      const Duration lag = abs(match->second->arrival_time - marker->arrival_time);
      if (lag > max_lag || lag + kMaxLagVariation >= min_lag) continue;
      min_lag = lag;
      displacement = match->second->offset - marker->offset;
    }
  }
  return displacement;
}

bool SpliceIndex::is_clip_restart(const SpliceIndex& other, std::int64_t offset, Duration tolerance) const {
  const auto marker = std::ranges::lower_bound(markers_, offset, {}, &Marker::offset);
  return marker != markers_.end() && std::ranges::any_of(markers_, [&](const Marker& each) {
           return each.reset_digest && (has_looped_ || each.reset_digest == other.first_digest_) &&
                  abs(each.arrival_time - marker->arrival_time) <= tolerance;
         });
}

}  // namespace braidcast

#include "media/ts/duplicate_filter.h"

#include <algorithm>
#include <utility>

#include "media/ts/packet_framer.h"

namespace braidcast {
namespace {

// A later repetition may be a looped clip.
constexpr Duration kDigestLifetime = 1s;
constexpr std::int64_t kCounterPeriod = 16 * kTsPacketSize;
constexpr std::int64_t kInfinitePeriod = INT64_MAX / 2;

}  // namespace

DuplicateFilter::Verdict DuplicateFilter::read_datagram(TimePoint now, ByteView datagram, std::size_t packet_offset) {
  for (; !expiry_times_.empty() && expiry_times_.front().first <= now; expiry_times_.pop_front()) {
    end_offsets_.erase(expiry_times_.front().second);
  }
  const auto [entry, is_new] = end_offsets_.try_emplace(hash_bytes(datagram));
  if (offset_ < entry->second) return Verdict::kDuplicate;
  if (is_new) expiry_times_.emplace_back(now + kDigestLifetime, entry->first);
  entry->second = offset_ + compute_min_period(datagram.subspan(std::min(packet_offset, datagram.size())));
  offset_ += std::ssize(datagram);
  return is_new ? Verdict::kNew : Verdict::kRepeated;
}

std::int64_t DuplicateFilter::compute_min_period(ByteView packets) {
  if (!has_sync_bytes(packets)) return 0;
  bool has_timestamp = false;
  bool has_filler_data = false;
  ByteView previous_payload;
  visit_packets(packets, [&](TsPacket packet) {
    if (packet.get_pid() == kNullPid) return;
    has_timestamp |= packet.get_pcr() || packet.has_presentation_timestamp();
    has_filler_data |= std::ranges::equal(std::exchange(previous_payload, packet.get_payload()), packet.get_payload());
  });
  const bool has_media = media_detector_.read_packets(packets);
  if (has_timestamp) return kInfinitePeriod;
  // After a loss, filler data recurs sooner than its counters do. To discard it would hide that loss.
  return has_media && !has_filler_data ? kCounterPeriod : 0;
}

}  // namespace braidcast

#include "media/ts/duplicate_filter.h"

#include <algorithm>
#include <utility>

#include "media/ts/packet_framer.h"

namespace braidcast {
namespace {

// A later repetition may be a looped clip.
constexpr Duration kDigestLifetime = 1s;
constexpr Duration kMinLoopPeriod = 100ms;
constexpr std::int64_t kCounterPeriod = 16 * kTsPacketSize;
constexpr std::int64_t kInfinitePeriod = INT64_MAX / 2;
constexpr int kMinAdvanceCount = 2;  // A muxer that sends each packet twice reaches 1.

}  // namespace

DuplicateFilter::Classification DuplicateFilter::read_datagram(TimePoint now, ByteView datagram,
                                                               std::size_t packet_offset) {
  for (; !expiry_times_.empty() && expiry_times_.front().first <= now; expiry_times_.pop_front()) {
    end_offsets_.erase(expiry_times_.front().second);
  }
  const std::size_t digest = hash_bytes(datagram);
  // A loop begins again. If this is a late duplicate instead, the counters after it jump, which is reported.
  if (digest == start_digest_ && now - kMinLoopPeriod >= start_time_ && now - kDigestLifetime < start_time_) {
    end_offsets_.clear();
    expiry_times_.clear();
    pids_.clear();
  }
  const auto [entry, is_new] = end_offsets_.try_emplace(digest);
  if (offset_ < entry->second || (!is_new && repeats_counter(datagram, digest))) return Classification::kDuplicate;
  if (is_new) expiry_times_.emplace_back(now + kDigestLifetime, digest);
  const ByteView packets = datagram.subspan(std::min(packet_offset, datagram.size()));
  record_counters(now, packets, digest);
  entry->second = offset_ + compute_min_period(packets);
  offset_ += std::ssize(datagram);
  return is_new ? Classification::kNew : Classification::kRepeated;
}

bool DuplicateFilter::repeats_counter(ByteView datagram, std::size_t digest) const {
  if (datagram.size() % kTsPacketSize != 0 || std::ssize(datagram) >= kCounterPeriod) return false;
  bool is_repeated = false;
  visit_packets(datagram, [&](TsPacket packet) {
    const auto state = pids_.find(packet.get_pid());
    if (state == pids_.end() || state->second.digest != digest || state->second.advance_count < kMinAdvanceCount)
      return;
    // Filler data starts no unit. A muxer that starts again repeats the counter 0, but only after other datagrams.
    is_repeated |= packet.starts_unit() && (packet.get_continuity_counter() != 0 || digest == last_digest_);
  });
  return is_repeated;
}

void DuplicateFilter::record_counters(TimePoint now, ByteView packets, std::size_t digest) {
  last_digest_ = digest;
  if (!has_sync_bytes(packets)) return;
  visit_packets(packets, [&](TsPacket packet) {
    if (packet.get_pid() == kNullPid || packet.get_payload().empty()) return;
    PidState& state = pids_[packet.get_pid()];
    const std::uint8_t counter = packet.get_continuity_counter();
    const bool is_consecutive = !ts_check_discontinuity(counter, state.counter);
    if (packet.get_pid() == kPatPid && counter == 0 && !is_consecutive) {
      start_digest_ = digest;
      start_time_ = now;
    }
    state = {counter, is_consecutive ? std::min(state.advance_count + 1, kMinAdvanceCount) : 0, digest};
  });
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

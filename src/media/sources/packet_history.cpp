#include "media/sources/packet_history.h"

#include <algorithm>
#include <utility>

#include "media/ts/stream_parser.h"
#include "protocol/continuity.h"

namespace braidcast {
namespace {

constexpr Duration kMaxLag = kMaxCopyLag + kDatingTolerance;
// A waiting sender's oldest packet precedes the last media by kMaxLead, and filler may follow that media.
constexpr Duration kEntryLifetime = kMaxLag + 2 * PacketHistory::kMaxLead;
// An earlier recurrence is a duplicate packet or a constant timestamp. This also bounds the matches of one marker.
constexpr Duration kMinLoopPeriod = 100ms;

}  // namespace

void PacketHistory::append_run(const PacketRun& run, TimePoint sender_start_time) {
  const TimePoint time = entries_.empty() ? run.ingest_time : std::max(run.ingest_time, entries_.back().time);
  has_new_sender_ |= run.sender_change.has_value();
  visit_packets(run.packets, [&](TsPacket packet) {
    Entry entry{hash_packet(packet), time};
    if (packet.has_presentation_timestamp()) {
      std::vector<PacketIndex>& indexes = marker_indexes_[entry.digest];
      entry.is_marker = indexes.empty() || time - find_entry(indexes.back())->time >= kMinLoopPeriod;
      if (entry.is_marker && !indexes.empty()) recurrence_time_ = time;
      if (entry.is_marker) indexes.push_back(get_end_index());
    }
    if (const std::optional<std::uint64_t> timestamp = parse_decoding_timestamp(packet))
      record_timestamp(time, *timestamp);
    entry.is_near_sender_start = time - kDatingTolerance < std::min(sender_start_time, rewind_time_);
    entries_.push_back(entry);
  });
  if (media_detector_.read_packets(run.packets)) {
    if (time > media_time_ + kDatingTolerance) resumption_time_ = time;
    media_time_ = time;
    media_end_index_ = get_end_index();
  }
  while (!entries_.empty() && time - entries_.front().time > kEntryLifetime) remove_first_entry();
  while (!outages_.empty() && time - outages_.front().end_time > kEntryLifetime) outages_.pop_front();
}

std::vector<PacketIndex> PacketHistory::find_markers(std::size_t digest, TimePoint time) const {
  const auto entry = marker_indexes_.find(digest);
  if (entry == marker_indexes_.end()) return {};
  std::vector<PacketIndex> indexes = entry->second;
  std::erase_if(indexes, [&](PacketIndex index) { return time - find_entry(index)->time > kMaxLag; });
  return indexes;
}

std::optional<Duration> PacketHistory::measure_lag(const PacketRun& run) const {
  if (has_loop() || resumption_time_ > run.ingest_time - kMaxLag) return std::nullopt;
  std::optional<Duration> lag;
  visit_packets(run.packets, [&](TsPacket packet) {
    if (!packet.has_presentation_timestamp()) return;
    const std::vector<PacketIndex> indexes = find_markers(hash_packet(packet), run.ingest_time);
    if (indexes.size() == 1) lag = run.ingest_time - find_entry(indexes[0])->time;
  });
  return lag;
}

std::optional<PacketHistory::OutageEnd> PacketHistory::find_outage_end(TsPacket packet, TimePoint time) const {
  const std::optional<std::uint64_t> timestamp = parse_decoding_timestamp(packet);
  if (!timestamp) return std::nullopt;
  for (const Outage& outage : outages_) {
    const TimePoint end_time =
        time + std::chrono::round<Duration>(subtract_timestamps(outage.last_timestamp, *timestamp));
    if (subtract_timestamps(*timestamp, outage.first_timestamp) > 0s && end_time > time &&
        end_time - outage.end_time <= kMaxLag)
      return OutageEnd{outage.last_timestamp, end_time};
  }
  return std::nullopt;
}

const PacketHistory::Entry* PacketHistory::find_entry(PacketIndex index) const {
  return index >= first_index_ && index < get_end_index() ? &entries_[index - first_index_] : nullptr;
}

PacketIndex PacketHistory::get_resume_index() const {
  const bool has_filler = !entries_.empty() && entries_.back().time > media_time_ + FillerGate::kOpenDuration;
  return has_filler ? media_end_index_ : get_end_index();
}

void PacketHistory::record_timestamp(TimePoint time, std::uint64_t timestamp) {
  if (!last_timestamp_) {
    // The first timestamps of another run of the encoder may be slightly lower.
    const auto subtract_duration = [&](Duration duration) {
      return timestamp - std::chrono::round<Ticks>(duration).count();
    };
    outages_.push_back({subtract_duration(kMaxLag), subtract_duration(kDatingTolerance), time - kDatingTolerance});
  } else if (std::exchange(has_new_sender_, false) || time - last_timestamp_time_ > FillerGate::kOpenDuration) {
    // An earlier copy passes over media without any pause.
    outages_.push_back({*last_timestamp_, timestamp, time});
  }
  if (!last_timestamp_ || subtract_timestamps(*last_timestamp_, timestamp) > kMaxSkew) rewind_time_ = time;
  last_timestamp_ = timestamp;
  last_timestamp_time_ = time;
}

void PacketHistory::remove_first_entry() {
  if (const Entry& entry = entries_.front(); entry.is_marker) {
    std::vector<PacketIndex>& indexes = marker_indexes_.at(entry.digest);
    indexes.erase(indexes.begin());
    if (indexes.empty()) marker_indexes_.erase(entry.digest);
  }
  entries_.pop_front();
  ++first_index_;
}

}  // namespace braidcast

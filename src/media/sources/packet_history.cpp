#include "media/sources/packet_history.h"

#include <algorithm>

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
  visit_packets(run.packets, [&](TsPacket packet) {
    Entry entry{hash_packet(packet), time, false,
                time - kDatingTolerance < sender_start_time && sender_start_time != kNever};
    if (packet.has_presentation_timestamp()) {
      std::vector<PacketIndex>& indexes = marker_indexes_[entry.digest];
      entry.is_marker = indexes.empty() || time - find_entry(indexes.back())->time >= kMinLoopPeriod;
      if (entry.is_marker && !indexes.empty()) recurrence_time_ = time;
      if (entry.is_marker) indexes.push_back(get_end_index());
    }
    entries_.push_back(entry);
  });
  if (media_detector_.read_packets(run.packets)) {
    if (time > media_time_ + kDatingTolerance) resumption_time_ = time;
    media_time_ = time;
    media_end_index_ = get_end_index();
  }
  while (!entries_.empty() && time - entries_.front().time > kEntryLifetime) remove_first_entry();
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

const PacketHistory::Entry* PacketHistory::find_entry(PacketIndex index) const {
  return index >= first_index_ && index < get_end_index() ? &entries_[index - first_index_] : nullptr;
}

PacketIndex PacketHistory::get_resume_index() const {
  const bool has_filler = !entries_.empty() && entries_.back().time > media_time_ + FillerGate::kOpenDuration;
  return has_filler ? media_end_index_ : get_end_index();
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

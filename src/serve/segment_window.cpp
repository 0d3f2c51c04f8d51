#include "serve/segment_window.h"

#include <algorithm>

namespace braidcast {
namespace {

// The open segment, and those that a viewer with the default live delay can play.
constexpr int kNewestPartialCount = 4;
constexpr Duration kMinRateDuration = 3s;  // A keyframe would dominate a shorter period.

// A segment without a frame, such as one of null packets, has a duration of 1 ms whatever time its bytes took.
bool has_media_duration(const Commit& commit) { return commit.duration > 1ms; }

}  // namespace

void SegmentWindow::update_entry(SegmentNumber segment, const auto& modify) {
  auto slot = std::ranges::find_if(slots_, [&](const Slot& other) { return other.segment <= segment; });
  if (slot == slots_.end() || slot->segment != segment) slot = slots_.insert(slot, {segment});
  auto entry = slot->entry ? std::make_shared<Entry>(*slot->entry) : std::make_shared<Entry>();
  modify(*entry);
  slot->is_settled = entry->commit && entry->has_all_parts();
  slot->entry = std::move(entry);
}

void SegmentWindow::add_part(PartPointer part) {
  const PacketHeader header = part->get_manifest().header;
  if (find_part(header.segment, header.part_index) != nullptr) return;
  update_entry(header.segment, [&](Entry& entry) {
    if (entry.parts.size() <= header.part_index) entry.parts.resize(header.part_index + 1);
    entry.parts[header.part_index] = std::move(part);
    entry.part_mask |= std::uint64_t{1} << header.part_index;
    entry.packet_count += header.packet_count;
    entry.last_part_sequence = ++added_part_count_;
    if (header.is_last_part) entry.part_count = header.part_index + 1;
  });
}

void SegmentWindow::add_commit(const Commit& commit) {
  if (find_commit(commit.descriptor.segment) != nullptr) return;
  update_entry(commit.descriptor.segment, [&](Entry& entry) {
    entry.commit = commit;
    if (entry.part_count == 0)
      entry.part_count = (compute_packet_count(commit.media_size) + kPacketsPerPart - 1) / kPacketsPerPart;
  });
  if (!commit.flags.is_end_of_stream && has_media_duration(commit)) update_media_rate();
}

void SegmentWindow::update_media_rate() {
  const SegmentNumber timeline = get_newest_commit()->descriptor.timeline;
  DataSize size;
  Duration duration{};
  DataRate max_rate;
  for (const auto& [segment, entry, is_settled] : slots_) {
    const std::optional<Commit>& commit = entry->commit;
    if (!commit || commit->descriptor.timeline != timeline || !has_media_duration(*commit)) continue;
    size += DataSize{commit->media_size};
    duration += commit->duration;
    if (duration >= kMinRateDuration) max_rate = std::max(max_rate, size / duration);
  }
  if (duration > Duration{}) media_rate_ = std::max(max_rate, size / duration);
}

void SegmentWindow::add_missing_segments(const SegmentWindow& other) {
  std::vector<Slot> slots;
  std::ranges::set_union(slots_, other.slots_, std::back_inserter(slots), std::greater{}, &Slot::segment,
                         &Slot::segment);
  slots_ = std::move(slots);
}

void SegmentWindow::remove_segment(SegmentNumber segment) {
  std::erase_if(slots_, [&](const Slot& slot) { return slot.segment == segment; });
}

const Part* SegmentWindow::find_part(SegmentNumber segment, int part_index) const {
  const Entry* entry = find_entry(segment);
  if (entry == nullptr || static_cast<std::size_t>(part_index) >= entry->parts.size()) return nullptr;
  return entry->parts[part_index].get();
}

const Commit* SegmentWindow::find_commit(SegmentNumber segment) const {
  const Entry* entry = find_entry(segment);
  return entry != nullptr && entry->commit ? &*entry->commit : nullptr;
}

int SegmentWindow::get_part_count(SegmentNumber segment) const {
  const Entry* entry = find_entry(segment);
  return entry != nullptr ? entry->part_count : 0;
}

std::uint64_t SegmentWindow::get_part_mask(SegmentNumber segment) const {
  const Entry* entry = find_entry(segment);
  return entry != nullptr ? entry->part_mask : 0;
}

bool SegmentWindow::has_all_parts(SegmentNumber segment) const {
  const Entry* entry = find_entry(segment);
  return entry != nullptr && entry->has_all_parts();
}

const Commit* SegmentWindow::get_newest_commit() const {
  for (const auto& [segment, entry, is_settled] : slots_) {
    if (entry->commit) return &*entry->commit;
  }
  return nullptr;
}

DataSize SegmentWindow::compute_size() const {
  std::int64_t packet_count = 0;
  for (const auto& [segment, entry, is_settled] : slots_) packet_count += entry->packet_count;
  return DataSize{packet_count * std::int64_t{kPacketSize}};
}

Edge SegmentWindow::get_edge() const {
  for (const auto& [segment, entry, is_settled] : slots_) {
    if (entry->parts.empty()) continue;
    const Manifest& manifest = entry->parts.back()->get_manifest();
    return {segment, manifest.header.part_index, manifest.header.is_last_part};
  }
  return {};
}

Holdings SegmentWindow::get_holdings() const {
  Holdings holdings;
  absl::InlinedVector<const Slot*, Holdings::kMaxPartialCount> partial_slots;
  for (const Slot& slot : slots_) {
    if (slot.is_settled) {
      holdings.published.append_segment(slot.segment);
    } else if (slot.entry->part_mask != 0) {
      partial_slots.push_back(&slot);
    }
  }
  if (partial_slots.size() > Holdings::kMaxPartialCount) {
    // Peers also wait for the oldest segments of a backlog, which are published first, and for the parts that have just
    // arrived in a restoration.
    const Commit* commit = get_newest_commit();
    std::ranges::sort(std::span(partial_slots).subspan(kNewestPartialCount), {}, [&](const Slot* slot) {
      const bool is_pending = commit == nullptr || slot->segment > commit->descriptor.segment;
      return std::pair(is_pending ? slot->segment : UINT64_MAX, added_part_count_ - slot->entry->last_part_sequence);
    });
    partial_slots.resize(Holdings::kMaxPartialCount);
    std::ranges::sort(partial_slots, std::greater{}, &Slot::segment);
  }
  for (const Slot* slot : partial_slots) holdings.partial.push_back({slot->segment, slot->entry->part_mask});
  return holdings;
}

const SegmentWindow::Entry* SegmentWindow::find_entry(SegmentNumber segment) const {
  // Nearly all lookups are for the newest few segments, so a linear search ends sooner than a binary one.
  for (const Slot& slot : slots_) {
    if (slot.segment <= segment) return slot.segment == segment ? slot.entry.get() : nullptr;
  }
  return nullptr;
}

}  // namespace braidcast

#include "viewer/part_reuse.h"

#include <algorithm>

namespace braidcast {
namespace {

constexpr PacketMask kDataPackets = ~PacketMask{1};

std::optional<Manifest> find_manifest(const Download* download) {
  if (download == nullptr) return std::nullopt;
  for (const PartDownload& part : download->get_parts()) {
    if (const Manifest* manifest = part.assembler.get_manifest()) return *manifest;
  }
  return std::nullopt;
}

bool is_foreign(const PartPointer& part, const TimelineEntry& entry) {
  return part && part->get_manifest().descriptor.segment != entry.segment;
}

// A publisher that lost its feed has ended the segment early, so a last part needs the commit.
bool fits_entry(const Part& part, const TimelineEntry& entry) {
  const Manifest& manifest = part.get_manifest();
  if (entry.descriptor && entry.descriptor->position != manifest.descriptor.position) return false;
  if (!entry.commit) return !manifest.header.is_last_part;
  const std::size_t end_offset = manifest.header.part_index * kPartMediaSize + manifest.media_size;
  return manifest.header.is_last_part ? end_offset == entry.commit->media_size : end_offset < entry.commit->media_size;
}

bool has_wrong_digest(const TimelineEntry& entry) {
  return entry.commit && std::ranges::count(entry.parts, PartPointer{}) == 0 &&
         entry.parts.back()->get_manifest().header.is_last_part && !entry.is_complete();
}

}  // namespace

void PartReuse::cancel_download(TimePoint now, TimelineEntry& entry) {
  const std::optional<Manifest> manifest = find_manifest(fetcher_.find_segment(entry.segment));
  std::vector<PartAssembler> parts = fetcher_.extract_segment(now, entry.segment);
  if (!manifest) return;
  for (int index = 0; index < std::ssize(parts); ++index) {
    if ((parts[index].get_stored_mask() & kDataPackets) != 0)
      entry.incomplete_parts.emplace(index, IncompletePart{std::move(parts[index]), *manifest});
  }
}

void PartReuse::revoke_wrong_parts(TimePoint now, TimelineEntry& entry) {
  const auto is_wrong = [&](const PartPointer& part) {
    return is_foreign(part, entry) && (!fits_entry(*part, entry) || has_wrong_digest(entry));
  };
  if (std::ranges::none_of(entry.parts, is_wrong)) return;
  for (PartPointer& part : entry.parts) {
    if (is_foreign(part, entry)) part.reset();
  }
  // The segment may have fewer parts than were reused, and a null part after its last would keep it incomplete.
  while (!entry.parts.empty() && !entry.parts.back()) entry.parts.pop_back();
  entry.can_reuse_parts = false;
  fetcher_.discard_segment(now, entry.segment);
}

void PartReuse::reuse_parts(TimePoint now, TimelineEntry& entry) {
  for (TimelineEntry& source : timeline_.get_entries()) {
    const bool is_superseded = source.is_replaced || source.epoch < entry.epoch;
    if (!entry.can_reuse_parts || !is_superseded || !has_same_start(source, entry)) continue;
    for (const PartPointer& part : source.parts) {
      if (!part || !fits_entry(*part, entry) || !entry.add_part(part)) continue;
      entry.has_reused_parts = true;
      fetcher_.supply_part(now, entry.segment, part);
    }
    entry.incomplete_parts.merge(source.incomplete_parts);
  }
  supply_incomplete_parts(now, entry);
}

void PartReuse::supply_incomplete_parts(TimePoint now, TimelineEntry& entry) {
  std::erase_if(entry.incomplete_parts, [&](const auto& item) {
    const auto& [index, part] = item;
    if (index < std::ssize(entry.parts) && entry.parts[index]) return true;
    fetcher_.reserve_packets(entry.segment, index, part.packets.get_stored_mask() & kDataPackets);
    const Manifest* manifest = fetcher_.find_segment(entry.segment)->get_parts()[index].assembler.get_manifest();
    if (manifest == nullptr) return false;
    fetcher_.supply_packets(now, manifest->header,
                            reencrypt_packets(part.packets, part.manifest, *manifest, content_secret_));
    return true;
  });
}

bool PartReuse::has_same_start(const TimelineEntry& source, const TimelineEntry& entry) const {
  const SegmentDescriptor& newest = timeline_.get_newest();
  if (!source.descriptor || source.descriptor->timeline != newest.timeline) return false;
  if (entry.descriptor) return entry.descriptor->position == source.descriptor->position;
  // A sender announces only its newest segment, and waiting for a record of this one would cost a round trip.
  return entry.epoch == newest.epoch &&
         source.segment - newest.previous_epoch_last_segment == entry.segment - entry.epoch + 1;
}

}  // namespace braidcast

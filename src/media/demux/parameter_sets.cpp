// ITU-T H.264, Sections 7.3.2 and 7.3.3, and H.265, Sections 7.3.2 and 7.3.6.
#include "media/demux/parameter_sets.h"

#include <bitstream/mpeg/h264.h>

#include <algorithm>

#include "media/demux/video_format.h"

namespace braidcast {
namespace {

constexpr int kHevcFirstKeyframeType = 16;
constexpr int kHevcVpsType = 32;
constexpr std::uint32_t kSequenceIdCount = 32;
constexpr std::uint32_t kPictureIdCount = 256;
constexpr std::size_t kMaxSliceStartSize = 16;  // Up to the ID of its PPS.

}  // namespace

bool ParameterSets::store_unit(ByteView unit) {
  const std::optional<Kind> kind = classify_unit(unit);
  if (!kind || unit.size() > kMaxUnitSize) return false;
  Entry entry = parse_entry(*kind, unit);
  if (entry.id >= (kind == kPicture ? kPictureIdCount : kSequenceIdCount)) return false;
  const std::uint32_t id = latest_ids_.at(*kind) = entry.id;
  sets_.at(*kind)[id] = std::move(entry);
  return true;
}

void ParameterSets::remove_outdated_sets(ByteView unit) {
  if (classify_unit(unit) != kSequence || unit.size() > kMaxUnitSize) return;
  const auto stored = sets_[kSequence].find(parse_entry(kSequence, unit).id);
  if (stored == sets_[kSequence].end() || std::ranges::equal(unit, stored->second.unit)) return;
  std::erase_if(sets_[kPicture], [&](const auto& entry) { return entry.second.parent_id == stored->first; });
}

ByteView ParameterSets::find_sequence_set(ByteView slice) const {
  const Entry* sequence = find_sequence_entry(slice);
  return sequence != nullptr ? ByteView(sequence->unit) : ByteView();
}

std::vector<ByteView> ParameterSets::list_active_sets(ByteView slice) const {
  const Entry* sequence = find_sequence_entry(slice);
  if (sequence == nullptr) return {};
  std::vector<ByteView> units;
  if (const Entry* video = find_entry(kVideo, sequence->parent_id)) units.emplace_back(video->unit);
  units.emplace_back(sequence->unit);
  for (const auto& [id, picture] : sets_[kPicture]) {
    if (picture.parent_id == sequence->id) units.emplace_back(picture.unit);
  }
  return units;
}

std::optional<ParameterSets::Kind> ParameterSets::classify_unit(ByteView unit) const {
  const int index = is_hevc_ ? (unit[0] >> 1 & 0x3F) - kHevcVpsType : (unit[0] & 0x1F) - H264NAL_TYPE_SPS + kSequence;
  if (index < (is_hevc_ ? kVideo : kSequence) || index > kPicture) return std::nullopt;
  return static_cast<Kind>(index);
}

ParameterSets::Entry ParameterSets::parse_entry(Kind kind, ByteView unit) const {
  Entry entry{.unit = {unit.begin(), unit.end()}};
  NalBits bits(unit);
  bits.read_bits(is_hevc_ ? 16 : 8);
  if (kind == kSequence && is_hevc_) {
    entry.parent_id = bits.read_bits(4);
    skip_profile_tier_level(bits, (bits.read_bits(4) >> 1) + 1);
  } else if (kind == kSequence) {
    bits.read_bits(24);  // The profile, its constraints and the level.
  }
  entry.id = kind == kVideo ? bits.read_bits(4) : bits.read_code();
  if (kind == kPicture) entry.parent_id = bits.read_code();
  return entry;
}

const ParameterSets::Entry* ParameterSets::find_entry(Kind kind, std::uint32_t id) const {
  const auto& entries = sets_.at(kind);
  const auto entry = entries.find(entries.contains(id) ? id : latest_ids_.at(kind));
  return entry == entries.end() ? nullptr : &entry->second;
}

const ParameterSets::Entry* ParameterSets::find_sequence_entry(ByteView slice) const {
  NalBits bits(slice.first(std::min(slice.size(), kMaxSliceStartSize)));
  if (is_hevc_) {
    const bool is_keyframe = (bits.read_bits(16) >> 9 & 0x3F) >= kHevcFirstKeyframeType;
    bits.read_bits(is_keyframe ? 2 : 1);  // first_slice_segment_in_pic_flag and no_output_of_prior_pics_flag.
  } else {
    bits.read_bits(8);
    bits.skip_codes(2);  // first_mb_in_slice and slice_type.
  }
  const Entry* picture = find_entry(kPicture, bits.read_code());
  return find_entry(kSequence, picture != nullptr ? picture->parent_id : latest_ids_[kSequence]);
}

}  // namespace braidcast

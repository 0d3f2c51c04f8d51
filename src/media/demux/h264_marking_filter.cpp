#include "media/demux/h264_marking_filter.h"

#include <bitstream/mpeg/h264.h>

#include <algorithm>

namespace braidcast {
namespace {

constexpr std::uint32_t kReleaseShortTermPicture = 1;
// By memory_management_control_operation (Section 7.3.3.3).
constexpr std::array<std::uint32_t, 7> kOperandCounts{0, 1, 1, 2, 1, 0, 1};

// Removes the bits from `start` to the position, which moves back there.
void erase_read_bits(NalBits& unit, std::size_t start) {
  unit.bits.erase(unit.bits.begin() + static_cast<std::ptrdiff_t>(start),
                  unit.bits.begin() + static_cast<std::ptrdiff_t>(unit.position));
  unit.position = start;
}

}  // namespace

std::optional<Bytes> H264MarkingFilter::filter_unit(ByteView unit) {
  // Few slices change, and their headers show which.
  constexpr std::size_t kMaxHeaderSize = 1024;
  if (unit.empty() || h264nalst_get_ref(unit[0]) == 0) return std::nullopt;
  return rewrite_unit(unit.first(std::min(unit.size(), kMaxHeaderSize))) ? rewrite_unit(unit) : std::nullopt;
}

std::optional<Bytes> H264MarkingFilter::rewrite_unit(ByteView unit) {
  NalBits bits(unit);
  const std::uint8_t type = h264nalst_get_type(bits.read_bits(8));
  if (type == H264NAL_TYPE_SPS) {
    const H264Sequence sequence = read_h264_sequence(bits);
    sequences_[sequence.id] = sequence;
  }
  if (type == H264NAL_TYPE_PPS) read_picture_parameters(bits);
  const std::optional<Slice> slice = type == H264NAL_TYPE_NONIDR ? read_slice_start(bits) : std::nullopt;
  return slice && filter_marking(bits, *slice) ? std::optional(bits.encode_unit()) : std::nullopt;
}

// Section 7.3.2.2.
void H264MarkingFilter::read_picture_parameters(NalBits& unit) {
  const std::uint32_t id = unit.read_code();
  PictureParameters picture{unit.read_code(), unit.read_flag(), unit.read_flag()};
  if (unit.read_code() != 0) return;  // No browser decodes slice groups.
  picture.reference_counts = {unit.read_code() + 1, unit.read_code() + 1};
  picture.has_p_weights = unit.read_flag();
  picture.has_b_weights = unit.read_bits(2) == 1;
  unit.skip_codes(3);  // Quantizers.
  picture.has_deblocking_control = unit.read_flag();
  unit.read_flag();
  picture.has_redundant_count = unit.read_flag();
  pictures_[id] = picture;
}

// Section 7.3.3.
std::optional<H264MarkingFilter::Slice> H264MarkingFilter::read_slice_start(NalBits& unit) {
  unit.read_code();  // first_mb_in_slice.
  const std::uint32_t slice_type = unit.read_code() % 5;
  const auto picture = pictures_.find(unit.read_code());
  if (slice_type > 2 || picture == pictures_.end() || !sequences_.contains(picture->second.sequence_id)) {
    return std::nullopt;
  }
  const H264Sequence& sequence = sequences_.at(picture->second.sequence_id);
  Slice slice{sequence, picture->second, static_cast<int>((slice_type + 1) % 3)};
  const std::uint32_t frame_number = sequence.read_frame_number(unit);
  keyframe_distance_ += (frame_number - frame_number_.value_or(frame_number)) % (1U << sequence.frame_number_bit_count);
  frame_number_ = frame_number;
  slice.is_field = sequence.has_fields && unit.read_flag();
  if (slice.is_field) unit.read_flag();
  unit.read_bits(sequence.order_count_bit_count);
  if (sequence.has_order_count_deltas) unit.read_code();
  const bool has_order_count = sequence.order_count_type == 0 || sequence.has_order_count_deltas;
  if (has_order_count && slice.picture.has_bottom_field_order && !slice.is_field) unit.read_code();
  if (slice.picture.has_redundant_count) unit.read_code();
  if (slice.list_count > 0) skip_reference_lists(unit, slice);
  return slice;
}

// Sections 7.3.3 to 7.3.3.2.
void H264MarkingFilter::skip_reference_lists(NalBits& unit, const Slice& slice) {
  if (slice.list_count == 2) unit.read_flag();  // direct_spatial_mv_pred_flag.
  const bool overrides_counts = unit.read_flag();
  std::uint32_t reference_count = 0;
  for (int list = 0; list < slice.list_count; ++list) {
    reference_count += overrides_counts ? unit.read_code() + 1 : slice.picture.reference_counts.at(list);
  }
  for (int list = 0; list < slice.list_count; ++list) {
    if (!unit.read_flag()) continue;
    while (unit.is_valid() && unit.read_code() != 3) unit.read_code();  // Modifications.
  }
  if (!(slice.list_count == 1 ? slice.picture.has_p_weights : slice.picture.has_b_weights)) return;
  unit.skip_codes(slice.sequence.has_chroma ? 2 : 1);
  for (; reference_count > 0 && unit.is_valid(); --reference_count) {
    if (unit.read_flag()) unit.skip_codes(2);
    if (slice.sequence.has_chroma && unit.read_flag()) unit.skip_codes(4);
  }
}

// Section 7.3.3.
void H264MarkingFilter::skip_slice_end(NalBits& unit, const Slice& slice) {
  unit.skip_codes(slice.picture.uses_cabac && slice.list_count > 0 ? 2 : 1);  // cabac_init_idc and slice_qp_delta.
  if (slice.picture.has_deblocking_control && unit.read_code() != 1) unit.skip_codes(2);
}

// Sections 7.3.3.3 and 8.2.5.4.1.
bool H264MarkingFilter::filter_marking(NalBits& unit, const Slice& slice) const {
  const std::size_t original_size = unit.bits.size();
  const std::size_t flag_position = unit.position;
  if (!unit.read_flag()) return false;
  for (std::size_t start = unit.position; const std::uint32_t operation = unit.read_code(); start = unit.position) {
    if (operation >= kOperandCounts.size()) return false;
    if (operation != kReleaseShortTermPicture) {
      unit.skip_codes(kOperandCounts.at(operation));
    } else if ((unit.read_code() + 1) / (slice.is_field ? 2 : 1) > keyframe_distance_ && unit.is_valid()) {
      erase_read_bits(unit, start);
    }
  }
  if (unit.bits.size() == original_size) return false;
  if (unit.position == flag_position + 2) {  // Only the end of the list remains.
    erase_read_bits(unit, flag_position + 1);
    unit.bits[flag_position] = false;
  }
  if (!slice.picture.uses_cabac) return true;

  // Section 7.3.4: ones align the data with a byte.
  skip_slice_end(unit, slice);
  const std::size_t header_size = unit.position;
  unit.position += -(header_size + original_size - unit.bits.size()) % 8;
  if (!unit.is_valid()) return false;
  erase_read_bits(unit, header_size);
  unit.bits.insert(unit.bits.begin() + static_cast<std::ptrdiff_t>(header_size), -header_size % 8, true);
  return true;
}

}  // namespace braidcast

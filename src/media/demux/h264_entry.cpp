// Section numbers are those of ITU-T H.264.
#include "media/demux/h264_entry.h"

#include <bitstream/mpeg/h264.h>

#include <algorithm>

#include "media/demux/bit_stream.h"

namespace braidcast {
namespace {

constexpr std::uint32_t kPictureSetId = 255;  // Encoders count from 0.
constexpr std::uint32_t kMaxReferenceCount = 16;
constexpr std::uint32_t kPredictedSliceType = 0;
constexpr std::uint32_t kIntraSliceType = 2;

// Adds the header of a reference picture's unit, the stop bit and emulation prevention bytes (Section 7.3.1).
Bytes make_unit(std::uint8_t type, BitWriter& body) {
  Bytes unit{static_cast<std::uint8_t>(0x60 | type)};
  for (const std::uint8_t byte : body.write_bits(1, 1).take_bytes()) {
    if (byte <= 3 && unit.back() == 0 && unit[unit.size() - 2] == 0) unit.push_back(3);
    unit.push_back(byte);
  }
  return unit;
}

// Section 7.3.2.2: CAVLC, one reference, and no optional field in slice headers.
Bytes make_picture_set(const H264Sequence& sequence) {
  BitWriter bits;
  bits.write_code(kPictureSetId).write_code(sequence.id).write_bits(2, 0).write_code(0).write_code(0).write_code(0);
  return make_unit(H264NAL_TYPE_PPS, bits.write_bits(3, 0).write_code(0).write_code(0).write_code(0).write_bits(3, 0));
}

// Sections 7.3.3 to 7.3.5.
Bytes make_slice(const H264Sequence& sequence, bool is_idr, std::uint32_t frame_number, std::uint32_t order_count) {
  BitWriter bits;
  bits.write_code(0).write_code(is_idr ? kIntraSliceType : kPredictedSliceType).write_code(kPictureSetId);
  bits.write_bits(sequence.frame_number_bit_count, frame_number).write_bits(sequence.has_fields ? 1 : 0, 0);
  if (is_idr) bits.write_code(0);
  bits.write_bits(sequence.order_count_bit_count, order_count);
  if (sequence.has_order_count_deltas) bits.write_code(0);
  bits.write_bits(is_idr ? 2 : 3, 0).write_code(0);  // The default references and marking, and slice_qp_delta.
  const std::uint32_t macroblock_count = sequence.macroblock_column_count * sequence.macroblock_row_count;
  if (!is_idr) return make_unit(H264NAL_TYPE_NONIDR, bits.write_code(macroblock_count));  // All are skipped.
  for (std::uint32_t index = 0; index < macroblock_count; ++index) {
    if (sequence.has_adaptive_fields && index % 2 == 0) bits.write_bits(1, 0);
    // I_16x16 with DC prediction. Each 1 is a chroma prediction mode, a quantizer change or an empty DC block.
    bits.write_code(3).write_bits(sequence.chroma_format == 0 ? 2 : (sequence.chroma_format == 3 ? 4 : 3), 0xF);
  }
  return make_unit(H264NAL_TYPE_IDR, bits);
}

}  // namespace

H264SliceStart read_h264_slice_start(ByteView unit, const H264Sequence& sequence) {
  constexpr std::size_t kMaxSize = 32;
  NalBits bits(unit.first(std::min(unit.size(), kMaxSize)));
  const bool is_idr = h264nalst_get_type(bits.read_bits(8)) == H264NAL_TYPE_IDR;
  bits.read_code();  // first_mb_in_slice.
  H264SliceStart start{.is_intra = bits.read_code() % 5 == kIntraSliceType};
  bits.read_code();  // pic_parameter_set_id.
  start.frame_number = sequence.read_frame_number(bits);
  start.is_field = sequence.has_fields && bits.read_flag();
  if (start.is_field) bits.read_flag();
  if (is_idr) bits.read_code();
  start.order_count = bits.read_bits(sequence.order_count_bit_count);
  return start;
}

std::vector<std::vector<Bytes>> make_h264_lead_in(const H264Sequence& sequence, const H264SliceStart& keyframe) {
  if (sequence.has_separate_planes || sequence.order_count_bit_count > 16) return {};
  // Frame numbers count up from the IDR picture to the keyframe, and fill the decoder's list of references.
  const std::uint32_t reference_count = std::clamp(sequence.max_reference_count, 1U, kMaxReferenceCount);
  std::uint32_t end_number = keyframe.frame_number;
  if (end_number < reference_count) end_number += 1U << sequence.frame_number_bit_count;
  // A long way is mostly omitted. Decoders conceal such a gap in frame numbers.
  const std::uint32_t picture_count = end_number <= 2 * kMaxReferenceCount ? end_number : 1 + reference_count;
  // The keyframe's leading pictures come between the lead-in and itself (Section 8.2.1.1).
  const std::uint32_t leading_order_count = std::min((1U << sequence.order_count_bit_count) / 2 - 4, 32U);
  std::vector<std::vector<Bytes>> pictures;
  for (std::uint32_t distance = picture_count; distance > 0; --distance) {
    const bool is_idr = pictures.empty();
    std::vector<Bytes>& units = pictures.emplace_back();
    if (is_idr) units.push_back(make_picture_set(sequence));
    units.push_back(make_slice(sequence, is_idr, is_idr ? 0 : end_number - distance,
                               keyframe.order_count - leading_order_count - 2 * distance));
  }
  return pictures;
}

}  // namespace braidcast

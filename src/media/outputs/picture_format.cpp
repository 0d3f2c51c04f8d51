#include "media/outputs/picture_format.h"

#include "media/ts/h264_sequence.h"

namespace braidcast {
namespace {

// `reader` is at vui_parameters_present_flag. The VUI of both codecs starts alike.
Bytes read_through_aspect_ratio(NalBits& reader, ByteView unit) {
  constexpr std::uint32_t kExtendedAspectRatio = 255;
  const bool has_vui = reader.read_flag();
  if (has_vui && reader.read_flag() && reader.read_bits(8) == kExtendedAspectRatio) reader.read_bits(32);
  if (!reader.is_valid()) return {unit.begin(), unit.end()};
  return {reader.bits.begin(), reader.bits.begin() + reader.position};
}

// ITU-T H.265, Section 7.3.3.
void skip_profile_tier_level(NalBits& reader, std::uint32_t sub_layer_count) {
  constexpr std::uint32_t kProfileBitCount = 88;
  constexpr std::uint32_t kLevelBitCount = 8;
  reader.read_bits(kProfileBitCount + kLevelBitCount);
  if (sub_layer_count == 1) return;
  std::uint32_t bit_count = 0;
  for (int index = 0; index < 8; ++index) {  // The flags of absent sub-layers are reserved zeros.
    if (reader.read_flag()) bit_count += kProfileBitCount;
    if (reader.read_flag()) bit_count += kLevelBitCount;
  }
  reader.read_bits(bit_count);
}

// Section 7.3.4.
void skip_scaling_lists(NalBits& reader) {
  for (int size_id = 0; size_id < 4; ++size_id) {
    const std::uint32_t coefficient_count = (size_id == 0 ? 16 : 64) + (size_id > 1 ? 1 : 0);
    for (int matrix_id = 0; matrix_id < 6; matrix_id += size_id == 3 ? 3 : 1)
      reader.skip_codes(reader.read_flag() ? coefficient_count : 1);
  }
}

// Section 7.3.7.
void skip_short_term_reference_sets(NalBits& reader) {
  const std::uint32_t set_count = reader.read_code();
  std::uint32_t picture_count = 0;  // Of the previous set.
  for (std::uint32_t set_index = 0; set_index < set_count && reader.is_valid(); ++set_index) {
    if (set_index > 0 && reader.read_flag()) {  // It is predicted from the previous set.
      reader.read_flag();
      reader.read_code();
      const std::uint32_t candidate_count = picture_count + 1;
      picture_count = 0;
      for (std::uint32_t index = 0; index < candidate_count && reader.is_valid(); ++index) {
        const bool is_used = reader.read_flag();
        if (is_used || reader.read_flag()) ++picture_count;
      }
      continue;
    }
    picture_count = reader.read_code();
    picture_count += reader.read_code();
    for (std::uint32_t index = 0; index < picture_count && reader.is_valid(); ++index) {
      reader.read_code();
      reader.read_flag();
    }
  }
}

}  // namespace

// ITU-T H.264, Sections 7.3.2.1.1 and E.1.1.
Bytes read_h264_picture_format(ByteView unit) {
  NalBits reader(unit.subspan(1));
  reader.read_bits(read_h264_sequence(reader).has_fields ? 2 : 1);
  if (reader.read_flag()) reader.skip_codes(4);  // The cropping.
  return read_through_aspect_ratio(reader, unit);
}

// ITU-T H.265, Sections 7.3.2.2.1 and E.2.1.
Bytes read_hevc_picture_format(ByteView unit) {
  NalBits reader(unit);
  reader.read_bits(16 + 4);  // The NAL unit header and the ID of the VPS.
  const std::uint32_t sub_layer_count = reader.read_bits(3) + 1;
  reader.read_flag();
  skip_profile_tier_level(reader, sub_layer_count);
  reader.read_code();
  if (reader.read_code() == 3) reader.read_flag();  // The chroma format.
  reader.skip_codes(2);                             // The size.
  if (reader.read_flag()) reader.skip_codes(4);     // The cropping.
  reader.skip_codes(2);                             // The bit depths.
  const std::uint32_t order_bit_count = reader.read_code() + 4;
  reader.skip_codes(3 * (reader.read_flag() ? sub_layer_count : 1) + 6);  // The buffering and the block sizes.
  const bool uses_scaling_lists = reader.read_flag();
  if (uses_scaling_lists && reader.read_flag()) skip_scaling_lists(reader);
  reader.read_bits(2);
  if (reader.read_flag()) {  // PCM.
    reader.read_bits(8);
    reader.skip_codes(2);
    reader.read_flag();
  }
  skip_short_term_reference_sets(reader);
  if (reader.read_flag()) reader.read_bits(reader.read_code() * (order_bit_count + 1));  // Long-term references.
  reader.read_bits(2);
  return read_through_aspect_ratio(reader, unit);
}

}  // namespace braidcast

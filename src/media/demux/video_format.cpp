#include "media/demux/video_format.h"

#include <fmt/format.h>

#include <algorithm>

#include "media/demux/bit_stream.h"
#include "media/ts/h264_sequence.h"

namespace braidcast {
namespace {

constexpr std::uint32_t kMaxPictureSize = 16384;

// `reader` is at vui_parameters_present_flag. The VUI of both codecs starts alike (ITU-T H.264, Table E-1).
std::array<std::uint32_t, 2> read_pixel_aspect_ratio(NalBits& reader) {
  constexpr std::uint32_t kExtendedIndex = 255;
  constexpr std::array<std::uint32_t, 17> kWidths{1, 1, 12, 10, 16, 40, 24, 20, 32, 80, 18, 15, 64, 160, 4, 3, 2};
  constexpr std::array<std::uint32_t, 17> kHeights{1, 1, 11, 11, 11, 33, 11, 11, 11, 33, 11, 11, 33, 99, 3, 2, 1};
  const bool has_vui = reader.read_flag();
  const std::uint32_t index = has_vui && reader.read_flag() ? reader.read_bits(8) : 0;
  if (index < kWidths.size()) return {kWidths.at(index), kHeights.at(index)};
  const std::array<std::uint32_t, 2> ratio{reader.read_bits(16), reader.read_bits(16)};
  return index == kExtendedIndex && ratio[0] > 0 && ratio[1] > 0 ? ratio : std::array<std::uint32_t, 2>{1, 1};
}

// `reader` is at the flag of the cropping window, whose offsets count chroma samples.
void crop_picture(NalBits& reader, std::uint32_t chroma_format, std::uint32_t field_count, TrackFormat& format) {
  if (!reader.read_flag()) return;
  const std::array offsets{reader.read_code(), reader.read_code(), reader.read_code(), reader.read_code()};
  format.width -= (offsets[0] + offsets[1]) * (chroma_format == 1 || chroma_format == 2 ? 2 : 1);
  format.height -= (offsets[2] + offsets[3]) * (chroma_format == 1 ? 2 : 1) * field_count;
}

bool has_valid_size(const TrackFormat& format) {
  return std::min(format.width, format.height) > 0 && std::max(format.width, format.height) <= kMaxPictureSize;
}

// Writes the count of the units that `is_selected` accepts, and then each after its size.
template <typename Predicate>
void write_units(BitWriter& box, std::uint32_t count_bit_count, const std::vector<ByteView>& units,
                 Predicate is_selected) {
  box.write_bits(count_bit_count, std::ranges::count_if(units, is_selected));
  for (const ByteView unit : units) {
    if (is_selected(unit)) box.write_bits(16, unit.size()).write_bytes(unit);
  }
}

// ITU-T H.265, Section 7.3.4.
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

// Section 7.3.2.2.1, from log2_max_pic_order_cnt_lsb_minus4 to the VUI.
void skip_hevc_coding_tools(NalBits& reader, std::uint32_t sub_layer_count) {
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
}

// ISO/IEC 14496-15, Section E.3. `profile` is the general part of profile_tier_level.
std::string format_hevc_codec(const ByteArray<12>& profile) {
  constexpr std::array<std::string_view, 4> kSpaces{"", "A", "B", "C"};
  std::uint32_t compatibility_flags = 0;
  for (int index = 0; index < 32; ++index)
    compatibility_flags |= (profile.at(1 + index / 8) >> (7 - index % 8) & 1U) << index;
  return fmt::format("hvc1.{}{}.{:X}.{}{}.{:X}", kSpaces.at(profile[0] >> 6), profile[0] & 0x1F, compatibility_flags,
                     (profile[0] & 0x20) != 0 ? 'H' : 'L', profile[11], profile[5]);
}

}  // namespace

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

// ITU-T H.264, Section 7.3.2.1.1, and ISO/IEC 14496-15, Section 5.3.3.1.
TrackFormat make_h264_format(ByteView sequence_set, const std::vector<ByteView>& parameter_sets) {
  NalBits reader(sequence_set.subspan(1));
  const H264Sequence sequence = read_h264_sequence(reader);
  const std::uint32_t field_count = sequence.has_fields ? 2 : 1;
  TrackFormat format{.width = 16 * sequence.macroblock_column_count, .height = 16 * sequence.macroblock_row_count};
  reader.read_flag();
  crop_picture(reader, sequence.has_chroma ? sequence.chroma_format : 0, field_count, format);
  format.pixel_aspect_ratio = read_pixel_aspect_ratio(reader);
  if (!reader.is_valid() || !has_valid_size(format)) return {};
  format.codec = fmt::format("avc1.{:02X}{:02X}{:02X}", sequence_set[1], sequence_set[2], sequence_set[3]);
  BitWriter box;
  box.write_bits(8, 1).write_bytes(sequence_set.subspan(1, 3)).write_bits(8 + 3, 0x7FF);
  write_units(box, 5, parameter_sets, [](ByteView unit) { return (unit[0] & 0x1F) == 7; });
  write_units(box, 8, parameter_sets, [](ByteView unit) { return (unit[0] & 0x1F) == 8; });
  format.configuration = box.take_bytes();
  return format;
}

// ITU-T H.265, Section 7.3.2.2.1, and ISO/IEC 14496-15, Section 8.3.3.1.
TrackFormat make_hevc_format(ByteView sequence_set, const std::vector<ByteView>& parameter_sets) {
  NalBits reader(sequence_set);
  reader.read_bits(16 + 4);  // The NAL unit header and the ID of the VPS.
  const std::uint32_t sub_layer_count = reader.read_bits(3) + 1;
  const std::uint32_t is_nested = reader.read_bits(1);
  NalBits profile_reader = reader;
  ByteArray<12> profile{};
  for (std::uint8_t& byte : profile) byte = profile_reader.read_bits(8);
  skip_profile_tier_level(reader, sub_layer_count);
  reader.read_code();
  const std::uint32_t chroma_format = reader.read_code();
  if (chroma_format == 3) reader.read_flag();
  TrackFormat format{.codec = format_hevc_codec(profile), .width = reader.read_code(), .height = reader.read_code()};
  crop_picture(reader, chroma_format, 1, format);
  const std::array extra_bit_depths{reader.read_code(), reader.read_code()};
  skip_hevc_coding_tools(reader, sub_layer_count);
  format.pixel_aspect_ratio = read_pixel_aspect_ratio(reader);
  if (!reader.is_valid() || !has_valid_size(format)) return {};

  BitWriter box;
  box.write_bits(8, 1).write_bytes(profile).write_bits(24, 0xF000FC).write_bits(8, 0xFC | chroma_format);
  for (const std::uint32_t depth : extra_bit_depths) box.write_bits(8, 0xF8 | depth);
  box.write_bits(16 + 2, 0).write_bits(3, sub_layer_count).write_bits(1, is_nested).write_bits(2, 3).write_bits(8, 3);
  for (const int type : {32, 33, 34}) {
    box.write_bits(8, 0x80 | type);
    write_units(box, 16, parameter_sets, [&](ByteView unit) { return unit[0] >> 1 == type; });
  }
  format.configuration = box.take_bytes();
  return format;
}

}  // namespace braidcast

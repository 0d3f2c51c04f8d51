#include "media/sources/rtmp/avc_converter.h"

#include <bitstream/mpeg/h264.h>

#include <algorithm>

#include "media/ts/h264_bits.h"
#include "media/ts/keyframe_detector.h"

namespace braidcast {
namespace {

constexpr ByteArray<4> kStartCode{0, 0, 0, 1};
constexpr ByteArray<2> kDefaultDelimiter{H264NAL_TYPE_AUD, 0xF0};  // It permits all slice types.
// It is far above what encoders send, and bounds the memory of a connection.
constexpr std::size_t kMaxLeadingSize = 1 << 20;

std::uint8_t get_unit_type(ByteView unit) { return h264nalst_get_type(unit[0]); }

bool is_slice(ByteView unit) {
  return get_unit_type(unit) >= H264NAL_TYPE_NONIDR && get_unit_type(unit) <= H264NAL_TYPE_IDR;
}

// Reads no more than the first fields behind the NAL unit header.
NalBits read_first_bits(ByteView unit) { return NalBits(unit.subspan(1, std::min<std::size_t>(unit.size() - 1, 16))); }

// Some encoders put Annex B into FLV, and decoders accept that.
bool has_start_code(ByteView data) {
  return data.size() > kStartCode.size() && std::ranges::equal(data.first(kStartCode.size()), kStartCode);
}

std::vector<ByteView> split_at_start_codes(ByteView data) {
  std::vector<ByteView> units;
  while (!data.empty()) {
    ByteView unit = take_unit(data);
    while (!unit.empty() && unit.back() == 0) unit = unit.first(unit.size() - 1);
    if (!unit.empty()) units.push_back(unit);
  }
  return units;
}

void append_unit(Bytes& output, ByteView unit) {
  append_bytes(output, kStartCode);
  append_bytes(output, unit);
}

}  // namespace

void AvcConverter::read_sequence_header(ByteView header) {
  // It is then a frame with a damaged packet type, and the parameter sets still apply.
  if (header[0] == 0 && !has_start_code(header)) throw MalformedInputError("its configurationVersion is 0");
  if (!std::ranges::equal(header, sequence_header_)) parameter_sets_ = ParameterSets(false);
  sequence_header_.assign(header.begin(), header.end());
  std::vector<ByteView> units;
  if (has_start_code(header)) {
    units = split_at_start_codes(header);
  } else {
    // AVCDecoderConfigurationRecord (Section 5.3.3.1).
    ByteReader reader(header);
    reader.read_bytes(4);
    const std::size_t length_size = (reader.read_integer(1) & 3) + 1;
    for (const std::uint32_t count_mask : {0x1F, 0xFF}) {
      for (std::uint32_t count = reader.read_integer(1) & count_mask; count > 0; --count)
        units.push_back(reader.read_bytes(reader.read_integer(2)));
    }
    length_size_ = length_size;
  }
  for (const ByteView unit : units) {
    if (!unit.empty()) store_parameter_set(unit);
  }
}

std::optional<AvcConverter::AccessUnit> AvcConverter::convert_frame(ByteView frame, bool is_keyframe,
                                                                    bool repeats_timestamp) {
  const std::vector<ByteView> units = split_frame(frame);
  const auto first_slice = std::ranges::find_if(units, is_slice);
  std::for_each(units.begin(), first_slice, [&](ByteView unit) { read_leading_unit(unit); });
  if (first_slice == units.end()) return std::nullopt;
  const Bytes leading_units = std::exchange(leading_units_, {});
  const Bytes delimiter = std::exchange(delimiter_, {});
  const bool is_recovery_point = std::exchange(has_recovery_point_, false);
  if (!has_parameter_sets()) throw MalformedInputError("no valid SPS and PPS precede it");

  NalBits slice_header = read_first_bits(*first_slice);
  const std::uint32_t first_macroblock = slice_header.read_code();
  const bool is_intra_slice = slice_header.read_code() % 5 == H264SLI_TYPE_I;
  AccessUnit result{.continues_picture = repeats_timestamp && first_macroblock != 0};
  if (!result.continues_picture) {
    result.is_entry_point =
        get_unit_type(*first_slice) == H264NAL_TYPE_IDR || is_recovery_point || (is_keyframe && is_intra_slice);
    append_unit(result.data, delimiter.empty() ? ByteView(kDefaultDelimiter) : delimiter);
    const std::map<std::uint32_t, Bytes> picture_sets = std::exchange(new_picture_sets_, {});
    if (std::exchange(has_new_sps_, false) || result.is_entry_point) {
      for (const ByteView unit : parameter_sets_.list_active_sets(*first_slice)) append_unit(result.data, unit);
    } else {
      for (const auto& [id, unit] : picture_sets) append_unit(result.data, unit);
    }
  }
  append_bytes(result.data, leading_units);
  for (const ByteView unit : std::span(first_slice, units.end())) {
    store_parameter_set(unit);
    append_unit(result.data, unit);
  }
  return result;
}

std::vector<ByteView> AvcConverter::split_frame(ByteView frame) const {
  std::vector<ByteView> units;
  try {
    // Zeros after the last unit are padding.
    const auto is_padding = [](ByteView rest) { return std::ranges::all_of(rest, std::logical_not()); };
    for (ByteReader reader(frame); !reader.is_empty();) {
      const ByteView rest = reader.get_rest();
      if (rest.size() < length_size_ && is_padding(rest)) break;
      const ByteView unit = reader.read_bytes(reader.read_integer(length_size_));
      if (!unit.empty()) units.push_back(unit);
    }
  } catch (const MalformedInputError&) {
    if (!has_start_code(frame)) throw MalformedInputError("the length of a NAL unit exceeds its tag");
    return split_at_start_codes(frame);
  }
  return units;
}

bool AvcConverter::store_parameter_set(ByteView unit) {
  if (!parameter_sets_.is_parameter_set(unit)) return false;
  if (!parameter_sets_.store_unit(unit))
    throw MalformedInputError("a parameter set of {} bytes is too large, or its ID is out of range", unit.size());
  if (get_unit_type(unit) == H264NAL_TYPE_SPS) {
    has_new_sps_ = true;
  } else {
    new_picture_sets_[read_first_bits(unit).read_code()].assign(unit.begin(), unit.end());
  }
  return true;
}

void AvcConverter::read_leading_unit(ByteView unit) {
  const std::uint8_t type = get_unit_type(unit);
  // These end the previous access unit, which has been written, and no decoder needs them.
  const bool is_trailing = type >= H264NAL_TYPE_ENDSEQ && type <= H264NAL_TYPE_FILLER;
  if (is_trailing || store_parameter_set(unit)) return;
  if (leading_units_.size() + unit.size() > kMaxLeadingSize) {
    leading_units_.clear();
    throw MalformedInputError("over {} bytes precede its first slice", kMaxLeadingSize);
  }
  if (type == H264NAL_TYPE_AUD) return delimiter_.assign(unit.begin(), unit.end());
  has_recovery_point_ |= type == H264NAL_TYPE_SEI && has_recovery_point(unit.subspan(1));
  append_unit(leading_units_, unit);
}

}  // namespace braidcast

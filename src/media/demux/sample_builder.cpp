#include "media/demux/sample_builder.h"

#include <bitstream/mpeg/h264.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "media/demux/av1_sample.h"
#include "media/demux/bit_stream.h"
#include "media/demux/h264_entry.h"
#include "media/demux/video_format.h"

namespace braidcast {
namespace {

// ITU-T H.265, Table 7-1.
constexpr int kHevcFirstKeyframeType = 16;
constexpr int kHevcLastKeyframeType = 21;
constexpr int kHevcVpsType = 32;
constexpr int kHevcSpsType = 33;
constexpr int kHevcDelimiterType = 35;
constexpr int kHevcFillerType = 38;
constexpr int kHevcPrefixSeiType = 39;
constexpr int kH264FillerType = 12;
// Chromium seeks and frees its buffer only at an IDR picture or at this message: a recovery point with a
// recovery_frame_cnt of 0 (ITU-T H.264, Section D.1.8).
constexpr ByteArray<5> kRecoveryPoint{H264NAL_TYPE_SEI, H264SEI_RECOVERY_POINT, 1, 0xC4, 0x80};

template <typename Units>
Bytes join_units(const Units& units) {
  BitWriter sample;
  for (const ByteView unit : units) sample.write_bits(32, unit.size()).write_bytes(unit);
  return sample.take_bytes();
}

}  // namespace

NalRole SampleBuilder::classify_unit(ByteView unit) const {
  if (is_av1_) return classify_av1_unit(unit);
  const int type = get_type(unit);
  const std::size_t header_size = is_hevc_ ? 2 : 1;
  // The first bit of a slice header is set if the slice starts its picture.
  if (is_hevc_ ? type < kHevcVpsType : type == H264NAL_TYPE_NONIDR || type == H264NAL_TYPE_IDR)
    return unit.size() > header_size && unit[header_size] >= 0x80 ? NalRole::kFirstSlice : NalRole::kContinuation;
  const bool is_prefix = is_hevc_ ? type <= kHevcDelimiterType || type == kHevcPrefixSeiType
                                  : type >= H264NAL_TYPE_SEI && type <= H264NAL_TYPE_AUD;
  return is_prefix ? NalRole::kPrefix : NalRole::kContinuation;
}

std::optional<H264Sequence> SampleBuilder::parse_h264_sequence(ByteView unit) const {
  if (unit.empty() || get_type(unit) != H264NAL_TYPE_SPS || unit.size() > ParameterSets::kMaxUnitSize)
    return std::nullopt;
  NalBits bits(unit.subspan(1));
  return read_h264_sequence(bits);
}

bool SampleBuilder::is_field(ByteView slice, const ParameterSets& parameter_sets) const {
  if (is_hevc_ || is_av1_) return false;
  const std::optional<H264Sequence> sequence = parse_h264_sequence(parameter_sets.find_sequence_set(slice));
  return sequence && read_h264_slice_start(slice, *sequence).is_field;
}

std::optional<Frame> SampleBuilder::build_frame(const std::vector<ByteView>& units) {
  if (is_av1_) return accept_av1_frame(build_av1_frame(units));
  for (const ByteView unit : units) {
    parameter_sets_.remove_outdated_sets(unit);
    parameter_sets_.store_unit(unit);
  }
  const ByteView slice =
      *std::ranges::find(units, NalRole::kFirstSlice, [this](ByteView unit) { return classify_unit(unit); });
  Frame frame{.is_keyframe = is_keyframe(units, slice)};
  const bool is_successor = !is_hevc_ && track_frame_number(slice) && !frame.is_keyframe;
  if (std::exchange(is_splice_suspected_, false) && !is_successor) requires_keyframe_ = true;
  if (frame.is_keyframe) requires_keyframe_ = !update_format(slice);
  if (requires_keyframe_) return std::nullopt;

  std::vector<ByteView> output;
  if (frame.is_keyframe) output = parameter_sets_.list_active_sets(slice);
  if (frame.is_keyframe && !is_hevc_ && get_type(slice) != H264NAL_TYPE_IDR) output.emplace_back(kRecoveryPoint);
  for (const ByteView unit : units) {
    const int type = get_type(unit);
    const bool is_padding = is_hevc_ ? type == kHevcDelimiterType || type == kHevcFillerType
                                     : type == H264NAL_TYPE_AUD || type == kH264FillerType;
    if (!is_padding && !(frame.is_keyframe && parameter_sets_.is_parameter_set(unit))) output.push_back(unit);
  }
  frame.data = join_units(output);
  frame.format = format_;
  if (!is_hevc_) add_entry_data(frame, output, slice);
  return frame;
}

bool SampleBuilder::track_frame_number(ByteView slice) {
  const std::optional<std::uint32_t> expected_number = std::exchange(next_frame_number_, std::nullopt);
  const std::optional<H264Sequence> sequence = parse_h264_sequence(parameter_sets_.find_sequence_set(slice));
  if (!sequence) return false;
  const std::uint32_t number = read_h264_slice_start(slice, *sequence).frame_number;
  next_frame_number_ = (number + (h264nalst_get_ref(slice[0]) != 0 ? 1 : 0)) % (1U << sequence->frame_number_bit_count);
  return number == expected_number;
}

// Looks at each message of an SEI unit (ITU-T H.264, Section 7.3.2.3.1).
bool SampleBuilder::is_recovery_point(ByteView unit) const {
  if (get_type(unit) != H264NAL_TYPE_SEI) return false;
  NalBits bits(unit.subspan(1));
  const auto read_value = [&] {
    std::size_t value = 0;
    for (std::uint32_t part = 0xFF; part == 0xFF; value += part) part = bits.read_bits(8);
    return value;
  };
  while (bits.is_valid()) {
    if (read_value() == H264SEI_RECOVERY_POINT) return true;
    const std::size_t size = read_value();
    bits.position += 8 * size;
  }
  return false;
}

bool SampleBuilder::is_keyframe(const std::vector<ByteView>& units, ByteView slice) const {
  const int type = get_type(slice);
  if (is_hevc_) return type >= kHevcFirstKeyframeType && type <= kHevcLastKeyframeType;
  if (type == H264NAL_TYPE_IDR) return true;
  return std::ranges::any_of(units, [&](ByteView unit) {
    const std::optional<H264Sequence> sequence = parse_h264_sequence(unit);
    return sequence ? read_h264_slice_start(slice, *sequence).is_intra : is_recovery_point(unit);
  });
}

// A decoder follows other changes, such as those of the bitrate, through the parameter sets in the samples.
bool SampleBuilder::update_format(ByteView slice) {
  const std::vector<ByteView> units = parameter_sets_.list_active_sets(slice);
  if (units.empty() || get_type(units.back()) == (is_hevc_ ? kHevcSpsType : H264NAL_TYPE_SPS)) return false;
  const ByteView sequence_set = parameter_sets_.find_sequence_set(slice);
  TrackFormat format = is_hevc_ ? make_hevc_format(sequence_set, units) : make_h264_format(sequence_set, units);
  if (format.codec.empty()) return false;
  const auto get_key = [](const TrackFormat& each) {
    return std::tie(each.codec, each.width, each.height, each.pixel_aspect_ratio);
  };
  if (requires_keyframe_ || get_key(format) != get_key(*format_))
    format_ = std::make_shared<const TrackFormat>(std::move(format));
  return true;
}

std::optional<Frame> SampleBuilder::accept_av1_frame(Frame frame) {
  if (frame.is_keyframe && (std::exchange(requires_keyframe_, false) || *frame.format != *format_))
    format_ = frame.format;
  if (requires_keyframe_) return std::nullopt;
  frame.format = format_;
  return frame;
}

void SampleBuilder::add_entry_data(Frame& frame, const std::vector<ByteView>& units, ByteView slice) {
  if (frame.is_keyframe) marking_filter_.reset();
  if (frame.is_keyframe && get_type(slice) != H264NAL_TYPE_IDR) {
    marking_filter_.emplace();
    const ByteView sequence_set = parameter_sets_.find_sequence_set(slice);
    const H264Sequence sequence = parse_h264_sequence(sequence_set).value();
    for (std::vector<Bytes>& picture : make_h264_lead_in(sequence, read_h264_slice_start(slice, sequence))) {
      if (frame.lead_in.empty()) picture.emplace(picture.begin(), sequence_set.begin(), sequence_set.end());
      frame.lead_in.push_back(join_units(picture));
    }
  }
  if (!marking_filter_) return;
  std::vector<ByteView> entry_units = units;
  // A browser would otherwise seek to the keyframe, past its lead-in.
  if (!frame.lead_in.empty()) std::erase_if(entry_units, [this](ByteView unit) { return is_recovery_point(unit); });
  std::vector<Bytes> replacements;
  replacements.reserve(units.size());
  for (ByteView& unit : entry_units) {
    if (std::optional<Bytes> replacement = marking_filter_->filter_unit(unit))
      unit = replacements.emplace_back(*std::move(replacement));
  }
  if (!replacements.empty() || !frame.lead_in.empty()) frame.entry_data = join_units(entry_units);
}

}  // namespace braidcast

#include "media/ts/keyframe_detector.h"

#include <bitstream/itu/h265.h>
#include <bitstream/mpeg/h264.h>
#include <bitstream/mpeg/mp2v.h>

#include <algorithm>

namespace braidcast {
namespace {

constexpr ByteArray<3> kStartCode{0, 0, 1};
constexpr std::size_t kMinUnitSize = 3;  // The most bytes that a decision reads.

// Whether a slice header starts with the Exp-Golomb codes of first_mb_in_slice 0 and slice_type 2 or 7.
bool is_h264_intra_slice(std::uint8_t first_byte) { return first_byte >> 4 == 0b1'011 || first_byte == 0b1'0001000; }

}  // namespace

// Walks the sei_message list of H.264, Section 7.3.2.3.1, which HEVC shares.
bool has_recovery_point(ByteView messages) {
  std::size_t offset = 0;
  const auto read_byte = [&]() -> std::size_t {
    const bool is_emulation_prevention = offset >= 2 && offset < messages.size() && messages[offset] == 3 &&
                                         messages[offset - 1] == 0 && messages[offset - 2] == 0;
    if (is_emulation_prevention) ++offset;
    return offset < messages.size() ? messages[offset++] : 0;
  };
  const auto read_value = [&] {
    std::size_t value = 0;
    for (std::size_t byte = 0xFF; byte == 0xFF; value += byte) byte = read_byte();
    return value;
  };
  while (offset < messages.size()) {
    if (read_value() == H264SEI_RECOVERY_POINT) return true;
    for (std::size_t size = read_value(); size > 0 && offset < messages.size(); --size) read_byte();
  }
  return false;
}

ByteView take_unit(ByteView& rest) {
  rest = ByteView(std::ranges::search(rest, kStartCode).end(), rest.end());
  const ByteView unit(rest.begin(), std::ranges::search(rest, kStartCode).begin());
  rest = rest.subspan(unit.size());
  return unit;
}

std::optional<bool> detect_keyframe(StreamKind kind, ByteView prefix, bool has_random_access_indicator) {
  if (kind == StreamKind::kAudio || kind == StreamKind::kOther) return true;
  if (kind == StreamKind::kOtherVideo) return has_random_access_indicator;

  bool has_parameter_sets = false;
  bool is_entry_point = has_random_access_indicator;
  while (!prefix.empty()) {
    const ByteView unit = take_unit(prefix);
    if (unit.size() < kMinUnitSize) continue;
    if (kind == StreamKind::kH264Video) {
      const std::uint8_t type = h264nalst_get_type(unit[0]);
      if (type == H264NAL_TYPE_IDR) return true;
      if (type == H264NAL_TYPE_NONIDR || type == H264NAL_TYPE_PARTA) {
        return has_parameter_sets && (is_entry_point || is_h264_intra_slice(unit[1]));
      }
      has_parameter_sets |= type == H264NAL_TYPE_SPS;
      is_entry_point |= type == H264NAL_TYPE_SEI && has_recovery_point(unit.subspan(1));
    } else if (kind == StreamKind::kHevcVideo) {
      const std::uint8_t type = h265nalst_get_type(unit[0]);
      if (type >= H265NAL_TYPE_BLA_W_LP && type <= H265NAL_TYPE_IRAP_VCL23) return true;
      if (type < H265NAL_TYPE_VPS) return has_parameter_sets && is_entry_point;
      has_parameter_sets |= type == H265NAL_TYPE_SPS;
      is_entry_point |= type == H265NAL_TYPE_PREF_SEI && has_recovery_point(unit.subspan(2));
    } else {
      if (unit[0] == MP2VPIC_START_CODE) {
        return has_parameter_sets && mp2vpic_get_codingtype(unit.data() - kStartCode.size()) == MP2VPIC_TYPE_I;
      }
      has_parameter_sets |= unit[0] == MP2VSEQ_START_CODE;
    }
  }
  return std::nullopt;
}

bool lacks_parameter_sets(StreamKind kind, ByteView prefix) {
  const bool is_h264 = kind == StreamKind::kH264Video;
  if (!is_h264 && kind != StreamKind::kHevcVideo) return false;
  bool has_sps = false;
  bool has_pps = false;
  while (!prefix.empty()) {
    const ByteView unit = take_unit(prefix);
    if (unit.empty()) continue;
    const std::uint8_t type = is_h264 ? h264nalst_get_type(unit[0]) : h265nalst_get_type(unit[0]);
    has_sps |= type == (is_h264 ? H264NAL_TYPE_SPS : H265NAL_TYPE_SPS);
    has_pps |= type == (is_h264 ? H264NAL_TYPE_PPS : H265NAL_TYPE_PPS);
  }
  return !has_sps || !has_pps;
}

}  // namespace braidcast

#include "media/outputs/entry_segment.h"

#include <bitstream/mpeg/h264.h>
#include <bitstream/mpeg/pes.h>
#include <bitstream/mpeg/psi/pat.h>
#include <bitstream/mpeg/psi/pmt.h>

#include <algorithm>

#include "media/outputs/h264_marking_filter.h"
#include "media/outputs/picture_format.h"

namespace braidcast {
namespace {

constexpr std::uint16_t kPmtPid = 0x10;  // No elementary stream may use it.
constexpr std::uint8_t kPayloadFlag = 0x10;
constexpr std::size_t kMaxPayloadSize = kTsPacketSize - TS_HEADER_SIZE_AF;
constexpr std::uint64_t kTimestampSignBit = std::uint64_t{1} << 32;  // Of a difference modulo 2^33.
constexpr std::size_t kMaxPictureHeaderSize = 4096;
constexpr int kHevcSpsType = 33;
constexpr ByteArray<3> kStartCode{0, 0, 1};
// Chromium starts, seeks and frees its buffer only at an IDR picture or at this message: a recovery point with a
// recovery_frame_cnt of 0 (ITU-T H.264, Section D.1.8). With intra refresh, the first picture is then built up on
// screen.
constexpr ByteArray<5> kRecoveryPoint{H264NAL_TYPE_SEI, H264SEI_RECOVERY_POINT, 1, 0xC4, 0x80};

// Appends a section or a PES packet. mpegts.js ignores continuity counters.
void append_unit(Bytes& output, std::uint16_t pid, ByteView unit, bool is_keyframe = false) {
  for (bool is_first = true; !unit.empty(); is_first = false) {
    const std::size_t size = std::min(unit.size(), kMaxPayloadSize);
    ByteArray<kTsPacketSize> packet{};
    ts_init(packet.data());
    ts_set_pid(packet.data(), pid);
    ts_set_payload(packet.data());
    ts_set_adaptation(packet.data(), kMaxPayloadSize + 1 - size);
    if (is_first) ts_set_unitstart(packet.data());
    if (is_first && is_keyframe) tsaf_set_randomaccess(packet.data());  // mpegts.js finds a recovery point only by it.
    std::ranges::copy(unit.first(size), packet.end() - size);
    append_bytes(output, packet);
    unit = unit.subspan(size);
  }
}

// The first byte is the pointer_field. The entries come from one section, so they fit.
using SectionUnit = ByteArray<1 + PSI_HEADER_SIZE + PSI_MAX_SIZE>;

void append_section(Bytes& output, std::uint16_t pid, SectionUnit& unit) {
  psi_set_current(&unit[1]);
  psi_set_crc(&unit[1]);
  append_unit(output, pid, ByteView(unit).first(1 + PSI_HEADER_SIZE + psi_get_length(&unit[1])));
}

// Returns the NAL units of `data`, without their start codes.
std::vector<ByteView> split_nal_units(ByteView data) {
  std::vector<ByteView> units;
  for (auto start = std::ranges::search(data, kStartCode).end(); start != data.end();) {
    const auto next = std::ranges::search(ByteView(start, data.end()), kStartCode);
    units.emplace_back(start, next.begin());
    start = next.end();
  }
  return units;
}

bool has_type(ByteView unit, std::uint8_t type) { return !unit.empty() && h264nalst_get_type(unit[0]) == type; }

// Leading pictures follow the keyframe and are shown before it. They refer to earlier pictures.
bool is_leading_picture(ByteView pes, ByteView keyframe) {
  return get_header_size(pes) != 0 && pes_has_pts(pes.data()) && pes_has_pts(keyframe.data()) &&
         ((pes_get_pts(pes.data()) - pes_get_pts(keyframe.data())) & kTimestampSignBit) != 0;
}

// Returns `pes` with each NAL unit replaced, possibly by nothing.
template <typename Replacer>
Bytes rewrite_nal_units(ByteView pes, Replacer replace_unit) {
  Bytes output;
  append_bytes(output, pes.first(get_header_size(pes)));
  if (output.empty()) return output;
  pes_set_length(output.data(), 0);
  for (const ByteView unit : split_nal_units(pes.subspan(get_header_size(pes)))) {
    const Bytes replacement = replace_unit(unit);
    if (!replacement.empty()) append_bytes(output, kStartCode);
    append_bytes(output, replacement);
  }
  return output;
}

bool is_idr_picture(ByteView pes) {
  return std::ranges::any_of(split_nal_units(pes.subspan(get_header_size(pes))),
                             [](ByteView unit) { return has_type(unit, H264NAL_TYPE_IDR); });
}

// Removes the encoder's messages. The new one follows the parameter sets, because mpegts.js drops what precedes them.
Bytes set_recovery_point(ByteView pes, bool is_recovery_point) {
  return rewrite_nal_units(pes, [&](ByteView unit) {
    Bytes replacement;
    if (has_type(unit, H264NAL_TYPE_NONIDR) && std::exchange(is_recovery_point, false)) {
      append_bytes(replacement, kRecoveryPoint);
      append_bytes(replacement, kStartCode);
    }
    if (!has_type(unit, H264NAL_TYPE_SEI)) append_bytes(replacement, unit);
    return replacement;
  });
}

Bytes join_pictures(Bytes other_packets, std::uint16_t pid, const std::vector<Bytes>& pictures,
                    bool starts_with_keyframe = true) {
  for (const Bytes& picture : pictures)
    append_unit(other_packets, pid, picture, std::exchange(starts_with_keyframe, false));
  return other_packets;
}

}  // namespace

std::size_t get_header_size(ByteView pes) {
  if (pes.size() < PES_HEADER_SIZE_PTS) return 0;
  const std::size_t size = PES_HEADER_SIZE_NOPTS + pes_get_headerlength(pes.data());
  return size <= pes.size() ? size : 0;
}

Bytes make_tables(const TrackSelection& selection) {
  Bytes output;
  SectionUnit pat{};
  pat_init(&pat[1]);
  pat_set_length(&pat[1], PAT_PROGRAM_SIZE);
  patn_set_program(&pat[1 + PAT_HEADER_SIZE], 1);
  patn_set_pid(&pat[1 + PAT_HEADER_SIZE], kPmtPid);
  append_section(output, PAT_PID, pat);

  SectionUnit pmt{};
  pmt_init(&pmt[1]);
  pmt_set_length(&pmt[1], selection.pmt_entries.size());
  pmt_set_program(&pmt[1], 1);
  pmt_set_pcrpid(&pmt[1], selection.pcr_pid);
  std::ranges::copy(selection.pmt_entries, &pmt[1 + PMT_HEADER_SIZE]);
  append_section(output, kPmtPid, pmt);
  return output;
}

Bytes find_picture_format(ByteView media, const ElementaryStream& video) {
  Bytes pes;
  visit_packets(media, [&](TsPacket packet) {
    if (packet.get_pid() == video.pid && pes.size() < kMaxPictureHeaderSize) append_bytes(pes, packet.get_payload());
  });
  for (ByteView unit : split_nal_units(ByteView(pes).subspan(get_header_size(pes)))) {
    while (!unit.empty() && unit.back() == 0) unit = unit.first(unit.size() - 1);  // Of the next start code.
    if (video.kind == StreamKind::kH264Video && has_type(unit, H264NAL_TYPE_SPS)) return read_h264_picture_format(unit);
    if (video.kind == StreamKind::kHevcVideo && !unit.empty() && unit[0] >> 1 == kHevcSpsType)
      return read_hevc_picture_format(unit);
  }
  return {};
}

KeyframeSegment adapt_keyframe_segment(Bytes media, const ElementaryStream& video, bool is_seek_point) {
  Bytes other_packets;
  std::vector<Bytes> pictures;
  visit_packets(media, [&](TsPacket packet) {
    if (packet.get_pid() != video.pid) return append_bytes(other_packets, packet.get_bytes());
    if (packet.get_pcr()) {  // mpegts.js follows a wrap of the timestamps by it.
      append_bytes(other_packets, packet.get_bytes());
      other_packets[other_packets.size() - kTsPacketSize + 3] &= ~kPayloadFlag;
    }
    if (packet.starts_unit()) pictures.emplace_back();
    if (!pictures.empty()) append_bytes(pictures.back(), packet.get_payload());
  });
  const bool is_h264 = video.kind == StreamKind::kH264Video;
  // The first PES packet may hold only parameter sets.
  if (pictures.empty() || get_header_size(pictures[0]) == 0 ||
      (is_h264 && std::ranges::any_of(std::span(pictures).first(pictures.size() > 1 ? 2 : 1), is_idr_picture))) {
    return {std::move(media)};
  }
  if (is_h264) {
    for (Bytes& picture : pictures) picture = set_recovery_point(picture, is_seek_point && &picture == pictures.data());
    media = join_pictures(other_packets, video.pid, pictures, is_seek_point);
    pictures[0] = set_recovery_point(pictures[0], true);
  }

  const std::size_t leading_count = std::erase_if(
      pictures, [keyframe = pictures[0]](const Bytes& picture) { return is_leading_picture(picture, keyframe); });
  if (is_h264) {
    H264MarkingFilter filter;
    for (Bytes& picture : pictures) {
      picture = rewrite_nal_units(picture, [&](ByteView unit) { return filter.filter_unit(unit); });
    }
  }
  return {std::move(media), is_h264 || leading_count > 0 ? join_pictures(other_packets, video.pid, pictures) : Bytes{}};
}

}  // namespace braidcast

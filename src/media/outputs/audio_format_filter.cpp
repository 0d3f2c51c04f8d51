#include "media/outputs/audio_format_filter.h"

#include <bitstream/atsc/a52.h>
#include <bitstream/mpeg/aac.h>
#include <bitstream/mpeg/mpga.h>

#include <algorithm>
#include <array>

#include "media/outputs/entry_segment.h"

namespace braidcast {
namespace {

constexpr std::size_t kMaxFrameHeaderSize = 7;

struct FrameHeader {
  std::size_t frame_size = 0;  // 0 if the header is invalid.
  std::uint32_t format = 0;    // Includes the first sync byte. 0 if the header does not state the format.
};

std::uint32_t pack_format(const std::uint8_t* header, unsigned first, unsigned second, unsigned third = 0) {
  return unsigned{header[0]} << 24 | first << 16 | second << 8 | third;
}

// ISO/IEC 13818-7, Section 6.2.
FrameHeader parse_adts_header(const std::uint8_t* header) {
  if (header[0] != 0xFF || (header[1] & 0xF6) != 0xF0) return {};
  return {adts_get_length(header), pack_format(header, header[2] & 0xFC, adts_get_channels(header))};
}

// ISO/IEC 14496-3, Section 1.7. Only some frames have a configuration, and only its version 0 is read.
FrameHeader parse_latm_header(const std::uint8_t* header) {
  if (header[0] != 0x56 || header[1] < 0xE0) return {};
  const bool has_configuration = (header[3] & 0xC0) == 0;
  return {3 + ((header[1] & 0x1FU) << 8 | header[2]),
          has_configuration ? pack_format(header, header[5], header[6] & 0xF8) : 0};
}

// ISO/IEC 11172-3 and 13818-3, Section 2.4.2.3.
FrameHeader parse_mp3_header(const std::uint8_t* header) {
  constexpr std::array<unsigned, 16> kMpeg1Kbps{0, 32, 40, 48, 56, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320};
  constexpr std::array<unsigned, 16> kMpeg2Kbps{0, 8, 16, 24, 32, 40, 48, 56, 64, 80, 96, 112, 128, 144, 160};
  constexpr std::array<unsigned, 3> kMpeg1SampleRates{44100, 48000, 32000};
  const unsigned version = header[1] >> 3 & 3;  // 3 is MPEG-1, 2 is MPEG-2, and 0 halves the sample rates of that.
  const unsigned rate_index = header[2] >> 2 & 3;
  if (header[0] != 0xFF || (header[1] & 0xE6) != 0xE2 || rate_index == 3) return {};
  const unsigned kbps = (version == 3 ? kMpeg1Kbps : kMpeg2Kbps)[header[2] >> 4];
  return {(version == 0 ? 288'000 : 144'000) * kbps / kMpeg1SampleRates[rate_index] + (header[2] >> 1 & 1),
          pack_format(header, version, rate_index, mpga_get_mode(header) == MPGA_MODE_MONO ? 1 : 2)};
}

// ATSC A/52, Section 5.3.
FrameHeader parse_ac3_header(const std::uint8_t* header) {
  if (a52_get_sync(header) != 0x0B77) return {};
  constexpr std::array kLfeShifts{4, 4, 2, 2, 2, 0, 2, 0};  // By acmod, which selects the fields before lfeon.
  const unsigned acmod = a52_get_acmod(header);
  return {a52_get_frame_size(a52_get_fscod(header), a52_get_frmsizecod(header)),
          pack_format(header, a52_get_fscod(header), header[5], acmod << 1 | (header[6] >> kLfeShifts[acmod] & 1))};
}

// ATSC A/52, Annex E. Other substreams, which add channels or programs, alternate with the first independent one.
FrameHeader parse_eac3_header(const std::uint8_t* header) {
  constexpr unsigned kMaxAc3Bsid = 10;
  constexpr unsigned kDependentStreamType = 1;
  if (a52_get_sync(header) != 0x0B77) return {};
  if (a52_get_bsid(header) <= kMaxAc3Bsid) return parse_ac3_header(header);  // It may be the first substream.
  // The a52e_get_strmtyp of biTStream shifts by one bit too few.
  const bool is_first_substream = header[2] >> 6 != kDependentStreamType && a52e_get_substreamid(header) == 0;
  // The fifth byte has fscod, fscod2 or the number of blocks, acmod and lfeon. The bitrate can change the number of
  // blocks.
  const unsigned format = header[4] & (a52e_get_fscod(header) == 3 ? 0xFF : 0xCF);
  return {a52e_get_frame_size(a52e_get_frmsiz(header)),
          is_first_substream ? pack_format(header, format, a52_get_bsid(header)) : 0};
}

FrameHeader parse_frame_header(const std::uint8_t* header, std::string_view codec_name) {
  if (codec_name == "AAC") return parse_adts_header(header);
  if (codec_name == "AAC LATM") return parse_latm_header(header);
  if (codec_name == "MP3") return parse_mp3_header(header);
  if (codec_name == "E-AC-3") return parse_eac3_header(header);
  return codec_name == "AC-3" ? parse_ac3_header(header) : FrameHeader{};
}

// Returns the formats that the frames of `pes` state. A PES packet need not start with a frame, and other bytes can
// look like a header, so each frame must end at another header or at the end of `pes`.
std::vector<std::uint32_t> list_frame_formats(ByteView pes, std::string_view codec_name) {
  std::vector<std::uint32_t> formats;
  for (ByteView rest = pes.subspan(get_header_size(pes)); rest.size() >= kMaxFrameHeaderSize;) {
    const FrameHeader header = parse_frame_header(rest.data(), codec_name);
    if (header.frame_size == 0) return {};
    if (header.frame_size > rest.size()) break;
    if (header.format != 0) formats.push_back(header.format);
    rest = rest.subspan(header.frame_size);
  }
  return formats;
}

}  // namespace

bool AudioFormatFilter::filter_packets(Bytes& media, const ElementaryStream& audio) {
  std::vector<Bytes> units(1);  // The first continues the previous segment's last PES packet.
  visit_packets(media, [&](TsPacket packet) {
    if (packet.get_pid() != audio.pid) return;
    if (packet.starts_unit()) units.emplace_back();
    if (units.size() > 1) append_bytes(units.back(), packet.get_payload());
  });
  const std::uint32_t previous_format = format_;
  std::vector<std::vector<std::uint32_t>> unit_formats;
  for (const Bytes& unit : units) {
    std::vector<std::uint32_t>& formats = unit_formats.emplace_back(list_frame_formats(unit, audio.codec_name));
    if (formats.empty()) formats.push_back(format_);
    format_ = formats.back();
  }

  const auto is_decodable = [&](std::uint32_t format) { return format == 0 || format == format_; };
  Bytes output;
  auto formats = unit_formats.begin();
  visit_packets(media, [&](TsPacket packet) {
    const bool is_audio = packet.get_pid() == audio.pid;
    if (is_audio && packet.starts_unit()) ++formats;
    if (!is_audio || std::ranges::all_of(*formats, is_decodable)) append_bytes(output, packet.get_bytes());
  });
  media = std::move(output);
  return previous_format != 0 && previous_format != format_;
}

}  // namespace braidcast

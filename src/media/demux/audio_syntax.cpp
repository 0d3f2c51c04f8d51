#include "media/demux/audio_syntax.h"

#include <bitstream/atsc/a52.h>
#include <bitstream/mpeg/aac.h>
#include <bitstream/mpeg/mpga.h>

#include <algorithm>

#include "media/demux/bit_stream.h"

namespace braidcast {
namespace {

constexpr std::uint32_t kAacSampleCount = 1024;
constexpr std::uint32_t kMainType = 1;
constexpr std::uint32_t kLowComplexityType = 2;

Bytes copy_bytes(ByteView data) { return {data.begin(), data.end()}; }

// ISO/IEC 14496-3, Section 1.6.2.1. A decoder finds spectral band replication by itself. Browsers refuse a
// `channel_configuration` of 0, which refers to a program config element. They also refuse the codec string of
// AAC Main, although their decoders may have it.
TrackFormat make_aac_format(std::uint32_t object_type, std::uint32_t rate_index, std::uint32_t channel_configuration) {
  constexpr std::array<std::uint32_t, 16> kRates{96000, 88200, 64000, 48000, 44100, 32000, 24000,
                                                 22050, 16000, 12000, 11025, 8000,  7350};
  if (channel_configuration == 0 || channel_configuration > 7 || kRates.at(rate_index) == 0) return {};
  BitWriter configuration;
  configuration.write_bits(5, object_type).write_bits(4, rate_index).write_bits(4, channel_configuration);
  return {.codec = "mp4a.40.2",
          .configuration = configuration.take_bytes(),
          .sample_rate = kRates.at(rate_index),
          .channel_count = channel_configuration == 7 ? 8 : channel_configuration};
}

// ISO/IEC 13818-7, Section 6.2.
std::size_t get_adts_header_size(ByteView data) {
  return ADTS_HEADER_SIZE + (adts_get_protection_absent(data.data()) ? 0 : 2);
}

std::size_t read_adts_size(ByteView data) {
  const std::size_t size = adts_get_length(data.data());
  return data[0] == 0xFF && (data[1] & 0xF6) == 0xF0 && size > get_adts_header_size(data) ? size : 0;
}

// Reads predictor_data_present of the first element of a raw_data_block (Section 6.3). Only AAC Main has prediction.
bool uses_prediction(ByteView block) {
  constexpr std::uint32_t kChannelPairId = 1;
  constexpr std::uint32_t kEightShortSequence = 2;
  BitReader bits(block);
  const std::uint32_t element_id = bits.read_bits(3);
  if (element_id > kChannelPairId) return false;
  bits.read_bits(4);
  const bool has_common_window = element_id == kChannelPairId && bits.read_bits(1) != 0;
  bits.read_bits(has_common_window ? 1 : 8 + 1);  // global_gain, and a reserved bit.
  if (bits.read_bits(2) == kEightShortSequence) return false;
  bits.read_bits(1 + 6);
  return bits.read_bits(1) != 0;
}

std::optional<AudioUnit> read_adts_unit(ByteView unit, TrackFormat& format) {
  const std::uint8_t* header = unit.data();
  const ByteView block = unit.subspan(get_adts_header_size(unit));
  // Some muxers give AAC-LC another profile, and many decoders have only AAC-LC. So Main counts once a frame needs it.
  const bool was_main = !format.configuration.empty() && format.configuration[0] >> 3 == kMainType;
  const bool is_main = adts_get_profile(header) + 1U == kMainType && (was_main || uses_prediction(block));
  format = make_aac_format(is_main ? kMainType : kLowComplexityType, adts_get_sampling_freq(header),
                           adts_get_channels(header));
  // Only a decoder could separate several raw data blocks.
  if (adts_get_num_blocks(header) != 0) return std::nullopt;
  return AudioUnit{copy_bytes(block), kAacSampleCount};
}

// ISO/IEC 14496-3, Section 1.7.
std::size_t read_latm_size(ByteView data) {
  return data[0] == 0x56 && data[1] >= 0xE0 ? 3 + ((data[1] & 0x1FU) << 8 | data[2]) : 0;
}

// A StreamMuxConfig of version 0, with one subframe, program and layer, as ETSI TS 101 154 requires.
TrackFormat read_latm_format(BitReader& bits) {
  constexpr std::uint32_t kSingleLayerFields = 1 << 13;  // Only allStreamsSameTimeFraming is set.
  if (bits.read_bits(15) != kSingleLayerFields) return {};
  std::uint32_t object_type = bits.read_bits(5);
  const std::uint32_t rate_index = bits.read_bits(4);
  const std::uint32_t channel_configuration = bits.read_bits(4);
  if (object_type == 5 || object_type == 29) object_type = bits.read_bits(4 + 5) & 0x1F;  // That of HE-AAC's core.
  if (object_type != kLowComplexityType || bits.read_bits(3 + 3) != 0) return {};         // With frameLengthType.
  bits.read_bits(8);                                                                      // latmBufferFullness.
  if (bits.read_bits(1) != 0) return {};                                                  // otherDataPresent.
  if (bits.read_bits(1) != 0) bits.read_bits(8);                                          // crcCheckSum.
  return make_aac_format(object_type, rate_index, channel_configuration);
}

std::optional<AudioUnit> read_latm_unit(ByteView unit, TrackFormat& format) {
  BitReader bits(unit.subspan(3));
  if (bits.read_bits(1) == 0) format = read_latm_format(bits);
  std::size_t size = 0;
  for (std::uint32_t part = 0xFF; part == 0xFF; size += part) part = bits.read_bits(8);
  AudioUnit result{Bytes(size), kAacSampleCount};
  for (std::uint8_t& byte : result.data) byte = bits.read_bits(8);
  return bits.is_valid() && size > 0 ? std::optional(std::move(result)) : std::nullopt;
}

// ISO/IEC 11172-3 and 13818-3, Section 2.4.2.3. Browsers decode only Layer III.
bool is_mpeg1(ByteView header) { return (header[1] >> 3 & 3) == 3; }

std::uint32_t get_mp3_sample_rate(ByteView header) {
  constexpr std::array<std::uint32_t, 4> kMpeg1Rates{44100, 48000, 32000};
  constexpr std::array<std::uint32_t, 4> kShifts{2, 31, 1, 0};  // By the version, of which 1 is reserved.
  return kMpeg1Rates.at(header[2] >> 2 & 3) >> kShifts.at(header[1] >> 3 & 3);
}

int get_mpeg_layer(ByteView header) { return 4 - (header[1] >> 1 & 3); }

// It follows the other layers too, since a search of their frames would find false headers.
std::size_t read_mp3_size(ByteView data) {
  using Rates = std::array<std::array<unsigned, 16>, 3>;  // By the layer and the bitrate index.
  constexpr Rates kMpeg1Kbps{{{0, 32, 64, 96, 128, 160, 192, 224, 256, 288, 320, 352, 384, 416, 448},
                              {0, 32, 48, 56, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320, 384},
                              {0, 32, 40, 48, 56, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320}}};
  constexpr Rates kMpeg2Kbps{{{0, 32, 48, 56, 64, 80, 96, 112, 128, 144, 160, 176, 192, 224, 256},
                              {0, 8, 16, 24, 32, 40, 48, 56, 64, 80, 96, 112, 128, 144, 160},
                              {0, 8, 16, 24, 32, 40, 48, 56, 64, 80, 96, 112, 128, 144, 160}}};
  const std::uint32_t sample_rate = get_mp3_sample_rate(data);
  const int layer = get_mpeg_layer(data);
  if (data[0] != 0xFF || data[1] < 0xE0 || layer > 3 || sample_rate == 0) return 0;
  const unsigned kbps = (is_mpeg1(data) ? kMpeg1Kbps : kMpeg2Kbps).at(layer - 1).at(data[2] >> 4);
  const unsigned padding_count = data[2] >> 1 & 1;
  if (layer == 1) return std::size_t{4} * (12'000 * kbps / sample_rate + padding_count);
  return (is_mpeg1(data) || layer == 2 ? 144'000 : 72'000) * kbps / sample_rate + padding_count;
}

std::optional<AudioUnit> read_mp3_unit(ByteView unit, TrackFormat& format) {
  if (get_mpeg_layer(unit) != 3) return std::nullopt;
  format = {.codec = "mp3",
            .sample_rate = get_mp3_sample_rate(unit),
            .channel_count = mpga_get_mode(unit.data()) == MPGA_MODE_MONO ? 1U : 2U};
  return AudioUnit{copy_bytes(unit), is_mpeg1(unit) ? 1152U : 576U};
}

// ATSC A/52, Section 5.3 and Annex E. The configuration boxes are those of ETSI TS 102 366, Annex F.
constexpr std::array<std::uint32_t, 4> kAc3SampleRates{48000, 44100, 32000};
constexpr std::array<std::uint32_t, 8> kAc3ChannelCounts{2, 1, 2, 3, 3, 4, 4, 5};  // By acmod.
constexpr std::uint32_t kAc3BlockSampleCount = 256;
constexpr std::uint32_t kAc3BlockCount = 6;

bool is_enhanced(ByteView header) { return a52_get_bsid(header.data()) > 10; }

std::size_t read_ac3_size(ByteView data) {
  const std::uint8_t* header = data.data();
  if (a52_get_sync(header) != 0x0B77) return 0;
  const std::size_t size = is_enhanced(data) ? a52e_get_frame_size(a52e_get_frmsiz(header))
                                             : a52_get_frame_size(a52_get_fscod(header), a52_get_frmsizecod(header));
  return size > AudioSyntax::kMinUnitSize ? size : 0;
}

std::optional<AudioUnit> read_eac3_unit(ByteView unit, TrackFormat& format) {
  constexpr std::array<std::uint32_t, 4> kBlockCounts{1, 2, 3, kAc3BlockCount};
  const std::uint8_t* header = unit.data();
  // Other substreams add channels or programs. The a52e_get_strmtyp of biTStream shifts by one bit too few.
  if (header[2] >> 6 == 1 || a52e_get_substreamid(header) != 0) return AudioUnit{copy_bytes(unit)};
  const std::uint32_t rate_index = a52e_get_fscod(header);
  if (kAc3SampleRates.at(rate_index) == 0) return std::nullopt;  // MP4 does not allow the reduced rates.
  const std::uint32_t layout = header[4] & 0x0F;                 // acmod and lfeon.
  BitWriter box;
  box.write_bits(16, 0).write_bits(2, rate_index).write_bits(5, a52_get_bsid(header)).write_bits(9, layout);
  format = {.codec = "ec-3",
            .configuration = box.write_bits(8, 0).take_bytes(),
            .sample_rate = kAc3SampleRates.at(rate_index),
            .channel_count = kAc3ChannelCounts.at(layout >> 1) + (layout & 1)};
  return AudioUnit{copy_bytes(unit), kAc3BlockSampleCount * kBlockCounts.at(header[4] >> 4 & 3)};
}

std::optional<AudioUnit> read_ac3_unit(ByteView unit, TrackFormat& format) {
  if (is_enhanced(unit)) return read_eac3_unit(unit, format);
  constexpr std::array kLfeShifts{4, 4, 2, 2, 2, 0, 2, 0};  // By acmod, which selects the fields before lfeon.
  const std::uint8_t* header = unit.data();
  const std::uint32_t mode = a52_get_acmod(header);
  const std::uint32_t has_lfe = header[6] >> kLfeShifts.at(mode) & 1;
  BitWriter box;
  box.write_bits(2, a52_get_fscod(header)).write_bits(8, header[5]).write_bits(3, mode).write_bits(1, has_lfe);
  format = {.codec = "ac-3",
            .configuration = box.write_bits(5, a52_get_frmsizecod(header) >> 1).write_bits(5, 0).take_bytes(),
            .sample_rate = kAc3SampleRates.at(a52_get_fscod(header)),
            .channel_count = kAc3ChannelCounts.at(mode) + has_lfe};
  return AudioUnit{copy_bytes(unit), kAc3BlockSampleCount * kAc3BlockCount};
}

// The opus_control_header of ETSI's "Opus in MPEG-2 TS". Returns its size and that of the packet.
std::pair<std::size_t, std::size_t> read_opus_control_header(ByteView data) {
  std::size_t offset = 2;
  std::size_t size = 0;
  for (; offset < data.size() && data[offset] == 0xFF; ++offset) size += 0xFF;
  if (offset < data.size()) size += data[offset];
  offset += 1 + 2 * std::popcount(data[1] & 0x18U);  // The trim fields.
  if ((data[1] & 0x04) != 0) offset += 1 + (offset < data.size() ? data[offset] : 0);
  return {offset, size};
}

std::size_t read_opus_size(ByteView data) {
  if (data[0] != 0x7F || data[1] < 0xE0) return 0;
  const auto [header_size, packet_size] = read_opus_control_header(data);
  return header_size + packet_size;
}

// RFC 6716, Section 3.1.
std::optional<AudioUnit> read_opus_unit(ByteView unit, TrackFormat& /*format*/) {
  const ByteView packet = unit.subspan(read_opus_control_header(unit).first);
  BitReader bits(packet);
  const std::uint32_t mode = bits.read_bits(5);
  const std::uint32_t count_code = bits.read_bits(3) & 3;
  const std::uint32_t frame_count = count_code == 3 ? bits.read_bits(8) & 0x3F : std::min(count_code + 1, 2U);
  if (!bits.is_valid() || frame_count == 0) return std::nullopt;
  constexpr std::array<std::uint32_t, 4> kSilkSampleCounts{480, 960, 1920, 2880};
  const std::uint32_t sample_count =
      mode >= 16 ? 120U << (mode & 3) : kSilkSampleCounts.at(mode & (mode >= 12 ? 1 : 3));
  return AudioUnit{copy_bytes(packet), frame_count * sample_count};
}

}  // namespace

const AudioSyntax* find_audio_syntax(std::string_view codec_name) {
  static constexpr std::pair<std::string_view, AudioSyntax> kSyntaxes[] = {
      {"AAC", {read_adts_size, read_adts_unit}},      {"AAC LATM", {read_latm_size, read_latm_unit}},
      {"MPEG audio", {read_mp3_size, read_mp3_unit}}, {"AC-3", {read_ac3_size, read_ac3_unit}},
      {"E-AC-3", {read_ac3_size, read_ac3_unit}},     {"Opus", {read_opus_size, read_opus_unit}}};
  for (const auto& [name, syntax] : kSyntaxes) {
    if (name == codec_name) return &syntax;
  }
  return nullptr;
}

// The body of the dOps box of "Encapsulation of Opus in ISO Base Media File Format", Section 4.3.2.
TrackFormat make_opus_format(std::uint8_t channel_configuration) {
  constexpr std::uint32_t kSampleRate = 48000;
  // For 3 to 8 channels: the stream count, the coupled count and the channel mapping (RFC 7845, Section 5.1.1).
  constexpr std::array<ByteArray<10>, 6> kMappings{{{2, 1, 0, 2, 1},
                                                    {2, 2, 0, 1, 2, 3},
                                                    {3, 2, 0, 4, 1, 2, 3},
                                                    {4, 2, 0, 4, 1, 2, 3, 5},
                                                    {4, 3, 0, 4, 1, 2, 3, 5, 6},
                                                    {5, 3, 0, 6, 1, 2, 3, 4, 5, 7}}};
  const std::uint32_t channel_count = channel_configuration;
  if (channel_count == 0 || channel_count > 8) return {};
  BitWriter box;
  box.write_bits(16, channel_count).write_bits(16, 0).write_bits(32, kSampleRate).write_bits(16, 0);
  box.write_bits(8, channel_count > 2 ? 1 : 0);
  if (channel_count > 2) box.write_bytes(ByteView(kMappings.at(channel_count - 3)).first(2 + channel_count));
  return {
      .codec = "opus", .configuration = box.take_bytes(), .sample_rate = kSampleRate, .channel_count = channel_count};
}

}  // namespace braidcast

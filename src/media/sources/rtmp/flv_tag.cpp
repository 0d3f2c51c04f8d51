#include "media/sources/rtmp/flv_tag.h"

#include <absl/strings/escaping.h>

#include "media/sources/rtmp/amf.h"

namespace braidcast {
namespace {

constexpr std::uint32_t kKeyframeType = 1;
constexpr std::uint32_t kCommandFrameType = 5;
constexpr std::uint32_t kAvcCodecId = 7;
constexpr std::uint32_t kMp3Format = 2;
constexpr std::uint32_t kEnhancedFormat = 9;
constexpr std::uint32_t kAacFormat = 10;
constexpr std::uint32_t kNarrowbandMp3Format = 14;

// A larger command or end of sequence is a frame with a damaged header.
constexpr std::size_t kMaxControlSize = 16;

// Packet types. Enhanced RTMP added those from 3 on.
constexpr std::uint32_t kSequenceStart = 0;
constexpr std::uint32_t kCodedFrames = 1;
constexpr std::uint32_t kSequenceEnd = 2;
constexpr std::uint32_t kCodedFramesWithoutOffset = 3;
constexpr std::uint32_t kMetadata = 4;  // For audio, the order of its channels.
constexpr std::uint32_t kAudioMultitrack = 5;
constexpr std::uint32_t kVideoMultitrack = 6;
constexpr std::uint32_t kModifierExtension = 7;

// 12 is not in the specification, but common.
const std::map<std::uint32_t, std::string> kVideoCodecNames = {
    {1, "JPEG"}, {2, "flv1"}, {3, "Screen Video"}, {4, "VP6"}, {5, "VP6"}, {6, "Screen Video 2"}, {12, "HEVC"}};
const std::map<std::uint32_t, std::string> kAudioCodecNames = {
    {0, "PCM"},        {1, "ADPCM"},       {3, "PCM"},          {4, "Nellymoser"}, {5, "Nellymoser"},
    {6, "Nellymoser"}, {7, "G.711 A-law"}, {8, "G.711 mu-law"}, {11, "Speex"}};
const std::map<std::string, std::string> kFourccNames = {{"hvc1", "HEVC"}, {"av01", "AV1"},    {"vp08", "VP8"},
                                                         {"vp09", "VP9"},  {"vvc1", "VVC"},    {"Opus", "Opus"},
                                                         {"fLaC", "FLAC"}, {"ec-3", "E-AC-3"}, {"ac-3", "AC-3"}};

template <typename Id>
[[noreturn]] void refuse_codec(const std::map<Id, std::string>& names, const Id& id) {
  throw UnsupportedTagError(
      "its codec is {}; expected H.264, AAC or MP3",
      names.contains(id) ? names.at(id) : "unknown, with the ID " + absl::CHexEscape(fmt::format("{}", id)));
}

// Skips the extensions, which only refine the timestamp below 1 ms. Returns the packet type that follows them.
std::uint32_t skip_modifier_extensions(ByteReader& reader, std::uint32_t packet_type) {
  for (; packet_type == kModifierExtension; packet_type = reader.read_integer(1) & 0x0F) {
    const std::size_t size = reader.read_integer(1) + 1;
    reader.read_bytes(size == 256 ? reader.read_integer(2) + 1 : size);
  }
  return packet_type;
}

[[noreturn]] void refuse_multitrack(std::string_view media_type) {
  throw UnsupportedTagError(
      "it has further {} tracks (Enhanced RTMP multitrack); expected one video and one audio track", media_type);
}

FlvTag finish_tag(FlvTag tag, std::uint32_t packet_type, ByteView payload) {
  if (payload.empty() || (packet_type == kSequenceEnd && payload.size() <= kMaxControlSize)) return {};
  if (packet_type >= kSequenceEnd)
    throw MalformedInputError("it has the packet type {} and {} bytes", packet_type, payload.size());
  tag.kind = packet_type == kSequenceStart ? FlvTag::Kind::kSequenceHeader : FlvTag::Kind::kFrame;
  tag.payload = payload;
  return tag;
}

}  // namespace

FlvTag parse_video_tag(ByteView body) {
  if (body.empty()) return {};
  ByteReader reader(body.subspan(1));
  const bool is_enhanced = (body[0] & 0x80) != 0;
  const std::uint32_t frame_type = body[0] >> 4 & 7;
  const std::uint32_t low_bits = body[0] & 0x0F;
  if (frame_type == kCommandFrameType && body.size() <= kMaxControlSize) return {};
  if (!is_enhanced && low_bits != kAvcCodecId) refuse_codec(kVideoCodecNames, low_bits);
  std::uint32_t packet_type = is_enhanced ? skip_modifier_extensions(reader, low_bits) : reader.read_integer(1);
  const bool has_offset = packet_type == kCodedFrames || (!is_enhanced && packet_type == kSequenceStart);
  if (is_enhanced) {
    if (packet_type == kVideoMultitrack) refuse_multitrack("video");
    if (const std::string fourcc = reader.read_text(4); fourcc != "avc1") refuse_codec(kFourccNames, fourcc);
    if (packet_type == kMetadata) return {};
    if (packet_type == kCodedFramesWithoutOffset) packet_type = kCodedFrames;
  }
  const std::int32_t offset_ms = has_offset ? static_cast<std::int32_t>(reader.read_integer(3) << 8) >> 8 : 0;
  return finish_tag({.is_keyframe = frame_type == kKeyframeType, .composition_offset_ms = offset_ms}, packet_type,
                    reader.get_rest());
}

FlvTag parse_audio_tag(ByteView body) {
  if (body.size() < 2) return {};  // Some encoders send such tags for silence.
  ByteReader reader(body.subspan(1));
  const std::uint32_t format = body[0] >> 4;
  bool is_mp3 = format == kMp3Format || format == kNarrowbandMp3Format;
  std::uint32_t packet_type = kCodedFrames;
  if (format == kEnhancedFormat) {
    packet_type = skip_modifier_extensions(reader, body[0] & 0x0F);
    if (packet_type == kAudioMultitrack) refuse_multitrack("audio");
    const std::string fourcc = reader.read_text(4);
    is_mp3 = fourcc == ".mp3";
    if (!is_mp3 && fourcc != "mp4a") refuse_codec(kFourccNames, fourcc);
    if (packet_type == kMetadata || (is_mp3 && packet_type == kSequenceStart)) return {};
  } else if (format == kAacFormat) {
    packet_type = reader.read_integer(1);
  } else if (!is_mp3) {
    refuse_codec(kAudioCodecNames, format);
  }
  return finish_tag({.is_mp3 = is_mp3}, packet_type, reader.get_rest());
}

bool announces_video(ByteView body) {
  ByteReader reader(body);
  auto name = get_amf_scalar<std::string>(read_amf_value(reader));
  if (name == "@setDataFrame") name = get_amf_scalar<std::string>(read_amf_value(reader));
  if (name != "onMetaData") return false;
  const AmfScalar codec = find_amf_property(read_amf_value(reader), "videocodecid");
  return codec == AmfScalar(double{kAvcCodecId}) || codec == AmfScalar("avc1");
}

}  // namespace braidcast

#include "media/ts/format_check.h"

#include <bitstream/ietf/rtp.h>

#include <algorithm>

#include "common/error.h"
#include "media/ts/packet_framer.h"

namespace braidcast {
namespace {

using namespace std::string_view_literals;

struct Container {
  std::size_t offset;
  std::string_view signature;
  std::string_view name;
};

constexpr Container kContainers[] = {
    {4, "ftyp", "MP4 or QuickTime"},
    {4, "styp", "fragmented MP4"},
    {4, "moof", "fragmented MP4"},
    {0, "FLV\x01", "FLV"},
    {0, "\x1A\x45\xDF\xA3", "Matroska or WebM"},
    {0, "RIFF", "AVI or WAV"},
    {0, "OggS", "Ogg"},
    {0, "\x06\x0E\x2B\x34", "MXF"},
    {0, "\x30\x26\xB2\x75", "ASF"},
    {0, "#EXTM3U", "an HLS playlist"},
    {0, "ID3", "MP3"},
    {0, "\0\0\1\xBA"sv, "an MPEG program stream"},
    {0, "\0\0\0\1"sv, "a raw H.264 or HEVC stream"},
};

bool has_packets_of_size(ByteView prefix, std::size_t packet_size) {
  const std::size_t span = std::min(prefix.size(), kSyncByteCount * packet_size);
  for (std::size_t offset = 0; span >= packet_size && offset + span <= prefix.size(); ++offset) {
    if (has_sync_bytes(prefix.subspan(offset), packet_size)) return true;
  }
  return false;
}

}  // namespace

std::string_view identify_format(ByteView prefix) {
  if (has_packets_of_size(prefix, 192)) return "192-byte M2TS";
  if (has_packets_of_size(prefix, 204)) return "MPEG-TS with 204-byte packets";
  const std::string_view text(reinterpret_cast<const char*>(prefix.data()), prefix.size());
  for (const Container& container : kContainers) {
    if (text.size() > container.offset && text.substr(container.offset).starts_with(container.signature)) {
      return container.name;
    }
  }
  return "in an unknown format";
}

void check_input_format(const std::string& input_name, ByteView prefix) {
  if (prefix.empty()) throw UserError("input {} is empty; expected MPEG-TS", input_name);
  if (prefix.size() > RTP_HEADER_SIZE && rtp_check_hdr(prefix.data()) && rtp_get_type(prefix.data()) == RTP_TYPE_TS &&
      has_sync_bytes(prefix.subspan(RTP_HEADER_SIZE).first(1))) {
    throw UserError("input {} holds RTP packets; expected plain MPEG-TS. Send RTP as datagrams to rtp://HOST:PORT",
                    input_name);
  }
  if (has_packets_of_size(prefix.first(std::min(prefix.size(), kFormatProbeSize)), kTsPacketSize)) return;
  throw UserError(
      "input {} is {}; expected MPEG-TS with 188-byte packets. Remux it: "
      "ffmpeg -i INPUT -c copy -f mpegts - | braidcast publish --input - ...",
      input_name, identify_format(prefix.first(std::min(prefix.size(), kFormatProbeSize))));
}

}  // namespace braidcast

// Which changes of real encoders' output need a new decoder in the browser.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "media/outputs/audio_format_filter.h"
#include "media/outputs/entry_segment.h"
#include "stream_builder.h"

namespace braidcast {
namespace {

constexpr std::uint16_t kPid = 0x100;

// Returns the packets of the only elementary stream.
Bytes encode_packets(const std::string& options) {
  const std::string command = fmt::format("ffmpeg -nostdin -v error -f lavfi {} -f mpegts -", options);
  FILE* pipe = popen(command.c_str(), "r");  // NOLINT(cert-env33-c)
  Bytes packets;
  for (ByteArray<kTsPacketSize> packet{}; std::fread(packet.data(), packet.size(), 1, pipe) == 1;) {
    if (ts_get_pid(packet.data()) == kPid) append_bytes(packets, packet);
  }
  EXPECT_EQ(pclose(pipe), 0) << command;
  return packets;
}

TEST(AudioFormatFilterTest, GivesEachDecoderOneFormat) {
  for (const auto& [codec_name, encoder] : {std::pair{"AAC", "aac"},
                                            {"AAC LATM", "aac -mpegts_flags latm"},
                                            {"MP3", "libmp3lame"},
                                            {"AC-3", "ac3"},
                                            {"E-AC-3", "eac3"}}) {
    SCOPED_TRACE(codec_name);
    const std::string options = fmt::format("-i sine=sample_rate=48000:duration=0.3 -c:a {} ", encoder);
    const Bytes mono = encode_packets(options + "-b:a 64k");
    const Bytes faster = encode_packets(options + "-b:a 96k");
    const Bytes stereo = encode_packets(options + "-ac 2");
    const Bytes resampled = encode_packets(options + "-ac 2 -ar 44100");
    AudioFormatFilter filter;
    const ElementaryStream audio{kPid, StreamKind::kAudio, codec_name};
    const auto filter_media = [&](Bytes media) {
      const bool is_change = filter.filter_packets(media, audio);
      return std::pair(is_change, media);
    };
    EXPECT_EQ(filter_media(mono), std::pair(false, mono));
    EXPECT_EQ(filter_media(faster), std::pair(false, faster));
    EXPECT_EQ(filter_media(join_bytes({mono, stereo})), std::pair(true, stereo));
    EXPECT_EQ(filter_media(resampled), std::pair(true, resampled));
  }
}

TEST(PictureFormatTest, HevcChangesWithTheSizeLevelAndAspectRatioButNotWithTheBitrate) {
  const auto encode_format = [](std::string_view parameters, int width = 128) {
    const Bytes packets = encode_packets(
        fmt::format("-i testsrc2=size={}x72 -frames 1 -c:v libx265 -x265-params "
                    "log-level=none:pools=1:level-idc=30:hrd=1:vbv-bufsize=600:vbv-maxrate=300:temporal-layers=1{}",
                    width, parameters));
    return find_picture_format(packets, {kPid, StreamKind::kHevcVideo});
  };
  const Bytes format = encode_format("");
  EXPECT_EQ(encode_format(":vbv-maxrate=600"), format);
  EXPECT_EQ(encode_format(":overscan=show"), format);  // The flag that follows the aspect ratio.
  EXPECT_NE(encode_format(":sar=2"), format);
  EXPECT_NE(encode_format(":level-idc=31"), format);
  EXPECT_NE(encode_format("", 160), format);
}

}  // namespace
}  // namespace braidcast

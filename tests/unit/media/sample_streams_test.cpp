// Runs each sample stream through the framer, the pacer and the segmenter in virtual time.
#include <gmock/gmock.h>

#include "common/error.h"
#include "media/sources/file_source.h"
#include "media/ts/pacer.h"
#include "media/ts/packet_framer.h"
#include "media/ts/segmenter.h"
#include "segment_recorder.h"
#include "test_files.h"

namespace braidcast {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;
using testing::ThrowsMessage;

struct Sample {
  std::string name;
  std::string flags_pattern;  // A regular expression for SegmentRecorder::format_flags.
  double duration_s = 12;
  std::string log_text;                            // Without "warning", the log must have none.
  std::size_t (*get_fragment_offset)() = nullptr;  // Of 88 bytes that form no packet.
};

void PrintTo(const Sample& sample, std::ostream* stream) { *stream << sample.name; }

SegmentRecorder ingest_file(const std::string& path) {
  SegmentRecorder recorder;
  FileSource source(path);
  PacketFramer framer;
  Pacer pacer(false);
  Segmenter segmenter(InputKind::kFile, recorder.make_handler());
  for (bool is_end = false; !is_end;) {
    const FileData data = source.read_data(1s);
    is_end = data.is_end;
    pacer.append_packets(recorder.now, framer.append_data(data.bytes).packets);
    while (!pacer.is_empty()) {
      recorder.now = std::max(recorder.now, std::min(pacer.get_next_timeout(), segmenter.get_next_timeout()));
      segmenter.append_packets(recorder.now, pacer.take_due_run(recorder.now).value_or(PacketRun{}).packets);
    }
  }
  segmenter.finish_stream(recorder.now);
  return recorder;
}

class SampleStreamTest : public testing::TestWithParam<Sample> {};

TEST_P(SampleStreamTest, IsCutAtItsKeyframesInRealTimeWithoutChange) {
  const Sample& sample = GetParam();
  const std::string path = get_sample_path(sample.name + ".ts");
  const SegmentRecorder recorder = ingest_file(path);

  Bytes expected = read_file_bytes(path);
  const std::size_t fragment_offset = sample.get_fragment_offset != nullptr ? sample.get_fragment_offset() : 0;
  if (sample.get_fragment_offset != nullptr) {
    const auto fragment = expected.begin() + static_cast<std::ptrdiff_t>(fragment_offset);
    expected.erase(fragment, fragment + 88);
  }
  EXPECT_TRUE(recorder.join_media() == expected);
  EXPECT_THAT(recorder.format_flags(), testing::MatchesRegex(sample.flags_pattern));
  // The bytes before a fragment are a prefix of gop_1s.ts, whose bitrate differs between encodes.
  const double prefix_s = 12.0 * static_cast<double>(fragment_offset) /
                          static_cast<double>(std::filesystem::file_size(get_sample_path("gop_1s.ts")));
  EXPECT_NEAR(to_seconds(recorder.now.time_since_epoch()), prefix_s + sample.duration_s, 0.4);
  EXPECT_THAT(recorder.log, HasSubstr(sample.log_text));
  EXPECT_TRUE(recorder.gaps.empty());
  if (!sample.log_text.starts_with("warning")) {
    EXPECT_THAT(recorder.log, Not(HasSubstr("warning")));
  }
  for (const RecordedSegment& segment : recorder.segments) {
    ASSERT_FALSE(segment.media.empty());
    EXPECT_EQ(segment.flags.is_end_of_stream, &segment == &recorder.segments.back());
    EXPECT_LE(segment.end_time - segment.ingest_time, 1s + Segmenter::kMaxOverrun);
    if (segment.flags.starts_with_keyframe && sample.name != "audio_only") {
      EXPECT_LT(TsPacket(segment.media.data()).get_pid(), kFirstElementaryPid) << "expected a table first";
    }
  }
}

std::size_t get_crash_offset() {
  return std::filesystem::file_size(get_sample_path("encoder_crash_mid_packet.ts")) -
         std::filesystem::file_size(get_sample_path("gop_2s.ts")) - 88;
}

const Sample kSamples[] = {
    {"gop_1s", "K{12}"},
    {"gop_2s", "(K-){6}"},
    {"gop_250_frames", "(K-{10}){2}", 20, "warning: the keyframe interval is 10 s, which delays joins and recovery"},
    {"fps_29_97", "K{12}"},
    {"fps_50", "K{12}"},
    {"b_frames", "(K-){6}"},
    {"hevc", "(K-){6}", 12, "HEVC"},
    {"audio_only", "K{11,17}", 12, "AAC"},
    {"two_audio_tracks", "K{12}", 12, "(H.264, AAC, AC-3)"},
    {"cbr_null_packets", "K{12}", 12.3, "bitrate is 4.5 Mbit/s"},
    {"vbr_large_keyframes", "(K-){6}"},
    {"timestamp_wrap", "K{12}"},
    {"encoder_restart", "K{12}D-(K-){2}", 18, "warning: input has a discontinuity at 12.0 s"},
    {"encoder_crash_mid_packet", "K{7}D-(K-){5}", 12, "warning: input has a discontinuity", get_crash_offset},
    {"starts_mid_packet", "K{12}", 12, "", [] { return std::size_t{0}; }},
    {"starts_mid_gop", "---(K-){5}", 11.6},
    {"no_random_access_indicator", "(K-){6}"},
    {"multi_program", "K{12}", 12, "2 program(s); program 1 (H.264, AAC) sets the segment boundaries"},
    {"mpeg2_video", "(K-){3}K", 6, "MPEG-2 video"},
    {"mpeg4_visual", "(K-){3}", 6, "MPEG-4 Visual"},
    {"open_gop", "(K-){3}-?", 6},
    {"intra_refresh", "(K-){3}", 6},
    // The audio after the last frame is due 0.5 s early.
    {"fps_1", "(K-){3}", 5.5},
    // Its first video packet follows 5.6 s of its 16 s of audio.
    {"fps_0_25", "K{7}(K-+){2}", 15.5, "warning: the keyframe interval is 8 s"},
    {"unusual_pids", "K{6}", 6, "program 4711 (H.264, AAC) sets the segment boundaries, by H.264 on PID 0x1ff0"},
};

INSTANTIATE_TEST_SUITE_P(Samples, SampleStreamTest, testing::ValuesIn(kSamples));

TEST(SampleFormatTest, NamesAnotherFormatWhenTheFileIsOpened) {
  const std::string remedy = "ffmpeg -i INPUT -c copy -f mpegts -";
  const std::string cases[][3] = {{"packets_192_bytes.m2ts", "192-byte M2TS", remedy},
                                  {"not_ts.mp4", "is MP4", remedy},
                                  {"not_ts.flv", "is FLV", remedy},
                                  {"not_ts.mkv", "is Matroska", remedy},
                                  {"version", "unknown format", remedy},
                                  {"lock", "is empty", "MPEG-TS"},
                                  {"rtp_wrapped.rtp", "RTP packets", "rtp://"}};
  for (const auto& entry : cases) {
    EXPECT_THAT([&] { FileSource{get_sample_path(entry[0])}; },
                ThrowsMessage<UserError>(AllOf(HasSubstr(entry[1]), HasSubstr(entry[2]))));
  }
}

}  // namespace
}  // namespace braidcast

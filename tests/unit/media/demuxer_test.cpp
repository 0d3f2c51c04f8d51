// The frames of real encoders' output, compared with what ffmpeg finds in it.
#include "media/demux/demuxer.h"

#include <bitstream/mpeg/aac.h>
#include <bitstream/mpeg/psi/psi.h>
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <random>
#include <regex>

#include "media/demux/bit_stream.h"
#include "media/sources/rtmp/avc_converter.h"
#include "player_segments.h"
#include "stream_builder.h"
#include "test_files.h"

namespace braidcast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr std::uint16_t kVideoPid = 0x100;
constexpr std::string_view kPicture = "-f lavfi -i testsrc2=size=128x72";
constexpr std::string_view kTone = "-f lavfi -i sine=sample_rate=48000";

Bytes run_ffmpeg(const std::string& options) {
  const std::string command = "ffmpeg -nostdin -v fatal " + options + " -";
  FILE* pipe = popen(command.c_str(), "r");  // NOLINT(cert-env33-c)
  Bytes output;
  for (int byte = 0; (byte = std::fgetc(pipe)) != EOF;) output.push_back(byte);
  EXPECT_EQ(pclose(pipe), 0) << command;
  return output;
}

// Returns the last column of the output format `options`, for each packet or picture of `input`.
std::vector<std::string> list_checksums(ByteView input, std::string_view input_options, std::string_view options) {
  const TemporaryPath file;
  std::ofstream(file.path, std::ios::binary).write(reinterpret_cast<const char*>(input.data()), std::ssize(input));
  const Bytes output = run_ffmpeg(fmt::format("{} -i {} {} -f framecrc", input_options, file.path, options));
  const std::string text(output.begin(), output.end());
  const std::regex pattern(R"(\n0,[^x]*(0x\w{8}))");
  return {std::sregex_token_iterator(text.begin(), text.end(), pattern, 1), {}};
}

std::vector<std::string> decode_pictures(ByteView input, std::string_view format) {
  // Chromium's decoder is this strict.
  return list_checksums(input, fmt::format("-xerror -err_detect explode -threads 1 -f {}", format),
                        "-an -fps_mode passthrough");
}

void append_annex_b(Bytes& output, ByteView sample) {
  while (!sample.empty()) {
    const std::size_t size = BitReader(sample).read_bits(32);
    append_bytes(output, join_bytes({Bytes{0, 0, 0, 1}, sample.subspan(4, size)}));
    sample = sample.subspan(4 + size);
  }
}

struct Tracks {
  std::vector<Frame> video;
  std::vector<Frame> audio;
};

// Cuts `media` into segments at random packets.
Tracks demux_stream(ByteView media, unsigned seed = 1) {
  std::mt19937 random(seed);
  Demuxer demuxer({"H.264", "HEVC"});
  Tracks tracks;
  while (!media.empty()) {
    const std::size_t size = std::min(media.size(), kTsPacketSize * (1 + random() % 40));
    PlayerSegment segment = make_segment({media.begin(), media.begin() + static_cast<std::ptrdiff_t>(size)},
                                         {.is_end_of_stream = size == media.size()});
    segment.duration = 10ms;
    media = media.subspan(size);
    DemuxedSegment result = demuxer.read_segment(segment);
    EXPECT_FALSE(result.is_break);
    std::ranges::move(result.video_frames, std::back_inserter(tracks.video));
    if (!result.audio_tracks.empty())
      std::ranges::move(result.audio_tracks[0].frames, std::back_inserter(tracks.audio));
  }
  return tracks;
}

Bytes join_frames(std::span<const Frame> frames) {
  Bytes stream;
  for (const Frame& frame : frames) append_annex_b(stream, frame.data);
  return stream;
}

// Splits a stream of OBUs that have sizes and no extensions.
std::vector<ByteView> split_av1_units(ByteView stream) {
  std::vector<ByteView> units;
  while (!stream.empty()) {
    std::size_t size = 0;
    std::size_t offset = 1;
    for (bool has_more = true; has_more; has_more = stream[offset++] >= 0x80)
      size |= (stream[offset] & 0x7FU) << 7 * (offset - 1);
    units.push_back(stream.first(offset + size));
    stream = stream.subspan(offset + size);
  }
  return units;
}

Bytes add_start_code(ByteView unit) {
  Bytes output{0, 0, 1};
  for (const std::uint8_t byte : unit) {
    if (byte <= 3 && output.back() == 0 && output[output.size() - 2] == 0) output.push_back(3);
    output.push_back(byte);
  }
  return output;
}

TEST(DemuxerTest, Av1GivesEachTemporalUnitFromTheFirstKeyframe) {
  constexpr std::uint8_t kDelimiterHeader = 0x12;
  for (const auto& [options, codec, color] :
       {std::tuple("-pix_fmt yuv420p", "av01.0.00M.08", 0x0C),
        {"-pix_fmt yuv444p10 -aom-params timing-info=model", "av01.1.00M.10", 0x40},
        {"-pix_fmt yuv422p12", "av01.2.00M.12", 0x68}}) {
    SCOPED_TRACE(options);
    const Bytes stream = run_ffmpeg(fmt::format(
        "{} -t 1.2 -s 32x18 -c:v libaom-av1 -threads 1 -cpu-used 8 -g 10 -keyint_min 10 {} -f obu", kPicture, options));
    StreamBuilder builder;
    VideoParser parser("AV1");
    std::vector<Bytes> expected_samples;
    std::vector<Frame> frames;
    // Hidden frames have PES packets of their own, and this transport has no temporal delimiters.
    for (const ByteView unit : split_av1_units(stream)) {
      if (unit[0] == kDelimiterHeader) {
        expected_samples.emplace_back();
        std::ranges::move(parser.take_frames(), std::back_inserter(frames));
        continue;
      }
      append_bytes(expected_samples.back(), unit);
      if (expected_samples.size() == 1) continue;
      visit_packets(builder.build_pes(builder.video_pid, std::ssize(expected_samples) * 40ms, add_start_code(unit)),
                    [&](TsPacket packet) { parser.read_packet(packet); });
    }
    std::ranges::move(parser.flush_frames(), std::back_inserter(frames));
    ASSERT_THAT(frames, SizeIs(20));
    for (std::size_t index = 0; index < frames.size(); ++index) {
      EXPECT_EQ(frames[index].data, expected_samples[10 + index]);
      EXPECT_EQ(frames[index].is_keyframe, index % 10 == 0);
      EXPECT_EQ(frames[index].presentation_time, (11 + index) * kTicksPerSecond / 25);
    }
    const TrackFormat& format = *frames[0].format;
    EXPECT_EQ(std::tie(format.codec, format.width, format.height, format.configuration[2]),
              std::tuple(codec, 32U, 18U, color));
  }
}

TEST(DemuxerTest, VideoDecodesToTheSamePicturesAndHasItsFormat) {
  struct Case {
    std::string_view options;
    std::string_view format;
    std::string_view codec;
  };
  for (const auto& [options, format, codec] :
       {Case{"-c:v libx264 -g 12 -slices 3", "h264", "avc1.64000A"},
        Case{"-c:v libx264 -flags +ildct -profile:v main -level 30", "h264", "avc1.4D401E"},
        Case{"-c:v libx265 -g 12 -x265-params log-level=none:pools=1", "hevc", "hvc1.1.6.L30.90"}}) {
    SCOPED_TRACE(options);
    const Bytes media = run_ffmpeg(fmt::format("{} -t 2 -vf setsar=4/3 {} -f mpegts", kPicture, options));
    const std::vector<Frame> frames = demux_stream(media).video;
    ASSERT_THAT(frames, SizeIs(50));
    EXPECT_EQ(decode_pictures(join_frames(frames), format), decode_pictures(media, "mpegts"));
    for (const Frame& frame : frames) EXPECT_EQ(frame.duration, kTicksPerSecond / 25);
    const TrackFormat& first = *frames[0].format;
    EXPECT_EQ(std::tie(first.codec, first.width, first.height), std::tuple(codec, 128U, 72U));
    EXPECT_THAT(first.pixel_aspect_ratio, ElementsAre(4, 3));
  }
}

TEST(DemuxerTest, PicturesNeedNotBeAlignedWithPesPackets) {
  const Bytes media = run_ffmpeg(fmt::format("{} -t 1 -c:v libx264 -bf 0 -f mpegts", kPicture));
  const std::vector<Frame> expected_frames = demux_stream(media).video;
  StreamBuilder builder;
  Bytes shifted = builder.build_tables();
  Bytes tail;
  for (std::size_t index = 0; index < expected_frames.size(); ++index) {
    Bytes payload = std::move(tail);
    append_annex_b(payload, expected_frames[index].data);
    tail = index + 1 < expected_frames.size() ? Bytes(payload.end() - 20, payload.end()) : Bytes{};
    append_bytes(shifted, builder.build_pes(builder.video_pid, 40ms * static_cast<int>(index),
                                            ByteView(payload).first(payload.size() - tail.size())));
  }
  const std::vector<Frame> frames = demux_stream(shifted).video;
  EXPECT_EQ(join_frames(frames), join_frames(expected_frames));
  for (const Frame& frame : frames) EXPECT_EQ(frame.duration, kTicksPerSecond / 25);
}

TEST(DemuxerTest, ReorderedPicturesWithoutDecodingTimesGetAscendingOnes) {
  for (const char* options : {"-bf 2 -b-pyramid none", "-bf 3", "-bf 7 -x264-params open-gop=1:b-adapt=0"}) {
    SCOPED_TRACE(options);
    const std::vector<Frame> expected_frames =
        demux_stream(run_ffmpeg(fmt::format("{} -t 4 -c:v libx264 -g 25 {} -f mpegts", kPicture, options))).video;
    StreamBuilder builder;
    Bytes media = builder.build_tables();
    for (const Frame& frame : expected_frames) {
      const Duration time = 1ms * (frame.presentation_time * 1000 / kTicksPerSecond);
      append_bytes(media, builder.build_pes(builder.video_pid, time, join_frames({&frame, 1})));
    }
    const std::vector<Frame> frames = demux_stream(media).video;
    ASSERT_THAT(frames, SizeIs(expected_frames.size()));
    for (std::size_t index = 1; index < frames.size(); ++index) {
      EXPECT_EQ(frames[index].presentation_time, expected_frames[index].presentation_time);
      EXPECT_GT(frames[index].decode_time, frames[index - 1].decode_time);
      if (index < 50) continue;
      EXPECT_LE(frames[index].decode_time, frames[index].presentation_time);
      EXPECT_EQ(frames[index].duration, kTicksPerSecond / 25);
    }
  }
}

TEST(DemuxerTest, AacIsMainOnlyIfItsFramesUsePrediction) {
  for (const auto& [options, expected_type] : {std::pair{"-ac 1", 2}, {"-ac 2", 2}, {"-profile:a aac_main", 1}}) {
    SCOPED_TRACE(options);
    Bytes audio = run_ffmpeg(fmt::format("{} -t 1 {} -f adts", kTone, options));
    for (std::size_t offset = 0; offset < audio.size(); offset += adts_get_length(&audio[offset]))
      audio[offset + 2] &= 0x3F;  // The profile Main.
    StreamBuilder builder{.has_video = false};
    const Bytes tables = builder.build_tables();
    const std::vector<Frame> frames =
        demux_stream(join_bytes({tables, builder.build_pes(builder.audio_pid, 0s, audio)})).audio;
    ASSERT_GT(frames.size(), 40U);
    EXPECT_EQ(frames.back().format->codec, "mp4a.40.2");
    EXPECT_EQ(frames.back().format->configuration.at(0) >> 3, expected_type);
  }
}

TEST(DemuxerTest, AudioHasEveryFrameAndFollowsChangesOfItsFormat) {
  for (const auto& [encoder, codec] : {std::pair{"aac", "mp4a.40.2"},
                                       {"aac -mpegts_flags latm", "mp4a.40.2"},
                                       {"libmp3lame", "mp3"},
                                       {"ac3", "ac-3"},
                                       {"eac3", "ec-3"},
                                       {"libopus", "opus"}}) {
    SCOPED_TRACE(encoder);
    const Bytes mono = run_ffmpeg(fmt::format("{} -t 1 -c:a {} -f mpegts", kTone, encoder));
    const Bytes stereo = run_ffmpeg(fmt::format("{} -t 1 -c:a {} -ac 2 -f mpegts", kTone, encoder));
    const std::vector<Frame> frames = demux_stream(mono).audio;
    ASSERT_THAT(frames, SizeIs(list_checksums(mono, "", "-c copy").size()));
    EXPECT_EQ(std::tie(frames[0].format->codec, frames[0].format->sample_rate), std::tuple(codec, 48000U));
    for (std::size_t index = 1; index < frames.size(); ++index) {
      EXPECT_NEAR(frames[index].presentation_time - frames[index - 1].presentation_time,
                  frames[index - 1].sample_count * (kTicksPerSecond / 48000.0), 1);
    }
    const std::vector<Frame> joined = demux_stream(join_bytes({mono, stereo})).audio;
    // That of Opus is in the PMT, which applies to a whole segment.
    EXPECT_EQ(joined.at(codec == std::string_view("opus") ? 0 : frames.size() - 1).format->channel_count, 1U);
    EXPECT_EQ(joined.back().format->channel_count, 2U);
  }
}

TEST(DemuxerTest, AudioThatNoBrowserDecodesHasNoFramesAndLeavesTheVideoWhole) {
  for (const char* options : {"-c:a mp2", "-c:a aac -af 'aformat=channel_layouts=5.1(side)'"}) {
    const Tracks tracks =
        demux_stream(run_ffmpeg(fmt::format("{} {} -t 1 -c:v libx264 {} -f mpegts", kPicture, kTone, options)));
    EXPECT_THAT(tracks.video, SizeIs(25));
    EXPECT_THAT(tracks.audio, IsEmpty());
  }
}

TEST(DemuxerTest, NoBytesOfLayerTwoPassForMp3) {
  for (const char* options : {"-b:a 384k", "-ar 24000 -b:a 160k"}) {
    const Bytes media = run_ffmpeg(fmt::format("-f lavfi -i sine=duration=120 -c:a mp2 {} -f mpegts", options));
    EXPECT_EQ(demux_stream(media).audio.size(), 0U) << options;
  }
}

class DemuxerEntryTest : public testing::TestWithParam<const char*> {};

// With a period of 16 frames, the frame number of each recovery point is 0.
INSTANTIATE_TEST_SUITE_P(X264, DemuxerEntryTest,
                         testing::Values("open-gop=1:keyint=13", "open-gop=1:keyint=18:cabac=0:slices=2",
                                         "open-gop=1:keyint=15:interlaced=1",
                                         "open-gop=1:keyint=14:b-pyramid=strict:ref=6",
                                         "intra-refresh=1:keyint=16:bframes=0", "intra-refresh=1:keyint=14",
                                         "intra-refresh=1:keyint=15:bframes=0:cabac=0"));

TEST_P(DemuxerEntryTest, StrictDecoderStartsAtEveryKeyframeAndReachesTheSamePictures) {
  const Bytes media = run_ffmpeg(fmt::format(
      "{} -frames 100 -c:v libx264 -threads 1 -x264-params b-adapt=0:scenecut=0:{} -f mpegts", kPicture, GetParam()));
  const std::vector<std::string> expected_pictures = decode_pictures(media, "mpegts");
  const std::vector<Frame> frames = demux_stream(media).video;
  int entry_count = 0;
  for (std::size_t start = 0; start < 60; ++start) {
    if (frames.at(start).lead_in.empty()) continue;
    ++entry_count;
    Bytes stream;
    for (const Bytes& picture : frames[start].lead_in) append_annex_b(stream, picture);
    std::ptrdiff_t shown_count = 0;
    bool is_adapted = true;
    for (std::size_t index = start; index < frames.size(); ++index) {
      const Frame& frame = frames[index];
      is_adapted &= index == start || !frame.is_keyframe;
      append_annex_b(stream, is_adapted && !frame.entry_data.empty() ? frame.entry_data : frame.data);
      shown_count += frame.presentation_time >= frames[start].presentation_time ? 1 : 0;
    }
    // Intra refresh builds its picture up during one period.
    if (std::string_view(GetParam()).starts_with("intra")) shown_count -= 20;
    const std::vector<std::string> pictures = decode_pictures(stream, "h264");
    ASSERT_GE(std::ssize(pictures), shown_count) << "keyframe " << start;
    EXPECT_TRUE(std::equal(pictures.end() - shown_count, pictures.end(), expected_pictures.end() - shown_count))
        << "keyframe " << start;
  }
  EXPECT_GE(entry_count, 2);
}

TEST(DemuxerTest, BreakReleasesTheLastFrameAndResumesAtAKeyframe) {
  const Bytes media = run_ffmpeg(fmt::format("{} -t 1 -c:v libx264 -g 20 -sc_threshold 0 -f mpegts", kPicture));
  Demuxer demuxer({"H.264"});
  EXPECT_THAT(demuxer.read_segment(make_segment(media)).video_frames, SizeIs(24));
  const Bytes without_first_keyframe(media.begin() + 10 * kTsPacketSize, media.end());
  const DemuxedSegment result = demuxer.read_segment(make_segment(without_first_keyframe, {.is_discontinuity = true}));
  EXPECT_TRUE(result.is_break);
  EXPECT_THAT(result.video_frames_before_break, SizeIs(1));
  ASSERT_THAT(result.video_frames, SizeIs(4));
  EXPECT_TRUE(result.video_frames[0].is_keyframe);
}

TEST(DemuxerTest, DiscontinuityNeedsNoKeyframeOnlyIfTheCounterAndTheFrameNumberContinue) {
  enum class Fault : std::uint8_t { kNone, kGap, kCounterJump, kMissingPictures };
  constexpr int kStepIndex = 10;
  constexpr int kKeyframeIndex = 20;
  for (const std::string_view options : {"libx264 -bf 0", "libx264 -bf 2", "libx265 -x265-params log-level=none"}) {
    const Bytes media =
        run_ffmpeg(fmt::format("{} -t 1 -c:v {} -g 20 -keyint_min 20 -sc_threshold 0 -f mpegts", kPicture, options));
    for (const Fault fault : {Fault::kNone, Fault::kGap, Fault::kCounterJump, Fault::kMissingPictures}) {
      SCOPED_TRACE(fmt::format("{}, fault {}", options, static_cast<int>(fault)));
      const int resume_index = kStepIndex + (fault == Fault::kMissingPictures ? 4 : 0);
      std::array<Bytes, 2> parts;
      int frame_index = -1;
      std::uint8_t counter = 0;
      visit_packets(media, [&](TsPacket packet) {
        const bool is_video = packet.get_pid() == kVideoPid;
        if (is_video && packet.starts_unit() && ++frame_index == kStepIndex && fault == Fault::kCounterJump) ++counter;
        if (frame_index >= kStepIndex && frame_index < resume_index) return;
        Bytes& part = parts.at(frame_index < kStepIndex ? 0 : 1);
        append_bytes(part, packet.get_bytes());
        if (is_video) ts_set_cc(&part[part.size() - kTsPacketSize], counter++);
      });
      Demuxer demuxer({"H.264", "HEVC"});
      demuxer.read_segment(make_segment(parts[0]));
      PlayerSegment segment = make_segment(parts[1], {.is_discontinuity = true, .is_end_of_stream = true});
      segment.follows_gap = fault == Fault::kGap;
      const DemuxedSegment result = demuxer.read_segment(segment);
      const bool continues = fault == Fault::kNone && options.starts_with("libx264");
      EXPECT_TRUE(result.is_break);
      EXPECT_EQ(resume_index + result.omitted_video_duration / (kTicksPerSecond / 25) + std::ssize(result.video_frames),
                25);
      ASSERT_FALSE(result.video_frames.empty());
      EXPECT_EQ(result.video_frames[0].is_keyframe, !continues);
      EXPECT_GE(std::ssize(result.video_frames), 25 - (continues ? kStepIndex : kKeyframeIndex));
    }
  }
}

// Returns the frames after a discontinuity from 10 pictures of `first` to those of `second` from `resume_index` on.
// The continuity counter continues, as behind a remultiplexer.
std::vector<Frame> demux_splice(const Bytes& first, const Bytes& second, int resume_index) {
  std::array<Bytes, 2> parts;
  std::uint8_t counter = 0;
  for (const bool is_second : {false, true}) {
    Bytes& part = parts.at(is_second ? 1 : 0);
    int frame_index = -1;
    visit_packets(is_second ? second : first, [&](TsPacket packet) {
      const bool is_video = packet.get_pid() == kVideoPid;
      if (is_video && packet.starts_unit()) ++frame_index;
      if (is_second ? frame_index < resume_index : frame_index >= 10) return;
      append_bytes(part, packet.get_bytes());
      if (is_video) ts_set_cc(&part[part.size() - kTsPacketSize], counter++);
    });
  }
  Demuxer demuxer({"H.264", "HEVC", "AV1"});
  demuxer.read_segment(make_segment(parts[0]));
  return demuxer.read_segment(make_segment(parts[1], {.is_discontinuity = true, .is_end_of_stream = true}))
      .video_frames;
}

// An expected failure: the source whose frame_num happens to continue is taken for the same one.
TEST(DemuxerTest, SpliceBehindARemultiplexerWaitsForAKeyframe) {
  const auto encode_clip = [](std::string_view filter) {
    return run_ffmpeg(fmt::format("{} -t 2 -vf {} -c:v libx264 -bf 0 -g 40 -f mpegts", kPicture, filter));
  };
  const Bytes first = encode_clip("null");
  const Bytes second = encode_clip("vflip");
  int damaged_count = 0;
  for (int index = 1; index <= 16; ++index)
    damaged_count += demux_splice(first, second, index).at(0).is_keyframe ? 0 : 1;
  EXPECT_LE(damaged_count, 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(damaged_count, 0), "damaged_count");
}

// An expected failure.
TEST(DemuxerTest, HevcContinuesThroughALongStep) {
  const Bytes media = run_ffmpeg(
      fmt::format("{} -t 1 -c:v libx265 -x265-params log-level=none:open-gop=0:scenecut=0 -g 20 -f mpegts", kPicture));
  const std::size_t frame_count = demux_splice(media, media, 10).size();
  EXPECT_GE(frame_count, 5);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(frame_count, 15), "frame_count");
}

TEST(DemuxerTest, FormatChangesWithTheSizeAndLevelButNotWithTheBitrate) {
  const auto encode_clip = [](std::string_view options) {
    return run_ffmpeg(
        fmt::format("{} -frames 2 -c:v libx264 -level 30 -bufsize 600k -maxrate 300k -nal-hrd vbr {} -f mpegts",
                    kPicture, options));
  };
  const Bytes first = encode_clip("");
  for (const auto& [options, is_change] :
       {std::pair{"-maxrate 600k", false}, {"-level 31", true}, {"-s 160x72", true}}) {
    const std::vector<Frame> frames = demux_stream(join_bytes({first, encode_clip(options)})).video;
    ASSERT_THAT(frames, SizeIs(4));
    EXPECT_EQ(*frames.front().format != *frames.back().format, is_change) << options;
  }
}

// Returns the samples of a clip whose SPS and PPS have the ID `id`.
std::vector<Frame> encode_with_set_id(int id, int width) {
  return demux_stream(run_ffmpeg(fmt::format("{} -frames 2 -s {}x72 -c:v libx264 -x264-params sps-id={} -f mpegts",
                                             kPicture, width, id)))
      .video;
}

TEST(DemuxerTest, KeyframeGetsTheSpsThatItsSliceActivatesAndNotTheLatest) {
  const std::vector<Frame> active = encode_with_set_id(1, 128);
  std::vector<ByteView> units;
  const auto append_units = [&](ByteView sample, std::size_t count) {
    for (; count > 0 && !sample.empty(); --count, sample = sample.subspan(4 + units.back().size()))
      units.push_back(sample.subspan(4, BitReader(sample).read_bits(32)));
  };
  const std::vector<Frame> unused = encode_with_set_id(31, 160);
  append_units(active[0].data, SIZE_MAX);
  append_units(unused[0].data, 2);
  std::rotate(units.begin() + 2, units.end() - 2, units.end());
  const std::optional<Frame> frame = SampleBuilder("H.264").build_frame(units);
  ASSERT_TRUE(frame);
  EXPECT_EQ(frame->data, active[0].data);
  EXPECT_EQ(*frame->format, *active[0].format);
}

// A page of 0.4.0 takes the last SPS before a keyframe for the active one.
TEST(AvcConverterTest, KeyframeHasOnlyTheActiveParameterSets) {
  AvcConverter converter;
  converter.convert_frame(encode_with_set_id(31, 160)[0].data, true, false);
  const Bytes keyframe = encode_with_set_id(0, 128)[0].data;
  EXPECT_EQ(converter.convert_frame(keyframe, true, false).value().data,
            AvcConverter().convert_frame(keyframe, true, false).value().data);
}

TEST(DemuxerTest, ListsEachAudioTrackWithItsLanguageAndWhetherItHasPackets) {
  const DemuxedSegment result = Demuxer({"H.264"}).read_segment(make_segment(run_ffmpeg(
      fmt::format("{} -map 0 -map 0 -map 0 -t 1 -c:a aac -metadata:s:0 language=eng -metadata:s:1 language=spa "
                  "-bsf:1 noise=drop=1 -f mpegts",
                  kTone))));
  std::vector<std::pair<std::string, bool>> tracks;
  tracks.reserve(result.audio_tracks.size());
  for (const AudioTrack& track : result.audio_tracks) tracks.emplace_back(track.language, track.is_active);
  EXPECT_THAT(tracks, ElementsAre(std::pair("eng", true), std::pair("spa", false), std::pair("", true)));
}

TEST(DemuxerTest, NamesVideoThatIsScrambledOrThatTheBrowserLacks) {
  StreamBuilder builder;
  Bytes frame = builder.build_frame(0s, true);
  EXPECT_EQ(Demuxer({"HEVC"}).read_segment(make_segment(join_bytes({builder.build_tables(), frame}))).unplayable_video,
            "H.264");
  ts_set_scrambling(frame.data(), 2);
  EXPECT_EQ(Demuxer({"H.264"}).read_segment(make_segment(join_bytes({builder.build_tables(), frame}))).unplayable_video,
            "scrambled");
}

// The sample of ANSI/SCTE 35, Section 14.2.
TEST(DemuxerTest, ReadsASpliceInsertAndIgnoresADamagedOne) {
  Bytes payload{0,    0xFC, 0x30, 0x2F, 0x00, 0x00, 0x00, 0x00, 0x00, 0x00, 0xFF, 0xFF, 0xF0, 0x14, 0x05, 0x48, 0x00,
                0x00, 0x8F, 0x7F, 0xEF, 0xFE, 0x73, 0x69, 0xC0, 0x2E, 0xFE, 0x00, 0x52, 0xCC, 0xF5, 0x00, 0x00, 0x00,
                0x00, 0x00, 0x0A, 0x00, 0x08, 0x43, 0x55, 0x45, 0x49, 0x00, 0x00, 0x01, 0x35, 0x62, 0xDB, 0xA3, 0x0A};
  StreamBuilder builder{.audio_stream_type = PMT_STREAMTYPE_SCTE_35};
  const auto read_cues = [&] {
    const Bytes media = join_bytes({builder.build_second(0s, true), builder.build_packets(builder.audio_pid, payload)});
    return Demuxer({"H.264"}).read_segment(make_segment(media)).cues;
  };
  const std::vector<SpliceCue> cues = read_cues();
  ASSERT_THAT(cues, SizeIs(1));
  EXPECT_EQ(cues[0].event_id, 0x4800008FU);
  EXPECT_EQ(cues[0].time, 0x07369C02E);
  EXPECT_EQ(cues[0].duration, 0x00052CCF5);
  EXPECT_TRUE(cues[0].is_out_of_network);
  payload[20] ^= 1;
  EXPECT_THAT(read_cues(), IsEmpty());
}

TEST(DemuxerTest, CueWithoutATimeAppliesAtTheFrameBeforeIt) {
  // A time_signal with time_specified_flag 0.
  Bytes payload{0, 0xFC, 0x30, 0x12, 0, 0, 0, 0, 0, 0, 0xFF, 0xFF, 0xF0, 0x01, 0x06, 0x7F, 0, 0, 0, 0, 0, 0};
  psi_set_crc(&payload[1]);
  StreamBuilder builder{.audio_stream_type = PMT_STREAMTYPE_SCTE_35};
  Bytes media = builder.build_tables();
  for (Duration time = 0s; time < 1s; time += 200ms) {
    append_bytes(media, builder.build_frame(time, time == 0s));
    if (time >= 600ms) append_bytes(media, builder.build_packets(builder.audio_pid, payload));
  }
  const DemuxedSegment result = Demuxer({"H.264"}).read_segment(make_segment(media));
  ASSERT_THAT(result.cues, SizeIs(1));
  EXPECT_EQ(result.cues[0].time, result.start_time.value() + kTicksPerSecond * 6 / 10);
}

TEST(DemuxerTest, DamagedHeadersGiveOnlyFramesWithAFormat) {
  const Bytes stream = run_ffmpeg(fmt::format(
      "{} -frames 30 -s 32x32 -c:v libx264 -x264-params open-gop=1:keyint=6:b-adapt=0:scenecut=0 -f mpegts", kPicture));
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (unsigned trial = 0; trial < 1000; ++trial) {
    Bytes media = stream;
    for (int count = 0; count < 30; ++count) {
      std::uint8_t* packet = &media[random() % (media.size() / kTsPacketSize) * kTsPacketSize];
      if (ts_get_pid(packet) == kVideoPid) packet[4 + random() % 184] = random();
    }
    for (const Frame& frame : demux_stream(media, trial).video) ASSERT_GT(frame.format->width, 0U);
  }
}

}  // namespace
}  // namespace braidcast

// Generates FLV from real clips in the forms that the format permits, and sends it through the RTMP session, the
// remuxer and the segmenter. FFmpeg must decode the result to the frames of the plain FLV file.
#include <gmock/gmock.h>

#include <sstream>

#include "common/random.h"
#include "media/sources/rtmp/flv_remuxer.h"
#include "media/sources/rtmp/rtmp_session.h"
#include "media/ts/segmenter.h"
#include "rtmp_client.h"
#include "segment_recorder.h"
#include "test_files.h"

namespace braidcast {
namespace {

using Tags = std::vector<RtmpMessage>;

constexpr std::uint32_t kClipDurationMs = 2200;  // With a pause for the frames that are reordered.
constexpr std::size_t kVideoHeaderSize = 5;
const Bytes kFlvHeader{'F', 'L', 'V', 1, 5, 0, 0, 0, 9, 0, 0, 0, 0};
// Each has the video's size, x264's parameters and the audio's options.
constexpr std::array<const char*, 3> kClips[] = {{"64x48", "bframes=0", "-ar 48000 -ac 2"},
                                                 {"96x64", "bframes=3:slices=3", "-ar 44100"},
                                                 {"80x48", "open-gop=1:bframes=2:b-adapt=0", "-ar 32000 -ac 3"},
                                                 {"64x64", "intra-refresh=1:ref=1:bframes=0", "-channel_layout quad"},
                                                 {"64x96", "interlaced=1:repeat-headers=1:aud=1", "-ar 22050"}};

std::string run_ffmpeg(const std::string& arguments) {
  const std::unique_ptr<FILE, int (*)(FILE*)> pipe(popen(("ffmpeg -nostdin -y " + arguments + " 2>&1").c_str(), "r"),
                                                   pclose);
  std::string log;
  for (int character = 0; (character = fgetc(pipe.get())) != EOF;) log += static_cast<char>(character);
  return log;
}

struct DecodedFrames {
  std::vector<std::string> pictures;  // Checksums.
  std::vector<std::string> audio_frames;
};

DecodedFrames decode_frames(const Bytes& media) {
  const TemporaryPath file;
  std::ofstream(file.path, std::ios::binary).write(reinterpret_cast<const char*>(media.data()), std::ssize(media));
  // The second filter of each chain keeps the output's format from being applied before the first.
  std::istringstream log(
      run_ffmpeg("-threads 1 -i " + file.path +
                 " -nostats -vf showinfo,scale -af ashowinfo,aresample -fps_mode passthrough -f null -"));
  DecodedFrames frames;
  for (std::string line; std::getline(log, line);) {
    if (const std::size_t offset = line.find(" checksum:"); offset != std::string::npos)
      (line.find("nb_samples") == std::string::npos ? frames.pictures : frames.audio_frames)
          .push_back(line.substr(offset, 18));
  }
  return frames;
}

Tags encode_clip(std::size_t index, bool uses_mp3) {
  const TemporaryPath file;
  const auto& [size, parameters, audio_options] = kClips[index];
  const std::string log = run_ffmpeg(fmt::format(
      "-v error -f lavfi -i testsrc2=size={}:rate=25 -f lavfi -i sine=r=48000 -t 2 -c:v libx264 -threads 1 "
      "-x264-params keyint=15:scenecut=0:{} {} -f flv {}",
      size, parameters, uses_mp3 ? "-c:a libmp3lame -ar 22050" : std::string("-c:a aac ") + audio_options, file.path));
  EXPECT_EQ(log, "");
  const Bytes flv = read_file_bytes(file.path);
  Tags tags;
  for (ByteReader reader(ByteView(flv).subspan(kFlvHeader.size())); !reader.is_empty(); reader.read_bytes(4)) {
    const auto type = static_cast<RtmpType>(reader.read_integer(1));
    const std::size_t body_size = reader.read_integer(3);
    const std::uint32_t timestamp_ms = std::rotr(reader.read_integer(4), 8);
    const ByteView body = reader.read_bytes(3 + body_size).subspan(3);
    if (type != RtmpType::kData) tags.push_back({type, timestamp_ms, {body.begin(), body.end()}});
  }
  return tags;
}

bool is_video_frame(const RtmpMessage& tag) { return tag.type == RtmpType::kVideo && tag.body[1] == 1; }

// Up to three clips on one connection. One track may begin 1.2 s late, at a keyframe.
Tags generate_plain_tags(Random& random) {
  static std::map<std::pair<std::size_t, bool>, Tags> clips;
  const bool uses_mp3 = random.draw_bernoulli(0.2);
  const RtmpType late_type = std::array{RtmpType::kAudio, RtmpType::kVideo, RtmpType::kData}[random.draw_index(3)];
  const std::size_t clip_count = 1 + random.draw_index(3);
  Tags tags;
  for (std::uint32_t position = 0; position < clip_count; ++position) {
    const bool is_late = position == 0 && late_type != RtmpType::kData;
    const std::pair key(random.draw_index(is_late ? 2 : std::size(kClips)), uses_mp3);  // These have closed GOPs.
    if (!clips.contains(key)) clips[key] = encode_clip(key.first, uses_mp3);
    Tags delayed_header;
    for (RtmpMessage tag : clips[key]) {
      const bool is_header = tag.body[1] == 0 && (tag.type == RtmpType::kVideo || !uses_mp3);
      if (is_late && tag.type == late_type && tag.timestamp_ms < 1200) {
        if (is_header) delayed_header = {{tag.type, 1200, tag.body}};
        continue;
      }
      if (tag.type == late_type && !delayed_header.empty()) tags.push_back(std::exchange(delayed_header, {})[0]);
      tag.timestamp_ms += position * kClipDurationMs;
      tags.push_back(std::move(tag));
    }
  }
  return tags;
}

// Rewrites tags without changing what they decode to.
class TagScrambler {
 public:
  explicit TagScrambler(Random& random) : random_(random) {}

  Tags scramble_tag(RtmpMessage tag) {
    Tags tags;
    if (random_.draw_bernoulli(jump_probability_)) offset_ms_ = static_cast<std::uint32_t>(random_.draw_bits());
    std::uint32_t& previous_ms = previous_timestamps_ms_[tag.type];
    tag.timestamp_ms += offset_ms_;
    if (random_.draw_bernoulli(jitter_probability_)) tag.timestamp_ms = previous_ms - 5 * random_.draw_index(2);
    previous_ms = tag.timestamp_ms;
    if (random_.draw_bernoulli(0.02)) tags.push_back({tag.type, tag.timestamp_ms, {}});
    if (random_.draw_bernoulli(0.02)) tags.push_back({RtmpType::kVideo, tag.timestamp_ms, {0x57, 0}});  // A command.
    if (random_.draw_bernoulli(0.02)) tags.push_back({RtmpType::kData, tag.timestamp_ms, encode_amf_values({"onFI"})});
    if (is_video_frame(tag)) {
      if (random_.draw_bernoulli(0.05)) tags.push_back({tag.type, 0, video_header_});
      append_frame(tag, tags);
      return tags;
    }
    if (tag.type == RtmpType::kVideo && tag.body[1] == 0) {
      tag.body[kVideoHeaderSize + 4] = 0xFC | (length_size_ - 1);
      video_header_ = tag.body;
    }
    if (is_enhanced_ && tag.type == RtmpType::kAudio && tag.body[0] == 0xAF) {
      tag.body[1] |= 0x90;
      tag.body.erase(tag.body.begin());
      tag.body.insert(tag.body.begin() + 1, {'m', 'p', '4', 'a'});
    }
    tags.push_back(std::move(tag));
    return tags;
  }

 private:
  // Any NAL unit may begin a new tag, so tags have no picture, or only a part of one.
  void append_frame(const RtmpMessage& tag, Tags& tags) {
    ByteReader reader(ByteView(tag.body).subspan(2));
    Bytes header = is_enhanced_ ? Bytes{static_cast<std::uint8_t>((tag.body[0] & 0x70) | 0x81), 'a', 'v', 'c', '1'}
                                : Bytes{tag.body[0], 1};
    append_integer(header, 3, reader.read_integer(3) - composition_shift_ms_);
    for (bool is_first = true; !reader.is_empty(); is_first = false) {
      if (is_first || random_.draw_bernoulli(split_probability_)) tags.push_back({tag.type, tag.timestamp_ms, header});
      const ByteView unit = reader.read_bytes(reader.read_integer(4));
      append_integer(tags.back().body, length_size_, unit.size());
      append_bytes(tags.back().body, unit);
    }
  }

  double draw_probability(double probability) { return random_.draw_bernoulli(0.5) ? probability : 0; }

  Random& random_;
  // The extended timestamp, the sign bit and the wrap each begin within the first clip.
  std::uint32_t offset_ms_ = std::array{1000U, 0xFFFFFFU, 1U << 31, 0U}[random_.draw_index(4)] - 1000;
  double jump_probability_ = draw_probability(0.004);
  double jitter_probability_ = draw_probability(0.1);
  double split_probability_ = draw_probability(0.5);
  std::uint32_t composition_shift_ms_ = random_.draw_bernoulli(0.3) ? 80 : 0;
  std::size_t length_size_ = random_.draw_bernoulli(0.3) ? 2 : 4;
  bool is_enhanced_ = random_.draw_bernoulli(0.3);
  std::map<RtmpType, std::uint32_t> previous_timestamps_ms_{{RtmpType::kAudio, offset_ms_},
                                                            {RtmpType::kVideo, offset_ms_}};
  Bytes video_header_;
};

SegmentRecorder publish_tags(const Tags& plain_tags, Random& random) {
  SegmentRecorder recorder;
  Segmenter segmenter(InputKind::kNetwork, recorder.make_handler());
  RtmpSession session(kRtmpPath);
  FlvRemuxer remuxer;
  const auto send_bytes = [&](ByteView bytes) {
    for (std::size_t size = 0; !bytes.empty(); bytes = bytes.subspan(size)) {
      size = std::min(bytes.size(), 1 + random.draw_index(random.draw_bernoulli(0.5) ? 4 : 400));
      session.receive_data(bytes.first(size), [&](const RtmpMessage& tag) {
        EXPECT_EQ(remuxer.append_tag(tag), std::nullopt);
        while (const std::optional<FlvRemuxer::Run> run = remuxer.take_run()) {
          EXPECT_FALSE(run->follows_loss);
          segmenter.append_packets(recorder.now, run->packets);
        }
      });
    }
  };
  ChunkWriter writer(std::array{1, 31, 128, 4096}[random.draw_index(4)], random.draw_bernoulli(0.5),
                     std::array{4, 63, 319}[random.draw_index(3)]);
  send_bytes(writer.write_opening());
  TagScrambler scrambler(random);
  for (const RtmpMessage& plain_tag : plain_tags) {
    recorder.now = std::max(recorder.now, TimePoint{plain_tag.timestamp_ms * 1ms});
    Tags tags = scrambler.scramble_tag(plain_tag);
    if (random.draw_bernoulli(0.1)) {
      RtmpMessage aggregate{RtmpType::kAggregate, tags[0].timestamp_ms};
      for (const RtmpMessage& tag : tags) append_flv_tag(aggregate.body, {tag.type, tag.timestamp_ms + 77, tag.body});
      tags = {aggregate};
    }
    for (const RtmpMessage& tag : tags) send_bytes(writer.write_message(tag));
  }
  segmenter.finish_stream(recorder.now);
  return recorder;
}

void check_timestamps(const Bytes& media) {
  std::map<std::uint16_t, std::uint64_t> previous_timestamps;
  visit_packets(media, [&](TsPacket packet) {
    const std::optional<std::uint64_t> timestamp = parse_decoding_timestamp(packet);
    if (!timestamp) return;
    EXPECT_GE(subtract_timestamps(pes_get_pts(packet.get_payload().data()), *timestamp), 0s);
    const auto [entry, is_first] = previous_timestamps.try_emplace(packet.get_pid(), *timestamp);
    const Ticks step = subtract_timestamps(*timestamp, std::exchange(entry->second, *timestamp));
    EXPECT_TRUE(is_first || step > 0s || step < -500ms) << step.count() << " ticks";
  });
}

std::ptrdiff_t count_pictures(const Bytes& media) {
  std::ptrdiff_t count = 0;
  visit_packets(media, [&](TsPacket packet) { count += packet.get_pid() == kVideoPid && packet.starts_unit(); });
  return count;
}

// An FLV file with the last `count` pictures, and the sequence headers that apply to them.
Bytes write_last_pictures(const Tags& tags, std::ptrdiff_t count) {
  std::ptrdiff_t skipped_count = std::ranges::count_if(tags, is_video_frame) - count;
  Bytes flv = kFlvHeader;
  for (const RtmpMessage& tag : tags) {
    if (tag.type != RtmpType::kVideo || (is_video_frame(tag) && skipped_count-- > 0)) continue;
    if (skipped_count >= 0) flv = kFlvHeader;
    append_flv_tag(flv, tag);
  }
  return flv;
}

class RtmpPropertyTest : public testing::TestWithParam<int> {};

TEST_P(RtmpPropertyTest, PublishesTheFramesOfGeneratedFlvAndLetsViewersJoinAtAKeyframe) {
  constexpr int kSeedCount = 4;
  for (int seed = GetParam() * kSeedCount; seed < (GetParam() + 1) * kSeedCount; ++seed) {
    SCOPED_TRACE("seed=" + std::to_string(seed));
    Random random(seed);
    const Tags tags = generate_plain_tags(random);
    Bytes flv = kFlvHeader;
    for (const RtmpMessage& tag : tags) append_flv_tag(flv, tag);
    const DecodedFrames expected = decode_frames(flv);
    ASSERT_EQ(std::ssize(expected.pictures), std::ranges::count_if(tags, is_video_frame));
    ASSERT_GT(expected.audio_frames.size(), 20);

    const SegmentRecorder recorder = publish_tags(tags, random);
    const Bytes media = recorder.join_media();
    const DecodedFrames frames = decode_frames(media);
    EXPECT_EQ(frames.pictures, expected.pictures);
    EXPECT_EQ(frames.audio_frames, expected.audio_frames);
    EXPECT_THAT(recorder.log, testing::Not(testing::ContainsRegex("parameter sets|continuity counter|lacks packets")));
    check_timestamps(media);

    auto first = recorder.segments.begin() + std::ssize(recorder.segments) * 2 / 5;
    while (first != recorder.segments.begin() && !first->flags.starts_with_keyframe) --first;
    Bytes tail;
    for (const RecordedSegment& segment : std::span(first, recorder.segments.end())) append_bytes(tail, segment.media);
    const DecodedFrames joined_frames = decode_frames(tail);
    EXPECT_EQ(joined_frames.pictures, decode_frames(write_last_pictures(tags, count_pictures(tail))).pictures);
    EXPECT_GE(joined_frames.pictures.size(), 15);
    EXPECT_FALSE(joined_frames.audio_frames.empty());
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RtmpPropertyTest, testing::Range(0, 9));

}  // namespace
}  // namespace braidcast

#include <gmock/gmock.h>

#include "media/sources/rtmp/flv_remuxer.h"
#include "media/sources/rtmp/rtmp_session.h"
#include "media/ts/segmenter.h"
#include "rtmp_client.h"
#include "segment_recorder.h"

namespace braidcast {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

class FlvRemuxerTest : public testing::Test {
 protected:
  // Returns the runs that the tag releases.
  std::vector<FlvRemuxer::Run> append_tag(const RtmpMessage& tag) {
    if (const std::optional<std::string> damage = remuxer_.append_tag(tag)) log_ += *damage + '\n';
    std::vector<FlvRemuxer::Run> runs;
    while (std::optional<FlvRemuxer::Run> run = remuxer_.take_run()) runs.push_back(std::move(*run));
    return runs;
  }

  void start_stream() {
    append_tag({RtmpType::kVideo, 0, kAvcHeaderTag});
    append_tag({RtmpType::kAudio, 0, kAacHeaderTag});
    append_tag(make_video_tag(0, true));
    append_tag(make_audio_tag(0));
  }

  // The version of the PMT before the frame of `run`, and the PIDs that it lists.
  static std::vector<int> describe_pmt(const FlvRemuxer::Run& run) {
    constexpr std::size_t kVersionOffset = 6;
    ProgramTracker tracker;
    visit_packets(run.packets, [&](TsPacket packet) { tracker.read_packet(packet); });
    std::vector<int> values{TsPacket(&run.packets.at(kTsPacketSize)).get_payload()[kVersionOffset] >> 1 & 0x1F};
    for (const ElementaryStream& stream : tracker.get_program().streams) values.push_back(stream.pid);
    return values;
  }

  FlvRemuxer remuxer_;
  std::string log_;
};

TEST_F(FlvRemuxerTest, KeepsEachPidAndChangesThePmtVersionWhenATrackBeginsLate) {
  append_tag({RtmpType::kAudio, 0, kAacHeaderTag});
  ASSERT_TRUE(append_tag(make_audio_tag(0)).empty());
  EXPECT_THAT(describe_pmt(append_tag(make_audio_tag(1000)).at(0)), ElementsAre(2, kAudioPid));
  append_tag({RtmpType::kVideo, 9000, kAvcHeaderTag});
  EXPECT_THAT(describe_pmt(append_tag(make_video_tag(9000, true)).at(0)), ElementsAre(3, kVideoPid, kAudioPid));
  EXPECT_THAT(describe_pmt(append_tag({RtmpType::kAudio, 9000, {0x2F, 0xFF, 0xFB, 0x90}}).at(0)),
              ElementsAre(5, kVideoPid, kAudioPid));
}

TEST_F(FlvRemuxerTest, FirstPmtListsATrackThatBeginsWithinASecond) {
  append_tag({RtmpType::kVideo, 0, kAvcHeaderTag});
  ASSERT_TRUE(append_tag(make_video_tag(0, true)).empty());
  append_tag({RtmpType::kAudio, 900, kAacHeaderTag});
  EXPECT_THAT(describe_pmt(append_tag(make_audio_tag(900)).at(0)), ElementsAre(3, kVideoPid, kAudioPid));
}

TEST_F(FlvRemuxerTest, FirstPmtListsVideoThatTheMetadataAnnounces) {
  append_tag(
      {RtmpType::kData, 0, encode_amf_values({"@setDataFrame", "onMetaData", AmfObject{{"videocodecid", 7.0}}})});
  append_tag({RtmpType::kAudio, 0, kAacHeaderTag});
  EXPECT_THAT(describe_pmt(append_tag(make_audio_tag(0)).at(0)), ElementsAre(3, kVideoPid, kAudioPid));
}

TEST_F(FlvRemuxerTest, PassesOnEachFrameAtOnceAndMarksItsEnd) {
  start_stream();
  for (std::uint32_t size = 3; size < 400; ++size) {
    RtmpMessage audio = make_audio_tag(40 * size);
    audio.body.resize(size);
    for (const RtmpMessage& tag : {audio, make_video_tag(40 * size, false, size)}) {
      const Bytes packets = append_tag(tag).at(0).packets;
      EXPECT_TRUE(TsPacket(&packets[packets.size() - kTsPacketSize]).has_stuffing()) << size << " bytes";
    }
  }
}

TEST_F(FlvRemuxerTest, DamagedTagIsAGapUpToTheNextKeyframe) {
  RtmpMessage wrong_length = make_video_tag(0, false);
  wrong_length.body.pop_back();
  RtmpMessage oversized_audio = make_audio_tag(0);
  oversized_audio.body.resize(9000);
  RtmpMessage long_audio = make_audio_tag(0);
  long_audio.body.resize(300);
  const auto set_packet_type = [](RtmpMessage tag, std::uint8_t type) {
    tag.body[1] = type;
    return tag;
  };
  for (RtmpMessage damaged_tag :
       {wrong_length, oversized_audio, set_packet_type(long_audio, 0), set_packet_type(make_video_tag(0, false), 0),
        set_packet_type(make_video_tag(0, false), 2), RtmpMessage{RtmpType::kVideo, 0, {0x27, 1, 0}},
        RtmpMessage{RtmpType::kVideo, 0, {0x2F, 1, 2, 3}}, RtmpMessage{RtmpType::kAudio, 0, {0xAF, 9, 0}}}) {
    SCOPED_TRACE(testing::PrintToString(damaged_tag.body));
    remuxer_ = {};
    log_.clear();
    append_tag({RtmpType::kVideo, 0, kAvcHeaderTag});
    append_tag({RtmpType::kAudio, 0, kAacHeaderTag});
    SegmentRecorder recorder;
    Segmenter segmenter(InputKind::kNetwork, recorder.make_handler());
    damaged_tag.timestamp_ms = 1400;
    for (std::uint32_t time_ms = 0; time_ms < 4000; time_ms += 40) {
      recorder.now = TimePoint{time_ms * 1ms};
      for (const RtmpMessage& tag : {make_video_tag(time_ms, time_ms % 1000 == 0), make_audio_tag(time_ms)}) {
        const bool is_replaced = time_ms == damaged_tag.timestamp_ms && tag.type == damaged_tag.type;
        for (const FlvRemuxer::Run& run : append_tag(is_replaced ? damaged_tag : tag))
          segmenter.append_packets(recorder.now, run.packets, run.follows_loss ? Continuity::kAfterLoss : Continuity{});
      }
    }
    segmenter.finish_stream(recorder.now);
    EXPECT_THAT(log_, HasSubstr("a damaged"));
    EXPECT_EQ(recorder.format_flags(), "KKDK");
    EXPECT_THAT(recorder.gaps, ElementsAre(testing::AllOf(testing::Ge(560ms), testing::Le(600ms))));
  }
}

TEST_F(FlvRemuxerTest, PublishesNoFrameBetweenADamagedSequenceHeaderAndTheNextOne) {
  start_stream();
  append_tag({RtmpType::kVideo, 40, {kAvcHeaderTag.begin(), kAvcHeaderTag.end() - 1}});
  append_tag({RtmpType::kAudio, 40, {0xAF, 0, 0x11}});
  EXPECT_TRUE(append_tag(make_video_tag(40, true)).empty());
  EXPECT_TRUE(append_tag(make_audio_tag(40)).empty());
  append_tag({RtmpType::kVideo, 80, kAvcHeaderTag});
  EXPECT_TRUE(append_tag(make_video_tag(80, true)).at(0).follows_loss);
}

TEST_F(FlvRemuxerTest, AudioWithoutASequenceHeaderCostsNoVideo) {
  append_tag({RtmpType::kVideo, 0, kAvcHeaderTag});
  int frame_count = 0;
  for (std::uint32_t time_ms = 0; time_ms < 2000; time_ms += 40) {
    EXPECT_TRUE(append_tag(make_audio_tag(time_ms)).empty());
    for (const FlvRemuxer::Run& run : append_tag(make_video_tag(time_ms, true)))
      frame_count += run.follows_loss ? 0 : 1;
  }
  EXPECT_EQ(frame_count, 50);
  EXPECT_THAT(log_, HasSubstr("no valid AAC sequence header"));
}

TEST_F(FlvRemuxerTest, TakesStartCodesAndAdtsInsideFlv) {
  start_stream();
  const Bytes expected_video = append_tag(make_video_tag(40, true)).at(0).packets;
  const Bytes expected_audio = append_tag(make_audio_tag(40)).at(0).packets;
  remuxer_ = {};
  start_stream();
  append_tag({RtmpType::kVideo, 0, {0x17, 0, 0, 0, 0, 0, 0, 0, 1, 0x67, 66, 0, 30, 0x80, 0, 0, 1, 0x68, 0xC0}});
  RtmpMessage video = make_video_tag(40, true);
  video.body[8] = 1;
  EXPECT_EQ(append_tag(video).at(0).packets, expected_video);
  const RtmpMessage adts{RtmpType::kAudio, 40, {0xAF, 1, 0xFF, 0xF1, 0x4C, 0x80, 0x01, 0x3F, 0xFC, 0x21, 0}};
  EXPECT_EQ(append_tag(adts).at(0).packets, expected_audio);
}

TEST(AdtsConverterTest, DescribesTheCoreOfHeAac) {
  AdtsConverter converter;
  converter.read_sequence_header(Bytes{0x2B, 0x11, 0x88, 0x00});  // SBR from 24 to 48 kHz, stereo.
  EXPECT_THAT(converter.convert_frame(Bytes{0x21}), ElementsAre(0xFF, 0xF1, 0x58, 0x80, 0x01, 0x1F, 0xFC, 0x21));
}

TEST_F(FlvRemuxerTest, NamesEachUnsupportedFormatAtTheStartAndLater) {
  const std::pair<RtmpMessage, const char*> cases[] = {
      {{RtmpType::kVideo, 0, {0x90, 'h', 'v', 'c', '1', 1}}, "its codec is HEVC"},
      {{RtmpType::kVideo, 0, {0x1C, 0, 0, 0, 0, 1}}, "its codec is HEVC"},
      {{RtmpType::kVideo, 0, {0x90, 'a', 'v', '0', '1', 1}}, "its codec is AV1"},
      {{RtmpType::kVideo, 0, {0x90, 'x', '\n', 'y', 'z', 1}}, "with the ID x\\nyz"},
      {{RtmpType::kVideo, 0, {0x96, 0, 'a', 'v', 'c', '1', 1, 1}}, "further video tracks"},
      {{RtmpType::kAudio, 0, {0x95, 0, 'm', 'p', '4', 'a', 1, 1}}, "further audio tracks"},
      {{RtmpType::kAudio, 0, {0x90, 'O', 'p', 'u', 's', 1}}, "its codec is Opus"},
      {{RtmpType::kAudio, 0, {0xB2, 1}}, "its codec is Speex"},
      {{RtmpType::kAudio, 0, {0xAF, 0, 0xF8, 0xE6, 0x40}}, "object type 39"}};
  for (const auto& [tag, cause] : cases) {
    remuxer_ = {};
    const auto send_tags = [this, &tag = tag](std::uint32_t count) {
      for (std::uint32_t index = 0; index < count; ++index) {
        append_tag(tag);
        append_tag(make_audio_tag(index));
      }
    };
    EXPECT_THAT([&] { send_tags(1); }, ThrowsMessage<UserError>(HasSubstr(cause)));
    remuxer_ = {};
    start_stream();
    EXPECT_THAT([&] { send_tags(10); }, ThrowsMessage<UserError>(HasSubstr(cause)));
  }
}

void refuse_tag(const RtmpMessage&) { ADD_FAILURE() << "a tag has passed"; }

TEST(RtmpSessionTest, PassesNoTagWithoutTheApplicationAndKey) {
  const Bytes media = ChunkWriter(128, true).write_message(make_audio_tag(0));
  for (const auto& [application, key] : {std::pair("live", "ke"), {"live", "key2"}, {"other", "key"}, {"", ""}}) {
    Bytes input = make_rtmp_opening(application, key);
    append_bytes(input, media);
    RtmpSession session(kRtmpPath);
    EXPECT_THROW(session.receive_data(input, refuse_tag), StreamKeyError);
  }
  Bytes input = make_rtmp_opening();
  input.resize(1 + 2 * 1536);
  RtmpSession session(kRtmpPath);
  session.receive_data(input, refuse_tag);
  EXPECT_THAT(
      [&] {
        for (int count = 0; count < 10'000; ++count) session.receive_data(media, refuse_tag);
      },
      ThrowsMessage<UserError>(HasSubstr("without the command publish")));
}

TEST(RtmpSessionTest, AcknowledgesEachWindowOfTheEncoder) {
  RtmpSession session(kRtmpPath);
  Bytes input = make_rtmp_opening();
  append_chunks(input, RtmpType::kWindowSize, 0, Bytes{0, 1, 0, 0});
  session.receive_data(input, refuse_tag);
  session.take_output();
  const Bytes media = ChunkWriter(128, true).write_message(make_video_tag(0, true, 1 << 16));
  session.receive_data(media, [](const RtmpMessage&) {});
  ChunkReader reader;
  reader.append_data(session.take_output());
  const RtmpMessage reply = reader.take_message().value();
  EXPECT_EQ(reply.type, RtmpType::kAcknowledgement);
  EXPECT_EQ(ByteReader(reply.body).read_integer(4), input.size() + media.size());
}

TEST(ChunkReaderTest, JoinsInterleavedChunksAndDiscardsAnAbortedMessage) {
  constexpr std::ptrdiff_t kFirstChunkSize = 12 + 128;
  ChunkWriter writer(128, true);
  const RtmpMessage video = make_video_tag(7, true, 200);
  const Bytes chunks = writer.write_message(video);
  Bytes input(chunks.begin(), chunks.begin() + kFirstChunkSize);
  append_chunks(input, RtmpType::kAbort, 0, Bytes{0, 0, 0, 5});
  input.insert(input.end(), chunks.begin(), chunks.begin() + kFirstChunkSize);
  append_bytes(input, writer.write_message(make_audio_tag(9)));
  input.insert(input.end(), chunks.begin() + kFirstChunkSize, chunks.end());
  ChunkReader reader;
  reader.append_data(input);
  EXPECT_EQ(reader.take_message().value().timestamp_ms, 9);
  EXPECT_EQ(reader.take_message().value().body, video.body);
  EXPECT_FALSE(reader.take_message());
}

}  // namespace
}  // namespace braidcast

#include "media/outputs/browser_feed.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <random>

#include "media/outputs/entry_segment.h"
#include "player_segments.h"
#include "stream_builder.h"
#include "test_files.h"

namespace braidcast {
namespace {

using testing::UnorderedElementsAre;

class BrowserFeedTest : public testing::Test {
 protected:
  // Converts a keyframe's segment, and sets the members below from its record.
  void convert_media(const Bytes& media) {
    const Bytes record = feed.make_record(make_segment(media));
    const std::size_t description_size = record[2] << 8 | record[3];
    const ByteView text = ByteView(record).subspan(8, description_size);
    description = nlohmann::json::parse(text.begin(), text.end());
    ProgramTracker tracker;
    visit_packets(ByteView(record).subspan(8 + description_size),
                  [&](TsPacket packet) { tracker.read_packet(packet); });
    listed_pids.clear();
    for (const ElementaryStream& stream : tracker.get_program().streams) listed_pids.push_back(stream.pid);
  }

  void convert_second_with_audio(std::uint16_t pid) {
    convert_media(join_bytes({builder.build_second(0s, true), builder.build_pes(pid, 0s, Bytes(100))}));
  }

  StreamBuilder builder{.audio_stream_count = 2};
  BrowserFeed feed{{"H.264", "AAC", "Opus"}};
  nlohmann::json description;
  std::vector<std::uint16_t> listed_pids;
};

TEST_F(BrowserFeedTest, ListsOnlyTracksWithPacketsAndMarksEachChangeAsABreak) {
  convert_media(builder.build_second(0s, true));
  EXPECT_THAT(listed_pids, UnorderedElementsAre(builder.video_pid));
  convert_second_with_audio(builder.audio_pid + 1);
  EXPECT_THAT(listed_pids, UnorderedElementsAre(builder.video_pid, builder.audio_pid + 1));
  EXPECT_EQ(description["is_break"], true);
  convert_second_with_audio(builder.audio_pid + 1);
  EXPECT_EQ(description["is_break"], false);
  EXPECT_EQ(description["entry_size"], 0);
  convert_media(builder.build_second(0s, true));
  EXPECT_THAT(listed_pids, UnorderedElementsAre(builder.video_pid));
}

TEST_F(BrowserFeedTest, MarksAnotherSequenceParameterSetAsABreak) {
  convert_media(builder.build_second(0s, true));
  const Bytes picture = join_bytes({kSps, Bytes{0x33}, kPps, kIdrSlice});
  for (const bool is_break : {true, false}) {
    convert_media(join_bytes({builder.build_tables(), builder.build_pes(builder.video_pid, 1s, picture)}));
    EXPECT_EQ(description["is_break"], is_break);
  }
}

TEST_F(BrowserFeedTest, ProfileLevelAndAspectRatioAreBreaksButTheRestOfTheVuiIsNot) {
  Bytes sps{0, 0, 1, 0x67, 0x42, 0xC0, 30, 0xDA, 0x05, 0x06, 0x7E, 0x7C, 0x04, 30};
  const auto convert_keyframe = [&] {
    convert_media(join_bytes(
        {builder.build_tables(), builder.build_pes(builder.video_pid, 1s, join_bytes({sps, kPps, kIdrSlice}))}));
  };
  convert_keyframe();
  sps[4] = 0x4D;  // The Main profile.
  convert_keyframe();
  EXPECT_EQ(description["is_break"], true);
  // These bytes have the constraint flags, the level, aspect_ratio_idc, and the flags that follow it.
  for (const auto& [index, is_break] : {std::pair{5, true}, {6, true}, {12, true}, {13, false}}) {
    sps[index] ^= 0x08;
    convert_keyframe();
    EXPECT_EQ(description["is_break"], is_break) << "index " << index;
  }
}

TEST_F(BrowserFeedTest, ReportsAnotherAudioFormatButNotAFalseHeader) {
  const Bytes stereo{0xFF, 0xF1, 0x4C, 0x80, 0x01, 0x1F, 0xFC, 0};
  const Bytes surround{0xFF, 0xF1, 0x4D, 0x80, 0x01, 0x1F, 0xFC, 0};
  for (const auto& [frames, is_change] : {std::pair{stereo, false},
                                          {join_bytes({surround, Bytes(50)}), false},
                                          {join_bytes({stereo, surround}), true},
                                          {surround, false}}) {
    convert_media(join_bytes({builder.build_second(0s, true), builder.build_pes(builder.audio_pid, 0s, frames)}));
    EXPECT_EQ(description["changes_audio_format"], is_change) << frames.size();
  }
}

TEST_F(BrowserFeedTest, ReportsAFormatChangeInEac3ButNotAnotherSubstream) {
  builder.audio_stream_type = PMT_STREAMTYPE_ATSC_A52E;
  feed = BrowserFeed({"H.264", "E-AC-3"});
  // ATSC A/52, Annex E: frames of 768 bytes at 48 kHz. The fifth byte has acmod and lfeon.
  const Bytes stereo{0x0B, 0x77, 0x01, 0x7F, 0x34, 0x87, 0xC0};
  const Bytes surround{0x0B, 0x77, 0x01, 0x7F, 0x3F, 0x87, 0xC0};
  const Bytes dependent_substream{0x0B, 0x77, 0x41, 0x7F, 0x34, 0x87, 0xC0};
  const Bytes second_program{0x0B, 0x77, 0x09, 0x7F, 0x34, 0x87, 0xC0};
  for (const Bytes& header : {stereo, surround, dependent_substream, second_program}) {
    Bytes frame = header;
    frame.resize(768);
    convert_media(join_bytes({builder.build_second(0s, true), builder.build_pes(builder.audio_pid, 0s, frame)}));
    ASSERT_EQ(description["audio_codec"], "E-AC-3");
    EXPECT_EQ(description["changes_audio_format"], header == surround);
  }
}

TEST_F(BrowserFeedTest, NamesACodecThatTheBrowserLacks) {
  feed = BrowserFeed({"H.264"});
  convert_second_with_audio(builder.audio_pid);
  EXPECT_THAT(listed_pids, UnorderedElementsAre(builder.video_pid));
  EXPECT_EQ(description["unplayable_audio"], "AAC");
}

TEST_F(BrowserFeedTest, NamesScrambledVideo) {
  Bytes frame = builder.build_frame(0s, true);
  ts_set_scrambling(frame.data(), 2);
  convert_media(join_bytes({builder.build_tables(), frame}));
  EXPECT_EQ(description["unplayable_video"], "scrambled");
}

TEST(EntrySegmentTest, MakesWholePacketsOfDamagedHeaders) {
  const Bytes stream = read_file_bytes(get_sample_path("open_gop.ts"));
  const ElementaryStream video{0x100, StreamKind::kH264Video};
  const std::uint8_t* keyframe = nullptr;
  visit_packets(stream, [&](TsPacket packet) {
    if (packet.get_pid() == video.pid && packet.has_random_access_indicator()) keyframe = packet.get_bytes().data();
  });
  // The first packet of each picture holds its parameter sets and its slice header.
  Bytes headers;
  visit_packets(ByteView(stream).subspan(keyframe - stream.data()), [&](TsPacket packet) {
    if (packet.get_pid() == video.pid && packet.starts_unit()) append_bytes(headers, packet.get_bytes());
  });
  headers.resize(10 * kTsPacketSize);
  ASSERT_FALSE(adapt_keyframe_segment(headers, video, true).entry_media.empty());
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (int trial = 0; trial < 1000; ++trial) {
    Bytes media = headers;
    for (int count = 0; count < 30; ++count) media[random() % 10 * kTsPacketSize + 4 + random() % 80] = random();
    ASSERT_EQ(adapt_keyframe_segment(media, video, true).entry_media.size() % kTsPacketSize, 0);
  }
}

}  // namespace
}  // namespace braidcast

#include "common/random.h"
#include "segmenter_fixture.h"

namespace braidcast {
namespace {

using testing::HasSubstr;

TEST_F(SegmenterTest, EmitsEachFrameAsItArrives) {
  send_frames(0s, 10, 25);
  EXPECT_EQ(recorder.join_media(), input);
  EXPECT_TRUE(recorder.segments.empty());
}

TEST_F(SegmenterTest, CutsAtThePatBeforeAKeyframeAndDatesTheSegmentFromIt) {
  send_frames(0s, 25, 25);
  const std::size_t first_size = input.size();
  send_packets(970ms, builder.build_tables());
  send_packets(980ms, builder.build_pes(builder.audio_pid, 1s, Bytes(400)));
  send_packets(1s, builder.build_frame(1s, true));
  finish_stream();
  ASSERT_EQ(recorder.format_flags(), "KK");
  EXPECT_EQ(recorder.segments[0].media.size(), first_size);
  EXPECT_EQ(recorder.segments[1].ingest_time, TimePoint{970ms});
  EXPECT_TRUE(recorder.segments[1].flags.is_end_of_stream);
}

TEST_F(SegmenterTest, NeverSplitsAFrameToReachThePat) {
  send_frames(0s, 25, 25);
  send_packets(970ms, builder.build_tables());
  send_packets(970ms, builder.build_packets(builder.video_pid, Bytes(100, 0x55), false));
  const Bytes keyframe = builder.build_frame(1s, true);
  send_packets(1s, keyframe);
  finish_stream();
  ASSERT_EQ(recorder.format_flags(), "KK");
  EXPECT_EQ(recorder.segments[1].media, keyframe);
}

TEST_F(SegmenterTest, CutsAtTheKeyframeWhileAnAudioPesIsOpen) {
  send_frames(0s, 25, 25);
  send_packets(990ms, builder.build_pes(builder.audio_pid, 1s, Bytes(100)));
  const Bytes expected =
      join_bytes({builder.build_frame(1s, true), builder.build_packets(builder.audio_pid, Bytes(99), false)});
  send_packets(1s, expected);
  finish_stream();
  ASSERT_EQ(recorder.format_flags(), "KK");
  EXPECT_EQ(recorder.segments[1].media, expected);
}

TEST_F(SegmenterTest, KeepsParameterSetsInTheirOwnPesWithTheKeyframe) {
  send_frames(0s, 25, 25);
  const Bytes expected =
      join_bytes({builder.build_pes(builder.video_pid, 1s, kSps), builder.build_pes(builder.video_pid, 1s, kIdrSlice)});
  send_packets(1s, expected);
  finish_stream();
  ASSERT_EQ(recorder.format_flags(), "KK");
  EXPECT_EQ(recorder.segments[1].media, expected);
}

TEST_F(SegmenterTest, GroupsShortGroupsOfPictures) {
  send_frames(0s, 100, 5);
  finish_stream();
  EXPECT_EQ(recorder.format_flags(), "KKKK");
}

TEST_F(SegmenterTest, WaitsForAKeyframeThatIsSlightlyOverTheTarget) {
  send_frames(0s, 26 * 5, 26);
  finish_stream();
  EXPECT_EQ(recorder.format_flags(), "K-KKKK");  // The interval is known from the second keyframe.
}

TEST_F(SegmenterTest, FlushesAStalledSegmentAndContinues) {
  send_frames(0s, 10, 25);
  send_packets(400ms, builder.build_tables());
  advance_time(5s);
  ASSERT_EQ(recorder.format_flags(), "K");
  EXPECT_EQ(recorder.segments[0].end_time, TimePoint{1s + Segmenter::kMaxOverrun});
  EXPECT_EQ(recorder.segments[0].media, input);
  EXPECT_EQ(segmenter.get_next_timeout(), kNever);
  send_frames(5s, 25, 25);
  finish_stream();
  EXPECT_EQ(recorder.format_flags(), "KK");
}

TEST_F(SegmenterTest, EndsWithAnEmptySegmentOnlyAfterAFlush) {
  send_frames(0s, 10, 25);
  advance_time(5s);
  finish_stream();
  ASSERT_EQ(recorder.segments.size(), 2);
  EXPECT_TRUE(recorder.segments[1].media.empty());
  EXPECT_TRUE(recorder.segments[1].flags.is_end_of_stream);
}

TEST_F(SegmenterTest, AddsCutsBetweenFramesWhenTheEncoderIsSlowAndMovesNone) {
  send_packets(0s, builder.build_tables());
  for (int index = 0; index < 50; ++index) send_packets(index * 100ms, builder.build_frame(index * 40ms, index == 0));
  finish_stream();
  ASSERT_EQ(recorder.format_flags(), "K---");
  for (std::size_t index = 0; index < recorder.segments.size(); ++index) {
    const RecordedSegment& segment = recorder.segments[index];
    EXPECT_EQ(segment.duration, index % 2 == 0 ? 520ms : 480ms);
    EXPECT_LE(segment.end_time - segment.ingest_time, 1s + Segmenter::kMaxOverrun);
  }
}

TEST_F(SegmenterTest, KeepsAnIncompleteFrameOutOfAStalledSegment) {
  send_frames(0s, 10, 25);
  const Bytes complete_frames = input;
  send_packets(400ms, ByteView(builder.build_frame(400ms, false)).first(2 * kTsPacketSize));
  advance_time(400ms + Segmenter::kFrameTimeout - 1ms);
  ASSERT_EQ(recorder.segments.size(), 1);
  EXPECT_EQ(recorder.join_media(), complete_frames);
  EXPECT_EQ(recorder.segments[0].duration, 400ms);
  advance_time(400ms + Segmenter::kFrameTimeout);
  EXPECT_EQ(recorder.segments.size(), 2);
  EXPECT_EQ(recorder.join_media(), input);
}

TEST_F(SegmenterTest, SplitsAFrameAboveTheMaximumSegmentSize) {
  send_packets(0s, builder.build_tables());
  send_packets(0s, builder.build_frame(0s, true, 2 * kMaxSegmentSize));
  finish_stream();
  EXPECT_EQ(recorder.format_flags(), "K--");
  for (const RecordedSegment& segment : recorder.segments) EXPECT_LE(segment.media.size(), kMaxSegmentSize);
}

TEST_F(SegmenterTest, FollowsARestartWithOtherPidsAndAPmtOfSeveralPackets) {
  send_frames(0s, 10, 25);
  builder = {.pmt_pid = 0x1000, .video_pid = 0x1FFA, .audio_pid = 0x100, .audio_stream_count = 60};
  send_frames(400ms, 50, 25);
  finish_stream();
  EXPECT_EQ(recorder.format_flags(), "KDK");
  EXPECT_THAT(recorder.log, HasSubstr("H.264 on PID 0x1ffa"));
}

TEST_F(SegmenterTest, TellsAnOutageFromAStaticPicture) {
  plain_udp_gaps = {3s};
  send_frames(0s, 25, 25);
  send_frames(4s, 25, 25);
  builder.build_frame(5s, false);  // Lost.
  send_frames(8s, 25, 25);
  finish_stream();
  EXPECT_EQ(recorder.format_flags(), "KKD");
  EXPECT_THAT(recorder.gaps, testing::ElementsAre(3s));
}

TEST_F(SegmenterTest, ReportsPacketLossBeforeThePublisher) {
  plain_udp_gaps = {40ms};
  send_frames(0s, 24, 25);
  builder.build_frame(960ms, false);  // Lost.
  send_frames(1s, 200, 25);
  finish_stream();
  EXPECT_EQ(recorder.format_flags(), "KKKKKKKKK");
  EXPECT_THAT(recorder.log, HasSubstr("1 continuity counter error"));
}

TEST_F(SegmenterTest, LetsViewersJoinAStreamWithoutKeyframes) {
  send_frames(0s, 25 * 24, 1000);
  finish_stream();
  EXPECT_EQ(recorder.format_flags(), "K--------------------KKK");
  EXPECT_THAT(recorder.log, HasSubstr("no keyframe for 20 s"));
}

TEST_F(SegmenterTest, KeepsEveryByteAndItsLimitsOnDamagedInput) {
  Random random(1);
  segmenter = Segmenter(InputKind::kPipe, recorder.make_handler());
  for (Duration time{}; time < 600s; time += random.draw_between(Duration{0ms}, Duration{700ms})) {
    Bytes packets = builder.build_second(time, random.draw_bernoulli(0.5));
    for (int count = 0; count < 60; ++count) {
      const std::size_t offset = random.draw_index(packets.size() / kTsPacketSize) * kTsPacketSize;
      packets[offset + 1 + random.draw_index(30)] = static_cast<std::uint8_t>(random.draw_bits());
    }
    // A pipe has no loss detector. On a network input, this damage is evidence of losses.
    append_bytes(input, packets);
    advance_time(time);
    segmenter.append_packets(recorder.now, packets);
  }
  finish_stream();
  for (const RecordedSegment& segment : recorder.segments) {
    ASSERT_LE(segment.end_time - segment.ingest_time, 1s + Segmenter::kMaxOverrun);
  }
}

}  // namespace
}  // namespace braidcast

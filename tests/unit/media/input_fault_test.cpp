// What the segmenter makes of outages, changes of source, and streams that differ from their PMT.
#include "media/ts/filler_gate.h"
#include "segmenter_fixture.h"

namespace braidcast {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::MatchesRegex;

class InputFaultTest : public SegmenterTest {
 protected:
  // Sends frames from `start_time` to `end_time`, with a keyframe at each whole second. Returns their packets.
  Bytes send_video(Duration start_time, Duration end_time, Continuity continuity = Continuity::kContinuous) {
    Bytes packets;
    for (Duration time = start_time; time < end_time; time += 40ms) {
      const bool is_keyframe = time % 1s == 0s;
      const Bytes frame = join_bytes(
          {is_keyframe ? builder.build_tables() : Bytes{}, builder.build_frame(time + clock_offset, is_keyframe)});
      send_packets(time, frame, std::exchange(continuity, Continuity::kContinuous));
      append_bytes(packets, frame);
    }
    return packets;
  }

  // Sends tables, audio and `video_payload`, which is no PES packet.
  void send_audio(Duration start_time, Duration end_time, ByteView video_payload = {}, bool starts_unit = false) {
    for (Duration time = start_time; time < end_time; time += 100ms) {
      send_packets(time, join_bytes({builder.build_tables(), builder.build_pes(builder.audio_pid, time, Bytes(300)),
                                     builder.build_packets(builder.video_pid, video_payload, starts_unit)}));
    }
  }

  [[nodiscard]] std::string get_problem() const { return segmenter.get_problem(); }

  Duration clock_offset = 100s;
};

struct Interruption {
  std::string name;
  Continuity continuity;
  int counter_step;
  Duration clock_step;
};

void PrintTo(const Interruption& interruption, std::ostream* stream) { *stream << interruption.name; }

class InterruptionTest : public InputFaultTest, public testing::WithParamInterface<Interruption> {};

TEST_P(InterruptionTest, BecomesOneGapFromTheLastWholeFrameToTheNextKeyframe) {
  is_plain_udp = GetParam().continuity == Continuity::kContinuous;
  const Bytes before = send_video(0s, 1200ms);
  send_packets(1200ms, ByteView(builder.build_frame(1200ms + clock_offset, false)).first(2 * kTsPacketSize));
  builder.counters[builder.video_pid] += GetParam().counter_step - 2;
  clock_offset += GetParam().clock_step;
  send_packets(1600ms, builder.build_packets(builder.video_pid, Bytes(300), false), GetParam().continuity);
  send_video(1600ms, 2s);
  const Bytes after = send_video(2s, 4s);
  end_input();
  EXPECT_TRUE(recorder.join_media() == join_bytes({before, after}));
  ASSERT_EQ(recorder.format_flags(), "KKDK");
  EXPECT_EQ(recorder.segments[1].duration, 200ms);
  EXPECT_THAT(recorder.gaps, ElementsAre(800ms));
  EXPECT_EQ(recorder.segments[2].duration, 1s);
}

const Interruption kInterruptions[] = {
    {"overflow", Continuity::kBroken, 0, 0s},
    {"udp_outage", Continuity::kContinuous, 5, 0s},
    {"udp_outage_that_repeats_the_counter", Continuity::kContinuous, 15, 0s},
    {"rtp_outage_of_16_packets", Continuity::kAfterLoss, 0, 0s},
    {"standby_encoder", Continuity::kBroken, 5, 500s},
    {"new_encoder", Continuity::kNewSender, 5, -50s},
    {"new_encoder_with_the_same_counter", Continuity::kNewSender, 0, 5s},
    {"switch_behind_a_relay", Continuity::kContinuous, 5, 500s},
    {"switch_to_an_encoder_slightly_behind", Continuity::kContinuous, 5, -900ms},
};

INSTANTIATE_TEST_SUITE_P(Causes, InterruptionTest, testing::ValuesIn(kInterruptions));

TEST_F(InputFaultTest, LossOfTwoFramesIsAGap) {
  is_plain_udp = true;
  send_video(0s, 1200ms);
  builder.counters[builder.video_pid] += 5;
  send_video(1280ms, 3s);
  end_input();
  EXPECT_THAT(recorder.gaps, ElementsAre(800ms));
}

TEST_F(InputFaultTest, LossInTheBurstAfterAStallIsMeasuredByTimestamps) {
  plain_udp_gaps = {12s};
  send_video(0s, 2s);
  for (const Duration time : {2s, 3s, 16s, 17s}) {
    if (time == 16s) builder.counters[builder.video_pid] += 5;
    send_packets(20s, builder.build_second(time + clock_offset, true));
  }
  EXPECT_THAT(recorder.gaps, ElementsAre(12s));
}

TEST_F(InputFaultTest, OutageDoesNotCountAsTheSilenceThatCompletesAFrame) {
  const Bytes before = send_video(0s, 1200ms);
  send_packets(1200ms, ByteView(builder.build_frame(1200ms + clock_offset, false)).first(2 * kTsPacketSize));
  const Bytes null_packet = builder.build_packets(kNullPid, Bytes(184), false);
  send_packets(1490ms, null_packet, Continuity::kAfterLoss);
  send_packets(1510ms, null_packet);
  send_video(1520ms, 2s);
  EXPECT_TRUE(recorder.join_media() == before);
}

TEST_F(InputFaultTest, ShortestLossIsAGapAndAnnouncedBeforeItsSegmentEnds) {
  is_plain_udp = true;
  const Bytes first = send_video(0s, 1960ms);
  builder.counters[builder.video_pid] += 5;
  const Bytes second = send_video(2s, 6200ms);
  send_video(6200ms, 7s, Continuity::kAfterLoss);
  const Bytes third = send_video(7s, 8s);
  const Bytes fourth = send_video(8s, 9s, Continuity::kAfterLoss);
  end_input();
  EXPECT_TRUE(recorder.join_media() == join_bytes({first, second, third, fourth}));
  EXPECT_THAT(recorder.gaps, ElementsAre(40ms, 800ms, 1ms));
  EXPECT_THAT(recorder.damaged_indexes, ElementsAre(1, 6, 7));
}

TEST_F(InputFaultTest, LosesNothingToAStallOrANewAddress) {
  send_video(0s, 1200ms);
  clock_offset -= 5s;
  send_video(6200ms, 7400ms);
  send_video(7400ms, 9s, Continuity::kNewSender);
  finish_stream();
  EXPECT_EQ(recorder.format_flags(), "KK-KK");
  EXPECT_TRUE(recorder.gaps.empty());
}

TEST_F(InputFaultTest, TellsAnOutageWithMatchingMediaCountersFromAStillPictureByTheTables) {
  is_plain_udp = true;
  clock_offset = 0s;
  send_video(0s, 1s);
  send_audio(1s, 3s);
  send_video(3s, 4s);
  builder.counters[kPatPid] += 5;
  send_video(9s, 10s);
  finish_stream();
  EXPECT_THAT(recorder.gaps, ElementsAre(5s));
  EXPECT_THAT(recorder.log, testing::Not(HasSubstr("keyframe interval")));
}

TEST_F(InputFaultTest, NamesAShortOutageWithMatchingCounters) {
  send_video(0s, 3s);
  send_video(3400ms, 4s);
  EXPECT_THAT(recorder.log, HasSubstr("warning: input lacks 0.40 s of frames"));
  EXPECT_THAT(get_problem(), HasSubstr("lacks 0.40 s of frames"));
  send_video(4s, 12s);
  EXPECT_EQ(get_problem(), "");
  finish_stream();
}

TEST_F(InputFaultTest, NamesALossThatOnlyTheTransportShows) {
  send_video(0s, 1s);
  send_video(1040ms, 3s, Continuity::kAfterLoss);
  EXPECT_THAT(get_problem(), HasSubstr("lacks packets"));
}

TEST_F(InputFaultTest, AcceptsAStillPictureAndADuplicatePacket) {
  clock_offset = 0s;
  send_video(0s, 3s);
  send_audio(3s, 4s);
  const Bytes audio = builder.build_pes(builder.audio_pid, 4s, Bytes(100));
  send_packets(4s, join_bytes({audio, audio}));
  send_video(4s, 9s);
  EXPECT_THAT(recorder.log, testing::Not(HasSubstr("warning")));
}

TEST_F(InputFaultTest, AcceptsACounterThatNeverAdvances) {
  for (Duration time{}; time < 9s; time += 1s) {
    send_video(time, time + 1s);
    builder.counters[builder.audio_pid] = 0;
    send_packets(time + 990ms, builder.build_pes(builder.audio_pid, time, Bytes(100)));
  }
  EXPECT_THAT(recorder.log, testing::Not(HasSubstr("warning")));
}

TEST_F(InputFaultTest, ResumesWithTheTablesThatTheGapTook) {
  send_video(0s, 1s);
  builder = {.video_pid = 0x100};
  const Bytes tables = builder.build_tables();
  send_packets(1s, join_bytes({tables, builder.build_frame(0ms, false)}), Continuity::kBroken);
  const Bytes keyframe = builder.build_frame(40ms, true);
  send_packets(1040ms, keyframe);
  end_input();
  ASSERT_EQ(recorder.format_flags(), "KD");
  EXPECT_EQ(recorder.segments[1].media, join_bytes({tables, keyframe}));
}

TEST_F(InputFaultTest, ReportsTheSilenceBeforeARestartOnAPipe) {
  segmenter = Segmenter(InputKind::kPipe, recorder.make_handler());
  send_video(0s, 2s);
  clock_offset = 50s;
  send_video(2s, 3s);
  clock_offset = 0s;
  send_video(6s, 7s);
  finish_stream();
  EXPECT_EQ(recorder.format_flags(), "KKDD");
  EXPECT_THAT(recorder.gaps, ElementsAre(3s));
}

TEST_F(InputFaultTest, CutsByAudioWhenTheListedVideoIsAbsentOrUnreadable) {
  for (const auto& [size, starts_unit] : {std::pair(0, false), {368, false}, {368, true}}) {
    TearDown();
    recorder = {};
    input.clear();
    sent_runs.clear();
    detector = InputLossDetector();
    segmenter = Segmenter(InputKind::kNetwork, recorder.make_handler());
    send_audio(0s, 10s, Bytes(size, 0x55), starts_unit);
    finish_stream();
    EXPECT_THAT(recorder.format_flags(), MatchesRegex("K{9,12}"));
    EXPECT_EQ(recorder.segments[6].duration, 1s);
    EXPECT_THAT(recorder.log, HasSubstr("warning: input has no readable H.264 on PID 0x41"));
    EXPECT_THAT(get_problem(), HasSubstr("PID 0x41"));
  }
}

TEST_F(InputFaultTest, CutsByAudioOnlyWhileTheVideoHasStopped) {
  clock_offset = 0s;
  send_video(0s, 2s);
  send_audio(2s, 9s);
  EXPECT_THAT(get_problem(), HasSubstr("PID 0x41"));
  send_frames(9s, 100, 50);
  finish_stream();
  EXPECT_THAT(recorder.format_flags(), MatchesRegex("KK-{1,2}K{5,6}K-K-"));
  EXPECT_TRUE(recorder.segments.end()[-5].flags.is_video_paused);
  EXPECT_FALSE(recorder.segments.end()[-4].flags.is_video_paused);
  EXPECT_EQ(get_problem(), "");
  Duration total_duration{};
  for (const RecordedSegment& segment : recorder.segments) total_duration += segment.duration;
  EXPECT_NEAR(to_seconds(total_duration), 13, 0.2);
}

TEST_F(InputFaultTest, PassesOnAndNamesAStreamWithoutTables) {
  for (Duration time{}; time < 5s; time += 40ms) send_packets(time, builder.build_frame(time, true));
  finish_stream();
  EXPECT_EQ(recorder.format_flags(), "KKKK");
  EXPECT_THAT(get_problem(), HasSubstr("no valid PAT and PMT"));
  send_video(5s, 6s);
  EXPECT_EQ(get_problem(), "");
}

TEST_F(InputFaultTest, NamesKeyframesWithoutParameterSets) {
  send_frames(0s, 25, 25);
  EXPECT_THAT(recorder.log, testing::Not(HasSubstr("warning")));
  for (Duration time = 1s; time < 6s; time += 1s) {
    send_packets(time, builder.build_pes(builder.video_pid, time, join_bytes({kSps, kIdrSlice})));
  }
  EXPECT_THAT(recorder.log, HasSubstr("warning: input has keyframes without parameter sets"));
  EXPECT_THAT(get_problem(), HasSubstr("parameter sets"));
  send_frames(6s, 25, 25);
  EXPECT_EQ(get_problem(), "");
}

TEST_F(InputFaultTest, NamesLostAudioUntilTheLossStops) {
  plain_udp_gaps = {1ms};
  for (Duration time{}; time < 18s; time += 1s) {
    send_video(time, time + 1s);
    const Bytes audio = builder.build_pes(builder.audio_pid, time + clock_offset, Bytes(100));
    if (time != 3s) send_packets(time + 990ms, audio);
    EXPECT_EQ(get_problem().find("1 continuity counter error") != std::string::npos, time >= 8s && time < 16s);
  }
  finish_stream();
}

TEST(FillerGateTest, PassesNullPacketsAndTablesOnlyNextToMedia) {
  StreamBuilder builder;
  FillerGate gate;
  const Bytes filler = join_bytes({builder.build_tables(), builder.build_packets(kNullPid, Bytes(184), false)});
  const Bytes frame = builder.build_frame(0s, true);
  const auto filter_packets = [&](Duration time, const Bytes& packets) {
    return gate.filter_run({TimePoint{time}, packets}).value_or(PacketRun{}).packets;
  };
  for (Duration time{}; time < 10s; time += 400ms) EXPECT_TRUE(filter_packets(time, filler).empty());
  EXPECT_TRUE(gate.has_only_filler(TimePoint{10s}));
  EXPECT_EQ(filter_packets(10s, frame), join_bytes({filler, filler, frame}));
  EXPECT_EQ(filter_packets(10'200ms, filler), filler);
  EXPECT_TRUE(filter_packets(10'300ms, filler).empty());
  EXPECT_FALSE(gate.has_only_filler(TimePoint{11s}));
  EXPECT_EQ(filter_packets(11s, frame), join_bytes({filler, frame}));
}

}  // namespace
}  // namespace braidcast

#include "media/ts/input_loss_detector.h"

#include <bitstream/mpeg/aac.h>
#include <gtest/gtest-spi.h>

#include "segmenter_fixture.h"

namespace braidcast {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

class InputLossDetectorTest : public SegmenterTest {
 protected:
  InputLossDetectorTest() { is_plain_udp = true; }

  // Sends 3 s with tables every 120 ms, and nothing from 1.2 s to `resume_time`. The video's counter has no jump.
  void send_stream(Duration resume_time, bool loses_tables) {
    for (Duration time{}; time < 3s; time += 40ms) {
      const bool is_missing = time >= 1200ms && time < resume_time;
      const bool has_tables = (time % 120ms == 0s || time % 1s == 0s) && (!is_missing || loses_tables);
      Bytes packets = has_tables ? builder.build_tables() : Bytes{};
      if (is_missing) continue;
      append_bytes(packets, builder.build_frame(time, time % 1s == 0s));
      append_bytes(packets, builder.build_pes(builder.audio_pid, time, Bytes(100)));
      send_packets(time, packets);
    }
  }
};

TEST_F(InputLossDetectorTest, OutageThatOnlyALaterPatShowsIsAGap) {
  send_stream(1280ms, true);
  EXPECT_THAT(recorder.gaps, ElementsAre(800ms));
}

// The video's counter fits after the outage by chance. It jumps before the audio's counter can show that loss.
TEST_F(InputLossDetectorTest, SecondLossDoesNotHideAnUnconfirmedOutage) {
  for (Duration time{}; time < 3s; time += 40ms) {
    Bytes packets = time % 200ms == 0s
                        ? join_bytes({builder.build_pes(builder.audio_pid, time, Bytes(100)), builder.build_tables()})
                        : Bytes{};
    if (time >= 1200ms && time < 1640ms) continue;
    if (time == 1760ms) builder.counters[builder.video_pid] += 5;
    append_bytes(packets, builder.build_frame(time, time % 1s == 0s));
    send_packets(time, packets);
  }
  EXPECT_THAT(recorder.gaps, ElementsAre(800ms));
}

TEST_F(InputLossDetectorTest, OutageBeforeAPipeIsAnnouncedAndAllBytesArePlayed) {
  plain_udp_gaps = {400ms};
  is_plain_udp = false;
  segmenter = Segmenter(InputKind::kPipe, recorder.make_handler());
  send_frames(0s, 30, 25);
  builder.counters[builder.video_pid] += 5;
  send_packets(1600ms, builder.build_frame(1600ms, false));
  finish_stream();
  EXPECT_TRUE(recorder.gaps.empty());
  EXPECT_THAT(recorder.damaged_indexes, ElementsAre(1));
}

TEST_F(InputLossDetectorTest, FramesThatTheEncoderDroppedCostNothing) {
  send_stream(1600ms, false);
  finish_stream();
  EXPECT_TRUE(recorder.gaps.empty() && recorder.damaged_indexes.empty());
}

// Losses that leave every continuity counter intact.
class HiddenLossTest : public InputLossDetectorTest {
 protected:
  // Sends 5 s of H.264 with a keyframe every second, without the frames of `missing_indexes`.
  void send_video(const std::set<int>& missing_indexes, bool are_coded) {
    const Bytes sps{0, 0, 0, 1, 0x67, 0x42, 0xC0, 0x0B, 0xDA, 0x08, 0x2F, 0xE5, 0x84};  // frame_num has 4 bits.
    for (int index = 0, frame_number = 0; index < 125; ++index) {
      const bool is_missing = missing_indexes.contains(index);
      frame_number = index % 25 == 0 ? 0 : (frame_number + (is_missing && !are_coded ? 0 : 1)) % 16;
      if (is_missing) continue;
      const Duration time = index * 40ms;
      const auto header = static_cast<std::uint8_t>(0b1'1'1'0000'1 | frame_number << 1);
      if (index % 25 == 0) send_packets(time, builder.build_tables());
      const Bytes frame = index % 25 == 0 ? join_bytes({sps, kPps, Bytes{0, 0, 1, 0x65, 0x88, 0x84, 0x55}})
                                          : Bytes{0, 0, 1, 0x41, header, 0x55, 0x55};
      send_packets(time, builder.build_pes(builder.video_pid, time, frame));
    }
  }

  // Sends 4 s of video, with 160 ms of AAC in each PES packet of 16 transport packets. Loses 16 audio packets.
  // With `is_burst`, those are sent at once, and so leave no pause.
  void send_audio(std::size_t first_lost_index, bool is_burst = false) {
    Bytes audio;
    for (Duration time{}; time < 4s; time += 160ms) {
      Bytes frame{0xFF, 0xF1, 0x4C, 0x80, 0, 0, 0xFC};
      frame.resize(1440 + time / 160ms % 7);
      adts_set_length(frame.data(), frame.size());
      Bytes packets = builder.build_pes(builder.audio_pid, time, join_bytes({frame, frame}));
      pes_set_length(&packets[TS_HEADER_SIZE], PES_HEADER_SIZE_PTS - PES_HEADER_SIZE + 2 * frame.size());
      append_bytes(audio, packets);
    }
    const auto first_lost_byte = audio.begin() + static_cast<std::ptrdiff_t>(first_lost_index * kTsPacketSize);
    if (is_burst) audio.erase(first_lost_byte, first_lost_byte + 16 * kTsPacketSize);
    for (std::size_t index = 0; index < audio.size() / kTsPacketSize; ++index) {
      const Duration time = index * 10ms;
      if (index % 4 == 0) send_packets(time, join_bytes({builder.build_tables(), builder.build_frame(time, true)}));
      if (!is_burst && index >= first_lost_index && index < first_lost_index + 16) continue;
      send_packets(time, join_bytes({ByteView(audio).subspan(index * kTsPacketSize, kTsPacketSize)}));
    }
  }

  // Sends 2 s with a PCR before each frame. The frame at 1 s is 16 packets shorter.
  void send_multiplex(bool has_null_packets) {
    for (Duration time{}; time < 2s; time += 40ms) {
      Bytes pcr_packet = builder.build_packets(0x50, Bytes(1), false);
      tsaf_set_pcr(pcr_packet.data(), time / 1ms * 90);
      send_packets(time, join_bytes({pcr_packet, builder.build_tables(),
                                     builder.build_frame(time, true, time == 1s ? 5000 - 16 * 184 : 5000),
                                     builder.build_packets(kNullPid, Bytes(has_null_packets ? 184 : 0), false)}));
    }
  }
};

TEST_F(HiddenLossTest, LostReferencePicturesAreAGap) {
  send_video({55, 56}, true);
  EXPECT_THAT(recorder.gaps, ElementsAre(800ms));
}

TEST_F(HiddenLossTest, OneLostReferencePictureIsAGap) {
  send_video({55}, true);
  EXPECT_THAT(recorder.gaps, ElementsAre(800ms));
  EXPECT_THAT(recorder.damaged_indexes, ElementsAre(2));
  EXPECT_THAT(segmenter.get_problem(), HasSubstr("lacks packets"));
  end_input();
  Bytes expected;
  for (const PacketRun& run : sent_runs) {
    if (run.ingest_time < TimePoint{2200ms} || run.ingest_time >= TimePoint{3s}) append_bytes(expected, run.packets);
  }
  EXPECT_TRUE(recorder.join_media() == expected);
}

TEST_F(HiddenLossTest, FramesThatWereNeverCodedAreNoLoss) {
  send_video({55, 56}, false);
  finish_stream();
  EXPECT_THAT(recorder.log, Not(HasSubstr("warning")));
}

TEST_F(HiddenLossTest, FramesMissingBeforeAKeyframeAreNamed) {
  send_video({73, 74}, true);
  finish_stream();
  EXPECT_THAT(segmenter.get_problem(), HasSubstr("lacks 0.08 s of frames"));
}

TEST_F(HiddenLossTest, VariableFrameRateIsNotNamed) {
  send_video({10, 49, 74, 99}, false);
  EXPECT_THAT(recorder.log, Not(HasSubstr("warning")));
}

TEST_F(HiddenLossTest, AudioTimestampsShowALostPesPacket) {
  send_audio(160);
  EXPECT_THAT(segmenter.get_problem(), HasSubstr("lacks 0.16 s of audio"));
}

TEST_F(HiddenLossTest, PesLengthShowsTheJoinedHalvesOfTwoPackets) {
  send_audio(165);
  end_input();
  // Each frame from the pause of the audio to its next PES packet is a keyframe, and a packet may be missing before it.
  // Each datagram is reported, and audio datagrams resume in segment 6.
  EXPECT_THAT(recorder.damaged_indexes, ElementsAre(1, 2, 3, 4, 5, 6, 6, 6, 6, 7, 7, 7, 7, 7, 8, 8, 8, 8, 8));
  EXPECT_EQ(recorder.gaps, std::vector<Duration>(8, 1ms));
  EXPECT_EQ(recorder.segments.at(1).duration, 680ms);
  EXPECT_EQ(recorder.segments.at(2).duration, 40ms);
}

TEST_F(HiddenLossTest, GapCoversTheHoleWithinAnInterleavedPesPacket) {
  send_audio(165);
  // The hole follows the frame at 1,640 ms.
  EXPECT_EQ(recorder.segments.at(1).duration, 680ms);
}

TEST_F(HiddenLossTest, LossOfABurstEqualsAnIntactStreamUntilItsPesPacketEndsAndIsThenReported) {
  send_audio(165, true);
  EXPECT_FALSE(recorder.gaps.empty());
  // Only the last packet differs from that of an encoder that has dropped 160 ms of audio.
  builder.counters[builder.audio_pid] = 15;
  std::ranges::find(sent_runs, TimePoint{1750ms}, &PacketRun::ingest_time)->packets =
      builder.build_packets(builder.audio_pid, Bytes(140), false);
  EXPECT_TRUE(replay_runs(true).damaged_indexes.empty());
}

TEST_F(HiddenLossTest, GapCoversTheHoleOfABurstWithinAnInterleavedPesPacket) {
  send_audio(165, true);
  // The PES packet begins after the frame at 1,600 ms, and the hole follows the next frame.
  EXPECT_EQ(recorder.segments.at(1).duration, 640ms);
}

TEST_F(HiddenLossTest, PcrOfAConstantRateMultiplexShowsALossWithinAFrame) {
  send_multiplex(true);
  EXPECT_THAT(recorder.damaged_indexes, ElementsAre(1));
}

TEST_F(HiddenLossTest, SmallerFrameOfAVariableRateMultiplexIsNoLoss) {
  send_multiplex(false);
  EXPECT_THAT(recorder.log, Not(HasSubstr("warning")));
}

TEST_F(InputLossDetectorTest, HoldEndsWithoutAPat) {
  send_frames(0s, 25, 3);
  detector.add_run({.ingest_time = TimePoint{2s}, .packets = builder.build_frame(2s, true), .is_unverified = true});
  const TimePoint end_time = TimePoint{2s} + InputLossDetector::kMaxHoldDuration;
  detector.take_runs(end_time - 1us);
  EXPECT_EQ(detector.get_hold_time(), TimePoint{2s});
  EXPECT_EQ(detector.take_runs(end_time).at(0).ingest_time, TimePoint{2s});
}

}  // namespace
}  // namespace braidcast

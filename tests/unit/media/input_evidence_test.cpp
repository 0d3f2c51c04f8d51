// A proven loss is a gap however short it is, and without one no packet is discarded.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "common/random.h"
#include "datagram_feed.h"

namespace braidcast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Datagrams = std::vector<TimedDatagram>;

Bytes join_datagrams(const Datagrams& datagrams) {
  Bytes bytes;
  for (const TimedDatagram& datagram : datagrams) append_bytes(bytes, datagram.bytes);
  return bytes;
}

// An encoder of H.264 at 25 frames per second, which ends a datagram with each frame.
class InputEvidenceTest : public testing::Test {
 protected:
  void send_packets(ByteView packets, std::size_t datagram_size = 4 * kTsPacketSize) {
    for (std::size_t offset = 0; offset < packets.size(); offset += datagram_size) {
      datagrams.push_back(
          {time, join_bytes({packets.subspan(offset, std::min(datagram_size, packets.size() - offset))})});
    }
  }

  Bytes draw_bytes(std::size_t size) {
    Bytes bytes(size);
    for (std::uint8_t& byte : bytes) byte = static_cast<std::uint8_t>(random.draw_bits() | 0x10);
    return bytes;
  }

  Bytes encode_picture(bool is_keyframe) {
    frame_number = is_keyframe ? 0 : (frame_number + 1) % 16;
    const auto header = static_cast<std::uint8_t>(0b1'1'1'0000'1 | frame_number << 1);
    if (!is_keyframe) return join_bytes({Bytes{0, 0, 1, 0x41, header}, draw_bytes(picture_size)});
    const Bytes sps{0, 0, 0, 1, 0x67, 0x42, 0xC0, 0x0B, 0xDA, 0x08, 0x2F, 0xE5, 0x84};       // frame_num has 4 bits.
    const Bytes long_sei = join_bytes({Bytes{0, 0, 1, 0x06, 6, 1, 0xC4}, draw_bytes(800)});  // A recovery point.
    return join_bytes({sps, kPps, long_sei, Bytes{0, 0, 1, 0x65, 0x88, 0x84}, draw_bytes(picture_size)});
  }

  void encode_until(Duration end_time) {
    for (; time < end_time; time += 40ms) {
      const bool is_keyframe = time % keyframe_interval == 0s;
      Bytes packets = time % keyframe_interval % table_interval == 0s ? builder.build_tables() : Bytes{};
      if (separates_tables) send_packets(std::exchange(packets, {}));
      if (time % frame_interval == 0s) {
        append_bytes(packets, builder.build_pes(builder.video_pid, time + clock_offset, encode_picture(is_keyframe)));
      }
      send_packets(packets);
      if (time % audio_interval == 80ms)
        send_packets(builder.build_pes(builder.audio_pid, time + clock_offset, draw_bytes(300)));
    }
  }

  Datagrams::iterator find_datagram(Duration send_time) {
    return std::ranges::lower_bound(datagrams, send_time, {}, &TimedDatagram::time);
  }

  void expect_exact_delivery(const Bytes& source) const {
    const SegmentRecorder recorder = ingest_datagrams(datagrams);
    EXPECT_TRUE(recorder.join_media() == source);
    EXPECT_THAT(recorder.gaps, IsEmpty());
    EXPECT_THAT(recorder.breaks,
                testing::Each(testing::Pair(
                    testing::_, testing::Field(&InputBreak::kind, testing::AnyOfArray(permitted_break_kinds)))));
  }

  void expect_exact_delivery_over_rtp() {
    const Bytes source = join_datagrams(datagrams);
    add_rtp_headers(datagrams);
    expect_exact_delivery(source);
  }

  void expect_exact_delivery_over_udp_and_rtp() {
    expect_exact_delivery(join_datagrams(datagrams));
    expect_exact_delivery_over_rtp();
  }

  void expect_gap_for_lost_datagram(Duration send_time) {
    const SourceStream source(join_datagrams(datagrams));
    datagrams.erase(find_datagram(send_time));
    const SegmentRecorder recorder = ingest_datagrams(datagrams);
    EXPECT_EQ(recorder.gaps.size(), 1);
    EXPECT_TRUE(check_playback(source, recorder));
  }

  // Checks that no media is repeated, and that the only break covers both a late copy and a repetition of `lag`.
  InputBreak expect_reported_omission(const Bytes& source, Duration lag) {
    const SegmentRecorder recorder = ingest_datagrams(datagrams);
    EXPECT_TRUE(recorder.join_media() == source);
    EXPECT_EQ(recorder.breaks.size(), 1);
    const InputBreak event = recorder.breaks.empty() ? InputBreak{} : recorder.breaks.begin()->second;
    EXPECT_EQ(event.kind, InputBreak::Kind::kOverlap);
    EXPECT_EQ(event.min_duration, 0s);
    EXPECT_GE(event.max_duration, lag);
    EXPECT_LE(event.max_duration, lag + 1s);
    return event;
  }

  // Checks how long after the end of its media each segment is finished. A timeout finishes the last.
  void expect_max_cut_delay(Duration max_delay) const {
    const SegmentRecorder recorder = ingest_datagrams(datagrams);
    ASSERT_EQ(recorder.segments.size(), time / 1s);
    for (const RecordedSegment& segment : std::span(recorder.segments).first(recorder.segments.size() - 1)) {
      EXPECT_LE(segment.end_time - segment.ingest_time - segment.duration, max_delay);
    }
  }

  // Adds those of `originals` that were sent from `start_time` on, from another sender.
  void add_copy(const Datagrams& originals, Duration start_time, Duration lag) {
    for (const TimedDatagram& original : originals) {
      if (original.time >= start_time) datagrams.push_back({original.time + lag, original.bytes, 0, "copy"});
    }
  }

  Random random{1};
  StreamBuilder builder;
  Datagrams datagrams;
  std::vector<InputBreak::Kind> permitted_break_kinds;  // In an exact delivery, with an estimate of 0.
  Duration time{};
  Duration clock_offset = 100s;
  Duration frame_interval = 40ms;
  Duration keyframe_interval = 1s;
  Duration audio_interval = 200ms;
  Duration table_interval = 200ms;
  bool separates_tables = false;  // The PAT and PMT get a datagram of their own.
  std::size_t picture_size = 2000;
  int frame_number = 0;
};

using ProvenLossTest = InputEvidenceTest;

TEST_F(ProvenLossTest, OutageWithinTheHeadersOfAKeyframeLastsUntilTheNextKeyframe) {
  encode_until(4s);
  const SourceStream source(join_datagrams(datagrams));
  add_rtp_headers(datagrams);
  datagrams.erase(find_datagram(2s) + 1, find_datagram(2320ms));
  const SegmentRecorder recorder = ingest_datagrams(datagrams);
  EXPECT_TRUE(check_playback(source, recorder));
  EXPECT_THAT(recorder.gaps, ElementsAre(1s));
}

TEST_F(ProvenLossTest, SecondOutageWithinTheKeyframeThatEndsAGapCountsOnce) {
  encode_until(5s);
  const SourceStream source(join_datagrams(datagrams));
  add_rtp_headers(datagrams);
  datagrams.erase(find_datagram(2s) + 3, find_datagram(2900ms));
  datagrams.erase(find_datagram(1200ms), find_datagram(2s));
  const SegmentRecorder recorder = ingest_datagrams(datagrams);
  EXPECT_TRUE(check_playback(source, recorder));
  EXPECT_THAT(recorder.gaps, ElementsAre(1800ms));
}

TEST_F(ProvenLossTest, LossBetweenTheFramesOfASlideShowIsAGap) {
  frame_interval = 1s;
  encode_until(6s);
  add_rtp_headers(datagrams);
  datagrams.erase(find_datagram(3300ms), find_datagram(3900ms));
  EXPECT_THAT(ingest_datagrams(datagrams).gaps, ElementsAre(720ms));  // From the audio at 3.28 s.
}

TEST_F(ProvenLossTest, GapInASingleStreamWithLongFramesExcludesThePlayedOne) {
  for (const bool has_video : {false, true}) {
    builder = {};
    datagrams.clear();
    builder.has_video = has_video;
    builder.audio_stream_count = has_video ? 0 : 1;
    for (time = 0s; time < 5s; time += 320ms) {
      send_packets(builder.build_tables());
      send_packets(has_video ? builder.build_frame(time, true, 300)
                             : builder.build_pes(builder.audio_pid, time, draw_bytes(300)));
    }
    add_rtp_headers(datagrams);
    datagrams.erase(find_datagram(2560ms), find_datagram(2880ms));
    EXPECT_THAT(ingest_datagrams(datagrams).gaps, ElementsAre(320ms)) << "has_video=" << has_video;
  }
}

TEST_F(ProvenLossTest, LossWithinAFrameBeforeAnRtpSenderIsAGap) {
  picture_size = 2000;
  encode_until(3s);
  const SourceStream source(join_datagrams(datagrams));
  const Datagrams originals = datagrams;
  for (const int index : {0, 1}) {
    datagrams = originals;
    datagrams.erase(find_datagram(1440ms) + index);
    add_rtp_headers(datagrams);
    const SegmentRecorder recorder = ingest_datagrams(datagrams);
    EXPECT_EQ(recorder.gaps.size(), 1);
    EXPECT_TRUE(check_playback(source, recorder));
  }
}

TEST_F(ProvenLossTest, KnownIssueLossOfAWholeFrameBeforeAnRtpSenderIsAGap) {
  encode_until(3s);
  datagrams.erase(find_datagram(1440ms), find_datagram(1480ms));
  const Bytes received = join_datagrams(datagrams);
  add_rtp_headers(datagrams);
  const SegmentRecorder recorder = ingest_datagrams(datagrams);
  EXPECT_TRUE(recorder.join_media() == received);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(recorder.gaps.size(), 1), "gaps.size()");
}

// The datagram is a part of the frame at 1.2 s, and the next keyframe is at 2 s.
TEST_F(ProvenLossTest, KnownIssueOneLostDatagramCostsTheRestOfAKeyframeInterval) {
  encode_until(4s);
  const SourceStream source(join_datagrams(datagrams));
  add_rtp_headers(datagrams);
  datagrams.erase(find_datagram(1200ms) + 1);
  const SegmentRecorder recorder = ingest_datagrams(datagrams);
  EXPECT_TRUE(check_playback(source, recorder));
  ASSERT_THAT(recorder.gaps, ElementsAre(testing::Le(800ms)));
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(recorder.gaps[0], frame_interval), "frame_interval");
}

TEST_F(ProvenLossTest, LossDuringAStillPictureIsAGap) {
  encode_until(1s);
  frame_interval = 8s;
  encode_until(9s);
  add_rtp_headers(datagrams);
  datagrams.erase(find_datagram(5s), find_datagram(8s));
  const SegmentRecorder recorder = ingest_datagrams(datagrams);
  ASSERT_EQ(recorder.gaps.size(), 1);
  EXPECT_NEAR(to_seconds(recorder.gaps[0]), 3, 0.1);
}

TEST_F(ProvenLossTest, FragmentBeforeADropoutIsNoEntryPoint) {
  encode_until(4s);
  datagrams.erase(find_datagram(400ms), find_datagram(2120ms));
  datagrams.erase(datagrams.begin(), find_datagram(360ms));
  const SegmentRecorder recorder = ingest_datagrams(datagrams);
  EXPECT_EQ(recorder.format_flags(), "-dK");
  EXPECT_EQ(recorder.segments.at(1).gap + recorder.segments[1].duration, 3s - 360ms);
}

TEST_F(ProvenLossTest, GapStartsWhereAnAudioDatagramWasLostAlthoughOnlyTheNextShowsIt) {
  encode_until(4s);
  const SourceStream source(join_datagrams(datagrams));
  datagrams.erase(find_datagram(1920ms) - 1);
  EXPECT_TRUE(check_playback(source, ingest_datagrams(datagrams)));
}

TEST_F(ProvenLossTest, SegmentsFollowAGapBeforeItsDeadlineWithoutAKeyframe) {
  keyframe_interval = 10s;
  encode_until(11s);
  const SourceStream source(join_datagrams(datagrams));
  add_rtp_headers(datagrams);
  datagrams.erase(find_datagram(1200ms));
  const SegmentRecorder recorder = ingest_datagrams(datagrams);
  EXPECT_TRUE(check_playback(source, recorder));
  EXPECT_GT(recorder.segments.at(2).gap, 0s);
  EXPECT_LT(recorder.segments[2].ingest_time, TimePoint{3400ms});

  datagrams.erase(find_datagram(2s), datagrams.end());
  const RecordedSegment last = ingest_datagrams(datagrams).segments.at(2);
  EXPECT_FALSE(last.flags.starts_with_keyframe);
  EXPECT_EQ(last.gap + last.duration, 800ms);
}

TEST_F(ProvenLossTest, LossThatKeepsTheAlignmentJoinsNoPackets) {
  encode_until(4s);
  const SourceStream source(join_datagrams(datagrams));
  for (std::ptrdiff_t index = 40; index < 87; ++index) {
    datagrams = source.split_datagrams(1472);
    datagrams.erase(datagrams.begin() + index, datagrams.begin() + index + 47);
    EXPECT_TRUE(check_playback(source, ingest_datagrams(datagrams))) << "index=" << index;
  }
}

TEST_F(ProvenLossTest, RestartIsMeasuredFromTheLastFrameAlthoughTablesFollowedIt) {
  encode_until(2s);
  send_packets(builder.build_tables());
  time += 600ms;
  clock_offset = 0s;
  keyframe_interval = 200ms;
  builder = {};
  send_packets(builder.build_packets(0x11, Bytes(100)));  // ffmpeg starts with its SDT.
  encode_until(4s);
  EXPECT_THAT(ingest_datagrams(datagrams).gaps, ElementsAre(600ms));
}

using IntactInputTest = InputEvidenceTest;

TEST_F(IntactInputTest, StallOfTheSourceAndLongStillPictureCostNothing) {
  permitted_break_kinds = {InputBreak::Kind::kSilence};
  for (const Duration pause : {1520ms, 11'000ms, 11'880ms}) {  // A keyframe follows the last.
    encode_until(time + 1200ms);
    time += pause;
  }
  encode_until(time + 1s);
  expect_exact_delivery_over_udp_and_rtp();
}

TEST_F(IntactInputTest, NewTimeBaseWithinAGroupOfPicturesCostsNothing) {
  encode_until(1320ms);
  clock_offset += 1000s;
  encode_until(3s);
  EXPECT_EQ(ingest_datagrams(datagrams).format_flags(), "KKdK");
  expect_exact_delivery_over_udp_and_rtp();
}

TEST_F(IntactInputTest, PesPacketMayHaveSeveralPictures) {
  encode_until(1240ms);
  send_packets(builder.build_pes(builder.video_pid, time + clock_offset,
                                 join_bytes({encode_picture(false), encode_picture(false), encode_picture(false)})));
  time += 120ms;
  encode_until(3s);
  expect_exact_delivery_over_udp_and_rtp();
}

TEST_F(IntactInputTest, SequenceNumbersOverruleASpliceWithoutAnIdrPicture) {
  encode_until(1200ms);
  time += 280ms;
  frame_number += 7;
  builder.counters[builder.video_pid] += 3;
  encode_until(3s);
  expect_exact_delivery_over_rtp();
}

TEST_F(IntactInputTest, SequenceNumbersOverruleCountersThatAreUsuallyWrong) {
  picture_size = 2000;
  encode_until(3s);
  for (TimedDatagram& datagram : datagrams) {
    for (std::size_t offset = 0; offset < datagram.bytes.size(); offset += kTsPacketSize)
      ts_set_cc(&datagram.bytes[offset], random.draw_index(16));
  }
  expect_exact_delivery_over_rtp();
}

TEST_F(IntactInputTest, CountersMayRestartWithEachChunk) {
  for (int index = 0; index < 5; ++index) {
    builder.counters.clear();
    frame_interval = 200ms;
    encode_until(time + 200ms);
    frame_interval = 40ms;
    encode_until(time + 1800ms);
  }
  expect_exact_delivery_over_udp_and_rtp();
}

TEST_F(IntactInputTest, CountersOfTablesMayBeConstantOrArbitrary) {
  while (time < 4s) {
    builder.counters[kPatPid] = 0;
    builder.counters[builder.pmt_pid] += 3;
    encode_until(time + 200ms);
  }
  expect_exact_delivery_over_udp_and_rtp();
}

TEST_F(IntactInputTest, DuplicatedPlainDatagramsAreDiscarded) {
  encode_until(3s);
  const Datagrams originals = std::exchange(datagrams, {});
  for (const TimedDatagram& original : originals) datagrams.insert(datagrams.end(), 2, original);
  expect_exact_delivery(join_datagrams(originals));
}

TEST_F(IntactInputTest, DuplicatedDatagramOfOnlyTablesIsNeverPlayed) {
  separates_tables = true;
  encode_until(5s);
  const Datagrams originals = datagrams;
  const SourceStream source(join_datagrams(originals));
  for (Duration table_time = 400ms; table_time < 4s; table_time += 200ms) {
    for (const std::ptrdiff_t distance : {1, 2, 9}) {
      SCOPED_TRACE(testing::Message() << "table_time_ms=" << table_time / 1ms << " distance=" << distance);
      datagrams = originals;
      const auto tables = find_datagram(table_time);
      const bool may_be_restart = distance > 1 && TsPacket(tables->bytes.data()).get_continuity_counter() == 0;
      datagrams.insert(tables + distance, {tables[distance - 1].time, tables->bytes});
      EXPECT_TRUE(check_playback(source, ingest_datagrams(datagrams)));
      if (!may_be_restart) expect_exact_delivery(source.bytes);
    }
  }
}

TEST_F(IntactInputTest, DuplicatedTablesAfterANullPacketAreDiscarded) {
  separates_tables = true;
  encode_until(5s);
  Bytes source;
  for (TimedDatagram& datagram : std::exchange(datagrams, {})) {
    const bool is_duplicated = datagram.time >= 1s && TsPacket(datagram.bytes.data()).get_pid() == kPatPid;
    if (is_duplicated)
      datagram.bytes = join_bytes({builder.build_packets(kNullPid, Bytes(184), false), datagram.bytes});
    append_bytes(source, datagram.bytes);
    datagrams.insert(datagrams.end(), is_duplicated ? 2 : 1, datagram);
  }
  expect_exact_delivery(source);
}

TEST_F(IntactInputTest, DatagramOfOnlyTablesMayRecurWithRestartedOrConstantCounters) {
  separates_tables = true;
  keyframe_interval = 3400ms;  // 17 tables, so the first and the last have the counter 0.
  for (int index = 0; index < 2; ++index) {
    encode_until(time + keyframe_interval);
    builder.counters.clear();
  }
  while (time < 9s) {
    builder.counters[kPatPid] = builder.counters[builder.pmt_pid] = 0;
    encode_until(time + 200ms);
  }
  expect_exact_delivery_over_udp_and_rtp();
}

TEST_F(IntactInputTest, SegmentDoesNotWaitForAudioThatIsNotYetDue) {
  audio_interval = 360ms;
  keyframe_interval = 2s;
  encode_until(12s);
  expect_max_cut_delay(40ms);
}

TEST_F(IntactInputTest, SegmentDoesNotWaitForTheEndOfAnEvenlyInterleavedPesPacket) {
  audio_interval = 1ms;  // encode_until sends no audio.
  while (time < 12s) {
    Bytes audio = builder.build_pes(builder.audio_pid, time + clock_offset, draw_bytes(1000));
    pes_set_length(&audio[TS_HEADER_SIZE], PES_HEADER_SIZE_PTS - PES_HEADER_SIZE + 1000);
    visit_packets(audio, [&](TsPacket packet) {
      send_packets(packet.get_bytes());
      encode_until(time + 80ms);
    });
  }
  expect_max_cut_delay(80ms);
}

TEST_F(IntactInputTest, SegmentDoesNotWaitForTablesThatHaveJustArrived) {
  separates_tables = true;
  table_interval = 120ms;
  audio_interval = 1h;
  encode_until(12s);
  for (TimedDatagram& datagram : datagrams) {
    if (datagram.time > 0s && TsPacket(datagram.bytes.data()).get_pid() == kPatPid) datagram.time -= 40ms;
  }
  expect_max_cut_delay(40ms);  // From the tables to their keyframe.
}

TEST_F(ProvenLossTest, LostDatagramOfOnlyTablesIsAGapAlsoBeforeAKeyframe) {
  separates_tables = true;
  table_interval = 120ms;
  encode_until(5s);
  const Datagrams originals = datagrams;
  const SourceStream source(join_datagrams(originals));
  for (const Duration table_time : {2840ms, 2960ms, 3000ms, 3120ms}) {
    datagrams = originals;
    datagrams.erase(find_datagram(table_time));
    EXPECT_TRUE(check_playback(source, ingest_datagrams(datagrams))) << "table_time_ms=" << table_time / 1ms;
  }
}

TEST_F(ProvenLossTest, LostAudioDatagramIsAGapAtEveryDistanceFromACut) {
  audio_interval = 360ms;
  encode_until(12s);
  const Datagrams originals = datagrams;
  const SourceStream source(join_datagrams(originals));
  for (Duration audio_time = 800ms; audio_time < 10s; audio_time += audio_interval) {
    datagrams = originals;
    datagrams.erase(find_datagram(audio_time + 40ms) - 1);
    EXPECT_TRUE(check_playback(source, ingest_datagrams(datagrams))) << "audio_time_ms=" << audio_time / 1ms;
  }
}

TEST_F(IntactInputTest, SourcePortMayChangeWithinAPacket) {
  permitted_break_kinds = {InputBreak::Kind::kOverlap};
  encode_until(3s);
  const SourceStream source(join_datagrams(datagrams));
  datagrams = source.split_datagrams(1472);
  for (TimedDatagram& datagram : std::span(datagrams).subspan(60)) datagram.sender = "translated";
  expect_exact_delivery(source.bytes);
}

using FeedCopyTest = InputEvidenceTest;

TEST_F(FeedCopyTest, CopyThatStartsAfterTheFirstSenderStopsContinuesAtTheNextByte) {
  permitted_break_kinds = {InputBreak::Kind::kOverlap};
  encode_until(5s);
  const Datagrams originals = datagrams;
  for (const Duration start_time : {1750ms, 2200ms}) {
    datagrams = originals;
    datagrams.erase(find_datagram(2500ms), datagrams.end());
    add_copy(originals, start_time, 800ms);
    expect_exact_delivery(join_datagrams(originals));
  }
}

TEST_F(FeedCopyTest, RestartWithTheSameClipOmitsAndReportsWhatWasPublished) {
  encode_until(6s);
  const Datagrams clip = datagrams;
  for (const Duration start_time : {0ms, 120ms}) {
    datagrams = clip;
    datagrams.erase(find_datagram(2s), datagrams.end());
    add_copy(clip, start_time, 3s);
    EXPECT_EQ(expect_reported_omission(join_datagrams(clip), 3s).duration, 3s);
  }
}

TEST_F(FeedCopyTest, RestartWithTheSameClipIsPlayedWholeAfterTheLongestLagOfACopy) {
  encode_until(4s);
  add_copy(Datagrams(datagrams), 0s, 13s);
  const SegmentRecorder recorder = ingest_datagrams(datagrams);
  EXPECT_TRUE(recorder.join_media() == join_datagrams(datagrams));
  EXPECT_THAT(recorder.gaps, ElementsAre(9s));
}

class OtherMediaTest : public InputEvidenceTest {
 protected:
  // The publisher joins an encoder at `join_time`. That stops at 4 s, and restarts its timestamps at 5 s.
  void send_two_runs(Duration join_time) {
    const auto encode_run = [&](Duration duration) {
      datagrams.clear();
      time = {};
      builder = {};
      encode_until(duration);
    };
    encode_run(6s);
    const Datagrams second_run = datagrams;
    encode_run(4s);
    datagrams.erase(datagrams.begin(), find_datagram(join_time));
    add_copy(second_run, 0s, 5s);
  }
};

TEST_F(OtherMediaTest, RestartAtTheSameTimestampsIsPlayedWhole) {
  for (const Duration join_time : {0ms, 120ms}) {
    send_two_runs(join_time);
    const SegmentRecorder recorder = ingest_datagrams(datagrams);
    EXPECT_TRUE(recorder.join_media() == join_datagrams(datagrams));
    EXPECT_THAT(recorder.gaps, ElementsAre(1s));
  }
}

TEST_F(OtherMediaTest, RestartAfterALowFrameRateIsPlayedWhole) {
  audio_interval = 40ms;  // No audio is sent.
  encode_until(9s);
  const Datagrams second_run = std::exchange(datagrams, {});
  time = {};
  builder = {};
  frame_interval = 1s;
  encode_until(8s);
  add_copy(second_run, 0s, 9s);
  EXPECT_TRUE(ingest_datagrams(datagrams).join_media() == join_datagrams(datagrams));
  ScriptedSource source;
  for (const TimedDatagram& datagram : datagrams) source.add_message(datagram.time, datagram.sender, datagram.bytes);
  source.read_runs();
  EXPECT_LE(source.max_hold_duration, 3100ms);  // Later media misses its deadline.
}

TEST_F(OtherMediaTest, RestartKeepsTheTimestampsBeforeThePublisherJoined) {
  send_two_runs(2s);
  const SegmentRecorder recorder = ingest_datagrams(datagrams);
  EXPECT_THAT(recorder.gaps, ElementsAre(testing::Le(3280ms)));
  EXPECT_TRUE(recorder.join_media() == join_datagrams(datagrams));
}

TEST_F(FeedCopyTest, CopyThatBeginsBeforeTheFirstSenderDidRepeatsNothing) {
  encode_until(8s);
  const Datagrams clip = datagrams;
  datagrams.erase(find_datagram(4s), datagrams.end());
  datagrams.erase(datagrams.begin(), find_datagram(2s));
  add_copy(clip, 0s, 4100ms);
  expect_reported_omission(join_datagrams({std::ranges::find(clip, 2s, &TimedDatagram::time), clip.end()}), 4100ms);
}

TEST_F(FeedCopyTest, CopyThatBeginsWithinAnOutageOfTheFirstSenderPlaysNoOlderMedia) {
  encode_until(12s);
  Datagrams clip = datagrams;
  datagrams.erase(find_datagram(2s), find_datagram(6s));
  const Bytes expected = join_datagrams(datagrams);
  datagrams = clip;
  add_rtp_headers(datagrams);
  datagrams.erase(find_datagram(8s), datagrams.end());
  datagrams.erase(find_datagram(2s), find_datagram(6s));
  add_copy(clip, 3s, 5100ms);
  EXPECT_TRUE(ingest_datagrams(datagrams).join_media() == expected);
}

TEST_F(FeedCopyTest, CopyThatIsOver1SecondAheadContinuesAtTheNextByte) {
  encode_until(12s);
  const Datagrams originals = datagrams;
  for (const Duration lead : {1150ms, 1500ms, 1900ms}) {
    datagrams = originals;
    datagrams.erase(find_datagram(8s), datagrams.end());
    add_copy(originals, 3s, -lead);
    const SegmentRecorder recorder = ingest_datagrams(datagrams);
    EXPECT_TRUE(recorder.join_media() == join_datagrams(originals));
    EXPECT_THAT(recorder.gaps, IsEmpty());
  }
}

TEST_F(FeedCopyTest, LateCopyDoesNotFillWhatAnEarlierOneHasPassedOver) {
  encode_until(30s);
  const Datagrams originals = datagrams;
  datagrams.erase(find_datagram(23s), datagrams.end());
  datagrams.erase(datagrams.begin(), find_datagram(8s));
  add_copy(originals, 0s, 6s);
  std::erase_if(datagrams, [](const TimedDatagram& each) { return each.sender == "copy" && each.time / 1s == 20; });
  std::uint64_t last_timestamp = 0;
  visit_packets(ingest_datagrams(datagrams).join_media(), [&](TsPacket packet) {
    if (packet.get_pid() != builder.video_pid || !packet.starts_unit()) return;
    const std::uint64_t timestamp = parse_decoding_timestamp(packet).value();
    EXPECT_GE(timestamp, last_timestamp);
    last_timestamp = timestamp;
  });
  EXPECT_GT(last_timestamp, 29 * 90'000);
}

TEST_F(FeedCopyTest, CopyWithAMeasuredLagContinuesWithoutABreak) {
  encode_until(32s);
  const Datagrams originals = datagrams;
  for (const Duration lag : {-1000ms, 0ms, 900ms, 11'000ms}) {
    datagrams = originals;
    datagrams.erase(find_datagram(20'500ms), datagrams.end());
    add_copy(originals, 2s, lag);
    const SegmentRecorder recorder = ingest_datagrams(datagrams);
    EXPECT_TRUE(recorder.join_media() == join_datagrams(originals));
    EXPECT_EQ(recorder.breaks.size(), lag > 1s ? 1 : 0);
    for (const auto& [index, event] : recorder.breaks) EXPECT_EQ(event.kind, InputBreak::Kind::kSilence);
  }
}

TEST_F(FeedCopyTest, CopyContinuesAtTheNextByteWithinAStillPicture) {
  permitted_break_kinds = {InputBreak::Kind::kSilence, InputBreak::Kind::kOverlap};
  frame_interval = keyframe_interval = 2800ms;
  audio_interval = 1ms;
  table_interval = 1h;
  encode_until(15s);
  const Datagrams originals = datagrams;
  for (const Duration lag : {100ms, 4000ms}) {
    datagrams = originals;
    datagrams.erase(find_datagram(7s), datagrams.end());
    add_copy(originals, 0s, lag);
    expect_exact_delivery(join_datagrams(originals));
  }
}

TEST_F(FeedCopyTest, LagOfOver1SecondIsACopyIfBothSentAtOnceOrJitterExplainsIt) {
  permitted_break_kinds = {InputBreak::Kind::kOverlap};
  encode_until(6s);
  const Datagrams originals = datagrams;
  for (const auto& [start_time, lag] : {std::pair(0ms, 3000ms), {3200ms, 1100ms}}) {
    datagrams = originals;
    datagrams.erase(find_datagram(4s), datagrams.end());
    add_copy(originals, start_time, lag);
    expect_exact_delivery(join_datagrams(originals));
  }
}

TEST_F(FeedCopyTest, LateCopyThatStartsWithinTheStreamAfterTheFirstSenderStopsRepeatsNothing) {
  permitted_break_kinds = {InputBreak::Kind::kOverlap};
  encode_until(18s);
  const Datagrams originals = datagrams;
  for (const Duration lag : {1500ms, 3000ms, 11'900ms}) {
    SCOPED_TRACE(testing::Message() << "lag_ms=" << lag / 1ms);
    datagrams = originals;
    datagrams.erase(find_datagram(14'500ms), datagrams.end());
    add_copy(originals, 14'700ms - lag, lag);
    expect_exact_delivery(join_datagrams(originals));
  }
}

TEST_F(FeedCopyTest, LateCopyWithReorderedFramesRepeatsNothing) {
  permitted_break_kinds = {InputBreak::Kind::kOverlap};
  frame_interval = 1s;
  while (time < 14s) {
    // A second video stream, whose PTS decreases by 2 s at every other frame.
    Bytes pes(PES_HEADER_SIZE_PTSDTS);
    pes_init(pes.data());
    pes_set_streamid(pes.data(), PES_STREAM_ID_VIDEO_MPEG);
    pes_set_headerlength(pes.data(), 0);
    pes_set_pts(pes.data(), (time + clock_offset + 3 * (time % 2s)) / 1ms * 90);
    pes_set_dts(pes.data(), (time + clock_offset) / 1ms * 90);
    send_packets(builder.build_packets(0x200, pes));
    encode_until(time + 1s);
  }
  const Datagrams originals = datagrams;
  datagrams.erase(find_datagram(12s), datagrams.end());
  add_copy(originals, 7s, 5s);
  expect_exact_delivery(join_datagrams(originals));
}

class RestartedEncoderTest : public InputEvidenceTest {
 protected:
  // The timestamps begin again at 7 s, with other media. The sender stops at 12 s, and another one then begins at
  // `start_time` of the source, which is returned.
  Datagrams send_from_two_senders(Duration start_time) {
    if (source_.empty()) {
      encode_until(7s);
      clock_offset -= 7s;
      encode_until(14s);
      source_ = datagrams;
    }
    datagrams = source_;
    datagrams.erase(find_datagram(12s), datagrams.end());
    add_copy(source_, start_time, 12'080ms - start_time);
    return source_;
  }

 private:
  Datagrams source_;
};

TEST_F(RestartedEncoderTest, LateCopyThatStartsNearTheRestartRepeatsNothing) {
  permitted_break_kinds = {InputBreak::Kind::kOverlap};
  for (const Duration start_time : {6000ms, 6960ms, 7040ms, 7480ms, 8200ms}) {
    SCOPED_TRACE(testing::Message() << "start_time_ms=" << start_time / 1ms);
    expect_exact_delivery(join_datagrams(send_from_two_senders(start_time)));
  }
}

// A late copy and a sender that repeats the second clip send the same datagrams at the same times.
TEST_F(RestartedEncoderTest, SenderThatStartsAtTheRestartRepeatsNothingAndIsReported) {
  for (const Duration start_time : {7000ms, 7040ms})
    expect_reported_omission(join_datagrams(send_from_two_senders(start_time)), 12'080ms - start_time);
}

class LoopedFeedTest : public InputEvidenceTest {
 protected:
  // Loops an 8 s clip until `end_time`, and returns all datagrams.
  Datagrams encode_loop(Duration end_time) {
    for (Duration start_time = time; start_time < end_time; start_time += 8s) {
      random = Random(1);
      clock_offset = 1000s - start_time;
      builder = {};
      encode_until(std::min<Duration>(start_time + 8s, end_time));
    }
    return datagrams;
  }
};

TEST_F(LoopedFeedTest, ReconnectionEqualsACopyThatIsOneIterationLateAndIsReported) {
  const Datagrams loop = encode_loop(40s);
  datagrams.erase(find_datagram(32s), datagrams.end());
  const Bytes expected = join_datagrams(datagrams);
  datagrams.erase(find_datagram(17'300ms), datagrams.end());
  const Datagrams first_connection = datagrams;
  add_copy(loop, 10'800ms, 8s);
  datagrams.erase(find_datagram(40s), datagrams.end());
  const Datagrams late_copy = std::exchange(datagrams, first_connection);
  add_copy(loop, 18'800ms, 0s);
  EXPECT_TRUE(datagrams == late_copy);
  EXPECT_EQ(expect_reported_omission(expected, 8s).duration, 8s);
}

// The encoder is disconnected from 17.3 to 18.8 s, and its next keyframe is at 19 s.
TEST_F(LoopedFeedTest, KnownIssueReconnectionOmitsAnIteration) {
  const Datagrams loop = encode_loop(40s);
  datagrams.erase(find_datagram(17'300ms), datagrams.end());
  add_copy(loop, 18'800ms, 0s);
  Duration omitted_duration = 40s;
  for (const RecordedSegment& segment : ingest_datagrams(datagrams).segments) omitted_duration -= segment.duration;
  EXPECT_LE(omitted_duration, 8100ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(omitted_duration, 2s), "omitted_duration");
}

TEST_F(LoopedFeedTest, NewIterationIsNoReasonToPassTheStreamToAStandby) {
  keyframe_interval = 8s;  // The packets of an iteration are then no multiple of 16.
  encode_loop(32s);
  add_rtp_headers(datagrams);
  EXPECT_THAT(ingest_datagrams(datagrams).damaged_indexes, IsEmpty());
}

TEST_F(LoopedFeedTest, OutageIncludesItsWholeIterations) {
  encode_loop(32s);
  add_rtp_headers(datagrams);
  const Datagrams loop = datagrams;
  for (const Duration start_time : {3s, 11s}) {
    datagrams = loop;
    datagrams.erase(find_datagram(start_time), find_datagram(start_time + 17s));
    EXPECT_THAT(ingest_datagrams(datagrams).gaps, ElementsAre(17s));
  }
}

TEST_F(LoopedFeedTest, LateCopyWithoutALockIsTakenForTheLatestThatItCanBe) {
  const Datagrams loop = encode_loop(32s);
  for (const auto& [lag, omitted_duration] : {std::pair(2s, 8s), {7s, 0s}}) {
    datagrams = loop;
    datagrams.erase(find_datagram(32s - omitted_duration), datagrams.end());
    const Bytes expected = join_datagrams(datagrams);
    datagrams.erase(find_datagram(20s), datagrams.end());
    add_copy(loop, 20'200ms - lag, lag);
    expect_reported_omission(expected, lag + omitted_duration);
  }
}

TEST_F(LoopedFeedTest, LagThatWasMeasuredBeforeASlateSelectsTheIteration) {
  permitted_break_kinds = {InputBreak::Kind::kSilence};
  encode_until(20s);
  const Datagrams feed = encode_loop(52s);
  for (const Duration lag : {200ms, 8200ms}) {
    datagrams = feed;
    datagrams.erase(find_datagram(47s), datagrams.end());
    add_copy(feed, 0s, lag);
    expect_exact_delivery(join_datagrams(feed));
  }
}

TEST_F(FeedCopyTest, CopyOfAMultiplexWithManyPesPacketsIsRecognized) {
  permitted_break_kinds = {InputBreak::Kind::kOverlap};
  while (time < 4s) {
    encode_until(time + 40ms);
    for (std::uint16_t pid = 0x100; pid < 0x120; ++pid) send_packets(builder.build_pes(pid, time, draw_bytes(100)));
  }
  const Datagrams originals = datagrams;
  datagrams.erase(find_datagram(2500ms), datagrams.end());
  add_copy(originals, 0s, 900ms);
  expect_exact_delivery(join_datagrams(originals));
}

TEST_F(FeedCopyTest, PauseOfTwoIntactCopiesCostsNothing) {
  permitted_break_kinds = {InputBreak::Kind::kSilence};
  for (const Duration pause : {600ms, 1600ms}) {
    encode_until(time + 1320ms);
    time += pause;
  }
  encode_until(7s);
  const Datagrams originals = datagrams;
  add_copy(originals, 0s, 200ms);
  expect_exact_delivery(join_datagrams(originals));
}

using RtpRecoveryTest = InputEvidenceTest;

TEST_F(RtpRecoveryTest, FasterPathMayReturnAfterALongOutage) {
  encode_until(15s);
  const Bytes source = join_datagrams(datagrams);
  add_rtp_headers(datagrams);
  const Datagrams originals = datagrams;
  datagrams.erase(find_datagram(1s), find_datagram(13'300ms));
  add_copy(originals, 0s, 400ms);
  expect_exact_delivery(source);
}

TEST_F(RtpRecoveryTest, NewFasterPathRepairsLossesFromItsFirstPacket) {
  encode_until(4s);
  const Bytes source = join_datagrams(datagrams);
  add_rtp_headers(datagrams);
  for (TimedDatagram& datagram : datagrams) datagram.time += 400ms;
  const Datagrams originals = datagrams;
  for (const Duration loss_time : {2400ms, 2600ms}) datagrams.erase(find_datagram(loss_time));
  add_copy(originals, 2400ms, -400ms);
  expect_exact_delivery(source);
}

TEST_F(RtpRecoveryTest, MediaThatWaitsForTheSlowerPathIsAnnounced) {
  encode_until(4s);
  add_rtp_headers(datagrams);
  const Datagrams originals = datagrams;
  datagrams.erase(find_datagram(2s));
  add_copy(originals, 0s, 450ms);
  ScriptedSource source;
  for (const TimedDatagram& datagram : datagrams) source.add_message(datagram.time, datagram.sender, datagram.bytes);
  std::set<TimePoint> held_media_times;
  for (SourceData data; data.horizon < TimePoint{5s}; data = source.read_data(10ms)) {
    if (data.held_media_time > TimePoint{1s}) held_media_times.insert(data.held_media_time);
  }
  for (Duration frame_time = 2s; frame_time < 2450ms; frame_time += 40ms)
    ASSERT_TRUE(held_media_times.contains(TimePoint{frame_time})) << "frame_time_ms=" << frame_time / 1ms;
  // The next ones follow the last frame of the faster path, and last for at most 300 ms.
  const auto next_time = held_media_times.upper_bound(TimePoint{2450ms});
  ASSERT_NE(next_time, held_media_times.end());
  EXPECT_GT(*next_time, TimePoint{3960ms});
  EXPECT_LE(*held_media_times.rbegin(), TimePoint{4260ms});
}

// After a pause of 400 ms, a standby may take over.
TEST_F(RtpRecoveryTest, FailureOfAMuchFasterPathDoesNotMakeTheInputIdle) {
  encode_until(4s);
  add_rtp_headers(datagrams);
  const Datagrams originals = datagrams;
  datagrams.erase(find_datagram(2s), datagrams.end());
  add_copy(originals, 0s, 450ms);
  ScriptedSource source;
  for (const TimedDatagram& datagram : datagrams) source.add_message(datagram.time, datagram.sender, datagram.bytes);
  TimePoint input_time{1s};
  Duration max_pause{};
  for (SourceData data; data.horizon < TimePoint{4s}; data = source.read_data(10ms)) {
    const TimePoint previous_time = input_time;
    input_time =
        std::max({input_time, data.held_media_time, data.runs.empty() ? kDistantPast : data.runs.back().ingest_time});
    max_pause = std::max(max_pause, input_time - previous_time);
  }
  EXPECT_LE(max_pause, 250ms);
}

TEST_F(RtpRecoveryTest, EndlessDuplicatesAreNoInput) {
  encode_until(2s);
  add_rtp_headers(datagrams);
  ScriptedSource source;
  for (const TimedDatagram& datagram : datagrams) source.add_message(datagram.time, datagram.sender, datagram.bytes);
  for (; time < 4s; time += 40ms) source.add_message(time, datagrams.back().sender, datagrams.back().bytes);
  for (SourceData data; data.horizon < TimePoint{4s}; data = source.read_data(10ms))
    ASSERT_LE(data.held_media_time, TimePoint{2300ms});
}

TEST_F(RtpRecoveryTest, FirstPacketMayArriveLate) {
  encode_until(2s);
  datagrams[0].time = 400ms;
  expect_exact_delivery_over_rtp();
}

TEST_F(RtpRecoveryTest, SlowStreamResumesAfterALongOutage) {
  for (; time < 16s; time += 100ms)
    send_packets(join_bytes({builder.build_tables(), builder.build_frame(time, true, 100)}));
  add_rtp_headers(datagrams);
  datagrams.erase(find_datagram(2s), find_datagram(14s));
  EXPECT_THAT(ingest_datagrams(datagrams).gaps, ElementsAre(12s));
}

// Each frame and its null packets fill eight datagrams of four packets.
class ConstantRateTest : public InputEvidenceTest {
 protected:
  ConstantRateTest() {
    for (; time < 3s; time += 40ms) {
      Bytes pcr_packet = builder.build_packets(0x50, Bytes(1), false);
      tsaf_set_pcr(pcr_packet.data(), time / 1ms * 90);
      Bytes packets = join_bytes({builder.build_tables(), pcr_packet,
                                  builder.build_pes(builder.video_pid, time, encode_picture(time % 1s == 0s))});
      while (packets.size() < 32 * kTsPacketSize)
        append_bytes(packets, StreamBuilder().build_packets(kNullPid, Bytes(184), false));
      send_packets(packets);
    }
  }
};

TEST_F(ConstantRateTest, LostNullPacketsAreAGap) {
  const SourceStream source(join_datagrams(datagrams));
  datagrams.erase(find_datagram(1520ms) - 1);
  const SegmentRecorder recorder = ingest_datagrams(datagrams);
  EXPECT_TRUE(check_playback(source, recorder));
  EXPECT_EQ(recorder.gaps.size(), 1);
}

TEST_F(ConstantRateTest, DuplicatedNullPacketsAreDiscarded) {
  const Bytes source = join_datagrams(datagrams);
  datagrams.insert(find_datagram(1520ms), find_datagram(1520ms)[-1]);
  expect_exact_delivery(source);
}

// Expected failure: equal datagrams of null packets lie on both sides of the tables, and either may be the duplicate.
TEST_F(ConstantRateTest, KnownIssueDuplicatedNullPacketsBesideTablesCostIntactMedia) {
  std::ranges::copy(builder.build_packets(0x11, Bytes(184), true), find_datagram(1520ms)[-3].bytes.begin());
  const SourceStream source(join_datagrams(datagrams));
  expect_exact_delivery(source.bytes);
  datagrams.insert(find_datagram(1520ms) - 4, find_datagram(1520ms)[-4]);
  const SegmentRecorder recorder = ingest_datagrams(datagrams);
  EXPECT_TRUE(check_playback(source, recorder));
  EXPECT_THAT(recorder.gaps, ElementsAre(testing::Le(1s)));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(recorder.gaps, IsEmpty()), "gaps");
}

// The fault turns one valid stream into the datagrams and arrival times of another. A receiver must deliver the second
// unchanged, so it cannot report the fault of the first.
TEST_F(InputEvidenceTest, LoopOfUnderASecondIsExactOnPlainUdp) {
  constexpr Duration kPeriod = 800ms;
  encode_until(kPeriod);
  const Datagrams iteration = datagrams;
  for (int index = 1; index < 10; ++index) {
    for (const TimedDatagram& datagram : iteration) datagrams.emplace_back(datagram).time += index * kPeriod;
  }
  const SegmentRecorder recorder = ingest_datagrams(datagrams);
  EXPECT_TRUE(recorder.join_media() == join_datagrams(datagrams));
  EXPECT_THAT(recorder.gaps, IsEmpty());
  const Bytes source = join_datagrams(datagrams);
  add_rtp_headers(datagrams);
  EXPECT_TRUE(ingest_datagrams(datagrams).join_media() == source);
}

class UndetectableFaultTest : public InputEvidenceTest {
 protected:
  // Returns the datagrams so far.
  Datagrams restart_encoder() {
    random = Random(1);
    builder = {};
    time = 0s;
    return std::exchange(datagrams, {});
  }

  // Encodes 2 s. `removed_size` bytes are taken from the middle of one picture before it is multiplexed.
  void encode_clip(std::ptrdiff_t removed_size) {
    restart_encoder();
    picture_size = 5000;
    encode_until(kFaultTime);
    Bytes picture = encode_picture(false);
    const auto start = picture.begin() + 4 * kPayloadSize - PES_HEADER_SIZE_PTS;
    picture.erase(start, start + removed_size);
    send_packets(builder.build_pes(builder.video_pid, time + clock_offset, picture));
    time += 40ms;
    encode_until(2s);
  }

  void lose_16_packets() { datagrams.erase(find_datagram(kFaultTime) + 1, find_datagram(kFaultTime) + 5); }

  static constexpr Duration kFaultTime = 1120ms;
  static constexpr std::ptrdiff_t kPayloadSize = 184;
};

TEST_F(UndetectableFaultTest, LossOf16PacketsWithinAFrameEqualsAnIntactStreamWithASmallerFrame) {
  encode_clip(0);
  const Bytes first_source = join_datagrams(datagrams);
  expect_exact_delivery(first_source);
  lose_16_packets();
  const Datagrams received = datagrams;

  encode_clip(16 * kPayloadSize);
  EXPECT_TRUE(join_datagrams(datagrams) != first_source);
  EXPECT_TRUE(datagrams == received);
  expect_exact_delivery(join_datagrams(datagrams));
}

TEST_F(UndetectableFaultTest, KnownIssueLossOf16PacketsIsPlayedWithoutAGap) {
  encode_clip(0);
  lose_16_packets();
  const SegmentRecorder recorder = ingest_datagrams(datagrams);
  EXPECT_TRUE(recorder.join_media() == join_datagrams(datagrams));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(recorder.gaps.size(), 1), "gaps.size()");
}

TEST_F(UndetectableFaultTest, KnownIssueSwappedDatagramsArePlayedOutOfOrderWithoutAGap) {
  encode_until(3s);
  const Bytes source = join_datagrams(datagrams);
  std::swap(find_datagram(kFaultTime)[-1].bytes, find_datagram(kFaultTime)->bytes);
  const SegmentRecorder recorder = ingest_datagrams(datagrams);
  EXPECT_TRUE(recorder.join_media() == join_datagrams(datagrams));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(recorder.join_media() == source || !recorder.gaps.empty()), "source");
}

TEST_F(UndetectableFaultTest, LossOfTheFirstPacketsOfAPidEqualsAnIntactStreamWithALaterStartOfIt) {
  encode_until(2s);
  datagrams.erase(find_datagram(120ms) - 1);
  const Datagrams received = restart_encoder();

  audio_interval = 1ms;  // Sends no audio.
  encode_until(120ms);
  draw_bytes(300);
  audio_interval = 200ms;
  builder.counters[builder.audio_pid] = 2;  // A counter may start at any value.
  encode_until(2s);
  EXPECT_TRUE(datagrams == received);
  expect_exact_delivery(join_datagrams(datagrams));
}

TEST_F(UndetectableFaultTest, SwapOfDatagramsWithoutACommonPidEqualsAnIntactStreamWithAnotherInterleaving) {
  encode_until(3s);
  std::swap(find_datagram(kFaultTime)[-1].bytes, find_datagram(kFaultTime)->bytes);
  const Datagrams received = restart_encoder();

  encode_until(kFaultTime - 40ms);
  send_packets(builder.build_pes(builder.video_pid, time + clock_offset, encode_picture(false)));
  const Bytes audio = builder.build_pes(builder.audio_pid, time + clock_offset, draw_bytes(300));
  const Bytes video = builder.build_pes(builder.video_pid, kFaultTime + clock_offset, encode_picture(false));
  send_packets(ByteView(video).first(4 * kTsPacketSize));
  time = kFaultTime;
  send_packets(audio);
  send_packets(ByteView(video).subspan(4 * kTsPacketSize));
  time += 40ms;
  encode_until(3s);
  EXPECT_TRUE(datagrams == received);
  expect_exact_delivery(join_datagrams(datagrams));
}

TEST_F(UndetectableFaultTest, DuplicateOfTablesWithConstantCountersEqualsAnIntactStreamThatRepeatsThem) {
  separates_tables = true;
  const auto encode_stream = [&](bool repeats_tables) {
    const auto reset_counters = [&] { builder.counters[kPatPid] = builder.counters[builder.pmt_pid] = 0; };
    while (time < 3s) {
      reset_counters();
      if (repeats_tables && time == 1400ms) send_packets(builder.build_tables());
      reset_counters();
      encode_until(time + 200ms);
    }
  };
  encode_stream(false);
  datagrams.insert(find_datagram(1400ms), *find_datagram(1400ms));
  const Datagrams received = restart_encoder();

  encode_stream(true);
  EXPECT_TRUE(datagrams == received);
  expect_exact_delivery(join_datagrams(datagrams));
}

// No wait suffices in general: the next packet of a sparse PID may follow the deadline of the segment with the hole.
TEST_F(UndetectableFaultTest, LossOfASubtitleEqualsAnIntactStreamUntilTheNextSubtitle) {
  const auto encode_stream = [&](std::initializer_list<Duration> subtitle_times) {
    for (const Duration subtitle_time : subtitle_times) {
      encode_until(subtitle_time);
      send_packets(builder.build_pes(0x100, time + clock_offset, Bytes(100)));
    }
    encode_until(8s);
  };
  encode_stream({400ms, 1400ms, 2400ms});
  datagrams.erase(find_datagram(2400ms));
  const Datagrams received = restart_encoder();

  encode_stream({400ms, 1400ms});
  EXPECT_TRUE(datagrams == received);
  expect_exact_delivery(join_datagrams(datagrams));
}

TEST_F(ProvenLossTest, LostSubtitleIsReportedAtTheNextOne) {
  for (Duration subtitle_time = 400ms; subtitle_time < 5s; subtitle_time += 1s) {
    encode_until(subtitle_time);
    send_packets(builder.build_pes(0x100, time + clock_offset, draw_bytes(100)));
  }
  encode_until(6s);
  datagrams.erase(find_datagram(2400ms));
  EXPECT_EQ(ingest_datagrams(datagrams).gaps.size(), 1);
}

// The cut at 3 s does not wait for audio whose steady interval makes it due only at 3.08 s.
TEST_F(UndetectableFaultTest, LossOfEarlyAudioEqualsAnIntactStreamUntilAfterTheCutAndIsThenReported) {
  audio_interval = 1h;
  const auto encode_stream = [&](bool has_early_audio) {
    for (const int audio_time_ms : {560, 920, 1280, 1640, 2000, 2360, 2720, 2920, 3120, 3320}) {
      encode_until(audio_time_ms * 1ms);
      if (has_early_audio || audio_time_ms != 2920)
        send_packets(builder.build_pes(builder.audio_pid, time + clock_offset, Bytes(300)));
    }
    encode_until(5s);
  };
  encode_stream(false);
  const Datagrams intact(datagrams.begin(), find_datagram(3120ms));
  restart_encoder();

  encode_stream(true);
  datagrams.erase(find_datagram(2920ms));
  EXPECT_TRUE(Datagrams(datagrams.begin(), find_datagram(3120ms)) == intact);
  EXPECT_EQ(ingest_datagrams(datagrams).gaps.size(), 1);
}

// Expected failure: the evidence arrives 120 ms after the cut, so a longer wait would put the gap before the hole.
TEST_F(ProvenLossTest, KnownIssueGapFollowsTheHoleOfEarlyAudioBeforeACut) {
  audio_interval = 1h;
  for (const int audio_time_ms : {560, 920, 1280, 1640, 2000, 2360, 2720, 2920, 3120, 3320}) {
    encode_until(audio_time_ms * 1ms);
    send_packets(builder.build_pes(builder.audio_pid, time + clock_offset, draw_bytes(300)));
  }
  encode_until(5s);
  EXPECT_NONFATAL_FAILURE(expect_gap_for_lost_datagram(2920ms), "no later range");
}

// A viewer whose delay exceeds a segment by 300 ms needs the segment before any datagram tells the two apart.
TEST_F(UndetectableFaultTest, LossOfEarlyAudioEqualsAnIntactStreamBeyondAShortDeadline) {
  audio_interval = 1h;
  const auto encode_stream = [&](bool has_early_audio) {
    for (const int audio_time_ms : {600, 960, 1320, 1680, 2040, 2400, 2760, 2960, 3320, 3680}) {
      encode_until(audio_time_ms * 1ms);
      if (has_early_audio || audio_time_ms != 2960)
        send_packets(builder.build_pes(builder.audio_pid, time + clock_offset, Bytes(300)));
    }
    encode_until(5s);
  };
  encode_stream(false);
  expect_exact_delivery(join_datagrams(datagrams));
  const Datagrams intact(datagrams.begin(), find_datagram(3320ms));
  restart_encoder();

  encode_stream(true);
  datagrams.erase(find_datagram(2960ms));
  EXPECT_TRUE(Datagrams(datagrams.begin(), find_datagram(3320ms)) == intact);
  EXPECT_EQ(ingest_datagrams(datagrams).gaps.size(), 1);
}

TEST_F(UndetectableFaultTest, LossOfWholePicturesEqualsAnIntactStreamWithASplice) {
  audio_interval = 1s;
  table_interval = 1s;
  picture_size = 2850;  // 16 packets.
  encode_until(3s);
  datagrams.erase(find_datagram(1200ms), find_datagram(1480ms));
  const Datagrams received = restart_encoder();

  encode_until(1200ms);
  for (; time < 1480ms; time += 40ms) encode_picture(false);  // Removed before the muxer.
  encode_until(3s);
  EXPECT_TRUE(datagrams == received);
  EXPECT_THAT(ingest_datagrams(datagrams).gaps, ElementsAre(840ms));  // The previous picture may lack its end.
}

}  // namespace
}  // namespace braidcast

#include <gmock/gmock.h>

#include "common/error.h"
#include "common/random.h"
#include "media/ts/keyframe_detector.h"
#include "media/ts/pacer.h"
#include "media/ts/packet_framer.h"
#include "media/ts/stream_parser.h"
#include "stream_builder.h"

namespace braidcast {
namespace {

TEST(PacketFramerTest, RecoversEveryWholePacketAtAnyReadSize) {
  StreamBuilder builder;
  const Bytes first = builder.build_second(0s, true);
  const Bytes second = builder.build_second(1s, true);
  const ByteView fragment = ByteView(first).first(88);
  const Bytes input = join_bytes({fragment.subspan(1), first, fragment, second, Bytes(1000), first, fragment});
  for (const std::size_t read_size : {7, 189, 1472, 65'536}) {
    PacketFramer framer;
    PacketFramer::Result total;
    const auto add_result = [&](const PacketFramer::Result& result) {
      append_bytes(total.packets, result.packets);
      total.discarded_size += result.discarded_size;
    };
    for (std::size_t offset = 0; offset < input.size(); offset += read_size) {
      add_result(framer.append_data(ByteView(input).subspan(offset, std::min(read_size, input.size() - offset))));
    }
    add_result(framer.finish_stream());
    EXPECT_TRUE(total.packets == join_bytes({first, second, first})) << "read_size=" << read_size;
    EXPECT_EQ(total.discarded_size, 87 + 88 + 1000 + 88) << "read_size=" << read_size;
  }
}

TEST(PacketFramerTest, DoesNotHoldBackTheLastPacket) {
  const Bytes packets = StreamBuilder().build_second(0s, true);
  EXPECT_EQ(PacketFramer().append_data(packets).packets, packets);
}

TEST(PacketFramerTest, BuffersLittleOfAnInputThatIsNotMpegTs) {
  Random random(1);
  PacketFramer framer;
  Bytes noise(1000);
  for (int count = 0; count < 1000; ++count) {
    for (std::uint8_t& byte : noise) byte = static_cast<std::uint8_t>(random.draw_bits());
    ASSERT_TRUE(framer.append_data(noise).packets.empty());
  }
  EXPECT_LE(framer.finish_stream().discarded_size, kSyncByteCount * kTsPacketSize);
}

TEST(KeyframeDetectorTest, NeedsParameterSetsForAnEntryPointThatIsNotIdr) {
  const auto detect = [](std::initializer_list<ByteView> units) {
    return detect_keyframe(StreamKind::kH264Video, join_bytes(units), false);
  };
  const Bytes intra_slice{0, 0, 1, 0x41, 0x88, 0x11};
  // A message of type 5 with the bytes 0 0 1 6, escaped, then a recovery point.
  const Bytes recovery_point{0, 0, 1, 0x06, 5, 4, 0, 0, 3, 1, 6, 6, 1, 0xC4, 0x80};
  const Bytes user_data{0, 0, 1, 0x06, 5, 4, 0, 0, 3, 1, 6, 0x80};
  EXPECT_EQ(detect({kIdrSlice}), true);
  EXPECT_EQ(detect({kSps, intra_slice}), true);
  EXPECT_EQ(detect({kSps, recovery_point, kPredictedSlice}), true);
  EXPECT_EQ(detect({intra_slice}), false);
  EXPECT_EQ(detect({recovery_point, kPredictedSlice}), false);
  EXPECT_EQ(detect({kSps, user_data, kPredictedSlice}), false);
  EXPECT_EQ(detect({kSps, recovery_point}), std::nullopt);
}

TEST(TimelineTest, TellsAWrapFromARestart) {
  Timeline timeline;
  const auto add_frame = [&](std::uint64_t timestamp) {
    timeline.add_timestamp(0x41, timestamp, true);
    return timeline.take_frame_time().is_discontinuity;
  };
  EXPECT_FALSE(add_frame((1ULL << 33) - 1800));
  EXPECT_FALSE(add_frame(1800));
  EXPECT_EQ(timeline.take_frame_time().position, 40ms);
  EXPECT_TRUE(add_frame(1ULL << 30));
  EXPECT_TRUE(add_frame(126'000));
  EXPECT_EQ(timeline.take_frame_time().position, 120ms);
}

// Returns the analysis of the last packet.
PacketAnalysis parse_packets(StreamParser& parser, ByteView packets) {
  PacketAnalysis analysis;
  visit_packets(packets, [&](TsPacket packet) { analysis = parser.read_packet(packet); });
  return analysis;
}

TEST(StreamParserTest, CountsADuplicatePacketAsOneFrame) {
  StreamBuilder builder;
  StreamParser parser;
  parse_packets(parser, builder.build_tables());
  const Bytes packet = builder.build_frame(0s, true, 100);
  EXPECT_TRUE(parse_packets(parser, packet).frame);
  EXPECT_FALSE(parse_packets(parser, packet).frame);
  // A restarted encoder repeats the continuity counter with another payload.
  EXPECT_TRUE(parse_packets(parser, StreamBuilder().build_frame(40ms, true, 100)).frame);
}

TEST(StreamParserTest, ReportsACounterJumpAsLossOnlyWithoutTheDiscontinuityIndicator) {
  for (const bool has_indicator : {false, true}) {
    StreamBuilder builder;
    StreamParser parser;
    parse_packets(parser, builder.build_second(0s, true));
    builder.counters[builder.video_pid] += 5;
    Bytes packet = builder.build_packets(builder.video_pid, Bytes(100), false);
    ts_set_adaptation(packet.data(), 1);
    if (has_indicator) tsaf_set_discontinuity(packet.data());
    EXPECT_EQ(parse_packets(parser, packet).follows_packet_loss, !has_indicator);
  }
}

// Returns the time at which the last packet is released.
Duration pace_packets(Pacer& pacer, Duration arrival_time, ByteView packets) {
  TimePoint now{arrival_time};
  pacer.append_packets(now, packets);
  Bytes output;
  while (!pacer.is_empty()) {
    now = std::max(now, pacer.get_next_timeout());
    append_bytes(output, pacer.take_due_run(now).value().packets);
  }
  EXPECT_TRUE(std::ranges::equal(output, packets));
  return now.time_since_epoch();
}

TEST(PacerTest, PacesAFileFromItsFirstFrameAndDoesNotBurstAfterAPause) {
  StreamBuilder builder;
  Pacer pacer(false);
  EXPECT_EQ(pace_packets(pacer, 0s, builder.build_second(50s, true)), 960ms);
  EXPECT_EQ(pace_packets(pacer, 10s, builder.build_second(51s, true)), 10'960ms);
}

TEST(PacerTest, DelaysAPipeOnlyBeyondOneSecondOfLead) {
  StreamBuilder builder;
  Pacer pacer(true);
  EXPECT_EQ(pace_packets(pacer, 0s, builder.build_second(50s, true)), 0s);
  EXPECT_EQ(pace_packets(pacer, 0s, builder.build_second(51s, true)), 960ms);
  // The encoder stalls and then catches up.
  for (Duration timestamp = 52s; timestamp < 60s; timestamp += 1s) {
    EXPECT_EQ(pace_packets(pacer, 10s, builder.build_second(timestamp, true)), 10s);
  }
  // Another file follows after a pause.
  EXPECT_EQ(pace_packets(pacer, 30s, builder.build_second(0s, true)), 30s);
  EXPECT_EQ(pace_packets(pacer, 30s, builder.build_second(1s, true)), 30'960ms);
}

// Returns the ingest time of one frame that is read at `read_time`.
Duration date_frame(Pacer& pacer, Duration read_time, ByteView packets) {
  pacer.update_horizon(TimePoint{read_time});
  pacer.append_packets(TimePoint{read_time}, packets);
  TimePoint ingest_time = kNever;
  while (const auto run = pacer.take_due_run(TimePoint{read_time})) ingest_time = run->ingest_time;
  return ingest_time.time_since_epoch();
}

TEST(PacerTest, DatesABacklogByTheStreamsClockWhileTheWriterCatchesUp) {
  for (const int speed : {1, 3, 1000}) {
    StreamBuilder builder;
    Pacer pacer(true);
    EXPECT_EQ(date_frame(pacer, 0s, join_bytes({builder.build_tables(), builder.build_frame(50s, true)})), 0s);
    pacer.begin_backlog(TimePoint{14s});
    for (Duration position = 40ms; position < 30s; position += 40ms) {
      const Duration read_time = std::max<Duration>(position, 14s + position / speed);
      const bool has_stopped_gaining = speed == 1 && position >= 500ms;
      ASSERT_EQ(date_frame(pacer, read_time, builder.build_frame(50s + position, false)),
                has_stopped_gaining ? read_time : position)
          << "speed=" << speed;
    }
  }
}

TEST(BacklogProbeTest, FindsTheLiveEdgeOnlyOfAWriterThatRunsOut) {
  for (const Duration backlog : {7s, 3600s}) {
    StreamBuilder builder;
    BacklogProbe probe(TimePoint{backlog});
    TimePoint now{backlog};
    Duration position{};
    for (Bytes packets = builder.build_tables(); !probe.append_packets(now, packets); position += 40ms) {
      packets = builder.build_frame(50s + position, false);
      now = std::max(now + 1ms, TimePoint{position});
    }
    ASSERT_EQ(probe.get_live_edge().has_value(), backlog == 7s);
    if (!probe.get_live_edge()) continue;
    Pacer pacer(true);
    pacer.begin_backlog(now, probe.get_live_edge());
    pacer.append_packets(now, probe.get_packets());
    EXPECT_EQ(pacer.take_due_run(now).value().ingest_time, TimePoint{0s});
    EXPECT_EQ(date_frame(pacer, position, builder.build_frame(50s + position, false)), position);
  }
}

TEST(PacerTest, RefusesAStreamWithoutTimestamps) {
  const Bytes packets = StreamBuilder().build_packets(kNullPid, Bytes(33 << 20), false);
  EXPECT_THROW(Pacer(false).append_packets({}, packets), UserError);
}

}  // namespace
}  // namespace braidcast

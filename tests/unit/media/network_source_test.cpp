#include <gmock/gmock.h>

#include <numeric>

#include "common/random.h"
#include "scripted_source.h"
#include "stream_builder.h"

namespace braidcast {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr int kLoss = -static_cast<int>(Continuity::kAfterLoss);
constexpr int kNewSender = -static_cast<int>(Continuity::kNewSender);
constexpr int kBroken = -static_cast<int>(Continuity::kBroken);

// A PES packet whose PTS is `value` seconds. Five packets establish alignment.
Bytes make_media(int value) { return StreamBuilder().build_frame(value * 1s, false, 800); }

Bytes make_rtp_datagram(int sequence_number, int value, std::uint32_t ssrc = 0) {
  return join_bytes({make_rtp_header(sequence_number, ssrc), make_media(value)});
}

// Returns the value of each run, after its negated continuity unless that is kContinuous.
std::vector<int> read_values(ScriptedSource& source, Duration start_time = {}) {
  std::vector<int> values;
  for (const PacketRun& run : source.read_runs(start_time)) {
    if (run.continuity != Continuity::kContinuous) values.push_back(-static_cast<int>(run.continuity));
    const TsPacket packet(run.packets.data());
    if (packet.get_pid() != kNullPid)
      values.push_back(static_cast<int>(pes_get_pts(packet.get_payload().data()) / 90'000));
  }
  return values;
}

std::vector<int> make_sequence(int count) {
  std::vector<int> values(count);
  std::iota(values.begin(), values.end(), 0);
  return values;
}

TEST(NetworkSourceTest, IgnoresASecondSenderUntilTheFirstHasNoMedia) {
  const Bytes null_packets = StreamBuilder().build_packets(kNullPid, Bytes(1288), false);
  for (const bool sends_null_packets : {false, true}) {
    for (const Duration pause : {0s, 20s}) {
      ScriptedSource source;
      for (int index = 0; index < 8; ++index) {
        if (index < 3 || sends_null_packets) {
          source.add_message(index * 100ms, "first", index < 3 ? make_media(index) : null_packets);
        }
        source.add_message(index * 100ms + 1ms, "second", make_media(10 + index));
      }
      EXPECT_THAT(read_values(source, pause), ElementsAre(0, 1, 2, kBroken, 12, 13, 14, 15, 16, 17));
      EXPECT_THAT(source.log, HasSubstr("ignoring input from second while first sends"));
    }
  }
}

TEST(NetworkSourceTest, ContinuesAtTheNextByteFromACopyOfTheFeed) {
  StreamBuilder builder;
  Bytes stream;
  for (Duration time{}; time < 8s; time += 1s) {
    append_bytes(stream,
                 join_bytes({builder.build_second(time, true), builder.build_packets(kNullPid, Bytes(3000), false)}));
  }
  for (const Duration delay : {-1000ms, -100ms, 0ms, 100ms, 1000ms}) {
    ScriptedSource source;
    const auto send_copy = [&](const std::string& sender, std::size_t start, std::size_t end, std::size_t size,
                               Duration time) {
      for (std::size_t offset = start; offset < end; offset += size) {
        const ByteView bytes = ByteView(stream).subspan(offset, std::min(size, end - offset));
        source.add_message(time + Duration{8s} * offset / stream.size(), sender, {bytes.begin(), bytes.end()});
      }
    };
    send_copy("first", 0, stream.size() * 5 / 8 - 100, 1472, 1s);
    send_copy("second", stream.size() / 4, stream.size(), 1316, 1s + delay);
    Bytes output;
    for (const PacketRun& run : source.read_runs()) {
      EXPECT_NE(run.continuity, Continuity::kBroken);
      append_bytes(output, run.packets);
    }
    EXPECT_TRUE(output == stream) << "delay_ms=" << to_milliseconds(delay);
  }
}

// After a loss, filler data equals earlier datagrams and breaks the counters, as a duplicate would.
TEST(NetworkSourceTest, KeepsRepeatedDatagramsAfterALoss) {
  StreamBuilder builder;
  const Bytes stream = builder.build_pes(builder.video_pid, 0s, Bytes(100'000, 0xFF));
  ScriptedSource source;
  Bytes expected;
  for (std::ptrdiff_t index = 0; index < 70; ++index) {
    if (index == 30) continue;
    const Bytes datagram(stream.begin() + index * 1316, stream.begin() + (index + 1) * 1316);
    source.add_message(index * 2ms, "encoder", datagram);
    append_bytes(expected, datagram);
  }
  Bytes output;
  for (const PacketRun& run : source.read_runs()) append_bytes(output, run.packets);
  EXPECT_TRUE(output == expected);
}

TEST(NetworkSourceTest, KeepsArrivalTimesAndMarksAnOverflowThatAnotherSenderReveals) {
  ScriptedSource source;
  source.add_message(1s, "encoder", make_media(0));
  source.add_message(14s, "other", Bytes(4), Continuity::kBroken);
  source.add_message(14s, "encoder", make_media(1));
  const std::vector<PacketRun> runs = source.read_runs(14s);
  ASSERT_EQ(runs.size(), 2);
  EXPECT_EQ(runs[0].ingest_time, TimePoint{1s});
  EXPECT_EQ(runs[1].continuity, Continuity::kBroken);
  EXPECT_THAT(source.log, HasSubstr("full receive buffer"));
}

TEST(NetworkSourceTest, KeepsPlainDatagramsThatResembleRtpOrRtcp) {
  for (const std::uint8_t type : {33, 200}) {
    Bytes stream = join_bytes({make_media(0), make_media(1), make_media(2)});
    const auto header = stream.begin() + std::ssize(stream) * 2 / 3 - RTP_HEADER_SIZE;
    std::ranges::copy(make_rtp_header(1, 7), header);
    header[1] = type;
    ScriptedSource source;
    source.add_message(0s, "encoder", {stream.begin(), header});
    source.add_message(type == 200 ? 1s : 0s, "encoder", {header, stream.end()});
    Bytes output;
    for (const PacketRun& run : source.read_runs()) append_bytes(output, run.packets);
    EXPECT_EQ(output, stream);
  }
}

TEST(NetworkSourceTest, MarksPlainUdpAsUnverifiedUntilRtpTakesOver) {
  ScriptedSource source;
  for (int index = 0; index < 5; ++index) {
    source.add_message(index * 100ms, "plain", make_media(index));
    source.add_message(1s + index * 100ms, "numbered", make_rtp_datagram(index, 10 + index));
  }
  std::map<TimePoint, bool> verified_states;
  for (const PacketRun& run : source.read_runs()) {
    if (run.transport) verified_states[run.ingest_time] = run.transport->is_verified;
  }
  EXPECT_THAT(verified_states, ElementsAre(std::pair(TimePoint{}, false), std::pair(TimePoint{1s}, true)));
}

TEST(NetworkSourceTest, NamesAnUnsupportedFormat) {
  Bytes long_packet(204);
  long_packet[0] = kTsSyncByte;
  Bytes h264_header = make_rtp_header(1, 7);
  rtp_set_type(h264_header.data(), 96);
  const std::pair<Bytes, std::string> cases[] = {{join_bytes({Bytes{'F', 'L', 'V', 1}, Bytes(1000)}), "is FLV"},
                                                 {long_packet, "204-byte packets"},
                                                 {join_bytes({h264_header, Bytes(1000)}), "RTP with payload type 96"},
                                                 {Bytes(1000, 1), "unknown format"}};
  for (const auto& [datagram, expected] : cases) {
    ScriptedSource source;
    for (int index = 0; index < 20; ++index) source.add_message(index * 10ms, "encoder", datagram);
    EXPECT_TRUE(source.read_runs().empty());
    EXPECT_THAT(source.log, HasSubstr(expected));
    EXPECT_THAT(source.get_problem(), HasSubstr(expected));
  }
}

TEST(RtpTest, ReordersAcrossAWrapAndContinuesAfterLossOrARestart) {
  ScriptedSource source;
  for (const int value : {0, 2, 1, 2, 3, 5, 6})
    source.add_message(0s, "first", make_rtp_datagram(65'534 + value, value));
  source.add_message(700ms, "first", make_rtp_datagram(65'534 + 4, 4));
  for (const int value : {7, 8}) source.add_message(800ms, "first", make_rtp_datagram(0xF000 + value, value));
  for (const int value : {9, 10}) source.add_message(3s, "first", make_rtp_datagram(0xF000 + value, value, 1));
  EXPECT_THAT(read_values(source), ElementsAre(0, 1, 2, 3, kLoss, 5, 6, kNewSender, 7, 8, kNewSender, 9, 10));
}

TEST(RtpTest, SenderThatRestartsSlightlyBehindLosesNoPacket) {
  for (const Duration pause : {400ms, 3000ms}) {
    for (const int step_back : {1, 30, 100}) {
      ScriptedSource source;
      std::vector<int> expected = make_sequence(350);
      for (int index = 0; index < 200; ++index)
        source.add_message(index * 20ms, "encoder", make_rtp_datagram(index, index));
      for (int index = 200; index < 350; ++index)
        source.add_message(4s + pause + index * 100us, "encoder", make_rtp_datagram(index - step_back, index));
      expected.insert(expected.begin() + 200, kNewSender);
      EXPECT_EQ(read_values(source), expected) << step_back << " packets behind";
    }
  }
}

TEST(RtpTest, IgnoresLateDuplicatesStrayPacketsAndRtcp) {
  ScriptedSource source;
  Bytes report = make_rtp_datagram(50, 999);
  report[1] = 200;
  source.add_message(0s, "encoder", report);
  for (int index = 0; index < 1000; ++index)
    source.add_message(index * 10ms, "encoder", make_rtp_datagram(index, index));
  source.add_message(495ms, "encoder", report);
  for (int index = 100; index < 110; ++index) source.add_message(4s, "encoder", make_rtp_datagram(index, index));
  for (const int number : {700, 2500, 30'000}) source.add_message(5s, "encoder", make_rtp_datagram(number, 999));
  source.add_message(6s, "encoder", make_rtp_datagram(601, 999, 1));
  source.add_message(11s, "encoder", make_rtp_datagram(500, 500));
  EXPECT_EQ(read_values(source), make_sequence(1000));
}

TEST(RtpTest, MergesTwoLossyCopiesAndSurvivesTheEndOfEither) {
  constexpr int kPacketCount = 1500;
  for (std::uint64_t seed = 1; seed <= 24; ++seed) {
    SCOPED_TRACE("seed=" + std::to_string(seed));
    Random random(seed);
    ScriptedSource source;
    const Duration delay = seed <= 12 ? 500ms : random.draw_between(Duration{}, Duration{500ms});
    const bool shares_address = seed % 2 == 0;
    const std::size_t failing_path = seed / 2 % 2;
    const std::size_t late_path = seed / 4 % 3;  // 2 is neither.
    for (int index = 0; index < kPacketCount; ++index) {
      const int first_lossy_index = late_path < 2 ? 520 : 2;
      const std::size_t lossy_path = index > 1100 ? failing_path : random.draw_index(10);
      for (const std::size_t path : {0, 1}) {
        if ((path == late_path && index < 300) || (path == lossy_path && index >= first_lossy_index)) continue;
        source.add_message(index * 2600us + delay * path, shares_address ? "a" : std::to_string(path),
                           make_rtp_datagram(65'000 + index, index, seed % 3 == 0 ? path : 0));
      }
    }
    ASSERT_EQ(read_values(source), make_sequence(kPacketCount));
  }
}

TEST(RtpTest, KeepsApartTwoEncodersWithTheSameHeadersAndFirstPacket) {
  ScriptedSource source;
  std::vector<int> expected = make_sequence(200);
  expected.push_back(kBroken);
  for (int index = 0; index < 400; ++index) {
    if (index < 200) source.add_message(index * 10ms, "first", make_rtp_datagram(index, index));
    source.add_message(index * 10ms + 15ms, "second", make_rtp_datagram(index, index == 0 ? 0 : 1000 + index));
    if (index >= 198) expected.push_back(1000 + index);
  }
  EXPECT_EQ(read_values(source), expected);
}

TEST(RtpTest, SkipsContributingSourcesAnExtensionAndPadding) {
  const Bytes header{0xB1, 33, 0, 1, 0, 0, 0, 0, 0, 0, 0, 1, 9, 9, 9, 9, 0xBE, 0xDE, 0, 1, 8, 8, 8, 8};
  const Bytes packet = join_bytes({Bytes{kTsSyncByte}, Bytes(kTsPacketSize - 1, 5)});
  const Bytes datagram = join_bytes({header, packet, Bytes{0, 0, 3}});
  EXPECT_TRUE(std::ranges::equal(parse_rtp_packet(datagram).value().payload, packet));
  for (std::size_t size = 0; size < header.size() + kTsPacketSize; ++size) {
    EXPECT_FALSE(parse_rtp_packet(Bytes(datagram.begin(), datagram.begin() + static_cast<int>(size)))) << size;
  }
}

}  // namespace
}  // namespace braidcast

// The parts of a QUIC connection that need no keys.
#include <gtest/gtest.h>

#include <random>
#include <set>

#include "support/sample_segment.h"
#include "webtransport/quic_streams.h"
#include "webtransport/received_packets.h"

namespace braidcast {
namespace {

TEST(ReceivedPacketsTest, AcceptsNoDuplicateAndAcknowledgesOnlyWhatArrived) {
  std::mt19937 generator(1);
  ReceivedPackets packets;
  std::set<std::int64_t> accepted;
  for (std::int64_t step = 0; step < 3000; ++step) {
    const std::int64_t number = step / 2 + generator() % (step % 1000 < 500 ? 8 : 90);
    // So few numbers cannot fill all ranges.
    const auto is_recent = [&](std::int64_t value) { return value > packets.get_largest_number() - 30; };
    if (packets.add_number({}, number)) {
      ASSERT_TRUE(accepted.insert(number).second) << number;
    } else {
      ASSERT_TRUE(accepted.contains(number) || !is_recent(number)) << number;
    }
    Bytes encoded;
    packets.append_ack_frame({}, encoded);
    ByteView input = encoded;
    const auto ack = std::get<AckFrame>(take_quic_frame(input).value());
    for (std::int64_t other = number - 100; other < number + 100; ++other)
      ASSERT_TRUE(AckRanges(ack).has_number(other) ? accepted.contains(other)
                                                   : !accepted.contains(other) || !is_recent(other));
  }
}

TEST(QuicStreamsTest, DeliversOverlappingFramesInOrderAndEndsOnce) {
  const Bytes expected = sample::generate_media(500);
  for (unsigned seed = 0; seed < 20; ++seed) {
    std::mt19937 generator(seed);
    ReliableFrames output;
    QuicStreams streams(output);
    Bytes received;
    int end_count = 0;
    for (int step = 0; step < 1000; ++step) {
      const std::size_t offset = generator() % 50 * 10;
      const ByteView data = ByteView(expected).subspan(offset, std::min(generator() % 40, expected.size() - offset));
      std::optional<StreamData> delivery;
      ASSERT_EQ(streams.receive_data({0, offset, data, offset + data.size() == expected.size()}, delivery),
                QuicError::kNone);
      if (!delivery) continue;
      received.insert(received.end(), delivery->bytes.begin(), delivery->bytes.end());
      EXPECT_EQ(delivery->is_last, received.size() == expected.size());
      end_count += delivery->is_last ? 1 : 0;
    }
    EXPECT_EQ(received, expected) << seed;
    EXPECT_EQ(end_count, 1) << seed;
  }
}

TEST(QuicStreamsTest, EnforcesTheFinalSizeAndTheLimitOfAllStreams) {
  ReliableFrames output;
  QuicStreams streams(output);
  std::optional<StreamData> delivery;
  EXPECT_EQ(streams.receive_data({0, 10'000, {}, true}, delivery), QuicError::kNone);
  EXPECT_EQ(streams.receive_data({0, 10'001}, delivery), QuicError::kFinalSize);
  EXPECT_EQ(streams.receive_data({0, 9999, {}, true, true}, delivery), QuicError::kFinalSize);
  EXPECT_EQ(streams.receive_data({4, 7000}, delivery), QuicError::kFlowControl);
}

TEST(ReliableFramesTest, RepeatsAFrameWithBackoffUntilAnyCopyIsAcknowledged) {
  ReliableFrames frames;
  frames.add_frame({QuicFrameType::kPing});
  Bytes output;
  std::vector<Duration> send_times;
  for (Duration time{}; time < 6s; time += 100ms) {
    frames.process_timeout(TimePoint(time), 1s);
    if (frames.append_frames(TimePoint(time), std::ssize(send_times), 100, output)) send_times.push_back(time);
  }
  EXPECT_EQ(send_times, (std::vector<Duration>{0s, 1s, 3s}));
  EXPECT_EQ(frames.receive_ack(TimePoint(6s), {1, 0, ByteArray<1>{0}}), 5s);
  EXPECT_EQ(frames.get_next_timeout(1s), kNever);
}

TEST(ReliableFramesTest, ReadsOnlyTheNewestRangesOfAnAck) {
  for (const std::int64_t range_count : {AckRanges::kMaxCount, AckRanges::kMaxCount + 1}) {
    ReliableFrames frames;
    frames.add_frame({QuicFrameType::kPing});
    Bytes output;
    frames.append_frames({}, 0, 100, output);
    frames.receive_ack({}, {2 * (range_count - 1), 0, Bytes(2 * range_count - 1)});  // Every even number.
    EXPECT_EQ(frames.get_frame_count(), range_count - AckRanges::kMaxCount);
  }
}

}  // namespace
}  // namespace braidcast

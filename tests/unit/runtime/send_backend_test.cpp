#include <gmock/gmock.h>
#include <poll.h>

#include "runtime/core_count.h"
#include "runtime/receive_batch.h"
#include "runtime/send_batch.h"
#include "support/sample_segment.h"

namespace braidcast {
namespace {

constexpr Endpoint kLoopback = Endpoint::from_ipv4(0x7F000001, 0);

// Returns the concatenation of the next `count` datagrams, or of fewer after a timeout.
Bytes receive_bytes(const UdpSocket& socket, int count) {
  static ReceiveBatch batch;
  Bytes bytes;
  for (pollfd event{socket.get_descriptor(), POLLIN}; count > 0 && poll(&event, 1, 10'000) == 1;) {
    for (const Datagram& datagram : batch.receive_datagrams(socket)) {
      bytes.insert(bytes.end(), datagram.payload.begin(), datagram.payload.end());
      --count;
    }
  }
  EXPECT_EQ(count, 0);
  return bytes;
}

// Sends and checks 250 bursts, each of a part that is then freed. Returns how many were stored in the arena.
int send_zero_copy_bursts(ZeroCopyMode mode) {
  UdpSocket sender({.local_endpoint = kLoopback, .zero_copy_mode = mode});
  const UdpSocket receiver({kLoopback});
  SendBatch batch;
  int stored_count = 0;
  for (int round = 0; round < 250 && !testing::Test::HasFailure(); ++round) {
    // Every third burst is too scattered, and is copied.
    const PacketMask packets = round % 3 == 0 ? 0x5555'5555'5555'5555 : make_prefix_mask(32) << round % 32;
    Bytes expected;
    {
      const Segment segment = sample::seal_segment(sample::generate_media(kPartMediaSize, round));
      const PacketSelection selection{segment.parts[0].get(), packets};
      for (int index = 0; index < kPacketsPerPart; ++index) {
        const ByteView packet = selection.part->get_packets(index);
        if (packets >> index & 1) expected.insert(expected.end(), packet.begin(), packet.end());
      }
      expected.push_back(static_cast<std::uint8_t>(round));
      const Burst burst{receiver.get_local_endpoint(), {&selection, 1}, ByteView(expected).last(1)};
      stored_count += sender.get_zero_copy_arena()->can_store_burst(burst, 32);
      batch.add_burst(sender, burst);
      EXPECT_EQ(batch.send_bursts(sender), 0);
    }
    EXPECT_TRUE(receive_bytes(receiver, 33) == expected) << "round " << round;
  }
  return stored_count;
}

TEST(SendBackendTest, ZeroCopyReusesAnArenaOfAbout50Parts) { EXPECT_GT(send_zero_copy_bursts(ZeroCopyMode::kOn), 150); }

TEST(SendBackendTest, AutomaticZeroCopyStopsOnLoopback) {
  EXPECT_THAT(send_zero_copy_bursts(ZeroCopyMode::kAuto), testing::AllOf(testing::Ge(64), testing::Lt(150)));
}

TEST(ServingThreadCountTest, FollowsTheUploadCapUpToTheCoreCount) {
  EXPECT_EQ(choose_serving_thread_count(DataRate::from_mbps(900), 32), 1);
  EXPECT_EQ(choose_serving_thread_count(DataRate::from_mbps(20'000), 32), 5);
  EXPECT_EQ(choose_serving_thread_count(DataRate::from_mbps(20'000), 2), 2);
}

TEST(SendBackendTest, SegmentedMessageArrivesAsDatagramsWithAndWithoutOffload) {
  const UdpSocket receiver({kLoopback});
  const Bytes datagrams = sample::generate_media(63 * 1000 + 1);
  for (const bool uses_gso : {true, false}) {
    UdpSocket sender({.local_endpoint = kLoopback, .uses_gso = uses_gso});
    EXPECT_TRUE(send_segmented_message(sender, receiver.get_local_endpoint(), datagrams, 1000));
    EXPECT_TRUE(receive_bytes(receiver, 64) == datagrams);
  }
}

}  // namespace
}  // namespace braidcast

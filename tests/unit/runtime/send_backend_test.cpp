#include <gmock/gmock.h>
#include <linux/capability.h>
#include <poll.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <set>
#include <thread>

#include "runtime/loop/core_count.h"
#include "runtime/udp/receive_batch.h"
#include "runtime/udp/send_batch.h"
#include "support/sample_segment.h"

namespace braidcast {
namespace {

constexpr Endpoint kLoopback = Endpoint::from_ipv4(0x7F000001, 0);

// Returns the concatenation of the next `count` datagrams, or of fewer after a timeout.
Bytes receive_bytes(const UdpSocket& socket, int count) {
  static ReceiveBatch batch;
  Bytes bytes;
  for (pollfd event{socket.get_descriptor(), POLLIN}; count > 0 && poll(&event, 1, 10'000) == 1;) {
    for (const Datagram& datagram : batch.receive_datagrams(socket, 1)) {
      bytes.insert(bytes.end(), datagram.payload.begin(), datagram.payload.end());
      --count;
    }
  }
  EXPECT_EQ(count, 0);
  return bytes;
}

Bytes concatenate_datagrams(const Burst& burst) {
  Bytes bytes;
  for (const auto& [part, packets] : burst.selections) {
    for (int index = 0; index < kPacketsPerPart; ++index) {
      const ByteView packet = part->get_packets(index);
      if (packets >> index & 1) bytes.insert(bytes.end(), packet.begin(), packet.end());
    }
  }
  bytes.insert(bytes.end(), burst.message.begin(), burst.message.end());
  return bytes;
}

TEST(SendBatchTest, SuccessiveCopiesOfALoneMessageShareOneMessage) {
  UdpSocket sender({kLoopback});
  const UdpSocket receiver({kLoopback});
  const UdpSocket other_receiver({kLoopback});
  SendBatch batch;
  Bytes expected_bytes;
  constexpr int kDatagramCount = 70;  // More than the messages of a batch, and than the datagrams of a message.
  for (int index = 0; index < kDatagramCount; ++index) {
    const Bytes message(100, index == 5 ? 1 : 2);
    ASSERT_FALSE(batch.is_full());
    batch.add_burst(sender, {receiver.get_local_endpoint(), {}, message});
    expected_bytes.insert(expected_bytes.end(), message.begin(), message.end());
  }
  batch.add_burst(sender, {other_receiver.get_local_endpoint(), {}, Bytes(100, 2)});
  EXPECT_EQ(batch.send_bursts(sender), 0);
  EXPECT_EQ(receive_bytes(receiver, kDatagramCount), expected_bytes);
  EXPECT_EQ(receive_bytes(other_receiver, 1), Bytes(100, 2));
}

TEST(SendBatchTest, JumboDatagramsCarryTheSamePacketsInFewerDatagrams) {
  const Segment segment = sample::seal_segment(sample::generate_media(kPartMediaSize));
  const Bytes message(40, static_cast<std::uint8_t>(MessageType::kStatus));
  SendBatch batch;
  for (const bool uses_offload : {true, false}) {
    const UdpSocket receiver({.local_endpoint = kLoopback, .uses_gro = uses_offload, .accepts_jumbo_datagrams = true});
    for (const int packets_per_datagram : {2, 7, 50, 55}) {
      UdpSocket sender(
          {.local_endpoint = kLoopback, .uses_gso = uses_offload, .packets_per_datagram = packets_per_datagram});
      for (int packet_count = 0; packet_count <= kMaxBurstPacketCount; ++packet_count) {
        const PacketSelection selection{segment.parts[0].get(),
                                        select_lowest_packets(~PacketMask{0x1010}, packet_count)};
        const Burst burst{receiver.get_local_endpoint(), {&selection, 1}, message};
        batch.add_burst(sender, burst);
        ASSERT_EQ(batch.send_bursts(sender), 0);
        ASSERT_EQ(receive_bytes(receiver, packet_count + 1), concatenate_datagrams(burst));
      }
    }
  }

  // Any other socket sees one datagram, which no node accepts.
  const UdpSocket receiver({kLoopback});
  UdpSocket sender({.local_endpoint = kLoopback, .packets_per_datagram = 50});
  const PacketSelection selection{segment.parts[0].get(), make_prefix_mask(49)};
  batch.add_burst(sender, {receiver.get_local_endpoint(), {&selection, 1}, message});
  ASSERT_EQ(batch.send_bursts(sender), 0);
  EXPECT_EQ(receive_bytes(receiver, 1).size(), 49 * kPacketSize + message.size());
}

// Returns each datagram that waits at `socket`.
std::vector<Bytes> receive_payloads(const UdpSocket& socket) {
  ReceiveBatch batch;
  std::vector<Bytes> payloads;
  pollfd request{.fd = socket.get_descriptor(), .events = POLLIN};
  while (poll(&request, 1, 50) > 0) {
    for (const Datagram& datagram : batch.receive_datagrams(socket))
      payloads.emplace_back(datagram.payload.begin(), datagram.payload.end());
  }
  return payloads;
}

TEST(SendBatchTest, SuccessiveRequestsToOneServerShareAJumboDatagram) {
  const UdpSocket receiver({.local_endpoint = kLoopback, .accepts_jumbo_datagrams = true});
  const UdpSocket plain_receiver({kLoopback});
  UdpSocket sender({.local_endpoint = kLoopback, .packets_per_datagram = 50});
  std::vector<Bytes> messages;
  for (const std::size_t size : {40, 40, 300, 1, 800, 100, 1232, 40})
    messages.emplace_back(size, static_cast<std::uint8_t>(MessageType::kRequest));
  messages.emplace_back(41, static_cast<std::uint8_t>(MessageType::kHello));
  SendBatch batch;
  for (const UdpSocket* socket : {&receiver, &plain_receiver}) {
    for (const Bytes& message : messages) batch.add_burst(sender, {socket->get_local_endpoint(), {}, message});
  }
  ASSERT_EQ(batch.send_bursts(sender), 0);
  EXPECT_EQ(receive_payloads(receiver), messages);
  EXPECT_EQ(receive_payloads(plain_receiver).size(), 5);  // The first five fit kMaxMessageSize together.
}

TEST(ReceiveBatchTest, DoesNotSplitAJumboDatagramWithAnInvalidSize) {
  const UdpSocket receiver({.local_endpoint = kLoopback, .accepts_jumbo_datagrams = true});
  UdpSocket sender({kLoopback});
  const std::vector<Bytes> payloads{{0}, {0, 1, 0}, {0, 0, 0, 5}, {0, 1, 0, 5}, {0, 255, 255, 5, 5}};
  for (const Bytes& payload : payloads)
    ASSERT_TRUE(send_segmented_message(sender, receiver.get_local_endpoint(), payload, payload.size()));
  EXPECT_EQ(receive_payloads(receiver), payloads);
}

// As that of a seeder, with timestamps.
UdpSocket open_sender(ZeroCopyMode mode) {
  return UdpSocket({.local_endpoint = kLoopback, .uses_timestamps = true, .zero_copy_mode = mode});
}

// Sends and checks 250 full bursts, each of parts that are then freed. Returns how many were stored in the arena. With
// `adds_refused_bursts`, each is followed by one that the kernel refuses.
int send_zero_copy_bursts(UdpSocket& sender, bool adds_refused_bursts = false) {
  const UdpSocket receiver({kLoopback});
  SendBatch batch;
  int stored_count = 0;
  Bytes unread_bytes;
  for (int round = 0; round < 250 && !testing::Test::HasFailure(); ++round) {
    const Segment segment = sample::seal_segment(sample::generate_media(2 * kPartMediaSize, round));
    // A range across both parts, a range after scattered packets, or only scattered packets, which are not stored.
    constexpr PacketMask kScattered = 0x5555'5555'5555'5555;
    const PacketMask packets = round % 3 == 0 ? ~make_prefix_mask(13 + round % 50) : kScattered << 44;
    const int remaining_count = kMaxBurstPacketCount - std::popcount(packets);
    const std::array<PacketSelection, 2> selections{
        {{segment.parts[0].get(), packets},
         {segment.parts[1].get(),
          select_lowest_packets(round % 3 == 2 ? 0x7777'7777'7777'7777 : ~PacketMask{}, remaining_count)}}};
    const Bytes message = sample::generate_media(1 + round, round);
    const Burst burst{receiver.get_local_endpoint(), selections, message};
    stored_count += sender.get_zero_copy_arena()->can_store_burst(burst);
    batch.add_burst(sender, burst);
    if (adds_refused_bursts) batch.add_burst(sender, {kLoopback, selections, message});  // Port 0 is invalid.
    EXPECT_EQ(batch.send_bursts(sender), adds_refused_bursts ? 1 : 0);
    // The previous burst has waited in the receiver's buffer while the arena was written.
    if (round > 0) {
      EXPECT_TRUE(receive_bytes(receiver, kMaxBurstPacketCount + 1) == unread_bytes) << "round " << round;
    }
    unread_bytes = concatenate_datagrams(burst);
  }
  return stored_count;
}

TEST(SendBackendTest, ZeroCopyReusesAnArenaOfAbout50Parts) {
  UdpSocket sender = open_sender(ZeroCopyMode::kOn);
  EXPECT_GT(send_zero_copy_bursts(sender), 150);
  EXPECT_FALSE(sender.get_zero_copy_arena()->is_splicing());
}

TEST(SendBackendTest, AutomaticZeroCopySplicesOnLoopback) {
  UdpSocket sender = open_sender(ZeroCopyMode::kAuto);
  EXPECT_GT(send_zero_copy_bursts(sender), 150);
  EXPECT_TRUE(sender.get_zero_copy_arena()->is_splicing());
}

TEST(SendBackendTest, AutomaticZeroCopySplicesAtTheLimitOfLockedMemory) {
  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_MEMLOCK, &limit), 0);
  const rlimit zero_limit{0, limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_MEMLOCK, &zero_limit), 0);
  std::thread([] {  // Capabilities belong to a thread, and CAP_IPC_LOCK lifts the limit.
    __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3};
    std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> capabilities{};
    ASSERT_EQ(syscall(SYS_capget, &header, capabilities.data()), 0);
    // The others stay. Without them, other processes of this user could use up its quota of pipe buffers.
    capabilities[CAP_TO_INDEX(CAP_IPC_LOCK)].effective &= ~CAP_TO_MASK(CAP_IPC_LOCK);
    ASSERT_EQ(syscall(SYS_capset, &header, capabilities.data()), 0);
    UdpSocket sender = open_sender(ZeroCopyMode::kAuto);
    EXPECT_GT(send_zero_copy_bursts(sender), 150);
    EXPECT_TRUE(sender.get_zero_copy_arena()->is_splicing());
  })
      .join();
  setrlimit(RLIMIT_MEMLOCK, &limit);
}

TEST(SendBackendTest, RefusedBurstLeavesNoBytesInTheNext) {
  UdpSocket sender = open_sender(ZeroCopyMode::kAuto);
  EXPECT_GT(send_zero_copy_bursts(sender, true), 150);
}

TEST(SendBackendTest, MessageSlotIsReusedOnlyAfterItsCompletion) {
  UdpSocket sender = open_sender(ZeroCopyMode::kOn);
  const UdpSocket receiver({kLoopback});
  send_zero_copy_bursts(sender);  // Their messages share the socket's IDs.
  // Without checksums, the kernel refuses a segmented message after it has given it an ID.
  const auto set_no_check = [&](int value) {
    setsockopt(sender.get_descriptor(), SOL_SOCKET, SO_NO_CHECK, &value, sizeof value);
  };
  set_no_check(1);
  const ByteView refused_message(sender.get_zero_copy_arena()->find_message_slot(), 54 * 1206);
  EXPECT_TRUE(send_segmented_message(sender, receiver.get_local_endpoint(), refused_message, 1206));
  receive_bytes(receiver, 54);
  set_no_check(0);
  std::set<const std::uint8_t*> slots;
  for (std::size_t round = 0; round < 3 * MessageSlots::kSlotCount; ++round) {
    const Bytes expected = sample::generate_media(54 * 1206, round);
    std::uint8_t* const slot = sender.get_zero_copy_arena()->find_message_slot();
    ASSERT_NE(slot, nullptr);
    slots.insert(slot);
    std::ranges::copy(expected, slot);
    EXPECT_TRUE(send_segmented_message(sender, receiver.get_local_endpoint(), {slot, expected.size()}, 1206));
    ASSERT_TRUE(receive_bytes(receiver, 54) == expected);
  }
  EXPECT_EQ(slots.size(), 32U);  // The completions are read after that many messages.
}

TEST(SendBackendTest, MessageSlotsCompleteInAnyOrderAndAcrossAWrapOfTheIds) {
  MessageSlots slots;
  std::vector<const std::uint8_t*> held_slots;
  for (std::uint32_t id = UINT32_MAX - 1; slots.get_free_slot() != nullptr; slots.hold_free_slot(id++))
    held_slots.push_back(slots.get_free_slot());
  slots.release_slots(UINT32_MAX, 0);
  for (const int index : {2, 1}) {
    ASSERT_EQ(slots.get_free_slot(), held_slots.at(index));
    slots.hold_free_slot(100 + index);
  }
  EXPECT_EQ(slots.get_free_slot(), nullptr);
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

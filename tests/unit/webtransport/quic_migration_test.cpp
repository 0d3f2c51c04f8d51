// Paths, connection IDs and key updates: RFC 9000, Sections 5.1, 8 and 9, and RFC 9001, Section 6.
#include <gtest/gtest.h>

#include <list>

#include "support/raw_quic_client.h"
#include "webtransport/quic_frames.h"

namespace braidcast {
namespace {

constexpr Endpoint kOldAddress{};
constexpr Endpoint kNewAddress{.port = 1};
constexpr ByteArray<1> kPing{QuicFrameType::kPing};

class QuicMigrationTest : public testing::Test, public RawQuicClient {
 protected:
  struct Reply {
    Endpoint destination;
    Bytes packet;
    Bytes frames;
  };

  QuicMigrationTest() {
    handle_reply = [this](const Endpoint& destination, ByteView packet, ByteView frames) {
      replies.push_back({destination, {packet.begin(), packet.end()}, {frames.begin(), frames.end()}});
    };
  }

  void advance_time(Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time; now += 5ms) server.process_timeouts(now);
  }

  template <typename Frame>
  std::vector<Frame> list_frames(const Endpoint& destination) const {
    std::vector<Frame> frames;
    for (const Reply& reply : replies) {
      for (ByteView input = reply.frames; reply.destination == destination && !input.empty();) {
        const QuicFrame frame = take_quic_frame(input).value();
        if (is_any_frame_of<Frame>(frame)) frames.push_back(std::get<Frame>(frame));
      }
    }
    return frames;
  }

  [[nodiscard]] std::size_t get_reply_size(const Endpoint& destination) const {
    std::size_t size = 0;
    for (const Reply& reply : replies) size += reply.destination == destination ? reply.packet.size() : 0;
    return size;
  }

  void send_response(ByteView data) {
    send_frames(encode_quic_frame({QuicFrameType::kPathResponse}, data), 1, kNewAddress);
  }

  // A wrong PATH_RESPONSE elicits an acknowledgement and changes nothing.
  Endpoint find_current_address() {
    replies.clear();
    send_response(ByteArray<8>{});
    advance_time(50ms);
    return replies.empty() ? Endpoint{.port = 999} : replies.back().destination;
  }

  void send_new_id(std::uint8_t sequence, std::uint8_t retire_prior_to) {
    send_frames(
        encode_quic_frame({QuicFrameType::kNewConnectionId, sequence, retire_prior_to, 8}, Bytes(24, sequence)));
  }

  [[nodiscard]] bool is_last_reply_to_id(std::uint8_t sequence) const {
    return std::ranges::equal(ByteView(replies.back().packet).subspan(1, 8), Bytes(8, sequence));
  }

  std::list<Reply> replies;
};

TEST_F(QuicMigrationTest, ForgedAddressGetsThreeTimesItsBytesAndIsAbandoned) {
  send_frames(kPing, 1, kNewAddress);
  advance_time(3100ms);
  EXPECT_FALSE(list_frames<PathFrame>(kNewAddress).empty());
  EXPECT_FALSE(list_frames<PathFrame>(kOldAddress).empty());
  EXPECT_LE(get_reply_size(kNewAddress), 3 * (kPacketOverhead + kPing.size()));
  EXPECT_EQ(find_current_address(), kOldAddress);
}

TEST_F(QuicMigrationTest, WrongResponseValidatesNothing) {
  send_frames(kPing, 1, kNewAddress);
  EXPECT_EQ(find_current_address(), kNewAddress);
  advance_time(3100ms);
  EXPECT_EQ(find_current_address(), kOldAddress);
}

TEST_F(QuicMigrationTest, ValidatesTheAddressAndThenTheMtu) {
  send_frames(kPing, 1, kNewAddress);
  send_response(list_frames<PathFrame>(kNewAddress).at(0).data);
  advance_time(10ms);
  EXPECT_GE(get_reply_size(kNewAddress), kMinInitialDatagramSize);
  send_response(list_frames<PathFrame>(kNewAddress).at(1).data);
  advance_time(3100ms);
  EXPECT_EQ(find_current_address(), kNewAddress);
}

TEST_F(QuicMigrationTest, NeitherAProbeNorAReorderedPacketChangesThePath) {
  constexpr ByteArray<8> kData{1, 2, 3};
  send_frames(encode_quic_frame({QuicFrameType::kPathChallenge}, kData), 2, kNewAddress);
  const PathFrame response = list_frames<PathFrame>(kNewAddress).at(0);
  EXPECT_TRUE(response.is_response && std::ranges::equal(response.data, kData));
  EXPECT_LE(get_reply_size(kNewAddress), 3 * (kPacketOverhead + 1 + kData.size()));
  send_frames(kPing, -1, kNewAddress);
  EXPECT_EQ(find_current_address(), kOldAddress);
}

TEST_F(QuicMigrationTest, PaddedRepliesHaveARateLimit) {
  const Bytes challenge = encode_quic_frame({QuicFrameType::kPathChallenge}, ByteArray<8>{});
  for (int count = 0; count < 1000; ++count, now += 1ms) send_frames(challenge);
  // Each departure from the validated address elicits a challenge there.
  for (int count = 0; count < 1000; ++count, now += 1ms) send_frames(kPing, 1, count % 2 ? kOldAddress : kNewAddress);
  EXPECT_LE(list_frames<PathFrame>(kOldAddress).size(), 16U);
  advance_time(250ms);
  replies.clear();
  send_frames(challenge);
  EXPECT_GE(get_reply_size(kOldAddress), kMinInitialDatagramSize);
}

TEST_F(QuicMigrationTest, OnlyTheFirstAckOfAPacketDeliversFrames) {
  send_frames(encode_quic_frame({QuicFrameType::kRetireConnectionId, 1}));
  ByteArray<kMinInitialDatagramSize> buffer;
  PacketDecryptor decryptor(get_server_secret());
  const std::uint64_t number =
      decryptor.decrypt_packet(replies.back().packet, 1 + sizeof(QuicConnectionId), 0, buffer.data()).value().number;
  const Bytes ack = encode_quic_frame({QuicFrameType::kAck, number, 0, 0, 0});
  send_frames(encode_quic_frame({QuicFrameType::kAck, 0, 0, 0, 0}, ack));
  advance_time(200ms);
  EXPECT_GT(list_frames<NewConnectionIdFrame>(kOldAddress).size(), 1U);
}

TEST_F(QuicMigrationTest, RetiresThePeersIdsOnRequestAndLimitsTheirCount) {
  for (std::uint8_t sequence = 2; sequence < 5; ++sequence) {
    send_new_id(sequence, sequence);
    send_new_id(sequence, sequence);
    advance_time(10ms);
    EXPECT_TRUE(is_last_reply_to_id(sequence));
    EXPECT_EQ(list_frames<RetireConnectionIdFrame>(kOldAddress).back().sequence, sequence - 1U);
  }
  send_new_id(5, 0);
  EXPECT_EQ(server.get_session_count(), 1U);
  send_new_id(6, 0);
  EXPECT_EQ(server.get_session_count(), 0U);
}

TEST_F(QuicMigrationTest, ReplacesARetiredIdWithOneOfTheSameThread) {
  send_frames(encode_quic_frame({QuicFrameType::kRetireConnectionId, 1}));
  const NewConnectionIdFrame frame = list_frames<NewConnectionIdFrame>(kOldAddress).at(0);
  EXPECT_EQ(frame.sequence, 2U);
  EXPECT_EQ(frame.id[0], ngtcp2_conn_get_dcid(client)->data[0]);
  send_frames(encode_quic_frame({QuicFrameType::kRetireConnectionId, 3}));
  EXPECT_EQ(server.get_session_count(), 0U);
}

TEST_F(QuicMigrationTest, CloseOfThePeerEndsTheSessionWithoutAReply) {
  send_frames(encode_quic_frame({QuicFrameType::kApplicationClose, 0, 0}));
  EXPECT_EQ(server.get_session_count(), 0U);
  EXPECT_TRUE(replies.empty());
}

// ngtcp2 starts a further update only after an acknowledgement with the new key.
TEST_F(QuicMigrationTest, FollowsTheKeyUpdatesOfThePeer) {
  ngtcp2_conn_set_keep_alive_timeout(client, 100 * NGTCP2_MILLISECONDS);
  for (int count = 0; count < 4; ++count) {
    ASSERT_EQ(ngtcp2_conn_initiate_key_update(client, to_timestamp(now)), 0) << count;
    exchange_packets();
    exchange_packets();  // It also waits for three probe timeouts, which include kMaxAckDelay.
  }
  EXPECT_EQ(server.get_session_count(), 1U);
}

TEST_F(QuicMigrationTest, DiscardsAKeyUpdateThatFollowsAnotherTooSoon) {
  send_frames(kPing);
  const std::int64_t first_number = 2000;  // Above those of send_frames.
  PacketEncryptor encryptor(get_client_secret());
  Bytes header{kMinQuicShortHeaderByte};
  std::copy_n(ngtcp2_conn_get_dcid(client)->data, sizeof(QuicConnectionId), std::back_inserter(header));
  ByteArray<kPacketOverhead + kPing.size()> packet;
  const auto encrypt_ping = [&] {
    encryptor.encrypt_packets(header, std::array{PacketPayload{kPing, 4}}, 0, packet.data());
  };
  const auto exchange_ping = [&] {
    encrypt_ping();
    server.receive_packet(now, {kOldAddress, packet});
    advance_time(40ms);
    return list_frames<AckFrame>(kOldAddress).back().largest_number;
  };
  while (encryptor.get_next_number() < first_number) encrypt_ping();
  encryptor.update_key();
  EXPECT_EQ(exchange_ping(), first_number);
  encryptor.update_key();
  EXPECT_EQ(exchange_ping(), first_number);
  advance_time(20ms);
  EXPECT_EQ(exchange_ping(), first_number + 2);
}

}  // namespace
}  // namespace braidcast

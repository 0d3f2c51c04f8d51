// Malformed and excessive frames from a client without a token. The frame types are those of RFC 9000, Section 19.
#include <gtest/gtest.h>
#include <malloc.h>

#include <map>

#include "support/raw_quic_client.h"
#include "webtransport/http3_framing.h"

namespace braidcast {
namespace {

Bytes encode_frame(std::initializer_list<std::uint64_t> fields, std::size_t data_size = 0) {
  Bytes frame;
  for (const std::uint64_t field : fields) append_quic_integer(frame, field);
  frame.resize(frame.size() + data_size);
  return frame;
}

Bytes encode_new_connection_id(std::uint64_t sequence, std::uint64_t retire_prior_to) {
  Bytes frame = encode_frame({0x18, sequence, retire_prior_to, sizeof sequence});
  for (int index = 0; index < 3; ++index)  // The ID, and its reset token.
    std::ranges::copy(std::bit_cast<ByteArray<8>>(sequence), std::back_inserter(frame));
  return frame;
}

// It is 0 under AddressSanitizer.
std::int64_t get_heap_size() { return static_cast<std::int64_t>(mallinfo2().uordblks + mallinfo2().hblkhd); }

TEST(QuicFrameTest, MalformedFrameClosesTheSession) {
  const std::map<std::string, Bytes> frames{
      {"unknown type", encode_frame({0x3F})},
      {"ACK of an unsent packet", encode_frame({0x02, 1 << 20, 0, 0, 0})},
      {"ACK without its ranges", encode_frame({0x02, 0, 0, 1ULL << 60, 0})},
      {"CRYPTO far ahead", encode_frame({0x06, 1ULL << 40, 1}, 1)},
      {"NEW_TOKEN", encode_frame({0x07, 1}, 1)},
      {"truncated STREAM", encode_frame({0x0E, 0, 0, 500}, 1)},
      {"STREAM beyond flow control", encode_frame({0x0E, 0, 1 << 20, 1}, 1)},
      {"STREAM beyond the stream limit", encode_frame({0x0E, 400, 0, 1}, 1)},
      {"STREAM on the server's stream", encode_frame({0x0E, 3, 0, 1}, 1)},
      {"MAX_STREAMS above 2^60", encode_frame({0x12, 1ULL << 61})},
      {"NEW_CONNECTION_ID that retires later ones", encode_new_connection_id(1, 5)},
      {"HANDSHAKE_DONE", encode_frame({0x1E})},
      {"truncated DATAGRAM", encode_frame({0x31, 500}, 1)}};
  for (const auto& [name, frame] : frames) {
    RawQuicClient client;
    client.send_frames(encode_frame({0x01}));
    ASSERT_EQ(client.server.get_session_count(), 1U);
    client.send_frames(frame);
    EXPECT_EQ(client.server.get_session_count(), 0U) << name;
  }
}

TEST(QuicFrameTest, FloodOfValidFramesTakesBoundedMemoryAndTime) {
  constexpr int kPacketCount = 2000;
  const std::map<std::string, Bytes (*)(std::uint64_t)> encoders{
      {"PING", [](std::uint64_t) { return encode_frame({0x01}, 100); }},
      {"ACK",
       [](std::uint64_t) {
         return encode_frame({0x02, 0, 0, 0, 0}, 100);
       }},
      {"RESET_STREAM",
       [](std::uint64_t index) {
         return encode_frame({0x04, index % 8 * 4, 0, 0});
       }},
      {"STOP_SENDING",
       [](std::uint64_t index) {
         return encode_frame({0x05, index % 8 * 4, 0});
       }},
      {"CRYPTO with gaps",
       [](std::uint64_t index) {
         return encode_frame({0x06, 2 * index, 1}, 1);
       }},
      {"STREAM with gaps",
       [](std::uint64_t index) {
         return encode_frame({0x0E, 0, 1 + 2 * index % 16'000, 1}, 1);
       }},
      {"MAX_DATA",
       [](std::uint64_t index) {
         return encode_frame({0x10, index});
       }},
      {"NEW_CONNECTION_ID", [](std::uint64_t index) { return encode_new_connection_id(index, index); }},
      {"RETIRE_CONNECTION_ID",
       [](std::uint64_t index) {
         return encode_frame({0x19, index}, 500);
       }},
      {"PATH_CHALLENGE", [](std::uint64_t) { return encode_frame({0x1A}, 8); }},
      {"DATAGRAM", [](std::uint64_t) {
         return encode_frame({0x31, 1}, 1);
       }}};
  for (const auto& [name, encode_next_frame] : encoders) {
    for (const bool changes_address : {false, true}) {
      SCOPED_TRACE(name + (changes_address ? " from many addresses" : ""));
      RawQuicClient client;
      const std::int64_t initial_size = get_heap_size();
      std::int64_t peak_growth = 0;
      for (std::uint64_t packet_index = 0, frame_index = 0; packet_index < kPacketCount; ++packet_index) {
        Bytes frames;
        while (frames.size() < 200) std::ranges::copy(encode_next_frame(++frame_index), std::back_inserter(frames));
        client.now += 500us;
        client.send_frames(frames, /*number_step=*/2,
                           changes_address ? Endpoint::from_ipv4(packet_index, 1) : Endpoint{});
        if (packet_index % 16 == 0) peak_growth = std::max(peak_growth, get_heap_size() - initial_size);
      }
      EXPECT_LT(peak_growth, 256'000);
      EXPECT_LT(client.priority_size.bytes, 10'000);
      client.server.process_timeouts(TimePoint{10s});
      EXPECT_EQ(client.server.get_session_count(), 0U);
    }
  }
}

}  // namespace
}  // namespace braidcast

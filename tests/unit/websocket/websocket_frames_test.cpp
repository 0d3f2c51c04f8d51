#include "websocket/websocket_frames.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <vector>

#include "websocket/stream_error.h"

namespace braidcast {
namespace {

using Items = std::vector<std::pair<Opcode, Bytes>>;

Items read_items(Bytes stream, bool expects_mask, std::size_t chunk_size = SIZE_MAX) {
  FrameReader reader(expects_mask);
  Items items;
  for (MutableByteView remainder = stream; !remainder.empty();) {
    MutableByteView chunk = take_prefix(remainder, chunk_size);
    while (const auto item = reader.read_item(chunk))
      items.emplace_back(item->opcode, Bytes(item->payload.begin(), item->payload.end()));
  }
  return items;
}

Bytes encode_header(std::size_t payload_size) {
  const FrameHeader header = encode_frame_header(Opcode::kBinary, payload_size, std::nullopt);
  return {header.begin(), header.end()};
}

// The sizes 256 and 65,536 are examples of RFC 6455, Section 5.7.
TEST(WebSocketFramesTest, EncodesTheShortestSize) {
  EXPECT_EQ(encode_header(125), (Bytes{0x82, 125}));
  EXPECT_EQ(encode_header(126), (Bytes{0x82, 126, 0, 126}));
  EXPECT_EQ(encode_header(256), (Bytes{0x82, 126, 1, 0}));
  EXPECT_EQ(encode_header(65'535), (Bytes{0x82, 126, 255, 255}));
  EXPECT_EQ(encode_header(65'536), (Bytes{0x82, 127, 0, 0, 0, 0, 0, 1, 0, 0}));
}

TEST(WebSocketFramesTest, ReadsMaskedFragmentsAroundAPingAtEveryChunkSize) {
  const Bytes stream{0x02, 0x83, 1,    2,    3,    4,    0 ^ 1, 3 ^ 2, 'a' ^ 3,               // A fragment.
                     0x89, 0x85, 0x37, 0xfa, 0x21, 0x3d, 0x7f,  0x9f,  0x4d,    0x51,  0x58,  // "Hello".
                     0x00, 0x80, 9,    9,    9,    9,                                         // Empty.
                     0x80, 0x85, 0,    0,    0,    8,    'b',   'c',   0,       1 ^ 8, 'd'};
  const Items expected_items{
      {Opcode::kPing, {'H', 'e', 'l', 'l', 'o'}}, {Opcode::kBinary, {'a', 'b', 'c'}}, {Opcode::kBinary, {'d'}}};
  for (std::size_t chunk_size = 1; chunk_size <= stream.size(); ++chunk_size)
    EXPECT_EQ(read_items(stream, true, chunk_size), expected_items) << chunk_size;
}

TEST(WebSocketFramesTest, DeliversDatagramsBeforeTheEndOfAHugeFrame) {
  EXPECT_EQ(read_items({0x82, 127, 0x7f, 0, 0, 0, 0, 0, 0, 0, 0, 1, 'a'}, false), (Items{{Opcode::kBinary, {'a'}}}));
}

TEST(WebSocketFramesTest, NamesEachViolation) {
  const std::vector<std::pair<Bytes, const char*>> cases{
      {{0x82, 0x80, 0, 0, 0, 0}, "mask bit"},
      {{0x81, 0}, "not part of a binary message"},           // Text.
      {{0xC2, 0}, "not part of a binary message"},           // A reserved bit.
      {{0x8B, 0}, "not part of a binary message"},           // A reserved opcode.
      {{0x80, 0}, "not part of a binary message"},           // A continuation of nothing.
      {{0x02, 0, 0x82, 0}, "not part of a binary message"},  // A message within a message.
      {{0x09, 0}, "control frame"},
      {{0x89, 126, 0, 126}, "control frame"},
      {{0x82, 2, 0, 0}, "empty or too long"},
      {{0x82, 2, 0xFF, 0xFF}, "empty or too long"},
      {{0x82, 3, 0, 2, 'a'}, "ends within a datagram"}};
  for (const auto& entry : cases) {
    EXPECT_THAT([&] { read_items(entry.first, false); },
                testing::ThrowsMessage<StreamError>(testing::HasSubstr(entry.second)));
  }
  EXPECT_THROW(read_items({0x82, 0}, true), StreamError);
}

}  // namespace
}  // namespace braidcast

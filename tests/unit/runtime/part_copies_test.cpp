#include "runtime/udp/part_copies.h"

#include <gtest/gtest.h>

#include <deque>

#include "support/sample_segment.h"

namespace braidcast {
namespace {

// Each stream has a new part every 150 ms, which is sent again after 0.9 s.
TEST(PartCopiesTest, PartIsCopiedOnceWithOneStreamAndWithFifty) {
  const Bytes media = sample::generate_media(kPartMediaSize);
  for (const int stream_count : {1, 50}) {
    PartCopies copies;
    std::deque<std::pair<PartPointer, const std::uint8_t*>> recent_parts;
    std::weak_ptr<const Part> first_part;
    for (int index = 0; index < 1000; ++index) {
      const PartPointer part =
          sample::seal_segment(media, sample::kDescriptor, sample::kPublisherKey, {static_cast<std::uint8_t>(index)})
              .parts.front();
      if (index == 0) first_part = part;
      ASSERT_GE(copies.get_free_size(), kPacketsPerPart * kPacketSize);
      recent_parts.emplace_back(part, copies.store_part(*part));
      copies.discard_old_parts(TimePoint{index * Duration{150ms} / stream_count});
      if (std::ssize(recent_parts) <= 6 * stream_count) continue;
      const auto [old_part, copy] = recent_parts.front();
      recent_parts.pop_front();
      ASSERT_EQ(copies.store_part(*old_part), copy);
      const ByteView packets = old_part->get_packets(0, old_part->get_packet_count());
      ASSERT_EQ(std::memcmp(copy, packets.data(), packets.size()), 0);
      ASSERT_TRUE(stream_count > 1 || index < 60 || first_part.expired());
    }
    EXPECT_TRUE(first_part.expired());
  }
}

}  // namespace
}  // namespace braidcast

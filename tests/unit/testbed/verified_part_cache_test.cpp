#include "testbed/lab/verified_part_cache.h"

#include <gmock/gmock.h>

#include "support/sample_segment.h"

namespace braidcast {
namespace {

TEST(VerifiedPartCacheTest, SharesOnlyPacketsThatEqualAVerifiedPartInEveryByte) {
  const Segment segment = sample::seal_segment(sample::generate_media(3 * kPacketMediaSize));
  const Part& part = *segment.parts[0];
  VerifiedPartCache cache(issue_viewer_token(sample::kPublisherKey, 1, 0));
  VerifiedPartCache foreign_cache(ViewerToken{});
  const auto is_corruption_shared = [&](std::size_t offset) {
    Bytes packet(part.get_packets(1).begin(), part.get_packets(1).end());
    packet[offset] ^= 1;
    return cache.share_packet({{}, packet}).payload.data() != packet.data();
  };
  EXPECT_FALSE(is_corruption_shared(100));
  for (int index = 0; index < part.get_packet_count(); ++index) {
    const Datagram datagram{{}, part.get_packets(index)};
    EXPECT_EQ(cache.share_packet(datagram).origin != nullptr, index == part.get_packet_count() - 1);
    EXPECT_EQ(foreign_cache.share_packet(datagram).origin, nullptr);
  }
  for (std::size_t offset = 0; offset < kPacketSize; ++offset) EXPECT_FALSE(is_corruption_shared(offset)) << offset;
  const Datagram shared = cache.share_packet({{}, part.get_packets(1)});
  ASSERT_NE(shared.origin, nullptr);
  EXPECT_TRUE(std::ranges::equal(shared.payload, part.get_packets(1)));
}

}  // namespace
}  // namespace braidcast

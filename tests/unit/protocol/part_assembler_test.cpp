#include "protocol/part_assembler.h"

#include <gtest/gtest.h>

#include "support/part_assembler_model.h"

namespace braidcast {
namespace {

class PartAssemblerTest : public testing::Test {
 protected:
  PacketMask add_bytes(ByteView packet, const Part* origin = nullptr) {
    const std::optional<PacketHeader> header = parse_packet_header(packet);
    return header ? assembler.add_packet(*header, packet, origin, verifier) : kMalformed;
  }
  PacketMask add_copy(int index) { return add_bytes(part->get_packets(index)); }
  PacketMask add_reference(int index) { return add_bytes(part->get_packets(index), part.get()); }
  PacketMask add_corrupt_copy(int index, std::size_t offset, std::uint8_t xor_mask = 1) {
    Bytes packet(part->get_packets(index).begin(), part->get_packets(index).end());
    packet[offset] ^= xor_mask;
    return add_bytes(packet);
  }

  static constexpr PacketMask kMalformed = ~PacketMask{0};
  PartPointer part = sample::seal_segment(sample::generate_media(2 * kPacketMediaSize + 5)).parts.front();
  Verifier verifier{derive_signer(sample::kPublisherKey).get_public_key()};
  PartAssembler assembler;
};

TEST_F(PartAssemblerTest, AssemblesCopiesThatPrecedeTheManifest) {
  for (const int index : {3, 1, 2, 2}) EXPECT_EQ(add_copy(index), 0);
  EXPECT_EQ(assembler.get_manifest(), nullptr);
  EXPECT_EQ(assembler.get_part(), nullptr);
  EXPECT_EQ(add_copy(0), 0);
  ASSERT_NE(assembler.get_part(), nullptr);
  EXPECT_TRUE(std::ranges::equal(assembler.get_part()->get_packets(0, 4), part->get_packets(0, 4)));
  EXPECT_EQ(assembler.get_manifest()->descriptor, sample::kDescriptor);
  EXPECT_EQ(assembler.get_part()->shared_from_this(), assembler.get_part());
}

TEST_F(PartAssemblerTest, TakesOneReferenceAndCompletesWithTheOrigin) {
  for (const int index : {2, 0, 1, 3}) {
    EXPECT_EQ(add_reference(index), 0);
    EXPECT_EQ(part.use_count(), 2);
  }
  EXPECT_EQ(assembler.get_part(), part);
  EXPECT_LE(sizeof(PartAssembler), 40);
}

TEST_F(PartAssemblerTest, CompletesWithTheOriginAfterCopiedAndCorruptPackets) {
  EXPECT_EQ(add_corrupt_copy(1, 100), 0);
  EXPECT_EQ(add_copy(2), 0);
  EXPECT_EQ(add_reference(0), 0b10);
  EXPECT_EQ(assembler.get_stored_mask(), 0b101);
  EXPECT_EQ(add_reference(1), 0);
  EXPECT_EQ(add_copy(3), 0);
  EXPECT_EQ(assembler.get_part(), part);
}

TEST_F(PartAssemblerTest, RejectsAChangeToAnyByte) {
  for (std::size_t offset = 0; offset < kPacketSize; ++offset) add_corrupt_copy(0, offset);
  EXPECT_EQ(assembler.get_manifest(), nullptr);
  EXPECT_EQ(add_copy(0), 0b10);  // The manifest with a changed packet index was stored as packet 1.
  for (std::size_t offset = 0; offset < kPacketSize; ++offset) EXPECT_NE(add_corrupt_copy(3, offset), 0) << offset;
  EXPECT_EQ(assembler.get_stored_mask(), 1);
}

TEST_F(PartAssemblerTest, ForgedHeaderCostsOnlyItsPacket) {
  Bytes beyond_end(part->get_packets(1).begin(), part->get_packets(1).end());
  beyond_end[14] = 63;
  beyond_end[15] = 64;
  EXPECT_EQ(add_corrupt_copy(1, 15, 6), 0);  // Claims a packet count of 2.
  EXPECT_EQ(add_bytes(beyond_end), 0);
  EXPECT_EQ(add_copy(3), 0);
  EXPECT_EQ(add_copy(0), 0b10 | PacketMask{1} << 63);
  EXPECT_EQ(add_bytes(beyond_end), PacketMask{1} << 63);
  EXPECT_EQ(add_copy(1) | add_copy(2), 0);
  EXPECT_NE(assembler.get_part(), nullptr);
}

TEST_F(PartAssemblerTest, DoesNotTrustAnOriginOfAnotherSigner) {
  const PartPointer forged = sample::seal_segment({}, sample::kDescriptor, PublisherKey{{9}}).parts.front();
  EXPECT_EQ(add_bytes(forged->get_packets(0), forged.get()), 1);
  EXPECT_EQ(assembler.get_part(), nullptr);
}

TEST(PartAssemblerPropertyTest, ReferencingAndCopyingBehaveAlike) {
  int complete_count = 0;
  for (std::uint64_t seed = 1; seed <= 500; ++seed) {
    Random random(seed);
    PartAssemblerModel model;
    for (int count = 0; count < 30; ++count) {
      const std::size_t source_index = random.draw_index(PartAssemblerModel::kSourceCount);
      const int packet_index = static_cast<int>(random.draw_index(PartAssemblerModel::kMaxSourcePacketCount));
      const bool is_referenced = random.draw_bernoulli(0.6);
      const std::size_t offset = random.draw_index(random.draw_bernoulli(0.5) ? kPacketHeaderSize : kPacketSize);
      const auto xor_mask = static_cast<std::uint8_t>(random.draw_bernoulli(0.2) ? random.draw_bits() : 0);
      model.deliver_packet(source_index, packet_index, is_referenced, offset, xor_mask);
    }
    ASSERT_TRUE(model.is_equivalent()) << "seed=" << seed;
    if (!model.is_complete()) continue;
    ASSERT_TRUE(model.is_authentic()) << "seed=" << seed;
    ++complete_count;
  }
  EXPECT_GT(complete_count, 50);
}

}  // namespace
}  // namespace braidcast

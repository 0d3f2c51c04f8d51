#include "webtransport/packet_keys.h"

#include <gtest/gtest.h>

#include "support/sample_segment.h"

namespace braidcast {
namespace {

// Processors without AVX2, and Arm, use the first backend.
TEST(AesCiphersTest, BackendsAgreeAndRejectEachChangedByte) {
  constexpr AesBlock kKey{1, 2, 3};
  constexpr GcmNonce kNonce{4, 5, 6};
  for (const AesBackend backend : {AesBackend::kOpenSsl, AesBackend::kAvx2, AesBackend::kVaesAvx512}) {
    if (backend > get_fastest_aes_backend()) break;
    const AesGcm cipher(kKey, backend);
    for (const std::size_t size : {0, 1, 16, 17, 256, 769, 1186}) {
      const Bytes plaintext = sample::generate_media(size, 1);
      Bytes header = sample::generate_media(4 + size % 30, 2);
      Bytes expected(size + kGcmTagSize);
      AesGcm(kKey, AesBackend::kOpenSsl).encrypt_message(kNonce, header, plaintext, expected.data());
      Bytes message(expected.size());
      cipher.encrypt_message(kNonce, header, plaintext, message.data());
      EXPECT_EQ(message, expected);
      Bytes decrypted(size);
      for (Bytes* bytes : {&header, &message}) {
        for (std::uint8_t& byte : *bytes) {
          byte ^= 1;
          EXPECT_FALSE(cipher.decrypt_message(kNonce, header, message, decrypted.data()));
          byte ^= 1;
        }
      }
      EXPECT_TRUE(cipher.decrypt_message(kNonce, header, message, decrypted.data()));
      EXPECT_EQ(decrypted, plaintext);
    }
    for (std::vector<AesBlock> input{{}}; input.size() <= kMaxBatchPacketCount;
         input.push_back({std::uint8_t(input.size())})) {
      std::vector<AesBlock> expected = input;
      std::vector<AesBlock> blocks = input;
      AesEcb(kKey, AesBackend::kOpenSsl).encrypt_blocks(expected);
      AesEcb(kKey, backend).encrypt_blocks(blocks);
      EXPECT_EQ(blocks, expected);
    }
  }
}

TEST(PacketKeysTest, PacketNumberIsTheNearestWithItsLowBytes) {
  EXPECT_EQ(expand_packet_number(-1, 0xFF, 1), 0xFF);
  EXPECT_EQ(expand_packet_number(0x1FE, 0x01, 1), 0x201);
  EXPECT_EQ(expand_packet_number(0x201, 0xFE, 1), 0x1FE);
  EXPECT_EQ(expand_packet_number(0xFFFF'FFFF, 0, 4), 0x1'0000'0000);
  EXPECT_EQ(expand_packet_number((1LL << 62) - 1, 0, 1), (1LL << 62) - 256);
}

TEST(PacketKeysTest, PreviousKeyServesReorderedPacketsUntilItIsDiscarded) {
  PacketEncryptor encryptor(Secret{1});
  PacketDecryptor decryptor(Secret{1});
  decryptor.enable_key_updates();
  const auto make_packet = [&] {
    Bytes packet(1 + 3 + 1 + kGcmTagSize);
    encryptor.encrypt_packets(ByteArray<1>{0x40}, std::array{PacketPayload{ByteArray<1>{1}, 3}}, 0, packet.data());
    return packet;
  };
  std::int64_t largest_number = -1;
  const auto decrypt_number = [&](const Bytes& packet) {
    ByteArray<64> buffer;
    const auto result = decryptor.decrypt_packet(packet, 1, largest_number, buffer.data());
    if (result) largest_number = std::max(largest_number, result->number);
    return result ? result->number : -1;
  };
  const Bytes old_packet = make_packet();
  encryptor.update_key();
  Bytes forged_packet = make_packet();
  forged_packet[4] ^= 1;
  EXPECT_EQ(decrypt_number(forged_packet), -1);
  EXPECT_EQ(decryptor.get_update_count(), 0U);
  EXPECT_EQ(decrypt_number(make_packet()), 2);
  EXPECT_EQ(decrypt_number(old_packet), 0);
  EXPECT_EQ(decryptor.get_update_count(), 1U);
  decryptor.discard_previous_key();
  EXPECT_EQ(decrypt_number(old_packet), -1);
  encryptor.update_key();
  EXPECT_EQ(decrypt_number(make_packet()), 3);
}

}  // namespace
}  // namespace braidcast

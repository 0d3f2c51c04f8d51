#include <gmock/gmock.h>

#include "support/sample_segment.h"
#include "webtransport/gnutls_support.h"
#include "webtransport/ngtcp2_support.h"

namespace braidcast {
namespace {

TEST(PacketCipherTest, AgreesWithGnuTlsAndRejectsEachChangedByte) {
  const Bytes key = sample::generate_media(16, 1);
  const Bytes nonce = sample::generate_media(12, 2);
  const gnutls_datum_t key_datum = make_datum(key);
  const auto reference =
      make_gnutls_handle(gnutls_aead_cipher_init, gnutls_aead_cipher_deinit, GNUTLS_CIPHER_AES_128_GCM, &key_datum);
  // NOLINTNEXTLINE(performance-no-int-to-ptr): the backend's own representation.
  const ngtcp2_crypto_aead aead{reinterpret_cast<void*>(GNUTLS_CIPHER_AES_128_GCM), 16};
  ngtcp2_crypto_aead_ctx context{};
  ASSERT_EQ(ngtcp2_crypto_aead_ctx_decrypt_init(&context, &aead, key.data(), nonce.size()), 0);
  for (const std::size_t size : {1, 15, 16, 17, 255, 256, 257, 768, 1234}) {
    const Bytes plaintext = sample::generate_media(size, 3);
    Bytes header = sample::generate_media(10 + size % 30, 4);
    Bytes expected(size + 16);
    std::size_t expected_size = expected.size();
    check_gnutls_status(gnutls_aead_cipher_encrypt(reference.get(), nonce.data(), nonce.size(), header.data(),
                                                   header.size(), 16, plaintext.data(), size, expected.data(),
                                                   &expected_size));
    const auto apply_cipher = [&](auto cipher, ByteView input, Bytes& output) {
      return cipher(output.data(), &aead, &context, input.data(), input.size(), nonce.data(), nonce.size(),
                    header.data(), header.size());
    };
    Bytes packet(expected.size());
    EXPECT_EQ(apply_cipher(ngtcp2_crypto_encrypt, plaintext, packet), 0);
    EXPECT_EQ(packet, expected);
    Bytes decrypted(size);
    EXPECT_EQ(apply_cipher(ngtcp2_crypto_decrypt, packet, decrypted), 0);
    EXPECT_EQ(decrypted, plaintext);
    EXPECT_NE(apply_cipher(ngtcp2_crypto_decrypt, ByteView(packet).first(15), decrypted), 0);
    for (Bytes* bytes : {&header, &packet}) {
      for (std::uint8_t& byte : *bytes) {
        byte ^= 1;
        EXPECT_NE(apply_cipher(ngtcp2_crypto_decrypt, packet, decrypted), 0);
        byte ^= 1;
      }
    }
  }
  ngtcp2_crypto_aead_ctx_free(&context);
}

}  // namespace
}  // namespace braidcast

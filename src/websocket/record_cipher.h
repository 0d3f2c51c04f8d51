#pragma once

#include <openssl/evp.h>

#include "common/bytes.h"
#include "websocket/tls_credentials.h"

namespace braidcast {

inline constexpr std::size_t kGcmTagSize = 16;

using AesBlock = ByteArray<16>;
using GcmNonce = ByteArray<12>;

class RecordCipher {
 public:
  explicit RecordCipher(const AesBlock& key) {
    check_openssl_status(EVP_CipherInit_ex(context_.get(), EVP_aes_128_gcm(), nullptr, key.data(), nullptr, 1));
  }

  void encrypt_message(const GcmNonce& nonce, ByteView header, ByteView plaintext, std::uint8_t* output) const {
    check_openssl_status(EVP_EncryptInit_ex(context_.get(), nullptr, nullptr, nullptr, nonce.data()));
    check_openssl_status(apply_cipher(header, plaintext, output));
    EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_GCM_GET_TAG, kGcmTagSize, output + plaintext.size());
  }
  bool decrypt_message(const GcmNonce& nonce, ByteView header, MutableByteView message, std::uint8_t* output) const {
    check_openssl_status(EVP_DecryptInit_ex(context_.get(), nullptr, nullptr, nullptr, nonce.data()));
    EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_GCM_SET_TAG, kGcmTagSize, message.last(kGcmTagSize).data());
    return apply_cipher(header, message.first(message.size() - kGcmTagSize), output);
  }

 private:
  bool apply_cipher(ByteView header, ByteView input, std::uint8_t* output) const {
    int size = 0;
    return EVP_CipherUpdate(context_.get(), nullptr, &size, header.data(), static_cast<int>(header.size())) == 1 &&
           EVP_CipherUpdate(context_.get(), output, &size, input.data(), static_cast<int>(input.size())) == 1 &&
           EVP_CipherFinal_ex(context_.get(), output + size, &size) == 1;
  }

  std::shared_ptr<EVP_CIPHER_CTX> context_{EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free};
};

}  // namespace braidcast

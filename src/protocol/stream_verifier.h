#pragma once

#include "protocol/keys.h"

namespace braidcast {

// A viewer's token has only the pool's key. This learns the keys of a named stream from the certificates in Welcomes.
class StreamVerifier {
 public:
  // Seeders may disagree while a key is replaced. Each further key makes an invalid signature cost another
  // verification.
  static constexpr std::size_t kMaxKeyCount = 4;

  explicit StreamVerifier(const ViewerToken& token, SignatureCache* cache = nullptr);

  // Ignores a certificate that the pool's key has not signed for the token's stream. Keeps the latest issued ones.
  void add_certificate(const std::optional<StreamCertificate>& certificate);
  // Its copies also accept the keys that are added later.
  [[nodiscard]] const Verifier& get_verifier() const { return verifier_; }

 private:
  std::string stream_name_;
  std::vector<StreamCertificate> certificates_;   // The latest issued first.
  std::shared_ptr<std::vector<PublicKey>> keys_;  // Those of `certificates_`. Null for the default stream.
  Verifier pool_verifier_;
  Verifier verifier_;
};

}  // namespace braidcast

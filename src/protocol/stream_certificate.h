#pragma once

#include <string>

#include "protocol/crypto.h"
#include "protocol/extensions.h"
#include "protocol/stream_names.h"

namespace braidcast {

// The statement of a pool's publisher key that `public_key` signs the stream `name`.
struct StreamCertificate {
  using Extensions = RecordExtensions<16>;

  std::string name;
  std::uint64_t id = 0;             // Random. The stream's signing key and its secret derive from it.
  std::uint64_t issue_unix_ms = 0;  // Of two certificates for one name, the later one replaces the earlier one.
  std::uint64_t expiry_unix_s = 0;  // 0 never expires. Seeders enforce it, because a viewer's clock may be wrong.
  PublicKey public_key{};
  Extensions extensions;
  Signature signature{};

  [[nodiscard]] StreamNumber get_stream() const { return compute_stream_number(name); }
  bool operator==(const StreamCertificate&) const = default;
};

inline constexpr std::size_t kMaxStreamCertificateSize = 1 + kMaxStreamNameSize + 3 * sizeof(std::uint64_t) +
                                                         sizeof(PublicKey) + StreamCertificate::Extensions::kMaxSize +
                                                         1 + sizeof(Signature);

// `signer` and `verifier` have the pool's key.
void sign_record(StreamCertificate& certificate, const Signer& signer);
[[nodiscard]] bool verify_record(const StreamCertificate& certificate, const Verifier& verifier);

}  // namespace braidcast

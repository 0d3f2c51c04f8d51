#pragma once

#include <optional>
#include <string>
#include <vector>

#include "protocol/crypto.h"
#include "protocol/extensions.h"
#include "protocol/stream_names.h"

namespace braidcast {

struct CertifiedKey {
  PublicKey public_key{};
  std::uint64_t revocation_id = 0;  // What `stream-key` prints and `revoke` takes.
};

// The statement of a pool's publisher key that `public_key` signs the stream `name`.
struct StreamCertificate {
  using Extensions = RecordExtensions<36>;

  std::string name;
  std::uint64_t id = 0;             // Random, or that of the replaced key. The stream's secret derives from it.
  std::uint64_t issue_unix_ms = 0;  // Of two certificates for one name, the later one replaces the earlier one.
  std::uint64_t expiry_unix_s = 0;  // 0 never expires. Seeders enforce it, because a viewer's clock may be wrong.
  PublicKey public_key{};
  Extensions extensions;
  Signature signature{};

  [[nodiscard]] StreamNumber get_stream() const { return compute_stream_number(name); }
  [[nodiscard]] CertifiedKey get_key() const;
  // A key that replaces another shares its stream secret, and both are valid until the other is withdrawn. Their
  // publishers are then each other's standbys. See journal/key-replacement.md.
  [[nodiscard]] std::optional<CertifiedKey> find_replaced_key() const;
  void set_replaced_key(const StreamCertificate& replaced);
  [[nodiscard]] bool replaces_certificate(const StreamCertificate& other) const;
  // The keys that sign the stream, its own first.
  [[nodiscard]] std::vector<PublicKey> list_keys(bool includes_replaced_key = true) const;
  bool operator==(const StreamCertificate&) const = default;
};

inline constexpr std::size_t kMaxStreamCertificateSize = 1 + kMaxStreamNameSize + 3 * sizeof(std::uint64_t) +
                                                         sizeof(PublicKey) + StreamCertificate::Extensions::kMaxSize +
                                                         1 + sizeof(Signature);

// `signer` and `verifier` have the pool's key.
void sign_record(StreamCertificate& certificate, const Signer& signer);
[[nodiscard]] bool verify_record(const StreamCertificate& certificate, const Verifier& verifier);

}  // namespace braidcast

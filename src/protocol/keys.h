// The credentials. Each derives from the publisher key, and none reveals that key or another kind of key.
#pragma once

#include <string>

#include "common/time.h"
#include "protocol/crypto.h"

namespace braidcast {

inline constexpr int kMaxViewerLimit = 63;

// The public part of a credential, which a client sends in its handshake.
struct Claims {
  enum class Role : std::uint8_t { kViewer, kSeeder };

  Role role = Role::kViewer;
  std::uint64_t token_id = 0;
  std::uint64_t expiry_unix_s = 0;  // 0 never expires.
  bool is_issued = false;           // With the issuer key. The other viewer tokens are operators'.
  std::uint8_t viewer_limit = 0;    // Of an issued token, up to kMaxViewerLimit. 0 is unlimited.
  // Not part of the token: each viewer draws it. It is sent only with a `viewer_limit`.
  std::uint32_t viewer_id = 0;
  // Not part of the token, and sent only in a Hello: it travels within WebTransport, where no observer can record it.
  bool is_in_session = false;

  bool operator==(const Claims&) const = default;
};

struct Credential {
  Claims claims;
  Secret secret{};  // derive_credential(seeder_key, claims).secret
};

struct PublisherKey {
  Secret master_secret{};
};

struct SeederKey {
  PublicKey publisher_public_key{};
  Secret pool_secret{};  // Authenticates seeders and derives credentials. It does not decrypt media.
};

// The publisher key's statement that a key may sign revocations.
struct IssuerCertificate {
  PublicKey public_key{};
  Signature signature{};

  bool operator==(const IssuerCertificate&) const = default;
};

// Issues and revokes viewer tokens. It can neither publish nor join as a seeder.
struct IssuerKey {
  PublicKey publisher_public_key{};
  Secret issuer_secret{};  // Seeders derive it too.
  Secret content_secret{};
  Secret signer_seed{};  // Of the key in `certificate`.
  IssuerCertificate certificate;
};

struct ViewerToken {
  PublicKey publisher_public_key{};
  Credential credential;
  Secret content_secret{};
};

Signer derive_signer(const PublisherKey& key);
Secret derive_content_secret(const PublisherKey& key);
SeederKey derive_seeder_key(const PublisherKey& key);
Credential derive_credential(const SeederKey& key, const Claims& claims);
Secret derive_issuer_secret(const SeederKey& key);
IssuerKey derive_issuer_key(const PublisherKey& key);
[[nodiscard]] bool verify_record(const IssuerCertificate& certificate, const Verifier& verifier);
// Identifies a set of keys, and is no secret.
std::uint32_t compute_key_fingerprint(const PublicKey& publisher_public_key);

// An operator's token.
ViewerToken issue_viewer_token(const PublisherKey& key, std::uint64_t token_id, std::uint64_t expiry_unix_s);
// A fan's token.
ViewerToken issue_viewer_token(const IssuerKey& key, std::uint64_t token_id, std::uint64_t expiry_unix_s,
                               int viewer_limit = 0);

// The text form is one URL-safe word with a kind, a format version and a checksum.
std::string format_key(const PublisherKey& key);
std::string format_key(const SeederKey& key);
std::string format_key(const IssuerKey& key);
std::string format_key(const ViewerToken& token);

// These ignore a byte order mark and surrounding white space. They throw a UserError that names the cause, such as
// another kind of key or a checksum mismatch, and never quotes `text`.
PublisherKey parse_publisher_key(std::string_view text);
SeederKey parse_seeder_key(std::string_view text);
IssuerKey parse_issuer_key(std::string_view text);  // Also derives it from a publisher key.
ViewerToken parse_viewer_token(std::string_view text);

}  // namespace braidcast

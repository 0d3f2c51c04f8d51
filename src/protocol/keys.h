// The credentials. Each derives from the publisher key, and none reveals that key or another kind of key.
#pragma once

#include <optional>
#include <string>

#include "common/time.h"
#include "protocol/stream_certificate.h"

namespace braidcast {

inline constexpr int kMaxViewerLimit = 63;
inline constexpr int kMaxScopeCount = 8;

// Issuer keys with different IDs have different secrets, so that one can be withdrawn. That of `keygen` has 0.
using IssuerId = std::uint16_t;
inline constexpr IssuerId kMaxIssuerId = 65'000;
// Only the publisher key acts with the next two, and neither can be withdrawn.
inline constexpr IssuerId kWithdrawalIssuerId = 65'534;  // Its revocations list issuer IDs instead of token IDs.
inline constexpr IssuerId kPublisherIssuerId = 65'535;

// Access to the streams whose names have `prefix`, including those that do not exist yet.
struct Scope {
  std::string prefix;  // The empty one covers all streams, and the default stream too.
  Secret secret{};     // Derives the secrets of longer prefixes, and the content secrets.
};

// The compute_stream_number of the prefixes of a token's scopes.
struct ScopeHashes {
  std::uint8_t count = 0;
  std::array<StreamNumber, kMaxScopeCount> hashes{};  // Zeros from `count` on.

  [[nodiscard]] std::span<const StreamNumber> get_hashes() const { return std::span(hashes).first(count); }
  bool operator==(const ScopeHashes&) const = default;
};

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
  ScopeHashes scopes;      // Without any, a token covers only the default stream.
  IssuerId issuer_id = 0;  // Of an issued token.

  [[nodiscard]] bool covers_stream(std::string_view name) const;
  bool operator==(const Claims&) const = default;
};

struct Credential {
  Claims claims;
  Secret secret{};                       // derive_credential(seeder_key, claims).secret
  StreamNumber stream = kDefaultStream;  // The one that its messages name.
};

struct PublisherKey {
  Secret master_secret{};
};

// Publishes one stream. That of a named stream can neither forge nor decrypt another stream, nor issue tokens.
struct StreamKey {
  StreamKey() = default;
  // A publisher key publishes the default stream. NOLINTNEXTLINE(google-explicit-constructor)
  StreamKey(const PublisherKey& key);

  PublicKey pool_public_key{};
  Secret signer_seed{};
  Secret stream_secret{};  // Shared with the seeders. For the default stream, it is the pool secret.
  Secret content_secret{};
  std::optional<StreamCertificate> certificate;  // Of a named stream.
};

// A key file has the pool's, which serves the default stream. See derive_stream_seeder_key.
struct SeederKey {
  PublicKey publisher_public_key{};  // Verifies the records of `stream`.
  Secret pool_secret{};              // Derives credentials. It does not decrypt media.
  // The following are set for a named stream.
  StreamNumber stream = kDefaultStream;
  std::optional<Secret> stream_secret;
  std::optional<StreamCertificate> certificate;

  // Authenticates the servers of `stream` to each other.
  [[nodiscard]] const Secret& get_server_secret() const { return stream_secret ? *stream_secret : pool_secret; }
  [[nodiscard]] std::string_view get_stream_name() const {
    return certificate ? certificate->name : std::string_view{};
  }
};

// The publisher key's statement that a key may sign revocations.
struct IssuerCertificate {
  PublicKey public_key{};
  Signature signature{};
  ScopeHashes scopes;  // The streams to which its revocations apply. Without any, all.
  IssuerId issuer_id = 0;

  bool operator==(const IssuerCertificate&) const = default;
};

// Issues and revokes viewer tokens. It can neither publish nor join as a seeder.
struct IssuerKey {
  PublicKey publisher_public_key{};
  Secret issuer_secret{};   // Seeders derive it too.
  Secret content_secret{};  // Of the default stream, if the key covers that.
  Secret signer_seed{};     // Of the key in `certificate`.
  IssuerCertificate certificate;
  std::vector<Scope> scopes;  // Without any, it covers only the default stream.
  MacKey submission_key{};    // Authenticates `revoke`. It is the same for all issuer IDs.
};

struct ViewerToken {
  PublicKey publisher_public_key{};
  Credential credential;
  Secret content_secret{};  // Of `stream_name`.
  std::string stream_name;  // Not part of the text form. See select_stream.
  Secret default_content_secret{};
  std::vector<Scope> scopes;
};

// Completes and signs `certificate`, of which the name, the ID and the times must be set.
StreamKey issue_stream_key(const PublisherKey& key, StreamCertificate certificate);
Signer derive_signer(const StreamKey& key);
Secret derive_content_secret(const StreamKey& key);
// From the key of a named stream, it lacks the pool secret, so it authenticates seeders and no viewer.
SeederKey derive_seeder_key(const StreamKey& key);
// Serves the stream of `certificate`, which the caller has verified, to seeders and viewers.
SeederKey derive_stream_seeder_key(const SeederKey& pool_key, const StreamCertificate& certificate);
Verifier make_verifier(const SeederKey& key, SignatureCache* cache = nullptr);
Credential derive_credential(const SeederKey& key, const Claims& claims);
Secret derive_issuer_secret(const SeederKey& key, IssuerId issuer_id = 0);
// IssuerKey::submission_key, from the secret of issuer ID 0.
MacKey derive_submission_key(const Secret& first_issuer_secret);
// IssuerCertificate::scopes for an issuer key with `scopes`.
ScopeHashes compute_revocation_scopes(std::span<const Scope> scopes);
// `prefixes` are up to kMaxScopeCount stream names or empty prefixes.
IssuerKey derive_issuer_key(const PublisherKey& key, const std::vector<std::string>& prefixes = {""},
                            IssuerId issuer_id = 0);
[[nodiscard]] bool verify_record(const IssuerCertificate& certificate, const Verifier& verifier);
// Identifies a set of keys, and is no secret.
std::uint32_t compute_key_fingerprint(const PublicKey& publisher_public_key);

// An operator's token. Without `prefixes`, it is for the default stream.
ViewerToken issue_viewer_token(const PublisherKey& key, std::uint64_t token_id, std::uint64_t expiry_unix_s,
                               const std::vector<std::string>& prefixes = {});
// A fan's token. Throws a UserError unless `key` covers its streams.
ViewerToken issue_viewer_token(const IssuerKey& key, std::uint64_t token_id, std::uint64_t expiry_unix_s,
                               int viewer_limit = 0, const std::vector<std::string>& prefixes = {});
// Returns `token` for watching the stream `name`, which is empty for the default stream. Throws a UserError that lists
// the token's scopes unless they cover it.
ViewerToken select_stream(ViewerToken token, std::string_view name);
// The secrets that decrypt the stream `name` and that `token` can derive: its content secret, and those of the scopes
// that cover it. The result is empty unless `token` covers that stream.
std::vector<Secret> list_stream_secrets(const ViewerToken& token, std::string_view name);

// The text form is one URL-safe word with a kind, a format version and a checksum.
std::string format_key(const PublisherKey& key);
std::string format_key(const StreamKey& key);  // Of a named stream.
std::string format_key(const SeederKey& key);
std::string format_key(const IssuerKey& key);
std::string format_key(const ViewerToken& token);

// These ignore a byte order mark and surrounding white space. They throw a UserError that names the cause, such as
// another kind of key or a checksum mismatch, and never quotes `text`.
PublisherKey parse_publisher_key(std::string_view text);
StreamKey parse_stream_key(std::string_view text);  // Also accepts a publisher key.
SeederKey parse_seeder_key(std::string_view text);
IssuerKey parse_issuer_key(std::string_view text);  // Also derives that of kPublisherIssuerId from a publisher key.
ViewerToken parse_viewer_token(std::string_view text);

}  // namespace braidcast

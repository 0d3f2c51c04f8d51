// How a CDN learns whether a fan may watch, without the fan's token. See docs/cdn.md and journal/cdn-access.md.
#pragma once

#include "protocol/control_messages.h"

namespace braidcast {

// Shows that its maker has the token with `claims`. It reveals no secret of that token, and opens no connection.
struct CdnCredential {
  Claims claims;
  std::uint64_t expiry_unix_s = 0;
  ByteArray<16> proof{};

  bool operator==(const CdnCredential&) const = default;
};

// What a fan sends to a CDN. An issuer key can authenticate claims with any scopes, because seeders do not know that
// key's own. It has the secrets only of its own streams, so the fan also proves those to the origin.
struct ProvenCdnCredential {
  using ScopeProof = ByteArray<8>;

  CdnCredential credential;
  std::vector<ScopeProof> scope_proofs;  // Empty for a token of the publisher key.

  // Whether it proves a secret of the stream `name` that `origin_token` has too, or needs no proof.
  [[nodiscard]] bool proves_stream(const ViewerToken& origin_token, std::string_view name) const;
};

// With a `stream_name`, it is valid only for that stream. Otherwise it is for all streams of the token.
CdnCredential derive_cdn_credential(const Credential& credential, std::uint64_t expiry_unix_s,
                                    std::string_view stream_name = {});
// Proves the scopes of `token` and its selected stream. An origin whose token has narrower scopes needs the latter.
ProvenCdnCredential add_scope_proofs(const CdnCredential& credential, const ViewerToken& token);
// The text form is hex digits.
std::string format_cdn_credential(const ProvenCdnCredential& proven);
std::optional<ProvenCdnCredential> parse_cdn_credential(std::string_view text);

enum class AccessResult : std::uint8_t {
  kGranted,
  kInvalidCredential,  // It is malformed, forged, from other keys, or for another stream.
  kExpiredCredential,  // Its token can make another.
  kExpiredToken,
  kRevokedToken,
  kStreamNotInToken,
};

const char* format_access_result(AccessResult result);

// From a CDN origin to a seeder. Both messages are authenticated with derive_access_key of the origin's token.
struct AccessQuery {
  std::uint64_t nonce = 0;
  Claims origin_claims;
  std::string stream_name;
  CdnCredential credential;

  bool operator==(const AccessQuery&) const = default;
};

struct AccessAnswer {
  std::uint64_t nonce = 0;
  AccessResult result = AccessResult::kInvalidCredential;

  bool operator==(const AccessAnswer&) const = default;
};

MessageKey derive_access_key(const Credential& origin_credential);
ByteView encode_message(const AccessQuery& query, const MessageKey& key, MessageBuffer& buffer);
ByteView encode_message(const AccessAnswer& answer, const MessageKey& key, MessageBuffer& buffer);
template <>
std::optional<AccessQuery> decode_control_message(ByteView payload);
template <>
std::optional<AccessAnswer> decode_control_message(ByteView payload);

}  // namespace braidcast

#include "serve/access_responder.h"

#include <sodium.h>

#include "serve/denials.h"

namespace braidcast {
namespace {

bool has_proof(const CdnCredential& credential, const Credential& token_credential, std::string_view stream_name) {
  const CdnCredential expected = derive_cdn_credential(token_credential, credential.expiry_unix_s, stream_name);
  return sodium_memcmp(credential.proof.data(), expected.proof.data(), expected.proof.size()) == 0;
}

// Returns kGranted unless the token has expired, or is revoked for `stream_name`. No viewer limit applies at a CDN.
AccessResult check_claims(const Claims& claims, std::string_view stream_name, const RevocationLog& revocations,
                          Duration unix_time) {
  if (Denials{revocations.get_token_ids()}.find_reason(claims, stream_name)) return AccessResult::kRevokedToken;
  return has_expired(claims, unix_time) ? AccessResult::kExpiredToken : AccessResult::kGranted;
}

AccessResult check_credential(const AccessQuery& query, const SeederKey& key, const RevocationLog& revocations,
                              Duration unix_time) {
  const auto& [claims, expiry_unix_s, proof] = query.credential;
  const Credential token_credential = derive_credential(key, claims);
  if (!has_proof(query.credential, token_credential, "") &&
      !has_proof(query.credential, token_credential, query.stream_name))
    return AccessResult::kInvalidCredential;
  if (!claims.covers_stream(query.stream_name)) return AccessResult::kStreamNotInToken;
  const AccessResult result = check_claims(claims, query.stream_name, revocations, unix_time);
  const auto unix_time_s = static_cast<std::uint64_t>(unix_time / 1s);
  return result == AccessResult::kGranted && expiry_unix_s <= unix_time_s ? AccessResult::kExpiredCredential : result;
}

}  // namespace

bool has_expired(const Claims& claims, Duration unix_time) {
  return claims.expiry_unix_s != 0 && claims.expiry_unix_s <= static_cast<std::uint64_t>(unix_time / 1s);
}

ByteView answer_access_query(ByteView payload, const SeederKey& key, const RevocationLog& revocations,
                             Duration unix_time, MessageBuffer& buffer) {
  const std::optional<AccessQuery> query = decode_control_message<AccessQuery>(payload);
  if (!query || query->origin_claims.is_issued) return {};
  const MessageKey message_key = derive_access_key(derive_credential(key, query->origin_claims));
  if (!verify_mac(payload, message_key) ||
      check_claims(query->origin_claims, query->stream_name, revocations, unix_time) != AccessResult::kGranted) {
    return {};
  }
  return encode_message(AccessAnswer{query->nonce, check_credential(*query, key, revocations, unix_time)}, message_key,
                        buffer);
}

}  // namespace braidcast

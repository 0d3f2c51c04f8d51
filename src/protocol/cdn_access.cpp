#include "protocol/cdn_access.h"

#include <sodium.h>

#include "protocol/message_fields.h"

namespace braidcast {
namespace {

constexpr int kMaxScopeProofCount = kMaxScopeCount + 1;

void write_token_claims(WireWriter& writer, const Claims& claims) {
  writer.write_claims(claims);
  writer.write_scope_hashes(claims.scopes);
}

Claims read_token_claims(WireReader& reader) {
  Claims claims = reader.read_claims();
  claims.scopes = reader.read_scope_hashes();
  reader.require_condition(claims.role == Claims::Role::kViewer);
  return claims;
}

void write_credential(WireWriter& writer, const CdnCredential& credential) {
  write_token_claims(writer, credential.claims);
  writer.write_u64(credential.expiry_unix_s);
  writer.write_bytes(credential.proof);
}

CdnCredential read_credential(WireReader& reader) {
  return {read_token_claims(reader), reader.read_u64(), reader.read_array<sizeof CdnCredential::proof>()};
}

bool needs_scope_proofs(const Claims& claims) { return claims.is_issued && claims.issuer_id != kPublisherIssuerId; }

ProvenCdnCredential::ScopeProof compute_scope_proof(const Secret& secret, const CdnCredential& credential) {
  const Secret digest = derive_secret(secret, "cdn scope", credential.proof);
  return WireReader(digest).read_array<sizeof(ProvenCdnCredential::ScopeProof)>();
}

}  // namespace

bool ProvenCdnCredential::proves_stream(const ViewerToken& origin_token, std::string_view name) const {
  if (!needs_scope_proofs(credential.claims)) return true;
  return std::ranges::any_of(list_stream_secrets(origin_token, name), [&](const Secret& secret) {
    const ScopeProof expected = compute_scope_proof(secret, credential);
    return std::ranges::any_of(scope_proofs, [&](const ScopeProof& proof) {
      return sodium_memcmp(proof.data(), expected.data(), expected.size()) == 0;
    });
  });
}

ProvenCdnCredential add_scope_proofs(const CdnCredential& credential, const ViewerToken& token) {
  ProvenCdnCredential proven{credential};
  if (!needs_scope_proofs(credential.claims)) return proven;
  if (credential.claims.covers_stream(token.stream_name))
    proven.scope_proofs.push_back(compute_scope_proof(token.content_secret, credential));
  for (const Scope& scope : token.scopes) proven.scope_proofs.push_back(compute_scope_proof(scope.secret, credential));
  return proven;
}

CdnCredential derive_cdn_credential(const Credential& credential, std::uint64_t expiry_unix_s,
                                    std::string_view stream_name) {
  Bytes context(sizeof expiry_unix_s);
  WireWriter(context).write_u64(expiry_unix_s);
  context.insert(context.end(), stream_name.begin(), stream_name.end());
  // The secret already depends on the claims.
  return {credential.claims, expiry_unix_s, derive_mac_key(credential.secret, "cdn credential", context)};
}

std::string format_cdn_credential(const ProvenCdnCredential& proven) {
  MessageBuffer buffer;
  WireWriter writer(buffer);
  write_credential(writer, proven.credential);
  // Without proofs, the text is what an origin of 0.4.0 expects.
  if (!proven.scope_proofs.empty()) {
    write_count(writer, "scope proof count", proven.scope_proofs.size(), kMaxScopeProofCount);
    for (const auto& proof : proven.scope_proofs) writer.write_bytes(proof);
  }
  return format_hex(writer.get_written());
}

std::optional<ProvenCdnCredential> parse_cdn_credential(std::string_view text) {
  MessageBuffer buffer;
  std::size_t size = 0;
  if (text.empty() ||
      sodium_hex2bin(buffer.data(), buffer.size(), text.data(), text.size(), nullptr, &size, nullptr) != 0)
    return std::nullopt;
  WireReader reader(ByteView(buffer).first(size));
  ProvenCdnCredential proven{read_credential(reader)};
  if (needs_scope_proofs(proven.credential.claims)) {
    proven.scope_proofs.resize(reader.read_bounded(kMaxScopeProofCount));
    if (proven.scope_proofs.empty()) return std::nullopt;
  }
  for (auto& proof : proven.scope_proofs) proof = reader.read_array<sizeof proof>();
  return reader.is_complete() ? std::optional(proven) : std::nullopt;
}

const char* format_access_result(AccessResult result) {
  constexpr std::array kNames{"granted",       "invalid_credential", "expired_credential",
                              "expired_token", "revoked_token",      "stream_not_in_token"};
  return kNames.at(static_cast<std::size_t>(result));
}

MessageKey derive_access_key(const Credential& origin_credential) {
  return {derive_mac_key(origin_credential.secret, "access query"), kDefaultStream};
}

ByteView encode_message(const AccessQuery& query, const MessageKey& key, MessageBuffer& buffer) {
  WireWriter writer = begin_message(ControlType::kAccessQuery, key.stream, buffer);
  writer.write_u64(query.nonce);
  write_token_claims(writer, query.origin_claims);
  writer.write_stream_name(query.stream_name);
  write_credential(writer, query.credential);
  return finish_message(writer, key);
}

template <>
std::optional<AccessQuery> decode_control_message(ByteView payload) {
  WireReader reader(payload);
  read_header(reader, ControlType::kAccessQuery);
  AccessQuery query{reader.read_u64(), read_token_claims(reader), reader.read_stream_name(), read_credential(reader)};
  reader.skip_extensions();
  reader.skip_mac();
  if (!reader.is_complete()) return std::nullopt;
  return query;
}

ByteView encode_message(const AccessAnswer& answer, const MessageKey& key, MessageBuffer& buffer) {
  WireWriter writer = begin_message(ControlType::kAccessAnswer, key.stream, buffer);
  writer.write_u64(answer.nonce);
  writer.write_u8(static_cast<std::uint8_t>(answer.result));
  return finish_message(writer, key);
}

template <>
std::optional<AccessAnswer> decode_control_message(ByteView payload) {
  WireReader reader(payload);
  read_header(reader, ControlType::kAccessAnswer);
  const AccessAnswer answer{reader.read_u64(), reader.read_bounded(AccessResult::kStreamNotInToken)};
  reader.skip_extensions();
  reader.skip_mac();
  return reader.is_complete() ? std::optional(answer) : std::nullopt;
}

}  // namespace braidcast

// The derivation of the credentials. key_text.cpp has their text form.
#include "protocol/keys.h"

#include "common/assert.h"
#include "common/error.h"
#include "protocol/wire.h"

namespace braidcast {
namespace {

Credential derive_credential(const Secret& secret, const Claims& claims, StreamNumber stream) {
  ByteArray<kClaimsSize + sizeof(ScopeHashes)> context;
  WireWriter writer(context);
  writer.write_claims(claims);
  if (claims.scopes.count > 0) writer.write_scope_hashes(claims.scopes);
  return {claims, derive_secret(secret, "credential", writer.get_written()), stream};
}

Bytes encode_statement(const IssuerCertificate& certificate) {
  const bool has_scopes = certificate.scopes.count > 0;
  const std::string label = fmt::format("braidcast {}issuer{}:", has_scopes ? "scoped " : "",
                                        certificate.issuer_id == 0 ? "" : fmt::format(" {}", certificate.issuer_id));
  Bytes statement(label.size() + sizeof(PublicKey) + sizeof(ScopeHashes));
  WireWriter writer(statement);
  writer.write_bytes(view_bytes(label));
  writer.write_bytes(certificate.public_key);
  if (has_scopes) writer.write_scope_hashes(certificate.scopes);
  statement.resize(writer.get_written().size());
  return statement;
}

// The name is part of the context, so that equal IDs never give two streams one secret.
Secret derive_certificate_secret(const Secret& secret, std::string_view label, const StreamCertificate& certificate) {
  ByteArray<sizeof certificate.id + kMaxStreamNameSize> context;
  WireWriter writer(context);
  writer.write_u64(certificate.id);
  writer.write_bytes(view_bytes(certificate.name));
  return derive_secret(secret, label, writer.get_written());
}

Scope derive_root_scope(const PublisherKey& key) { return {"", derive_secret(key.master_secret, "stream content")}; }

// Requires that `scope` covers `name`.
Scope narrow_scope(Scope scope, std::string_view name) {
  for (const std::string_view prefix : list_stream_prefixes(name)) {
    if (prefix.size() > scope.prefix.size())
      scope = {std::string(prefix), derive_secret(scope.secret, "scope", view_bytes(prefix))};
  }
  return scope;
}

// Unlike the scope of `name`, it does not reveal the streams below `name`.
Secret derive_content_secret(const Scope& scope, std::string_view name) {
  return derive_secret(narrow_scope(scope, name).secret, "content");
}

// `owner` names the holder of `scopes` in the error.
const Scope& require_scope(const std::vector<Scope>& scopes, std::string_view name, std::string_view owner) {
  std::string prefixes;
  for (const Scope& scope : scopes) {
    if (has_stream_prefix(name, scope.prefix)) return scope;
    prefixes += (prefixes.empty() ? "" : ", ") + scope.prefix;
  }
  const std::string_view empty_name = scopes.empty() ? "all streams" : "the default stream";
  throw UserError("the {} does not cover {}; it covers only {}", owner, name.empty() ? empty_name : name,
                  scopes.empty() ? "the default stream" : "the streams under " + prefixes);
}

// `secret` derives the credential.
ViewerToken make_token(const IssuerKey& key, const Secret& secret, Claims claims,
                       const std::vector<std::string>& prefixes) {
  if (prefixes.empty() && !key.scopes.empty()) require_scope(key.scopes, "", "issuer key");
  ViewerToken token{key.publisher_public_key};
  for (const std::string& prefix : prefixes) {
    token.scopes.push_back(narrow_scope(require_scope(key.scopes, prefix, "issuer key"), prefix));
    claims.scopes.hashes.at(claims.scopes.count++) = compute_stream_number(prefix);
  }
  token.credential = derive_credential(secret, claims, kDefaultStream);
  if (claims.covers_stream("")) token.content_secret = token.default_content_secret = key.content_secret;
  return token;
}

}  // namespace

bool Claims::covers_stream(std::string_view name) const {
  if (scopes.count == 0) return name.empty();
  return std::ranges::any_of(list_stream_prefixes(name), [&](std::string_view prefix) {
    return std::ranges::count(scopes.get_hashes(), compute_stream_number(prefix)) > 0;
  });
}

StreamKey::StreamKey(const PublisherKey& key)
    : signer_seed(derive_secret(key.master_secret, "signer")),
      stream_secret(derive_secret(key.master_secret, "pool")),
      content_secret(derive_secret(key.master_secret, "content")) {
  pool_public_key = Signer(signer_seed).get_public_key();
}

StreamKey issue_stream_key(const PublisherKey& key, StreamCertificate certificate) {
  BRAIDCAST_ASSERT(is_valid_stream_name(certificate.name));
  const StreamKey pool_key(key);
  StreamKey stream_key;
  stream_key.pool_public_key = pool_key.pool_public_key;
  // A replacement has the ID of its predecessor, whose holder must not be able to derive its signer.
  const std::string signer_label =
      certificate.find_replaced_key() ? fmt::format("stream signer {}", certificate.issue_unix_ms) : "stream signer";
  stream_key.signer_seed = derive_certificate_secret(key.master_secret, signer_label, certificate);
  stream_key.stream_secret = derive_certificate_secret(pool_key.stream_secret, "stream", certificate);
  stream_key.content_secret = derive_content_secret(derive_root_scope(key), certificate.name);
  certificate.public_key = Signer(stream_key.signer_seed).get_public_key();
  sign_record(certificate, derive_signer(pool_key));
  stream_key.certificate = std::move(certificate);
  return stream_key;
}

Signer derive_signer(const StreamKey& key) {
  return Signer(key.signer_seed, key.certificate ? key.certificate->get_stream() : kDefaultStream);
}

Secret derive_content_secret(const StreamKey& key) { return key.content_secret; }

SeederKey derive_seeder_key(const StreamKey& key) {
  if (!key.certificate) return {key.pool_public_key, key.stream_secret};
  return {key.certificate->public_key, key.stream_secret, key.certificate->get_stream(), key.stream_secret,
          key.certificate};
}

SeederKey derive_stream_seeder_key(const SeederKey& pool_key, const StreamCertificate& certificate) {
  return {certificate.public_key, pool_key.pool_secret, certificate.get_stream(),
          derive_certificate_secret(pool_key.pool_secret, "stream", certificate), certificate};
}

Verifier make_verifier(const SeederKey& key, SignatureCache* cache) {
  return Verifier(
      key.publisher_public_key, cache, key.stream,
      key.certificate ? std::make_shared<const std::vector<PublicKey>>(key.certificate->list_keys()) : nullptr);
}

Credential derive_credential(const SeederKey& key, const Claims& claims) {
  if (claims.role == Claims::Role::kSeeder) return derive_credential(key.get_server_secret(), claims, key.stream);
  return derive_credential(claims.is_issued ? derive_issuer_secret(key, claims.issuer_id) : key.pool_secret, claims,
                           key.stream);
}

Secret derive_issuer_secret(const SeederKey& key, IssuerId issuer_id) {
  const auto context = std::bit_cast<ByteArray<sizeof issuer_id>>(issuer_id);
  return derive_secret(key.pool_secret, "issuer", issuer_id == 0 ? ByteView{} : context);
}

MacKey derive_submission_key(const Secret& first_issuer_secret) {
  return derive_mac_key(first_issuer_secret, "revocation");
}

ScopeHashes compute_revocation_scopes(std::span<const Scope> scopes) {
  ScopeHashes hashes;
  for (const Scope& scope : scopes) {
    if (scope.prefix.empty()) return {};
    hashes.hashes.at(hashes.count++) = compute_stream_number(scope.prefix);
  }
  return hashes;
}

IssuerKey derive_issuer_key(const PublisherKey& key, const std::vector<std::string>& prefixes, IssuerId issuer_id) {
  BRAIDCAST_ASSERT(prefixes.size() <= kMaxScopeCount);
  const StreamKey pool_key(key);
  IssuerKey issuer{.publisher_public_key = pool_key.pool_public_key,
                   .issuer_secret = derive_issuer_secret(derive_seeder_key(pool_key), issuer_id),
                   .certificate = {.issuer_id = issuer_id},
                   .submission_key = derive_submission_key(derive_issuer_secret(derive_seeder_key(pool_key)))};
  for (const std::string& prefix : prefixes) issuer.scopes.push_back(narrow_scope(derive_root_scope(key), prefix));
  issuer.certificate.scopes = compute_revocation_scopes(issuer.scopes);
  // Certificates are public, so keys with different scopes or IDs must not share a signer.
  issuer.signer_seed = derive_secret(
      key.master_secret, "issuer signer",
      issuer.certificate.scopes.count > 0 || issuer_id != 0 ? encode_statement(issuer.certificate) : Bytes{});
  issuer.certificate.public_key = Signer(issuer.signer_seed).get_public_key();
  issuer.certificate.signature = derive_signer(pool_key).sign_message(encode_statement(issuer.certificate));
  if (prefixes.empty() || std::ranges::count(prefixes, "") > 0) issuer.content_secret = pool_key.content_secret;
  return issuer;
}

bool verify_record(const IssuerCertificate& certificate, const Verifier& verifier) {
  return verifier.verify_signature(encode_statement(certificate), certificate.signature);
}

std::uint32_t compute_key_fingerprint(const PublicKey& publisher_public_key) {
  return WireReader(publisher_public_key).read_u32();
}

ViewerToken issue_viewer_token(const PublisherKey& key, std::uint64_t token_id, std::uint64_t expiry_unix_s,
                               const std::vector<std::string>& prefixes) {
  const StreamKey pool_key(key);
  const IssuerKey issuer{.publisher_public_key = pool_key.pool_public_key,
                         .content_secret = pool_key.content_secret,
                         .scopes = {derive_root_scope(key)}};
  return make_token(issuer, pool_key.stream_secret, {Claims::Role::kViewer, token_id, expiry_unix_s}, prefixes);
}

ViewerToken issue_viewer_token(const IssuerKey& key, std::uint64_t token_id, std::uint64_t expiry_unix_s,
                               int viewer_limit, const std::vector<std::string>& prefixes) {
  const Claims claims{.token_id = token_id,
                      .expiry_unix_s = expiry_unix_s,
                      .is_issued = true,
                      .viewer_limit = static_cast<std::uint8_t>(viewer_limit),
                      .issuer_id = key.certificate.issuer_id};
  return make_token(key, key.issuer_secret, claims, prefixes);
}

ViewerToken select_stream(ViewerToken token, std::string_view name) {
  token.content_secret = token.default_content_secret;
  if (!token.scopes.empty() || !name.empty()) {
    const Scope& scope = require_scope(token.scopes, name, "token");
    if (!name.empty()) token.content_secret = derive_content_secret(scope, name);
  }
  token.stream_name = name;
  token.credential.stream = compute_stream_number(name);
  return token;
}

std::vector<Secret> list_stream_secrets(const ViewerToken& token, std::string_view name) {
  if (!token.credential.claims.covers_stream(name)) return {};
  std::vector<Secret> secrets;
  if (name.empty()) secrets.push_back(token.default_content_secret);
  for (const Scope& scope : token.scopes) {
    if (!has_stream_prefix(name, scope.prefix)) continue;
    if (!name.empty()) secrets.push_back(derive_content_secret(scope, name));
    for (const std::string_view prefix : list_stream_prefixes(name)) {
      if (prefix.size() >= scope.prefix.size()) secrets.push_back(narrow_scope(scope, prefix).secret);
    }
  }
  return secrets;
}

}  // namespace braidcast

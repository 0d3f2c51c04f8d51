#include "protocol/keys.h"

#include <sodium.h>

#include "common/error.h"
#include "protocol/wire.h"

namespace braidcast {
namespace {

struct KeyKind {
  std::string_view prefix;
  std::string_view name;
  std::size_t body_size;
  std::string_view expected_name = name;
};

constexpr KeyKind kPublisherKind{"braidcast-publisher-", "publisher key", sizeof(Secret)};
constexpr KeyKind kSeederKind{"braidcast-seeder-", "seeder key", sizeof(PublicKey) + sizeof(Secret)};
constexpr KeyKind kIssuerKind{"braidcast-issuer-", "token issuer key",
                              2 * sizeof(PublicKey) + 3 * sizeof(Secret) + sizeof(Signature),
                              "publisher key or an issuer key"};
constexpr KeyKind kViewerKind{"braidcast-viewer-", "viewer token",
                              sizeof(PublicKey) + kClaimsSize + 2 * sizeof(Secret)};
constexpr std::string_view kVersionTag = "v1.";
constexpr std::size_t kChecksumSize = 4;
constexpr int kBase64Variant = sodium_base64_VARIANT_URLSAFE_NO_PADDING;

using KeyBuffer = ByteArray<kIssuerKind.body_size + kChecksumSize>;

ByteArray<kChecksumSize> compute_checksum(ByteView body) {
  return WireReader(compute_sha256(body)).read_array<kChecksumSize>();
}

std::size_t compute_base64_size(const KeyKind& kind) {
  return sodium_base64_encoded_len(kind.body_size + kChecksumSize, kBase64Variant) - 1;  // Without the terminator.
}

std::string encode_key(const KeyKind& kind, WireWriter& body) {
  body.write_bytes(compute_checksum(body.get_written()));
  std::string text(compute_base64_size(kind), '\0');
  sodium_bin2base64(text.data(), text.size() + 1, body.get_written().data(), body.get_written().size(), kBase64Variant);
  return fmt::format("{}{}{}", kind.prefix, kVersionTag, text);
}

std::string_view trim_text(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  constexpr std::string_view kWhiteSpace = " \t\r\n\v\f";
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  text.remove_prefix(std::min(text.find_first_not_of(kWhiteSpace), text.size()));
  return text.substr(0, text.find_last_not_of(kWhiteSpace) + 1);
}

// Returns the text after the kind and the version.
std::string_view remove_key_prefix(const KeyKind& kind, std::string_view text) {
  if (text.empty()) throw UserError("the {} is empty", kind.name);
  if (text.find('\0') != std::string_view::npos) {
    throw UserError("the {} contains NUL bytes, as UTF-16 text does; expected ASCII or UTF-8", kind.name);
  }
  if (!text.starts_with(kind.prefix)) {
    for (const KeyKind& other : {kPublisherKind, kSeederKind, kIssuerKind, kViewerKind}) {
      if (text.starts_with(other.prefix))
        throw UserError("this is a {}; expected a {}", other.name, kind.expected_name);
    }
    throw UserError("this is not a {}; expected text that starts with \"{}\"", kind.expected_name, kind.prefix);
  }
  text.remove_prefix(kind.prefix.size());
  if (!text.starts_with(kVersionTag)) {
    throw UserError("the {} has an unsupported format version; expected \"{}{}\"", kind.name, kind.prefix, kVersionTag);
  }
  return text.substr(kVersionTag.size());
}

// Returns a reader of the verified body, which is stored in `buffer`.
WireReader decode_key(const KeyKind& kind, std::string_view text, KeyBuffer& buffer) {
  const std::string_view base64 = remove_key_prefix(kind, trim_text(text));
  if (base64.size() != compute_base64_size(kind)) {
    throw UserError("the {} is truncated or has extra text: {} bytes follow its prefix; expected {}", kind.name,
                    base64.size(), compute_base64_size(kind));
  }
  // libsodium 1.0.18 decodes a byte above 0x7F as a valid digit.
  if (std::ranges::any_of(view_bytes(base64), [](std::uint8_t byte) { return byte > 0x7F; }) ||
      sodium_base642bin(buffer.data(), buffer.size(), base64.data(), base64.size(), nullptr, nullptr, nullptr,
                        kBase64Variant) != 0) {
    throw UserError("the {} is corrupt: it is not valid base64url", kind.name);
  }
  const ByteView body(buffer.data(), kind.body_size);
  if (!std::ranges::equal(compute_checksum(body), ByteView(buffer).subspan(kind.body_size, kChecksumSize))) {
    throw UserError("the {} is corrupt: its checksum does not match", kind.name);
  }
  return WireReader(body);
}

Credential derive_credential(const Secret& secret, const Claims& claims) {
  ByteArray<kClaimsSize> context;
  WireWriter(context).write_claims(claims);
  return {claims, derive_secret(secret, "credential", context)};
}

Bytes encode_statement(const IssuerCertificate& certificate) {
  const ByteView label = view_bytes("braidcast issuer:");
  Bytes statement(label.size() + sizeof(PublicKey));
  WireWriter writer(statement);
  writer.write_bytes(label);
  writer.write_bytes(certificate.public_key);
  return statement;
}

}  // namespace

Signer derive_signer(const PublisherKey& key) { return Signer(derive_secret(key.master_secret, "signer")); }

Secret derive_content_secret(const PublisherKey& key) { return derive_secret(key.master_secret, "content"); }

SeederKey derive_seeder_key(const PublisherKey& key) {
  return {derive_signer(key).get_public_key(), derive_secret(key.master_secret, "pool")};
}

Credential derive_credential(const SeederKey& key, const Claims& claims) {
  const bool is_issued = claims.is_issued && claims.role == Claims::Role::kViewer;
  return derive_credential(is_issued ? derive_issuer_secret(key) : key.pool_secret, claims);
}

Secret derive_issuer_secret(const SeederKey& key) { return derive_secret(key.pool_secret, "issuer"); }

IssuerKey derive_issuer_key(const PublisherKey& key) {
  const SeederKey seeder_key = derive_seeder_key(key);
  const Secret signer_seed = derive_secret(key.master_secret, "issuer signer");
  IssuerCertificate certificate{Signer(signer_seed).get_public_key()};
  certificate.signature = derive_signer(key).sign_message(encode_statement(certificate));
  return {seeder_key.publisher_public_key, derive_issuer_secret(seeder_key), derive_content_secret(key), signer_seed,
          certificate};
}

bool verify_record(const IssuerCertificate& certificate, const Verifier& verifier) {
  return verifier.verify_signature(encode_statement(certificate), certificate.signature);
}

std::uint32_t compute_key_fingerprint(const PublicKey& publisher_public_key) {
  return WireReader(publisher_public_key).read_u32();
}

ViewerToken issue_viewer_token(const PublisherKey& key, std::uint64_t token_id, std::uint64_t expiry_unix_s) {
  const SeederKey seeder_key = derive_seeder_key(key);
  return {seeder_key.publisher_public_key,
          derive_credential(seeder_key, {Claims::Role::kViewer, token_id, expiry_unix_s}), derive_content_secret(key)};
}

ViewerToken issue_viewer_token(const IssuerKey& key, std::uint64_t token_id, std::uint64_t expiry_unix_s,
                               int viewer_limit) {
  const Claims claims{.token_id = token_id,
                      .expiry_unix_s = expiry_unix_s,
                      .is_issued = true,
                      .viewer_limit = static_cast<std::uint8_t>(viewer_limit)};
  return {key.publisher_public_key, derive_credential(key.issuer_secret, claims), key.content_secret};
}

std::string format_key(const PublisherKey& key) {
  KeyBuffer buffer;
  WireWriter writer(buffer);
  writer.write_bytes(key.master_secret);
  return encode_key(kPublisherKind, writer);
}

std::string format_key(const SeederKey& key) {
  KeyBuffer buffer;
  WireWriter writer(buffer);
  writer.write_bytes(key.publisher_public_key);
  writer.write_bytes(key.pool_secret);
  return encode_key(kSeederKind, writer);
}

std::string format_key(const IssuerKey& key) {
  KeyBuffer buffer;
  WireWriter writer(buffer);
  for (const auto& field :
       {key.publisher_public_key, key.issuer_secret, key.content_secret, key.signer_seed, key.certificate.public_key}) {
    writer.write_bytes(field);
  }
  writer.write_bytes(key.certificate.signature);
  return encode_key(kIssuerKind, writer);
}

std::string format_key(const ViewerToken& token) {
  KeyBuffer buffer;
  WireWriter writer(buffer);
  writer.write_bytes(token.publisher_public_key);
  writer.write_claims(token.credential.claims);
  writer.write_bytes(token.credential.secret);
  writer.write_bytes(token.content_secret);
  return encode_key(kViewerKind, writer);
}

PublisherKey parse_publisher_key(std::string_view text) {
  KeyBuffer buffer;
  return {decode_key(kPublisherKind, text, buffer).read_array<sizeof(Secret)>()};
}

SeederKey parse_seeder_key(std::string_view text) {
  KeyBuffer buffer;
  WireReader reader = decode_key(kSeederKind, text, buffer);
  return {reader.read_array<sizeof(PublicKey)>(), reader.read_array<sizeof(Secret)>()};
}

IssuerKey parse_issuer_key(std::string_view text) {
  if (trim_text(text).starts_with(kPublisherKind.prefix)) return derive_issuer_key(parse_publisher_key(text));
  KeyBuffer buffer;
  WireReader reader = decode_key(kIssuerKind, text, buffer);
  return {reader.read_array<sizeof(PublicKey)>(),
          reader.read_array<sizeof(Secret)>(),
          reader.read_array<sizeof(Secret)>(),
          reader.read_array<sizeof(Secret)>(),
          {reader.read_array<sizeof(PublicKey)>(), reader.read_array<sizeof(Signature)>()}};
}

ViewerToken parse_viewer_token(std::string_view text) {
  KeyBuffer buffer;
  WireReader reader = decode_key(kViewerKind, text, buffer);
  const ViewerToken token{reader.read_array<sizeof(PublicKey)>(),
                          {reader.read_claims(), reader.read_array<sizeof(Secret)>()},
                          reader.read_array<sizeof(Secret)>()};
  if (!reader.is_complete() || token.credential.claims.role != Claims::Role::kViewer) {
    throw UserError("the viewer token is corrupt: its role is not viewer");
  }
  return token;
}

}  // namespace braidcast

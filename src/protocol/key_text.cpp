// The text form of the credentials.
#include <sodium.h>

#include "common/error.h"
#include "protocol/wire.h"

namespace braidcast {
namespace {

struct KeyKind {
  std::string_view prefix;
  std::string_view name;
  std::size_t body_size;  // In format version 1, or 0 if it varies.
  std::string_view expected_name = name;
  bool may_have_scopes = false;  // Format version 2 appends them to the body.
};

constexpr KeyKind kPublisherKind{"braidcast-publisher-", "publisher key", sizeof(Secret)};
constexpr KeyKind kStreamKind{"braidcast-stream-", "stream key", 0, "publisher key or a stream key"};
constexpr KeyKind kSeederKind{"braidcast-seeder-", "seeder key", sizeof(PublicKey) + sizeof(Secret)};
constexpr KeyKind kIssuerKind{"braidcast-issuer-", "token issuer key",
                              2 * sizeof(PublicKey) + 3 * sizeof(Secret) + sizeof(Signature),
                              "publisher key or an issuer key", true};
constexpr KeyKind kViewerKind{"braidcast-viewer-", "viewer token", sizeof(PublicKey) + kClaimsSize + 2 * sizeof(Secret),
                              "viewer token", true};
constexpr std::string_view kVersionTag = "v1.";
constexpr std::string_view kScopedVersionTag = "v2.";
// An issuer key with an ID has that and its submission key before the scopes.
constexpr std::string_view kIssuerIdVersionTag = "v3.";
constexpr std::size_t kChecksumSize = 4;
constexpr int kBase64Variant = sodium_base64_VARIANT_URLSAFE_NO_PADDING;

using KeyBuffer = ByteArray<kIssuerKind.body_size + sizeof(IssuerId) + sizeof(MacKey) + 1 +
                            kMaxScopeCount*(1 + kMaxStreamNameSize + sizeof(Secret)) + kChecksumSize>;

ByteArray<kChecksumSize> compute_checksum(ByteView body) {
  return WireReader(compute_sha256(body)).read_array<kChecksumSize>();
}

std::size_t compute_base64_size(std::size_t body_size) {
  return sodium_base64_encoded_len(body_size + kChecksumSize, kBase64Variant) - 1;  // Without the terminator.
}

std::string encode_key(const KeyKind& kind, WireWriter& body, std::span<const Scope> scopes = {},
                       bool has_issuer_id = false) {
  if (!scopes.empty()) body.write_u8(static_cast<std::uint8_t>(scopes.size()));
  for (const Scope& scope : scopes) {
    body.write_stream_name(scope.prefix);
    body.write_bytes(scope.secret);
  }
  std::string text(compute_base64_size(body.get_written().size()), '\0');
  body.write_bytes(compute_checksum(body.get_written()));
  sodium_bin2base64(text.data(), text.size() + 1, body.get_written().data(), body.get_written().size(), kBase64Variant);
  return fmt::format("{}{}{}", kind.prefix,
                     has_issuer_id    ? kIssuerIdVersionTag
                     : scopes.empty() ? kVersionTag
                                      : kScopedVersionTag,
                     text);
}

std::string_view trim_text(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  constexpr std::string_view kWhiteSpace = " \t\r\n\v\f";
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  text.remove_prefix(std::min(text.find_first_not_of(kWhiteSpace), text.size()));
  return text.substr(0, text.find_last_not_of(kWhiteSpace) + 1);
}

// Returns the text after the kind, which begins with a supported version.
std::string_view remove_key_prefix(const KeyKind& kind, std::string_view text) {
  if (text.empty()) throw UserError("the {} is empty", kind.name);
  if (text.find('\0') != std::string_view::npos) {
    throw UserError("the {} contains NUL bytes, as UTF-16 text does; expected ASCII or UTF-8", kind.name);
  }
  if (!text.starts_with(kind.prefix)) {
    for (const KeyKind& other : {kPublisherKind, kStreamKind, kSeederKind, kIssuerKind, kViewerKind}) {
      if (text.starts_with(other.prefix))
        throw UserError("this is a {}; expected a {}", other.name, kind.expected_name);
    }
    throw UserError("this is not a {}; expected text that starts with \"{}\"", kind.expected_name, kind.prefix);
  }
  text.remove_prefix(kind.prefix.size());
  if (!text.starts_with(kVersionTag) && !(kind.may_have_scopes && text.starts_with(kScopedVersionTag)) &&
      !(&kind == &kIssuerKind && text.starts_with(kIssuerIdVersionTag))) {
    throw UserError("the {} has an unsupported format version; expected \"{}{}\"", kind.name, kind.prefix, kVersionTag);
  }
  return text;
}

// Returns a reader of the verified body, which is stored in `buffer`.
WireReader decode_key(const KeyKind& kind, std::string_view text, KeyBuffer& buffer) {
  text = remove_key_prefix(kind, trim_text(text));
  const std::string_view base64 = text.substr(kVersionTag.size());
  const bool has_fixed_size = kind.body_size > 0 && text.starts_with(kVersionTag);
  const std::size_t expected_size = compute_base64_size(kind.body_size);
  if (has_fixed_size ? base64.size() != expected_size : base64.size() <= expected_size) {
    throw UserError("the {} is truncated or has extra text: {} bytes follow its prefix; expected {}{}", kind.name,
                    base64.size(), has_fixed_size ? "" : "more than ", expected_size);
  }
  const std::string_view defect = has_fixed_size ? "corrupt" : "truncated or corrupt";
  std::size_t size = 0;
  // libsodium 1.0.18 decodes a byte above 0x7F as a valid digit.
  if (std::ranges::any_of(view_bytes(base64), [](std::uint8_t byte) { return byte > 0x7F; }) ||
      sodium_base642bin(buffer.data(), buffer.size(), base64.data(), base64.size(), nullptr, &size, nullptr,
                        kBase64Variant) != 0) {
    throw UserError("the {} is {}: it is not valid base64url", kind.name, defect);
  }
  const ByteView body(buffer.data(), size - kChecksumSize);
  if (!std::ranges::equal(compute_checksum(body), ByteView(buffer).subspan(body.size(), kChecksumSize))) {
    throw UserError("the {} is {}: its checksum does not match", kind.name, defect);
  }
  return WireReader(body);
}

// They are the rest of the body, which is empty in format version 1.
std::vector<Scope> read_scopes(WireReader& reader) {
  if (reader.get_remaining_size() == 0) return {};
  std::vector<Scope> scopes(reader.read_bounded(kMaxScopeCount));
  reader.require_condition(!scopes.empty());
  for (Scope& scope : scopes) scope = {reader.read_stream_name(), reader.read_array<sizeof(Secret)>()};
  return scopes;
}

void require_complete_body(const KeyKind& kind, const WireReader& reader) {
  if (!reader.is_complete()) throw UserError("the {} is corrupt: a field has an invalid value", kind.name);
}

}  // namespace

std::string format_key(const PublisherKey& key) {
  KeyBuffer buffer;
  WireWriter writer(buffer);
  writer.write_bytes(key.master_secret);
  return encode_key(kPublisherKind, writer);
}

std::string format_key(const StreamKey& key) {
  KeyBuffer buffer;
  WireWriter writer(buffer);
  for (const auto& field : {key.pool_public_key, key.signer_seed, key.stream_secret, key.content_secret})
    writer.write_bytes(field);
  writer.write_stream_certificate(key.certificate.value());
  return encode_key(kStreamKind, writer);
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
  const bool has_issuer_id = key.certificate.issuer_id != 0;
  if (has_issuer_id) {
    writer.write_u16(key.certificate.issuer_id);
    writer.write_bytes(key.submission_key);
  }
  return encode_key(kIssuerKind, writer, key.scopes, has_issuer_id);
}

std::string format_key(const ViewerToken& token) {
  KeyBuffer buffer;
  WireWriter writer(buffer);
  writer.write_bytes(token.publisher_public_key);
  writer.write_claims(token.credential.claims);
  writer.write_bytes(token.credential.secret);
  writer.write_bytes(token.default_content_secret);
  return encode_key(kViewerKind, writer, token.scopes);
}

PublisherKey parse_publisher_key(std::string_view text) {
  KeyBuffer buffer;
  return {decode_key(kPublisherKind, text, buffer).read_array<sizeof(Secret)>()};
}

StreamKey parse_stream_key(std::string_view text) {
  if (trim_text(text).starts_with(kPublisherKind.prefix)) return parse_publisher_key(text);
  KeyBuffer buffer;
  WireReader reader = decode_key(kStreamKind, text, buffer);
  StreamKey key;
  for (Secret* field : {&key.pool_public_key, &key.signer_seed, &key.stream_secret, &key.content_secret})
    *field = reader.read_array<sizeof(Secret)>();
  const StreamCertificate& certificate = key.certificate.emplace(reader.read_stream_certificate());
  reader.require_condition(certificate.public_key == Signer(key.signer_seed).get_public_key() &&
                           verify_record(certificate, Verifier(key.pool_public_key)));
  require_complete_body(kStreamKind, reader);
  return key;
}

SeederKey parse_seeder_key(std::string_view text) {
  KeyBuffer buffer;
  WireReader reader = decode_key(kSeederKind, text, buffer);
  return {reader.read_array<sizeof(PublicKey)>(), reader.read_array<sizeof(Secret)>()};
}

IssuerKey parse_issuer_key(std::string_view text) {
  if (trim_text(text).starts_with(kPublisherKind.prefix))
    return derive_issuer_key(parse_publisher_key(text), {""}, kPublisherIssuerId);
  KeyBuffer buffer;
  WireReader reader = decode_key(kIssuerKind, text, buffer);
  IssuerKey key{reader.read_array<sizeof(PublicKey)>(),
                reader.read_array<sizeof(Secret)>(),
                reader.read_array<sizeof(Secret)>(),
                reader.read_array<sizeof(Secret)>(),
                {reader.read_array<sizeof(PublicKey)>(), reader.read_array<sizeof(Signature)>()}};
  key.submission_key = derive_submission_key(key.issuer_secret);
  if (trim_text(text).substr(kIssuerKind.prefix.size()).starts_with(kIssuerIdVersionTag)) {
    key.certificate.issuer_id = reader.read_u16();
    key.submission_key = reader.read_array<sizeof(MacKey)>();
    reader.require_condition(key.certificate.issuer_id != 0);
  }
  key.scopes = read_scopes(reader);
  key.certificate.scopes = compute_revocation_scopes(key.scopes);
  require_complete_body(kIssuerKind, reader);
  return key;
}

ViewerToken parse_viewer_token(std::string_view text) {
  KeyBuffer buffer;
  WireReader reader = decode_key(kViewerKind, text, buffer);
  ViewerToken token{reader.read_array<sizeof(PublicKey)>(),
                    {reader.read_claims(), reader.read_array<sizeof(Secret)>()},
                    reader.read_array<sizeof(Secret)>()};
  token.default_content_secret = token.content_secret;
  token.scopes = read_scopes(reader);
  ScopeHashes& hashes = token.credential.claims.scopes;
  for (const Scope& scope : token.scopes) hashes.hashes.at(hashes.count++) = compute_stream_number(scope.prefix);
  require_complete_body(kViewerKind, reader);
  if (token.credential.claims.role != Claims::Role::kViewer) {
    throw UserError("the viewer token is corrupt: its role is not viewer");
  }
  return token;
}

}  // namespace braidcast

#include "protocol/token_messages.h"

#include "protocol/message_fields.h"

namespace braidcast {
namespace {

using Kind = RevocationMessage::Kind;

// Where a revocation without scopes or an issuer ID has its token count.
constexpr std::uint8_t kIssuerIdMarker = 0xFE;
constexpr std::uint8_t kScopesMarker = 0xFF;

ByteView encode_statement(const Revocation& revocation, MessageBuffer& buffer) {
  WireWriter writer(buffer);
  const ScopeHashes& scopes = revocation.certificate.scopes;
  if (revocation.is_withdrawal()) writer.write_bytes(view_bytes("braidcast withdrawal:"));
  writer.write_bytes(view_bytes(scopes.count > 0 ? "braidcast scoped revocation:" : "braidcast revocation:"));
  if (scopes.count > 0) writer.write_scope_hashes(scopes);
  for (const std::uint64_t token_id : revocation.token_ids) writer.write_u64(token_id);
  return writer.get_written();
}

void write_revocation(WireWriter& writer, const Revocation& revocation) {
  writer.write_bytes(revocation.certificate.public_key);
  writer.write_bytes(revocation.certificate.signature);
  if (revocation.certificate.issuer_id != 0) {
    writer.write_u8(kIssuerIdMarker);
    writer.write_u16(revocation.certificate.issuer_id);
  }
  if (revocation.certificate.scopes.count > 0) {
    writer.write_u8(kScopesMarker);
    writer.write_scope_hashes(revocation.certificate.scopes);
  }
  write_count(writer, "token count", revocation.token_ids.size(), get_max_token_count(revocation.certificate));
  for (const std::uint64_t token_id : revocation.token_ids) writer.write_u64(token_id);
  writer.write_bytes(revocation.signature);
}

Revocation read_revocation(WireReader& reader) {
  Revocation revocation{{reader.read_array<sizeof(PublicKey)>(), reader.read_array<sizeof(Signature)>()}};
  int token_count = reader.read_u8();
  if (token_count == kIssuerIdMarker) {
    revocation.certificate.issuer_id = reader.read_u16();
    reader.require_condition(revocation.certificate.issuer_id != 0);
    token_count = reader.read_u8();
  }
  if (token_count == kScopesMarker) {
    revocation.certificate.scopes = reader.read_scope_hashes();
    reader.require_condition(revocation.certificate.scopes.count > 0);
    token_count = reader.read_u8();
  }
  reader.require_condition(token_count <= get_max_token_count(revocation.certificate));
  revocation.token_ids.resize(token_count);
  for (std::uint64_t& token_id : revocation.token_ids) token_id = reader.read_u64();
  revocation.signature = reader.read_array<sizeof(Signature)>();
  return revocation;
}

bool has_values(Kind kind) { return kind == Kind::kChildSums || kind == Kind::kHashes; }
bool has_range(Kind kind) { return kind == Kind::kRequest || has_values(kind); }
bool has_revocation(Kind kind) { return kind == Kind::kEntry || kind == Kind::kSubmission; }

}  // namespace

std::uint64_t Revocation::compute_hash() const {
  MessageBuffer buffer;
  return WireReader(compute_sha256(encode_statement(*this, buffer))).read_u64();
}

std::span<const std::uint64_t> Revocation::get_revoked_ids() const {
  const std::span ids(token_ids);
  if (is_for_default_stream()) return ids.subspan(1);
  if (ids.empty() || Revocation{certificate, {ids.begin(), ids.end() - 1}}.compute_hash() != ids.back()) return ids;
  return ids.first(ids.size() - 1);
}

Revocation sign_revocation(const IssuerKey& key, std::span<const std::uint64_t> token_ids) {
  Revocation revocation{key.certificate, {token_ids.begin(), token_ids.end()}};
  if (key.scopes.empty()) {
    revocation.token_ids.insert(revocation.token_ids.begin(), Revocation::kDefaultStreamMarker);
  } else if (!revocation.is_withdrawal() && std::ssize(token_ids) <= get_max_token_count(key)) {
    revocation.token_ids.push_back(revocation.compute_hash());
  }
  MessageBuffer buffer;
  revocation.signature = Signer(key.signer_seed).sign_message(encode_statement(revocation, buffer));
  return revocation;
}

bool verify_record(const Revocation& revocation, const Verifier& verifier) {
  MessageBuffer buffer;
  return verify_record(revocation.certificate, verifier) &&
         Verifier(revocation.certificate.public_key)
             .verify_signature(encode_statement(revocation, buffer), revocation.signature);
}

Bytes encode_revocation(const Revocation& revocation) {
  MessageBuffer buffer;
  WireWriter writer(buffer);
  write_revocation(writer, revocation);
  const ByteView bytes = writer.get_written();
  return {bytes.begin(), bytes.end()};
}

std::optional<Revocation> decode_revocation(ByteView bytes) {
  WireReader reader(bytes);
  Revocation revocation = read_revocation(reader);
  if (!reader.is_complete()) return std::nullopt;
  return revocation;
}

RevocationKeys::RevocationKeys(const SeederKey& key)
    : submission_key{derive_submission_key(derive_issuer_secret(key))},
      server_key{derive_mac_key(key.pool_secret, "revocation")} {}

const MessageKey& RevocationKeys::select_key(const RevocationMessage& message) const {
  return message.kind >= Kind::kSubmission && !message.submitter ? submission_key : server_key;
}

ByteView encode_message(const RevocationMessage& message, const MessageKey& key, MessageBuffer& buffer) {
  WireWriter writer = begin_message(ControlType::kRevocation, key.stream, buffer);
  writer.write_u8(static_cast<std::uint8_t>(message.kind));
  writer.write_u64(message.cookie);
  // A full revocation leaves no space for unused fields.
  if (message.kind != Kind::kSubmission) {
    writer.write_u64(message.echoed_cookie);
    writer.write_u32(message.summary.count);
    writer.write_u64(message.summary.hash_sum);
  }
  if (!has_revocation(message.kind)) writer.write_u64(message.server_id);
  if (has_range(message.kind)) {
    writer.write_u64(message.range.first_hash);
    writer.write_u8(static_cast<std::uint8_t>(message.range.prefix_bit_count));
  }
  if (has_values(message.kind)) {
    write_count(writer, "value count", message.values.size(), HashRange::kChildCount);
    for (const std::uint64_t value : message.values) writer.write_u64(value);
  }
  if (message.kind >= Kind::kSubmission) {
    writer.write_u32(message.submission_id);
    writer.write_u8(pack_flags(message.submitter.has_value()));
    if (message.submitter) writer.write_endpoint(*message.submitter);
  }
  if (has_revocation(message.kind)) write_revocation(writer, message.revocation);
  return finish_message(writer, key);
}

template <>
std::optional<RevocationMessage> decode_control_message(ByteView payload) {
  WireReader reader(payload);
  read_header(reader, ControlType::kRevocation);
  RevocationMessage message{.kind = reader.read_bounded(Kind::kSaved), .cookie = reader.read_u64()};
  if (message.kind != Kind::kSubmission) {
    message.echoed_cookie = reader.read_u64();
    message.summary = {reader.read_u32(), reader.read_u64()};
  }
  if (!has_revocation(message.kind)) message.server_id = reader.read_u64();
  if (has_range(message.kind)) message.range = {reader.read_u64(), reader.read_bounded(HashRange::kHashBitCount)};
  if (has_values(message.kind)) message.values.resize(reader.read_bounded(HashRange::kChildCount));
  for (std::uint64_t& value : message.values) value = reader.read_u64();
  if (message.kind >= Kind::kSubmission) {
    message.submission_id = reader.read_u32();
    bool is_relayed = false;
    reader.read_flags(is_relayed);
    if (is_relayed) message.submitter = reader.read_endpoint();
  }
  if (has_revocation(message.kind)) message.revocation = read_revocation(reader);
  reader.skip_extensions();
  reader.skip_mac();
  if (!reader.is_complete()) return std::nullopt;
  return message;
}

ByteView encode_message(const ViewerReport& report, const MessageKey& key, MessageBuffer& buffer) {
  WireWriter writer = begin_message(ControlType::kViewerReport, key.stream, buffer);
  writer.write_u8(pack_flags(report.is_reply));
  writer.write_time(report.send_time);
  write_count(writer, "entry count", report.entries.size(), ViewerReport::kMaxEntryCount);
  for (const ViewerActivity& entry : report.entries) {
    writer.write_u64(entry.token_id);
    writer.write_u32(entry.viewer_id);
    writer.write_u8(entry.viewer_limit);
    writer.write_time(entry.start_time);
    writer.write_time(entry.request_time);
    writer.write_time(entry.activity_start_time);
  }
  return finish_message(writer, key);
}

template <>
std::optional<ViewerReport> decode_control_message(ByteView payload) {
  WireReader reader(payload);
  read_header(reader, ControlType::kViewerReport);
  ViewerReport report;
  reader.read_flags(report.is_reply);
  report.send_time = reader.read_time();
  report.entries.resize(reader.read_bounded(ViewerReport::kMaxEntryCount));
  for (ViewerActivity& entry : report.entries) {
    entry = {reader.read_u64(),  reader.read_u32(),  reader.read_u8(),
             reader.read_time(), reader.read_time(), reader.read_time()};
  }
  reader.skip_extensions();
  reader.skip_mac();
  if (!reader.is_complete()) return std::nullopt;
  return report;
}

}  // namespace braidcast

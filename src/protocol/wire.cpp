#include "protocol/wire.h"

#include <fmt/core.h>

#include <stdexcept>

namespace braidcast {
namespace {

// 48 bits with a sign, which is over four years. A full Welcome has no space for a longer commit.
void write_short_duration(WireWriter& writer, Duration duration) {
  writer.write_u32(static_cast<std::uint32_t>(duration.count()));
  writer.write_u16(static_cast<std::uint16_t>(duration.count() >> 32));
}

Duration read_short_duration(WireReader& reader) {
  const std::int64_t low_bits = reader.read_u32();
  return Duration{(std::int64_t{static_cast<std::int16_t>(reader.read_u16())} << 32) + low_bits};
}

}  // namespace

void WireWriter::throw_overflow(std::size_t size, std::size_t remaining_size) {
  throw std::length_error(fmt::format("cannot write {} bytes into the remaining {} of a buffer", size, remaining_size));
}

void WireWriter::write_endpoint(const Endpoint& endpoint) {
  write_bytes(endpoint.address);
  write_u16(endpoint.port);
}

Endpoint WireReader::read_endpoint() { return {.address = read_array<16>(), .port = read_u16()}; }

// The expiry of an issued token has 48 bits, and the issuer ID the 16 above them, which are 0 in earlier tokens.
constexpr int kIssuerIdShift = 48;
constexpr std::uint64_t kMaxIssuedExpiry = (std::uint64_t{1} << kIssuerIdShift) - 1;

void WireWriter::write_claims(const Claims& claims) {
  write_u8(pack_flags(claims.role == Claims::Role::kSeeder, claims.is_issued) |
           static_cast<std::uint8_t>(claims.viewer_limit << 2));
  write_u64(claims.token_id);
  write_u64(claims.is_issued
                ? std::min(claims.expiry_unix_s, kMaxIssuedExpiry) | std::uint64_t{claims.issuer_id} << kIssuerIdShift
                : claims.expiry_unix_s);
}

Claims WireReader::read_claims() {
  const std::uint8_t kind = read_u8();
  Claims claims{.role = static_cast<Claims::Role>(kind & 1),
                .token_id = read_u64(),
                .expiry_unix_s = read_u64(),
                .is_issued = (kind & 2) != 0,
                .viewer_limit = static_cast<std::uint8_t>(kind >> 2)};
  if (claims.is_issued) {
    claims.issuer_id = static_cast<IssuerId>(claims.expiry_unix_s >> kIssuerIdShift);
    claims.expiry_unix_s &= kMaxIssuedExpiry;
  }
  require_condition(claims.is_issued ? claims.role == Claims::Role::kViewer : claims.viewer_limit == 0);
  return claims;
}

void WireWriter::write_scope_hashes(const ScopeHashes& scopes) {
  write_u8(scopes.count);
  for (const StreamNumber hash : scopes.get_hashes()) write_u32(hash);
}

ScopeHashes WireReader::read_scope_hashes() {
  ScopeHashes scopes{read_bounded<std::uint8_t>(kMaxScopeCount)};
  for (StreamNumber& hash : std::span(scopes.hashes).first(scopes.count)) hash = read_u32();
  return scopes;
}

void WireWriter::write_stream_name(std::string_view name) {
  write_u8(static_cast<std::uint8_t>(name.size()));
  write_bytes(view_bytes(name));
}

std::string WireReader::read_stream_name() {
  const ByteView bytes = read_bytes(read_u8());
  const std::string name(bytes.begin(), bytes.end());
  return require_condition(name.empty() || is_valid_stream_name(name)) ? name : "";
}

void WireWriter::write_stream_certificate(const StreamCertificate& certificate) {
  write_stream_name(certificate.name);
  write_u64(certificate.id);
  write_u64(certificate.issue_unix_ms);
  write_u64(certificate.expiry_unix_s);
  write_bytes(certificate.public_key);
  write_record_extensions(certificate.extensions);
  write_bytes(certificate.signature);
}

StreamCertificate WireReader::read_stream_certificate() {
  StreamCertificate certificate{read_stream_name(), read_u64(), read_u64(), read_u64(),
                                read_array<sizeof(PublicKey)>()};
  require_condition(!certificate.name.empty());
  read_record_extensions(certificate.extensions);
  certificate.signature = read_array<sizeof(Signature)>();
  return certificate;
}

void WireWriter::write_descriptor(const SegmentDescriptor& descriptor) {
  write_u32(descriptor.stream);
  write_u64(descriptor.segment);
  write_u64(descriptor.epoch);
  write_u64(descriptor.previous_epoch_last_segment);
  write_time(descriptor.ingest_time);
  write_u64(descriptor.timeline);
  write_duration(descriptor.position);
  write_u16(static_cast<std::uint16_t>(descriptor.target_duration / 1ms));
  write_record_extensions(descriptor.extensions);
}

SegmentDescriptor WireReader::read_descriptor() {
  SegmentDescriptor descriptor{.stream = read_u32()};
  descriptor.segment = read_u64();
  descriptor.epoch = read_u64();
  descriptor.previous_epoch_last_segment = read_u64();
  descriptor.ingest_time = read_time();
  descriptor.timeline = read_u64();
  descriptor.position = read_duration();
  descriptor.target_duration = read_u16() * 1ms;
  require_condition(descriptor.target_duration > 0ms);
  read_record_extensions(descriptor.extensions);
  return descriptor;
}

void WireWriter::write_ingest_record(const IngestRecord& record) {
  write_descriptor(record.descriptor);
  write_bytes(record.signature);
}

IngestRecord WireReader::read_ingest_record() { return {read_descriptor(), read_array<sizeof(Signature)>()}; }

void WireWriter::write_epoch_record(const EpochRecord& record) {
  write_u32(record.stream);
  write_u64(record.epoch);
  write_u64(record.previous_epoch_last_segment);
  write_record_extensions(record.extensions);
  write_bytes(record.signature);
}

EpochRecord WireReader::read_epoch_record() {
  EpochRecord record{.stream = read_u32()};
  record.epoch = read_u64();
  record.previous_epoch_last_segment = read_u64();
  read_record_extensions(record.extensions);
  record.signature = read_array<sizeof(Signature)>();
  return record;
}

void WireWriter::write_commit(const Commit& commit) {
  write_descriptor(commit.descriptor);
  write_u32(static_cast<std::uint32_t>(commit.ingest_duration.count()));
  write_u32(static_cast<std::uint32_t>(commit.commit_delay.count()));
  write_u32(commit.media_size);
  write_u32(static_cast<std::uint32_t>(commit.duration.count()));
  write_u64(commit.digest);
  write_u64(commit.previous_digest);
  write_u64(commit.group.number);
  write_u32(commit.group.discontinuity_count);
  write_u8(commit.group.segment_count);
  write_u8(commit.group.previous_segment_count);
  write_u32(commit.end_timestamp);
  const bool has_history = commit.history != StreamHistory{};
  write_u8(pack_flags(commit.flags.starts_with_keyframe, commit.flags.is_discontinuity, commit.flags.is_end_of_stream,
                      commit.group.starts_group, commit.group.follows_break, commit.group.fills_group, has_history,
                      commit.flags.is_video_paused));
  if (has_history) {
    write_u64(commit.history.ended_timeline);
    write_short_duration(*this, commit.history.ended_position);
    write_short_duration(*this, commit.history.resume_position);
    write_short_duration(*this, commit.history.previous_resume_position);
    write_short_duration(*this, commit.history.ended_offset);
    write_u8(commit.history.pause_count);
  }
  write_u64(commit.run);
  write_u64(commit.previous_run);
  write_u64(commit.offset);
  write_u32(static_cast<std::uint32_t>(commit.ingest_delay.count()));
  write_u32(commit.head_digest);
  const bool has_error = commit.position_error != PositionError{};
  const bool is_identified = commit.feed != FeedIdentity{};
  write_u8(pack_flags(commit.flags.is_unverified, has_error, commit.file_fingerprint != 0, commit.broadcast_id != 0,
                      commit.flags.has_irregular_timestamps, commit.flags.is_delay_declared, commit.flags.is_feed_start,
                      is_identified));
  if (has_error) {
    write_short_duration(*this, commit.position_error.max_excess);
    write_short_duration(*this, commit.position_error.max_deficit);
    write_u16(commit.position_error.unbounded_count);
  }
  if (commit.file_fingerprint != 0) write_u64(commit.file_fingerprint);
  if (commit.broadcast_id != 0) write_u32(commit.broadcast_id);
  if (is_identified) {
    write_u32(commit.feed.flow);
    write_u32(commit.feed.datagram);
  }
  write_record_extensions(commit.extensions);
  write_bytes(commit.signature);
}

Commit WireReader::read_commit() {
  Commit commit{.descriptor = read_descriptor(),
                .ingest_duration = Duration{read_u32()},
                .commit_delay = Duration{read_u32()},
                .media_size = read_u32(),
                .duration = Duration{read_u32()},
                .digest = read_u64(),
                .previous_digest = read_u64(),
                .group = {.number = read_u64(),
                          .discontinuity_count = read_u32(),
                          .segment_count = read_u8(),
                          .previous_segment_count = read_u8()},
                .end_timestamp = read_u32()};
  require_condition(commit.media_size <= kMaxSegmentSize);
  bool has_history = false;
  read_flags(commit.flags.starts_with_keyframe, commit.flags.is_discontinuity, commit.flags.is_end_of_stream,
             commit.group.starts_group, commit.group.follows_break, commit.group.fills_group, has_history,
             commit.flags.is_video_paused);
  if (has_history) {
    commit.history = {read_u64(),
                      read_short_duration(*this),
                      read_short_duration(*this),
                      read_short_duration(*this),
                      read_short_duration(*this),
                      read_u8()};
  }
  require_condition(has_history == (commit.history != StreamHistory{}));
  commit.run = read_u64();
  commit.previous_run = read_u64();
  commit.offset = read_u64();
  commit.ingest_delay = Duration{static_cast<std::int32_t>(read_u32())};
  commit.head_digest = read_u32();
  bool has_error = false;
  bool is_file = false;
  bool is_named = false;
  bool is_identified = false;
  read_flags(commit.flags.is_unverified, has_error, is_file, is_named, commit.flags.has_irregular_timestamps,
             commit.flags.is_delay_declared, commit.flags.is_feed_start, is_identified);
  if (has_error) commit.position_error = {read_short_duration(*this), read_short_duration(*this), read_u16()};
  if (is_file) commit.file_fingerprint = read_u64();
  if (is_named) commit.broadcast_id = read_u32();
  if (is_identified) commit.feed = {read_u32(), read_u32()};
  require_condition(is_identified == (commit.feed != FeedIdentity{}) && !(is_identified && is_file));
  require_condition(has_error == (commit.position_error != PositionError{}) &&
                    is_file == (commit.file_fingerprint != 0) && is_named == (commit.broadcast_id != 0));
  read_record_extensions(commit.extensions);
  commit.signature = read_array<sizeof(Signature)>();
  return commit;
}

void WireWriter::write_member_record(const MemberRecord& member) {
  write_u32(member.stream);
  write_endpoint(member.endpoint);
  write_rate(member.upload_cap);
  write_time(member.issue_time);
  write_u32(member.site);
  write_u32(member.pool_tag);
  write_record_extensions(member.extensions);
  write_bytes(member.signature);
}

MemberRecord WireReader::read_member_record() {
  MemberRecord member{.stream = read_u32()};
  member.endpoint = read_endpoint();
  member.upload_cap = read_rate();
  member.issue_time = read_time();
  member.site = read_u32();
  member.pool_tag = read_u32();
  read_record_extensions(member.extensions);
  member.signature = read_array<sizeof(Signature)>();
  return member;
}

}  // namespace braidcast

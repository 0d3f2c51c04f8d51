// The signatures of all signed records. The signed statement is a label, and the record's wire form without the
// signature.
#include "common/assert.h"
#include "protocol/wire.h"

namespace braidcast {
namespace {

void write_statement(WireWriter& writer, const IngestRecord& record) {
  writer.write_bytes(view_bytes("braidcast ingest:"));
  writer.write_ingest_record(record);
}

void write_statement(WireWriter& writer, const Commit& commit) {
  writer.write_bytes(view_bytes("braidcast commit:"));
  writer.write_commit(commit);
}

void write_statement(WireWriter& writer, const MemberRecord& member) {
  writer.write_bytes(view_bytes("braidcast member:"));
  writer.write_member_record(member);
}

void write_statement(WireWriter& writer, const EpochRecord& record) {
  writer.write_bytes(view_bytes("braidcast epoch:"));
  writer.write_epoch_record(record);
}

void write_statement(WireWriter& writer, const StreamCertificate& certificate) {
  writer.write_bytes(view_bytes("braidcast stream:"));
  writer.write_stream_certificate(certificate);
}

using StatementBuffer = ByteArray<32 + std::max({kMaxCommitSize, kMaxMemberRecordSize, kMaxStreamCertificateSize})>;

ByteView encode_statement(const auto& record, StatementBuffer& buffer) {
  WireWriter writer(buffer);
  write_statement(writer, record);
  return writer.get_written().first(writer.get_written().size() - sizeof(Signature));
}

void sign_statement(auto& record, const Signer& signer) {
  StatementBuffer buffer;
  record.signature = signer.sign_message(encode_statement(record, buffer));
}

bool verify_statement(const auto& record, StreamNumber stream, const Verifier& verifier) {
  StatementBuffer buffer;
  return stream == verifier.get_stream() &&
         verifier.verify_signature(encode_statement(record, buffer), record.signature);
}

}  // namespace

void sign_record(IngestRecord& record, const Signer& signer) {
  BRAIDCAST_ASSERT(record.descriptor.stream == signer.get_stream());
  sign_statement(record, signer);
}

void sign_record(Commit& commit, const Signer& signer) {
  BRAIDCAST_ASSERT(commit.descriptor.stream == signer.get_stream());
  if (commit.extensions.size == 0) commit.extensions = Commit::Extensions::make_default();
  sign_statement(commit, signer);
}

void sign_record(MemberRecord& member, const Signer& signer) {
  member.stream = signer.get_stream();
  sign_statement(member, signer);
}

void sign_record(EpochRecord& record, const Signer& signer) {
  record.stream = signer.get_stream();
  if (record.extensions.size == 0) record.extensions = EpochRecord::Extensions::make_default();
  sign_statement(record, signer);
}

void sign_record(StreamCertificate& certificate, const Signer& signer) {
  BRAIDCAST_ASSERT(signer.get_stream() == kDefaultStream);
  if (certificate.extensions.size == 0) certificate.extensions = StreamCertificate::Extensions::make_default();
  sign_statement(certificate, signer);
}

bool verify_record(const IngestRecord& record, const Verifier& verifier) {
  return verify_statement(record, record.descriptor.stream, verifier);
}

bool verify_record(const Commit& commit, const Verifier& verifier) {
  return verify_statement(commit, commit.descriptor.stream, verifier);
}

bool verify_record(const MemberRecord& member, const Verifier& verifier) {
  return verify_statement(member, member.stream, verifier);
}

bool verify_record(const EpochRecord& record, const Verifier& verifier) {
  return verify_statement(record, record.stream, verifier);
}

bool verify_record(const StreamCertificate& certificate, const Verifier& verifier) {
  return verify_statement(certificate, kDefaultStream, verifier);
}

}  // namespace braidcast

#include "protocol/catalog_messages.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

#include "protocol/message_fields.h"

namespace braidcast {
namespace {

// Code 0 is a rate of 0, and code 255 about 1.2 Gbit/s.
constexpr DataRate kRateCodeBase = DataRate::from_kbps(4);
constexpr double kRateCodesPerOctave = 14;

std::uint8_t encode_rate(DataRate rate, bool rounds_up) {
  if (rate <= DataRate{}) return 0;
  constexpr double kTolerance = 1e-6;  // A decoded rate keeps its code.
  const double code = std::log2(rate / kRateCodeBase) * kRateCodesPerOctave;
  return static_cast<std::uint8_t>(
      std::clamp(rounds_up ? std::ceil(code - kTolerance) : std::floor(code + kTolerance), 1.0, 255.0));
}

DataRate decode_rate(std::uint8_t code) {
  return code == 0 ? DataRate{} : kRateCodeBase * std::exp2(code / kRateCodesPerOctave);
}

void write_report(WireWriter& writer, const StreamReport& report) {
  const auto state = static_cast<unsigned>(report.state);
  writer.write_u8(
      pack_flags((state & 1U) != 0, (state & 2U) != 0, report.has_withdrawn_replaced_key, report.needs_members));
  writer.write_u8(encode_rate(report.rate, /*rounds_up=*/false));
  writer.write_u8(encode_rate(report.admitted_rate, /*rounds_up=*/true));
}

StreamReport read_report(WireReader& reader) {
  StreamReport report;
  bool has_low_bit = false;
  bool has_high_bit = false;
  reader.read_flags(has_low_bit, has_high_bit, report.has_withdrawn_replaced_key, report.needs_members);
  report.state = static_cast<StreamReport::State>((has_low_bit ? 1 : 0) + (has_high_bit ? 2 : 0));
  report.rate = decode_rate(reader.read_u8());
  report.admitted_rate = decode_rate(reader.read_u8());
  return report;
}

void write_signed_fields(WireWriter& writer, const Announcement& announcement) {
  writer.write_stream_certificate(announcement.certificate);
  writer.write_endpoint(announcement.endpoint);
  writer.write_record_extensions(announcement.extensions);
}

ByteView encode_statement(const Announcement& announcement, MessageBuffer& buffer) {
  WireWriter writer(buffer);
  writer.write_bytes(view_bytes("braidcast announcement:"));
  write_signed_fields(writer, announcement);
  return writer.get_written();
}

void write_announcement(WireWriter& writer, const Announcement& announcement) {
  write_signed_fields(writer, announcement);
  writer.write_bytes(announcement.signature);
}

Announcement read_announcement(WireReader& reader) {
  Announcement announcement{reader.read_stream_certificate(), reader.read_endpoint()};
  reader.require_condition(!announcement.certificate.name.empty());
  reader.read_record_extensions(announcement.extensions);
  announcement.signature = reader.read_array<sizeof(Signature)>();
  return announcement;
}

template <typename Message>
std::optional<Message> finish_decoding(WireReader& reader, Message message) {
  reader.skip_extensions();
  reader.skip_mac();
  return reader.is_complete() ? std::optional{std::move(message)} : std::nullopt;
}

}  // namespace

std::string describe_refusal(const LeaseReply& reply) {
  switch (reply.result) {
    case LeaseResult::kExpiredKey:
      return "the stream key has expired";
    case LeaseResult::kRevokedKey:
      return "the stream key was revoked";
    case LeaseResult::kReplacedKey:
      return "the pool carries it with a stream key that was issued later";
    case LeaseResult::kNumberConflict:
      return fmt::format("its name has the same hash as that of the running stream {}; choose another name",
                         reply.conflicting_name);
    case LeaseResult::kCatalogFull:
      return fmt::format("the pool already carries {} named streams, which is its limit", kMaxStreamCount);
    case LeaseResult::kNoMemory:
      return "the seeder lacks the memory for its window; lower its bitrate, end another stream, or add memory";
    case LeaseResult::kNoBandwidth:
      return "the seeders' upload caps cannot carry its copies; lower its bitrate, end another stream, or raise the "
             "caps";
    default:
      return "wrong key; the stream key must come from the publisher key of that pool";
  }
}

void sign_record(Announcement& announcement, const Signer& stream_signer) {
  if (announcement.extensions.size == 0) announcement.extensions = Announcement::Extensions::make_default();
  MessageBuffer buffer;
  announcement.signature = stream_signer.sign_message(encode_statement(announcement, buffer));
}

bool verify_announcement(const Announcement& announcement, const PublicKey& pool_public_key, SignatureCache* cache) {
  MessageBuffer buffer;
  return verify_record(announcement.certificate, Verifier(pool_public_key, cache)) &&
         Verifier(announcement.certificate.public_key, cache)
             .verify_signature(encode_statement(announcement, buffer), announcement.signature);
}

ByteView encode_message(const LeaseRequest& request, const MessageKey& key, MessageBuffer& buffer) {
  WireWriter writer = begin_message(ControlType::kLeaseRequest, key.stream, buffer);
  writer.write_u64(request.nonce);
  writer.write_u64(request.cookie);
  write_announcement(writer, request.announcement);
  return finish_message(writer, key);
}

template <>
std::optional<LeaseRequest> decode_control_message(ByteView payload) {
  WireReader reader(payload);
  read_header(reader, ControlType::kLeaseRequest);
  return finish_decoding(reader, LeaseRequest{reader.read_u64(), reader.read_u64(), read_announcement(reader)});
}

ByteView encode_message(const LeaseReply& reply, const MessageKey& key, MessageBuffer& buffer) {
  WireWriter writer = begin_message(ControlType::kLeaseReply, key.stream, buffer);
  writer.write_u64(reply.nonce);
  writer.write_u64(reply.cookie);
  writer.write_endpoint(reply.source);
  writer.write_u8(static_cast<std::uint8_t>(reply.result));
  writer.write_stream_name(reply.conflicting_name);
  if (reply.certificate) {
    writer.write_extension(ExtensionType::kStreamCertificate, [&] {
      writer.write_stream_certificate(*reply.certificate);
      writer.write_u8(pack_flags(reply.accepts_replaced_key));
    });
  }
  return finish_message(writer, key);
}

template <>
std::optional<LeaseReply> decode_control_message(ByteView payload) {
  WireReader reader(payload);
  read_header(reader, ControlType::kLeaseReply);
  LeaseReply reply{reader.read_u64(), reader.read_u64(), reader.read_endpoint(),
                   reader.read_bounded(LeaseResult::kNoBandwidth), reader.read_stream_name()};
  reader.read_extensions([&](ExtensionType type, WireReader& value) {
    if (type != ExtensionType::kStreamCertificate) return false;
    reply.certificate = value.read_stream_certificate();
    value.read_flags(reply.accepts_replaced_key);
    return true;
  });
  reader.skip_mac();
  if (!reader.is_complete()) return std::nullopt;
  return reply;
}

ByteView encode_message(const CatalogMessage& message, const MessageKey& key, MessageBuffer& buffer) {
  WireWriter writer = begin_message(ControlType::kCatalog, key.stream, buffer);
  writer.write_u8(static_cast<std::uint8_t>(message.kind));
  writer.write_u64(message.cookie);
  writer.write_u64(message.echoed_cookie);
  writer.write_u32(message.sender_tag);
  writer.write_u32(message.recipient_tag);
  if (message.kind == CatalogMessage::Kind::kLease) {
    write_announcement(writer, message.lease.announcement);
    writer.write_varint(message.lease.age.count());
    writer.write_varint(message.lease.admission_number);
  } else {
    write_count(writer, "digest count", message.digests.size(), kMaxStreamCount);
    for (const std::uint32_t digest : message.digests) writer.write_u32(digest);
    write_count(writer, "contact count", message.contacts.size(), CatalogMessage::kMaxContactCount);
    for (const Contact& contact : message.contacts) {
      writer.write_endpoint(contact.endpoint);
      writer.write_u32(contact.pool_tag);
    }
  }
  if (!message.reports.empty()) {
    writer.write_extension(ExtensionType::kStreamReports, [&] {
      for (const StreamReport& report : message.reports) write_report(writer, report);
    });
  }
  if (const std::optional<StreamMember>& member = message.member) {
    writer.write_extension(ExtensionType::kStreamMember, [&] {
      writer.write_member_record(member->record);
      writer.write_u8(pack_flags(member->live_rate.has_value()));
      if (member->live_rate) writer.write_rate(*member->live_rate);
    });
  }
  return finish_message(writer, key);
}

template <>
std::optional<CatalogMessage> decode_control_message(ByteView payload) {
  WireReader reader(payload);
  read_header(reader, ControlType::kCatalog);
  CatalogMessage message{reader.read_bounded(CatalogMessage::Kind::kLease), reader.read_u64(), reader.read_u64(),
                         reader.read_u32(), reader.read_u32()};
  if (message.kind == CatalogMessage::Kind::kLease) {
    message.lease = {read_announcement(reader), Duration{reader.read_varint(kLeaseDuration.count())},
                     reader.read_varint()};
  } else {
    message.digests.resize(reader.read_bounded(kMaxStreamCount));
    for (std::uint32_t& digest : message.digests) digest = reader.read_u32();
    message.contacts.resize(reader.read_bounded(CatalogMessage::kMaxContactCount));
    for (Contact& contact : message.contacts) contact = {reader.read_endpoint(), reader.read_u32()};
  }
  reader.read_extensions([&](ExtensionType type, WireReader& value) {
    if (type == ExtensionType::kStreamMember) {
      StreamMember& member = message.member.emplace(StreamMember{value.read_member_record()});
      bool is_live = false;
      value.read_flags(is_live);
      if (is_live) member.live_rate = value.read_rate();
      return true;
    }
    if (type != ExtensionType::kStreamReports) return false;
    message.reports.resize(message.kind == CatalogMessage::Kind::kLease ? 1 : message.digests.size());
    for (StreamReport& report : message.reports) report = read_report(value);
    return true;
  });
  reader.skip_mac();
  if (!reader.is_complete()) return std::nullopt;
  return message;
}

}  // namespace braidcast

// The encoding of the messages that open, move and reset a connection.
#include <utility>

#include "protocol/message_fields.h"

namespace braidcast {
namespace {

// Without members and known extensions.
constexpr std::size_t kMaxEmptyWelcomeSize = kMessageHeaderSize + 8 + 8 + 4 + 4 + 3 + 16 + 1 + 3 + kMaxCommitSize + 1 +
                                             8 + 4 + 4 + kMessageExtensionReserve + 1 + kMacSize;
static_assert(kMaxEmptyWelcomeSize + kExtensionHeaderSize + kMaxStreamCertificateSize + kMaxMemberRecordSize <=
              kPacketSize);
// What follows the claims and the flags of a Hello, apart from the padding's zeros and any extension.
constexpr std::size_t kHelloTrailerSize = 2 + 1 + kMacSize;
// A Welcome's retry delay shares a byte with its flags.
constexpr int kWelcomeFlagCount = 3;
constexpr Duration kRetryDelayStep = 250ms;
// Without the bytes of names.
constexpr std::size_t kEmptyStreamListSize =
    kMessageHeaderSize + 8 + 1 + 1 + 1 + kMessageExtensionReserve + 1 + kMacSize;
constexpr std::size_t kEmptyStreamListEntrySize = 1 + 1 + 4;

std::size_t compute_hello_size(const Hello& hello, StreamNumber stream) {
  const bool needs_certificate = stream != kDefaultStream && hello.claims.role == Claims::Role::kViewer;
  // One member of any size fits, so that a client that asks for members always learns of one.
  const std::size_t members_size =
      hello.member_count == 0 ? 0 : kMaxMemberRecordSize + (hello.member_count - 1) * kMinMemberRecordSize;
  const std::size_t welcome_size =
      kMaxEmptyWelcomeSize + members_size + (needs_certificate ? kExtensionHeaderSize + kMaxStreamCertificateSize : 0);
  const std::size_t reply_size = hello.stream_list_cursor ? kPacketSize : std::min(welcome_size, kPacketSize);
  return (reply_size + kAmplificationLimit - 1) / kAmplificationLimit;
}

}  // namespace

// Bytes 0 to 9 of a Hello and of its Refusal keep their meaning in every version: the type, 8 bytes that the Refusal
// repeats, and the version or the reason.
ByteView encode_message(const Hello& hello, const MessageKey& key, MessageBuffer& buffer) {
  WireWriter writer = begin_message(MessageType::kHello, key.stream, buffer);
  writer.write_u32(hello.refusal_token);
  writer.write_u8(hello.version);
  writer.write_u64(hello.nonce);
  write_client_claims(writer, hello.claims);
  write_count(writer, "member count", hello.member_count, kMaxWelcomeMemberCount);
  writer.write_u8(pack_flags(hello.is_playing, hello.claims.is_in_session, hello.is_survey, hello.is_waiting));
  writer.write_u16(hello.probe_cycle_size);
  write_padding(writer, compute_hello_size(hello, key.stream) - writer.get_written().size() - kHelloTrailerSize);
  if (hello.stream_list_cursor)
    writer.write_extension(ExtensionType::kStreamListCursor,
                           [&] { writer.write_stream_name(*hello.stream_list_cursor); });
  return finish_message(writer, key);
}

void read_message(WireReader& reader, Hello& hello) {
  read_header(reader, MessageType::kHello);
  hello.refusal_token = reader.read_u32();
  hello.version = reader.read_u8();
  if (hello.version != kProtocolVersion) {
    reader.read_bytes(reader.get_remaining_size());
    return;
  }
  hello.nonce = reader.read_u64();
  hello.claims = read_client_claims(reader);
  hello.member_count = reader.read_bounded<std::uint8_t>(kMaxWelcomeMemberCount);
  reader.read_flags(hello.is_playing, hello.claims.is_in_session, hello.is_survey, hello.is_waiting);
  hello.probe_cycle_size = reader.read_u16();
  read_padding(reader);
  reader.read_extensions([&](ExtensionType type, WireReader& value) {
    if (type != ExtensionType::kStreamListCursor) return false;
    hello.stream_list_cursor = value.read_stream_name();
    return true;
  });
  reader.skip_mac();
}

ByteView encode_message(const Welcome& welcome, const MessageKey& key, MessageBuffer& buffer) {
  WireWriter writer = begin_message(MessageType::kWelcome, key.stream, buffer);
  writer.write_u64(welcome.nonce);
  writer.write_u64(welcome.connection_id);
  writer.write_rate(welcome.upload_cap);
  writer.write_rate(welcome.available_rate);
  write_load(writer, welcome.load);
  write_clock(writer, welcome.clock);
  const auto retry_steps = std::clamp<Duration>(welcome.retry_delay, 0ms, kMaxRetryDelay) / kRetryDelayStep;
  writer.write_u8(pack_flags(welcome.load.is_draining, welcome.newest_commit.has_value(), welcome.load.is_corrupting) |
                  static_cast<std::uint8_t>(retry_steps << kWelcomeFlagCount));
  writer.write_u16(static_cast<std::uint16_t>(std::clamp<Duration>(welcome.hello_age, 0ms, kMaxHelloAge) / 1ms));
  writer.write_u8(pack_flags(welcome.load.is_cpu_limited, welcome.has_open_stream, welcome.logs_sessions));
  if (welcome.newest_commit) writer.write_commit(*welcome.newest_commit);
  write_count(writer, "member count", welcome.members.size(), kMaxWelcomeMemberCount);
  for (const MemberRecord& member : welcome.members) writer.write_member_record(member);
  writer.write_u64(welcome.process_id);
  writer.write_u32(welcome.site);
  writer.write_u32(welcome.pool_tag);
  write_corruption_flags(writer, welcome.corruption_flags);
  if (welcome.media_rate)
    writer.write_extension(ExtensionType::kMediaRate, [&] { writer.write_rate(*welcome.media_rate); });
  if (welcome.certificate) {
    writer.write_extension(ExtensionType::kStreamCertificate,
                           [&] { writer.write_stream_certificate(*welcome.certificate); });
  }
  return finish_message(writer, key);
}

ByteView encode_welcome_within_limit(Welcome& welcome, std::size_t hello_size, const MessageKey& key,
                                     MessageBuffer& buffer) {
  const std::size_t max_size = std::min(kAmplificationLimit * hello_size, kPacketSize);
  std::vector<MemberRecord> members = std::exchange(welcome.members, {});
  std::size_t size = encode_message(welcome, key, buffer).size();
  if (size + (members.empty() ? 0 : compute_encoded_size(members.front())) > max_size) {
    welcome.corruption_flags.clear();
    welcome.media_rate.reset();
    size = encode_message(welcome, key, buffer).size();
  }
  if (size > max_size) return {};
  truncate_members(members, max_size - size);
  welcome.members = std::move(members);
  return encode_message(welcome, key, buffer);
}

void read_message(WireReader& reader, Welcome& welcome) {
  read_header(reader, MessageType::kWelcome);
  welcome.nonce = reader.read_u64();
  welcome.connection_id = reader.read_u64();
  welcome.upload_cap = reader.read_rate();
  welcome.available_rate = reader.read_rate();
  read_load(reader, welcome.load);
  welcome.clock = read_clock(reader);
  const std::uint8_t flags = reader.read_u8();
  welcome.load.is_draining = (flags & 1) != 0;
  const bool has_commit = (flags & 2) != 0;
  welcome.load.is_corrupting = (flags & 4) != 0;
  welcome.retry_delay = (flags >> kWelcomeFlagCount) * kRetryDelayStep;
  welcome.hello_age = reader.read_u16() * 1ms;
  reader.require_condition(welcome.retry_delay <= kMaxRetryDelay && welcome.hello_age <= kMaxHelloAge);
  reader.read_flags(welcome.load.is_cpu_limited, welcome.has_open_stream, welcome.logs_sessions);
  if (has_commit) welcome.newest_commit = reader.read_commit();
  welcome.members.resize(reader.read_bounded(kMaxWelcomeMemberCount));
  for (MemberRecord& member : welcome.members) member = reader.read_member_record();
  welcome.process_id = reader.read_u64();
  welcome.site = reader.read_u32();
  welcome.pool_tag = reader.read_u32();
  reader.read_extensions([&](ExtensionType type, WireReader& value) {
    if (type == ExtensionType::kMediaRate) {
      welcome.media_rate = value.read_rate();
    } else if (type == ExtensionType::kStreamCertificate) {
      welcome.certificate = value.read_stream_certificate();
    } else {
      return read_corruption_flags(type, value, welcome.corruption_flags);
    }
    return true;
  });
  reader.skip_mac();
}

ByteView encode_message(const StreamList& list, const MessageKey& key, MessageBuffer& buffer) {
  WireWriter writer = begin_message(MessageType::kStreamList, key.stream, buffer);
  writer.write_u64(list.nonce);
  writer.write_stream_name(list.cursor);
  writer.write_u8(pack_flags(list.has_more));
  write_count(writer, "stream count", list.streams.size(), kMaxStreamCount + 1);
  for (const StreamListEntry& stream : list.streams) {
    writer.write_stream_name(stream.name);
    writer.write_u8(pack_flags(stream.is_live));
    writer.write_rate(stream.media_rate);
  }
  return finish_message(writer, key);
}

void truncate_stream_list(StreamList& list, std::size_t hello_size) {
  const std::size_t max_size = std::min(kAmplificationLimit * hello_size, kPacketSize);
  std::size_t size = kEmptyStreamListSize + list.cursor.size();
  std::size_t count = 0;
  for (const StreamListEntry& stream : list.streams) {
    size += kEmptyStreamListEntrySize + stream.name.size();
    count += size <= max_size ? 1 : 0;
  }
  list.has_more = count < list.streams.size();
  list.streams.resize(count);
}

void read_message(WireReader& reader, StreamList& list) {
  read_header(reader, MessageType::kStreamList);
  list.nonce = reader.read_u64();
  list.cursor = reader.read_stream_name();
  reader.read_flags(list.has_more);
  list.streams.resize(reader.read_bounded(kMaxStreamCount + 1));
  for (StreamListEntry& stream : list.streams) {
    stream.name = reader.read_stream_name();
    reader.read_flags(stream.is_live);
    stream.media_rate = reader.read_rate();
  }
  reader.skip_extensions();
  reader.skip_mac();
}

Refusal make_refusal(ByteView payload, const Hello& hello, Refusal::Reason reason) {
  return {.nonce = hello.nonce,
          .reason = reason,
          .stream = peek_stream(payload).value_or(kDefaultStream),
          .token = hello.refusal_token,
          .version = hello.version < kFirstNamedVersion ? std::uint8_t{0} : kProtocolVersion};
}

std::string describe_version_mismatch(std::uint8_t peer_version) {
  return fmt::format(
      "it uses protocol version {}, and this release uses version {}",
      peer_version == 0 ? fmt::format("{} or earlier", kFirstNamedVersion - 1) : std::to_string(peer_version),
      kProtocolVersion);
}

ByteView encode_message(const Refusal& refusal, MessageBuffer& buffer) {
  WireWriter writer = begin_message(MessageType::kRefusal, refusal.stream, buffer);
  writer.write_u32(refusal.token);
  writer.write_u8(static_cast<std::uint8_t>(refusal.reason));
  if (refusal.version != 0) writer.write_u8(refusal.version);
  if (refusal.reason == Refusal::Reason::kUnsupportedVersion) return writer.get_written();
  writer.write_u64(refusal.nonce);
  return finish_message(writer);
}

void read_message(WireReader& reader, Refusal& refusal) {
  refusal.stream = read_header(reader, MessageType::kRefusal);
  refusal.token = reader.read_u32();
  refusal.reason = reader.read_bounded(Refusal::Reason::kStreamNotInToken);
  if (refusal.reason == Refusal::Reason::kUnsupportedVersion) {
    // The other version defines what follows its number.
    const ByteView rest = reader.read_bytes(reader.get_remaining_size());
    refusal.version = rest.empty() ? 0 : rest.front();
    return;
  }
  reader.require_condition(reader.read_u8() == kProtocolVersion);
  refusal.nonce = reader.read_u64();
  reader.skip_extensions();
}

ByteView encode_message(const Challenge& challenge, const MessageKey& key, MessageBuffer& buffer) {
  WireWriter writer = begin_message(MessageType::kChallenge, key.stream, buffer);
  writer.write_u64(challenge.address_token);
  return finish_message(writer, key);
}

void read_message(WireReader& reader, Challenge& challenge) {
  read_header(reader, MessageType::kChallenge);
  challenge.address_token = reader.read_u64();
  reader.skip_extensions();
  reader.skip_mac();
}

ByteView encode_message(const Reset& reset, MessageBuffer& buffer) {
  WireWriter writer = begin_message(MessageType::kReset, reset.stream, buffer);
  writer.write_u64(reset.connection_id);
  writer.write_u8(pack_flags(reset.is_cpu_limited));
  return finish_message(writer);
}

void read_message(WireReader& reader, Reset& reset) {
  reset.stream = read_header(reader, MessageType::kReset);
  reset.connection_id = reader.read_u64();
  reader.read_flags(reset.is_cpu_limited);
  reader.skip_extensions();
}

}  // namespace braidcast

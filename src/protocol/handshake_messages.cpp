// The encoding of the messages that open, move and reset a connection.
#include "protocol/message_fields.h"

namespace braidcast {
namespace {

constexpr std::size_t kMinHelloSize = 1 + 8 + 1 + kClaimsSize + 2 + kMacSize;
constexpr std::size_t kMaxEmptyWelcomeSize = 1 + 8 + 8 + 4 + 4 + 3 + 16 + 1 + 3 + kCommitSize + 1 + 8 + kMacSize;
// A Welcome's retry delay shares a byte with its flags.
constexpr int kWelcomeFlagCount = 3;
constexpr Duration kRetryDelayStep = 250ms;

constexpr std::size_t compute_hello_padding_size(std::size_t member_count) {
  const std::size_t welcome_size = kMaxEmptyWelcomeSize + member_count * kMemberRecordSize;
  return (welcome_size + kAmplificationLimit - 1) / kAmplificationLimit - kMinHelloSize;
}

}  // namespace

ByteView encode_message(const Hello& hello, const MacKey& key, MessageBuffer& buffer) {
  WireWriter writer = begin_message(MessageType::kHello, buffer);
  writer.write_u64(hello.nonce);
  writer.write_u8(hello.version);
  write_client_claims(writer, hello.claims);
  write_count(writer, "member count", hello.member_count, kMaxWelcomeMemberCount);
  writer.write_u8(pack_flags(hello.is_playing, hello.claims.is_in_session, hello.is_survey, hello.is_waiting));
  writer.write_zeros(compute_hello_padding_size(hello.member_count));
  return writer.append_mac(key);
}

void read_message(WireReader& reader, Hello& hello) {
  read_type(reader, MessageType::kHello);
  hello.nonce = reader.read_u64();
  hello.version = reader.read_u8();
  if (hello.version != kProtocolVersion) {
    reader.read_bytes(reader.get_remaining_size());
    return;
  }
  hello.claims = read_client_claims(reader);
  hello.member_count = reader.read_bounded<std::uint8_t>(kMaxWelcomeMemberCount);
  reader.read_flags(hello.is_playing, hello.claims.is_in_session, hello.is_survey, hello.is_waiting);
  reader.skip_zeros(compute_hello_padding_size(hello.member_count));
  reader.skip_mac();
}

ByteView encode_message(const Welcome& welcome, const MacKey& key, MessageBuffer& buffer) {
  WireWriter writer = begin_message(MessageType::kWelcome, buffer);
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
  writer.write_u8(pack_flags(welcome.load.is_cpu_limited, welcome.has_open_stream, welcome.media_rate.has_value()));
  if (welcome.newest_commit) writer.write_commit(*welcome.newest_commit);
  write_count(writer, "member count", welcome.members.size(), kMaxWelcomeMemberCount);
  for (const MemberRecord& member : welcome.members) writer.write_member_record(member);
  writer.write_u64(welcome.process_id);
  if (welcome.media_rate) writer.write_rate(*welcome.media_rate);
  write_corruption_flags(writer, welcome.corruption_flags);
  return writer.append_mac(key);
}

void read_message(WireReader& reader, Welcome& welcome) {
  read_type(reader, MessageType::kWelcome);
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
  bool has_media_rate = false;
  reader.read_flags(welcome.load.is_cpu_limited, welcome.has_open_stream, has_media_rate);
  if (has_commit) welcome.newest_commit = reader.read_commit();
  welcome.members.resize(reader.read_bounded(kMaxWelcomeMemberCount));
  for (MemberRecord& member : welcome.members) member = reader.read_member_record();
  welcome.process_id = reader.read_u64();
  if (has_media_rate) welcome.media_rate = reader.read_rate();
  read_corruption_flags(reader, welcome.corruption_flags);
  reader.skip_mac();
}

ByteView encode_message(const Refusal& refusal, MessageBuffer& buffer) {
  WireWriter writer = begin_message(MessageType::kRefusal, buffer);
  writer.write_u64(refusal.nonce);
  writer.write_u8(static_cast<std::uint8_t>(refusal.reason));
  return writer.get_written();
}

void read_message(WireReader& reader, Refusal& refusal) {
  read_type(reader, MessageType::kRefusal);
  refusal = {reader.read_u64(), reader.read_bounded(Refusal::Reason::kViewerLimit)};
}

ByteView encode_message(const Challenge& challenge, const MacKey& key, MessageBuffer& buffer) {
  WireWriter writer = begin_message(MessageType::kChallenge, buffer);
  writer.write_u64(challenge.address_token);
  return writer.append_mac(key);
}

void read_message(WireReader& reader, Challenge& challenge) {
  read_type(reader, MessageType::kChallenge);
  challenge.address_token = reader.read_u64();
  reader.skip_mac();
}

ByteView encode_message(const Reset& reset, MessageBuffer& buffer) {
  WireWriter writer = begin_message(MessageType::kReset, buffer);
  writer.write_u64(reset.connection_id);
  writer.write_u8(pack_flags(reset.is_cpu_limited));
  return writer.get_written();
}

void read_message(WireReader& reader, Reset& reset) {
  read_type(reader, MessageType::kReset);
  reset.connection_id = reader.read_u64();
  reader.read_flags(reset.is_cpu_limited);
}

}  // namespace braidcast

// What lets a later release join a pool of this one: the header, the extensions and the size budgets.
#include <gmock/gmock.h>

#include "protocol/catalog_messages.h"
#include "protocol/packet_format.h"
#include "protocol/token_messages.h"
#include "support/later_release.h"
#include "support/sample_segment.h"

namespace braidcast {
namespace {

constexpr StreamNumber kStream = 0x01020304;
constexpr MessageKey kKey{{7}, kStream};

template <typename Message>
constexpr bool kHasMac = !requires(Message message) {
  message.stream;
};

template <typename Message>
Bytes encode_bytes(Message message) {
  MessageBuffer buffer;
  ByteView payload;
  if constexpr (kHasMac<Message>) {
    payload = encode_message(message, kKey, buffer);
  } else {
    message.stream = kStream;
    payload = encode_message(message, buffer);
  }
  return {payload.begin(), payload.end()};
}

template <typename Message>
class MessageFramingTest : public testing::Test {
 protected:
  static bool accepts_extensions(const Bytes& extensions) {
    Bytes payload = encode_bytes(Message{});
    payload.insert(payload.end() - 1 - (kHasMac<Message> ? kMacSize : 0), extensions.begin(), extensions.end());
    if constexpr (std::equality_comparable<Message>) {
      return decode_control_message<Message>(payload).has_value();
    } else {
      return decode_message<Message>(payload).has_value();
    }
  }
};

using Messages = testing::Types<CatalogMessage, LeaseReply, Hello, Welcome, Refusal, Request, Status, Challenge, Reset,
                                CorruptionReport, Heartbeat, HeartbeatReply, HeartbeatRefusal, Notice, Relay, Inventory,
                                UplinkProbe, RevocationMessage, ViewerReport, EpochReport>;
TYPED_TEST_SUITE(MessageFramingTest, Messages);

TYPED_TEST(MessageFramingTest, NamesItsStreamAfterTheType) {
  const Bytes payload = encode_bytes(TypeParam{});
  EXPECT_EQ(format_hex(ByteView(payload).subspan(1, 4)), "04030201");
  EXPECT_EQ(peek_stream(payload), kStream);
  EXPECT_EQ(verify_mac(payload, kKey), kHasMac<TypeParam>);
  EXPECT_FALSE(verify_mac(payload, {kKey.mac_key, kStream + 1}));
}

TYPED_TEST(MessageFramingTest, SkipsUnknownEvenExtensionsAndRejectsOddOrMalformedOnes) {
  EXPECT_TRUE(this->accepts_extensions({}));
  EXPECT_TRUE(this->accepts_extensions({100, 3, 0, 1, 0, 102, 0}));
  EXPECT_FALSE(this->accepts_extensions({101, 1, 0}));
  EXPECT_FALSE(this->accepts_extensions({100, 0, 101, 0}));
  EXPECT_FALSE(this->accepts_extensions({100, 0, 100, 0}));
  EXPECT_FALSE(this->accepts_extensions({102, 0, 100, 0}));
  EXPECT_FALSE(this->accepts_extensions({100, 2, 0}));
  EXPECT_FALSE(this->accepts_extensions({100, 255}));
}

// The largest records that a later release may sign.
class LargestRecordTest : public testing::Test {
 protected:
  LargestRecordTest() {
    const LaterReleaseScope scope;
    key = issue_stream_key(sample::kPublisherKey, {std::string(kMaxStreamNameSize, 'a'), 1});
    const Signer signer = derive_signer(key);
    SegmentDescriptor descriptor = sample::kDescriptor;
    descriptor.stream = signer.get_stream();
    descriptor.target_duration = 250ms;
    descriptor.extensions = SegmentDescriptor::Extensions::make_default();
    segment = sample::seal_segment({}, descriptor, key);
    segment.commit.history = {16, 17s, 18s, -19s};
    sign_record(segment.commit, signer);
    ingest_record = {descriptor, segment.parts[0]->get_manifest().ingest_signature};
    member = {.endpoint = Endpoint::from_ipv4(1, 2), .site = 3, .extensions = MemberRecord::Extensions::make_default()};
    sign_record(member, signer);
    sign_record(epoch_record, signer);
  }

  // Decodes and encodes `record` as this release does. Every changed bit must invalidate it.
  template <typename Record>
  void expect_verbatim_forwarding(const Record& record, void (WireWriter::*write_record)(const Record&),
                                  Record (WireReader::*read_record)(), std::size_t max_size, const Verifier& verifier) {
    const auto encode_record = [&](const Record& value) {
      Bytes bytes(max_size);
      WireWriter writer(bytes);
      (writer.*write_record)(value);
      bytes.resize(writer.get_written().size());
      return bytes;
    };
    const auto forward_record = [&](const Bytes& bytes) {
      WireReader reader(bytes);
      const Record decoded = (reader.*read_record)();
      return reader.is_complete() && verify_record(decoded, verifier) ? encode_record(decoded) : Bytes{};
    };
    Bytes bytes = encode_record(record);
    EXPECT_EQ(forward_record(bytes), bytes);
    for (std::size_t index = 0; index < bytes.size(); ++index) {
      bytes[index] ^= 1;
      EXPECT_EQ(forward_record(bytes), Bytes{}) << index;
      bytes[index] ^= 1;
    }
  }

  StreamKey key;
  Segment segment;
  IngestRecord ingest_record;
  MemberRecord member;
  EpochRecord epoch_record{sample::kEpoch, 99};
  const CorruptionFlags flags = CorruptionFlags(kMaxCorruptionFlagCount, 1);
  const Claims claims{.is_issued = true, .viewer_limit = 1, .scopes = {kMaxScopeCount}};
};

TEST_F(LargestRecordTest, RecordsWithUnknownExtensionsAreForwardedVerbatim) {
  const Verifier verifier = make_verifier(derive_seeder_key(key));
  expect_verbatim_forwarding(segment.commit, &WireWriter::write_commit, &WireReader::read_commit, kMaxCommitSize,
                             verifier);
  expect_verbatim_forwarding(ingest_record, &WireWriter::write_ingest_record, &WireReader::read_ingest_record,
                             kMaxDescriptorSize + sizeof(Signature), verifier);
  expect_verbatim_forwarding(member, &WireWriter::write_member_record, &WireReader::read_member_record,
                             kMaxMemberRecordSize, verifier);
  expect_verbatim_forwarding(epoch_record, &WireWriter::write_epoch_record, &WireReader::read_epoch_record,
                             kMaxEpochRecordSize, verifier);
  expect_verbatim_forwarding(key.certificate.value(), &WireWriter::write_stream_certificate,
                             &WireReader::read_stream_certificate, kMaxStreamCertificateSize,
                             Verifier(key.pool_public_key));
  const Manifest manifest = verify_manifest(segment.parts[0]->get_packets(0), verifier).value();
  EXPECT_EQ(manifest.descriptor, ingest_record.descriptor);
  EXPECT_EQ(manifest.descriptor.target_duration, 250ms);
}

TEST_F(LargestRecordTest, RecordsAreInvalidForAnotherStreamWithTheSameKey) {
  const Verifier verifier(derive_signer(key).get_public_key(), nullptr, kStream);
  EXPECT_FALSE(verify_record(segment.commit, verifier));
  EXPECT_FALSE(verify_record(ingest_record, verifier));
  EXPECT_FALSE(verify_record(member, verifier));
  EXPECT_FALSE(verify_record(epoch_record, verifier));
  EXPECT_FALSE(verify_manifest(segment.parts[0]->get_packets(0), verifier));
}

TEST_F(LargestRecordTest, RejectsARecordWithAnOddOrOversizedExtension) {
  member.extensions.bytes[0] = 101;
  EXPECT_FALSE(decode_message<Welcome>(encode_bytes(Welcome{.members = {member}})));
  for (const std::uint8_t value_size : {2, 3}) {
    Bytes bytes{100, value_size};
    bytes.resize(bytes.size() + value_size + 1);
    RecordExtensions<4> extensions;
    WireReader reader(bytes);
    reader.read_record_extensions(extensions);
    EXPECT_EQ(reader.is_complete(), value_size == 2);
  }
}

TEST_F(LargestRecordTest, WelcomeFitsAQuicDatagramAndTheAmplificationLimitAndHasAMember) {
  const LaterReleaseScope scope;
  for (std::uint8_t count = 0; count <= kMaxWelcomeMemberCount; ++count) {
    are_test_extensions_enabled = false;
    const std::size_t hello_size = encode_bytes(Hello{.claims = claims, .member_count = count}).size();
    are_test_extensions_enabled = true;
    Welcome welcome{.newest_commit = segment.commit,
                    .members = std::vector(count, member),
                    .corruption_flags = flags,
                    .media_rate = DataRate{},
                    .certificate = key.certificate};
    MessageBuffer buffer;
    const ByteView payload = encode_welcome_within_limit(welcome, hello_size, kKey, buffer);
    EXPECT_LE(payload.size(), std::min(kPacketSize, 3 * hello_size));
    const Welcome decoded = decode_message<Welcome>(payload).value();
    EXPECT_EQ(decoded.newest_commit, segment.commit);
    EXPECT_EQ(decoded.certificate, key.certificate);
    EXPECT_EQ(decoded.members.empty(), count == 0);
    EXPECT_TRUE(encode_welcome_within_limit(welcome, 60, kKey, buffer).empty());
  }
}

TEST_F(LargestRecordTest, StatusFitsAQuicDatagram) {
  const LaterReleaseScope scope;
  Status status{.request_age = 1h,
                .backlog = 1h,
                .edge = {std::uint64_t{1} << 63},
                .committed_rate = {1e30},
                .burst_rate = {1e30},
                .sent_jobs = {0, 30'000, 0, 30'000, 0, 30'000, 0, 30'000},
                .commit = segment.commit,
                .ingest_record = ingest_record,
                .corruption_flags = flags};
  Holdings& holdings = status.holdings.emplace();
  for (SegmentNumber number = UINT64_MAX; holdings.published.append_segment(number);) number -= 2;
  holdings.partial.assign(Holdings::kMaxPartialCount, {0, UINT64_MAX});
  EXPECT_LE(encode_bytes(status).size(), kPacketSize);
}

TEST_F(LargestRecordTest, RelayedHeartbeatAndReplyFitADatagramWithTheReserve) {
  HeartbeatReply reply{.standby_id = kEndOfInputFlag,
                       .epoch_record = epoch_record,
                       .newest_commit = segment.commit,
                       .corruption_flags = flags};
  const std::size_t commit_size = encode_bytes(Notice{.commit = segment.commit}).size() - encode_bytes(Notice{}).size();
  const auto compute_max_size = [&](const Relay& relay) {
    return encode_bytes(relay).size() - commit_size + kMaxCommitSize + kMessageExtensionReserve;
  };
  const DirectoryChange change{0, member};
  const std::size_t page_size = compute_directory_page_size(reply, true);
  EXPECT_GE(page_size, 2 * change.get_encoded_size() + kMaxCommitSize - commit_size);
  reply.directory_update = {.changes = {change}};
  EXPECT_EQ(encode_bytes(Relay{.message = encode_bytes(reply)}).size() - change.get_encoded_size() + page_size,
            kMaxMessageSize);

  const Heartbeat heartbeat{.loss = 1,
                            .directory_version = DirectoryVersion{},
                            .epoch_record = epoch_record,
                            .newest_commit = segment.commit,
                            .newest_commit_age = 1s,
                            .standby_id = kEndOfInputFlag,
                            .origin = Endpoint{},
                            .corruption_reports = ForwardedReports(kMaxForwardedReportCount),
                            .ingest_record = ingest_record,
                            .member_extensions = member.extensions};
  EXPECT_LE(compute_max_size({.seeder_record = member, .message = encode_bytes(heartbeat)}), kMaxMessageSize);
  EXPECT_EQ(decode_control_message<Heartbeat>(encode_bytes(heartbeat)), heartbeat);
}

TEST_F(LargestRecordTest, InventoryKeepsItsGroup) {
  Inventory inventory{.echo = Cookie{},
                      .segments = SegmentSet::from_range(sample::kEpoch, 300),
                      .under_replicated_segments = SegmentSet::from_range(sample::kEpoch, 300),
                      .group_size = 5,
                      .members = std::vector(Inventory::kMaxMemberCount, member)};
  const LaterReleaseScope scope;
  fit_inventory(inventory);
  EXPECT_EQ(inventory.group_size, 5);
  EXPECT_EQ(decode_control_message<Inventory>(encode_bytes(inventory)), inventory);
}

}  // namespace
}  // namespace braidcast

#include "protocol/control_messages.h"

#include <gtest/gtest.h>

#include "support/sample_segment.h"

namespace braidcast {
namespace {

constexpr MessageKey kKey{{7}};
constexpr EpochRecord kEpochRecord{sample::kEpoch, 99, {3}};
const MemberRecord kMember{Endpoint::from_ipv4(1, 2), DataRate::from_mbps(3), StreamTime{4s}, {5}};

template <typename Message>
Bytes encode_bytes(const Message& message) {
  MessageBuffer buffer;
  const ByteView payload = encode_message(message, kKey, buffer);
  return {payload.begin(), payload.end()};
}

template <typename Message>
void expect_authenticated_round_trip(const Message& message) {
  Bytes payload = encode_bytes(message);
  EXPECT_TRUE(is_control_message(payload));
  EXPECT_TRUE(authenticate_control_message<Message>(payload, kKey) == message);
  EXPECT_FALSE(authenticate_control_message<Message>(payload, MessageKey{{8}}));
  for (std::size_t index = 0; index < payload.size(); ++index) {
    EXPECT_FALSE(authenticate_control_message<Message>(ByteView(payload).first(index), kKey)) << index;
    payload[index] ^= 1;
    EXPECT_FALSE(authenticate_control_message<Message>(payload, kKey)) << index;
    payload[index] ^= 1;
  }
}

HeartbeatReply make_largest_reply() {
  Commit commit = sample::seal_segment({}).commit;
  commit.history = {16, 17s, 18s, -19s};
  return {1,
          2,
          TimePoint{3s},
          {TimePoint{4s}, 5},
          true,
          true,
          kMember.endpoint,
          250ms,
          {6, StreamTime{7s}},
          PublisherActivity::kIdle,
          14,
          8,
          9,
          kEpochRecord,
          commit,
          DirectoryUpdate{{10, 11}, std::vector<DirectoryChange>(6, {127, kMember})},
          12ms,
          13,
          true,
          {},
          15};
}

TEST(ControlMessageTest, EveryFieldSurvivesEncodingAndIsAuthenticated) {
  const Commit commit = sample::seal_segment({}).commit;
  expect_authenticated_round_trip(Heartbeat{});
  expect_authenticated_round_trip(Heartbeat{.earlier_segment = 7});
  expect_authenticated_round_trip(Heartbeat{1,
                                            2,
                                            TimePoint{3s},
                                            {TimePoint{4s}, 5},
                                            kProtocolVersion,
                                            kMember.endpoint,
                                            DataRate::from_mbps(6),
                                            7ms,
                                            0.25F,
                                            true,
                                            true,
                                            true,
                                            true,
                                            8,
                                            PublisherActivity::kIngesting,
                                            9,
                                            {10, 11},
                                            DirectoryVersion{12, 13},
                                            kEpochRecord,
                                            commit,
                                            15ms,
                                            16,
                                            kMember.endpoint,
                                            ForwardedReports(kMaxForwardedReportCount, {kMember.endpoint, 14, 0.2F}),
                                            IngestRecord{sample::kDescriptor, {17}},
                                            18,
                                            true});
  expect_authenticated_round_trip(EpochReport{{.token_id = 1}, 2, commit, IngestRecord{sample::kDescriptor, {3}}});
  expect_authenticated_round_trip(HeartbeatReply{});
  expect_authenticated_round_trip(make_largest_reply());
  expect_authenticated_round_trip(Notice{kEpochRecord, commit});
  expect_authenticated_round_trip(Relay{kMember.endpoint, kMember, encode_bytes(Heartbeat{})});
}

TEST(ControlMessageTest, HeartbeatOfAnotherVersionNamesIt) {
  constexpr std::size_t kVersionOffset = 37;
  Bytes payload = encode_bytes(Heartbeat{.version = kProtocolVersion + 1});
  EXPECT_EQ(decode_control_message<Heartbeat>(payload).value().version, kProtocolVersion + 1);
  payload[kVersionOffset] = 2;  // The flags of version 1.
  EXPECT_EQ(decode_control_message<Heartbeat>(payload).value().version, 1);
}

TEST(ControlMessageTest, LargestInventoryFitsADatagram) {
  Inventory inventory{.sender = kMember.endpoint,
                      .kind = Inventory::Kind::kReply,
                      .cookie = {TimePoint{1s}, 2},
                      .echo = Cookie{TimePoint{3s}, 4},
                      .group_size = 2,
                      .members = std::vector(Inventory::kMaxMemberCount, kMember),
                      .clock_id = 5};
  for (SegmentNumber segment = INT64_MAX; inventory.segments.append_segment(segment);) segment -= 2;
  inventory.under_replicated_segments = inventory.segments;
  fit_inventory(inventory);
  EXPECT_EQ(inventory.members.size(), Inventory::kMaxMemberCount - 1);
  expect_authenticated_round_trip(inventory);
  inventory.group_size = Inventory::kMaxMemberCount + 1;
  EXPECT_FALSE(decode_control_message<Inventory>(encode_bytes(inventory)));
}

TEST(ControlMessageTest, UplinkProbeHasAnySizeUpToADatagram) {
  const UplinkProbe answer{UplinkProbe::Kind::kAnswer, 1, TimePoint{2s}};
  expect_authenticated_round_trip(answer);
  EXPECT_EQ(encode_bytes(answer).size(), UplinkProbe::kMinSize - 1);
  EXPECT_EQ(encode_bytes(UplinkProbe{}).size(), UplinkProbe::kMinSize);
  expect_authenticated_round_trip(UplinkProbe{.padding_size = kMaxMessageSize - UplinkProbe::kMinSize});
  expect_authenticated_round_trip(UplinkProbe{UplinkProbe::Kind::kAnswer, 1, TimePoint{2s}, 0, DataSize{3}});
}

TEST(ControlMessageTest, LargestReplyFitsARelay) {
  expect_authenticated_round_trip(Relay{.message = encode_bytes(make_largest_reply())});
}

TEST(ControlMessageTest, EndOfInputFlagAddsATimestamp) {
  expect_authenticated_round_trip(Heartbeat{.standby_id = 1 | kEndOfInputFlag, .standby_end_timestamp = 90'000});
  HeartbeatReply reply = make_largest_reply();
  reply.standby_id |= kEndOfInputFlag;
  reply.standby_end_timestamp = 90'000;
  expect_authenticated_round_trip(reply);
  expect_authenticated_round_trip(Relay{.message = encode_bytes(reply)});
}

TEST(ControlMessageTest, CorruptionFlagsFitInPlaceOfTheEpochRecord) {
  HeartbeatReply reply = make_largest_reply();
  reply.epoch_record.reset();
  reply.corruption_flags.assign(kMaxCorruptionFlagCount, UINT64_MAX);
  expect_authenticated_round_trip(reply);
  EXPECT_LE(encode_bytes(reply).size(), encode_bytes(make_largest_reply()).size());
}

TEST(ControlMessageTest, ReplyToAnUnvalidatedAddressIsAtMostThreeTimesItsHeartbeat) {
  EXPECT_LE(encode_bytes(HeartbeatReply{}).size(), 3 * encode_bytes(Heartbeat{}).size());
}

TEST(ControlMessageTest, RejectsABucketIndexOutOfRange) {
  HeartbeatReply reply = make_largest_reply();
  reply.directory_update->changes.back().bucket_index = kDirectoryBucketCount;
  EXPECT_FALSE(decode_control_message<HeartbeatReply>(encode_bytes(reply)));
}

TEST(ControlMessageTest, EpochSignatureCoversBothNumbers) {
  const Signer signer = derive_signer(sample::kPublisherKey);
  const Verifier verifier(signer.get_public_key());
  EpochRecord record = kEpochRecord;
  sign_record(record, signer);
  EXPECT_TRUE(verify_record(record, verifier));
  EXPECT_FALSE(verify_record(EpochRecord{record.epoch + 1, 99, record.signature}, verifier));
  EXPECT_FALSE(verify_record(EpochRecord{record.epoch, 100, record.signature}, verifier));
}

TEST(AcknowledgementsTest, RemembersTheNewest64Numbers) {
  Acknowledgements acknowledgements;
  for (const SegmentNumber segment : {100, 163, 101, 99}) acknowledgements.add_segment(segment);
  for (SegmentNumber segment = 0; segment < 300; ++segment) {
    EXPECT_EQ(acknowledgements.has_segment(segment), segment == 100 || segment == 101 || segment == 163) << segment;
  }
  acknowledgements.add_segment(227);
  EXPECT_EQ(acknowledgements, (Acknowledgements{227, 1}));
}

}  // namespace
}  // namespace braidcast

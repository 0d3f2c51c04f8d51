#include "protocol/messages.h"

#include <gtest/gtest.h>

#include "protocol/wire.h"
#include "support/sample_segment.h"

namespace braidcast {
namespace {

constexpr MessageKey kKey{{7}};
constexpr Claims kClaims{Claims::Role::kSeeder, 11, 12};

// Also checks that the decoder rejects every other length, and that the MAC covers every byte.
template <typename Message>
Message transcode_message(const Message& message) {
  MessageBuffer buffer{};
  const ByteView payload = encode_message(message, kKey, buffer);
  EXPECT_TRUE(verify_mac(payload, kKey));
  EXPECT_FALSE(verify_mac(payload, MessageKey{{8}}));
  EXPECT_FALSE(decode_message<Message>(ByteView(buffer).first(payload.size() + 1)));
  for (std::size_t size = 0; size < payload.size(); ++size) {
    EXPECT_FALSE(decode_message<Message>(payload.first(size))) << size;
    buffer[size] ^= 1;
    EXPECT_FALSE(verify_mac(payload, kKey)) << size;
    buffer[size] ^= 1;
  }
  return decode_message<Message>(payload).value();
}

template <typename Message>
std::size_t compute_size(const Message& message) {
  MessageBuffer buffer;
  return encode_message(message, kKey, buffer).size();
}

TEST(MessageTest, WelcomeIsAtMostThreeTimesItsHello) {
  Welcome welcome{1,
                  2,
                  DataRate::from_mbps(20'000),
                  DataRate::from_mbps(0.3),
                  {1, 0.25F, true, false, 1, true},
                  {sample::kEpoch, StreamTime{9s}},
                  sample::seal_segment({}).commit};
  for (std::uint8_t count = 0; count <= kMaxWelcomeMemberCount; ++count) {
    const Hello hello = transcode_message(Hello{5, kClaims, count, kProtocolVersion, count % 2 == 0});
    EXPECT_EQ(hello.is_playing, count % 2 == 0);
    EXPECT_EQ(std::tie(hello.nonce, hello.claims, hello.member_count), std::tuple(5, kClaims, count));
    EXPECT_LE(compute_size(welcome), 3 * compute_size(hello));

    const Welcome decoded = transcode_message(welcome);
    const auto get_fields = [](const Welcome& value) {
      return std::tie(value.nonce, value.connection_id, value.upload_cap, value.available_rate, value.load.utilization,
                      value.load.excess_loss, value.load.is_draining, value.load.is_corrupting, value.clock.epoch,
                      value.clock.time, value.newest_commit, value.members);
    };
    EXPECT_TRUE(get_fields(decoded) == get_fields(welcome));
    welcome.members.push_back({Endpoint::from_ipv4(count, 80), DataRate::from_kbps(count), StreamTime{1s}, {count}});
  }
  EXPECT_THROW(compute_size(welcome), std::length_error);
}

std::string refuse_hello(std::uint8_t version) {
  const Bytes payload{2, 1, 2, 3, 4, 5, 6, 7, 8, version, 0xFF, 0xFF};
  const Hello hello = decode_message<Hello>(payload).value();
  EXPECT_EQ(hello.version, version);
  MessageBuffer buffer;
  return format_hex(encode_message(make_refusal(payload, hello, Refusal::Reason::kUnsupportedVersion), buffer));
}

TEST(MessageTest, RefusalOfAnotherVersionHasTheLayoutOfEveryVersion) {
  EXPECT_EQ(refuse_hello(3), "04010203040506070803");
  EXPECT_EQ(refuse_hello(5), "0401020304050607080304");
  MessageBuffer buffer;
  EXPECT_EQ(format_hex(encode_message(Hello{.refusal_token = 9}, kKey, buffer).first(10)), "02000000000900000004");
  const auto describe_refusal = [](const Bytes& payload) {
    const Refusal refusal = decode_message<Refusal>(payload).value();
    EXPECT_EQ(refusal.token, 9);
    return describe_version_mismatch(refusal.version);
  };
  EXPECT_EQ(describe_refusal({4, 0, 0, 0, 0, 9, 0, 0, 0, 3}),
            "it uses protocol version 3 or earlier, and this release uses version 4");
  EXPECT_EQ(describe_refusal({4, 0, 0, 0, 0, 9, 0, 0, 0, 3, 5, 0xFF}),
            "it uses protocol version 5, and this release uses version 4");
}

TEST(MessageTest, RequestHasTheDocumentedLayout) {
  const Request request{.connection_id = 0x0102,
                        .sequence = 3,
                        .desired_rate = DataRate::from_kbps(300),
                        .needs_status = true,
                        .is_playing = true,
                        .report = {0.1F, 0.002F, 6, 7},
                        .jobs = {{8, 100, 1, 0xF0, 9ms, 10ms, false, JobPriority::kJoin}, {9, 99, kCommitPartIndex}},
                        .canceled_jobs = {4},
                        .known_segment = 101};
  MessageBuffer buffer;
  const ByteView payload = encode_message(request, kKey, buffer);
  EXPECT_EQ(format_hex(payload.first(payload.size() - kMacSize)),
            "050000000002010000000000000300000014ac020064000200060702"
            "0800c80101f00000000000000009000a0003"
            "090001ff00000000000000000000000000"
            "010400"
            "0400");
}

TEST(MessageTest, RequestTimingHasTheDocumentedLayout) {
  MessageBuffer buffer;
  const ByteView payload =
      encode_message(Request{.jobs = {{}, {.is_train = true}}, .timing = RequestTiming{0x01020304, 5us}}, kKey, buffer);
  EXPECT_EQ(payload[17], 0x40);
  EXPECT_EQ(format_hex(payload.last(10 + kMacSize).first(9)), "010403020105000200");
}

TEST(MessageTest, RejectsAJobOfAnUnknownPriority) {
  MessageBuffer buffer;
  const Request request{.jobs = {{.priority = JobPriority{6}}}};
  EXPECT_FALSE(decode_message<Request>(encode_message(request, kKey, buffer)).has_value());
}

TEST(MessageTest, OnlyAFinalQualityReportHasADenial) {
  Request request{.report = {.quality = QualityReport{.is_final = true, .denial = ConnectionEnd::kViewerLimit}}};
  EXPECT_EQ(transcode_message(request).report.quality, request.report.quality);
  request.report.quality.value().is_final = false;
  MessageBuffer buffer;
  EXPECT_FALSE(decode_message<Request>(encode_message(request, kKey, buffer)).has_value());
}

TEST(MessageTest, LargestRequestRoundTrips) {
  Random random(1);
  Request request{
      1,
      2,
      ConnectionOpening{3, {.is_issued = true, .viewer_limit = 1, .viewer_id = 2, .scopes = {kMaxScopeCount, {3, 4}}}},
      4,
      DataRate::from_kbps(UINT32_MAX),
      DataRate::from_kbps(1 << 30),
      false,
      true,
      false,
      true,
      {0.5F, 1, 1, 2, true}};
  for (int index = 0; index < kMaxRequestJobCount; ++index) {
    request.jobs.push_back({static_cast<JobId>(index - 5), static_cast<SegmentNumber>(index + 1) << 63,
                            static_cast<std::uint8_t>(index), random.draw_bits(), index * 1ms, 65s, index % 3 == 0,
                            static_cast<JobPriority>(index % 6)});
  }
  request.canceled_jobs.assign(kMaxRequestJobCount, 65'535);
  request.known_segment = std::uint64_t{1} << 63;
  request.viewer_age = request.session_age = std::chrono::milliseconds{UINT32_MAX};
  request.timing = {UINT32_MAX, kMaxTrainInterval};
  request.required_rate = DataRate::from_kbps(UINT32_MAX);

  const Request decoded = transcode_message(request);
  const auto get_fields = [](const Request& value) {
    return std::tie(value.connection_id, value.sequence, value.opening.value().nonce, value.opening.value().claims,
                    value.address_token, value.desired_rate, value.pacing_rate, value.needs_status,
                    value.needs_announcements, value.is_playing, value.is_closing, value.report.path_loss,
                    value.report.other_paths_loss, value.report.has_corrupt_packet, value.report.played_count,
                    value.report.skipped_count, value.canceled_jobs, value.known_segment, value.required_rate,
                    value.timing.value().origin_time_us, value.timing.value().train_interval);
  };
  EXPECT_TRUE(get_fields(decoded) == get_fields(request));
  const auto get_job_fields = [](const Job& job) {
    return std::tie(job.id, job.segment, job.part_index, job.packets, job.send_delay, job.deadline_delay, job.is_train,
                    job.priority);
  };
  EXPECT_TRUE(std::ranges::equal(decoded.jobs, request.jobs, {}, get_job_fields, get_job_fields));
}

TEST(MessageTest, OutOfRangeNumbersSaturate) {
  const Request decoded = transcode_message(Request{.desired_rate = {1e30},
                                                    .pacing_rate = {1},
                                                    .report = {2, std::numeric_limits<float>::quiet_NaN()},
                                                    .jobs = {{.send_delay = 1999us, .deadline_delay = 1h}}});
  EXPECT_EQ(decoded.desired_rate.to_kbps(), UINT32_MAX);
  EXPECT_EQ(decoded.pacing_rate.to_kbps(), 1);
  EXPECT_EQ(decoded.report.path_loss, 1);
  EXPECT_EQ(decoded.report.other_paths_loss, 0);
  EXPECT_EQ(decoded.jobs[0].send_delay, 1ms);
  EXPECT_EQ(decoded.jobs[0].deadline_delay, 65'535ms);
  const ServerLoad load = transcode_message(Status{.load = {.excess_loss = 0.5F, .capacity_fraction = 0}}).load;
  EXPECT_EQ(load.excess_loss, 0.255F);
  EXPECT_EQ(load.capacity_fraction, 1.0F / 255);
}

TEST(MessageTest, StatusRoundTripsAndIsSmall) {
  Status status{1,
                2,
                3,
                4,
                300ms,
                120ms,
                {sample::kEpoch, StreamTime{5s}},
                {sample::kEpoch + 5000, 6, true},
                DataRate::from_kbps(900),
                DataRate::from_mbps(8),
                {0.2F, 0.001F, false, true, 0.4F, true},
                16,
                2,
                {2, 1, 0, 65'535, 3, 65'533, 65'532, 65'531}};
  EXPECT_LE(compute_size(status), 77);

  status.commit = sample::seal_segment({}).commit;
  status.ingest_record = {sample::kDescriptor, {9}};
  status.omits_edge = true;
  status.holdings = Holdings{SegmentSet::from_range(sample::kEpoch, 30), {{UINT64_MAX, UINT64_MAX}}};
  status.holdings->published.append_segment(5);
  const Status decoded = transcode_message(status);
  const auto get_fields = [](const Status& value) {
    const Holdings& holdings = value.holdings.value();
    return std::tie(value.sequence, value.send_time_us, value.request_sequence, value.request_mask, value.request_age,
                    value.backlog, value.load.is_saturated, value.clock.epoch, value.clock.time, value.edge.segment,
                    value.edge.part_index, value.edge.is_last_part, value.ingest_record, value.omits_edge,
                    value.committed_rate, value.burst_rate, value.load.utilization, value.load.excess_loss,
                    value.load.is_draining, value.load.capacity_fraction, value.load.is_corrupting,
                    value.burst_packet_count, value.burst_job_count, value.sent_jobs, value.commit, holdings.published,
                    holdings.partial.at(0).segment, holdings.partial.at(0).part_mask);
  };
  EXPECT_TRUE(get_fields(decoded) == get_fields(status));
}

TEST(MessageTest, SmallMessagesRoundTrip) {
  EXPECT_EQ(transcode_message(Challenge{77}).address_token, 77);
  EXPECT_EQ(transcode_message(CorruptionReport{1, 2, Endpoint::from_ipv4(3, 4)}).seeder, Endpoint::from_ipv4(3, 4));
  MessageBuffer buffer;
  const ByteView reset = encode_message(Reset{78}, buffer);
  EXPECT_EQ(decode_message<Reset>(reset).value().connection_id, 78);
  EXPECT_FALSE(decode_message<Refusal>(reset));
  const ByteView refusal = encode_message(Refusal{79, Refusal::Reason::kExpiredToken}, buffer);
  EXPECT_EQ(decode_message<Refusal>(refusal).value().reason, Refusal::Reason::kExpiredToken);
  buffer[9] = 8;
  EXPECT_FALSE(decode_message<Refusal>(refusal));
}

}  // namespace
}  // namespace braidcast

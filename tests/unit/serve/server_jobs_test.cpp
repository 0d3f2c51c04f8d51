#include "server_fixture.h"
#include "support/sample_segment.h"

namespace braidcast {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::FieldsAre;
using testing::IsEmpty;
using testing::SizeIs;
using ServerJobsTest = ServerFixture;

auto match_burst(TimePoint time, int packet_count) {
  return testing::AllOf(Field(&SentBurst::time, time), Field(&SentBurst::packet_count, packet_count));
}

TEST_F(ServerJobsTest, MergesDueJobsIntoOneBurstWithOneStatus) {
  add_all_parts();
  TestClient client = connect_client();
  const TimePoint start = now;
  send_request(client, {.jobs = {client.make_job(0, 0xF0, 30ms), client.make_job(1, 0x3, 30ms, 1s),
                                 client.make_job(1, 0x4, 50ms)}});
  advance_time(100ms);
  ASSERT_THAT(sent, ElementsAre(match_burst(start + 30ms, 6), match_burst(start + 50ms, 1)));
  EXPECT_THAT(sent[0].selections,
              ElementsAre(FieldsAre(segment.parts[1].get(), 0x3), FieldsAre(segment.parts[0].get(), 0xF0)));
  EXPECT_TRUE(verify_mac(sent[0].message, client.key));
  const std::vector<Status> statuses = get_messages<Status>(client);
  EXPECT_EQ(statuses[0].burst_packet_count, 6);
  EXPECT_EQ(statuses[0].burst_job_count, 2);
  EXPECT_EQ(statuses[0].request_age, 30ms);
  EXPECT_EQ(statuses[1].burst_job_count, 1);
  EXPECT_THAT(statuses[1].sent_jobs, ElementsAre(2, 0, 1));
  EXPECT_EQ(statuses[1].sequence, 3);
}

TEST_F(ServerJobsTest, SplitsLongJobAndSendsStatusAfterItsEnd) {
  add_all_parts();
  TestClient client = connect_client();
  send_request(client, {.needs_status = true, .jobs = {client.make_job(0, ~PacketMask{0})}});
  advance_time();
  ASSERT_THAT(sent, ElementsAre(match_burst(now, kMaxBurstPacketCount), match_burst(now, 64 - kMaxBurstPacketCount)));
  EXPECT_THAT(sent[0].message, IsEmpty());
  EXPECT_EQ(sent[0].selections[0].packets ^ sent[1].selections[0].packets, ~PacketMask{0});
  EXPECT_THAT(get_messages<Status>(client), SizeIs(1));
}

TEST_F(ServerJobsTest, SpacesThePacketsOfATrainAndSendsOneStatus) {
  add_all_parts();
  TestClient client = connect_client();
  const TimePoint start = now;
  Job train = client.make_job(0, 0x0B, 10ms);
  train.is_train = true;
  send_request(client,
               {.jobs = {train, client.make_job(1, 0x3, 50ms)}, .timing = RequestTiming{.train_interval = 2ms}});
  advance_time(100ms);
  EXPECT_THAT(sent, ElementsAre(match_burst(start + 10ms, 1), match_burst(start + 12ms, 1),
                                match_burst(start + 14ms, 1), match_burst(start + 50ms, 2)));
  EXPECT_THAT(get_messages<Status>(client), SizeIs(2));
}

TEST_F(ServerJobsTest, DelayedTrainDoesNotBecomeABurst) {
  add_all_parts();
  TestClient client = connect_client();
  const TimePoint start = now;
  Job train = client.make_job(0, 0xF);
  train.is_train = true;
  send_request(client, {.jobs = {train}, .timing = RequestTiming{.train_interval = 2ms}});
  now += 9ms;
  advance_time(100ms);
  EXPECT_THAT(sent,
              ElementsAre(match_burst(start + 9ms, 2), match_burst(start + 10ms, 1), match_burst(start + 12ms, 1)));
}

TEST_F(ServerJobsTest, AllowsBatchesOnlyWithManyViewersAndUntilAJobNeedsExactTiming) {
  add_all_parts();
  TestClient exact_client = connect_client();
  TestClient other_client = connect_client();
  EXPECT_LE(server.get_next_exact_timeout(), now);
  for (int count = 0; count < 100; ++count) connect_client();
  send_request(other_client, {.jobs = {other_client.make_job(0, 1, 10ms)}});
  EXPECT_EQ(server.get_next_exact_timeout(), kNever);
  send_request(exact_client, {.jobs = {exact_client.make_job(0, 1, 20ms)}, .timing = RequestTiming{}});
  EXPECT_EQ(server.get_next_exact_timeout(), now + 20ms);
  advance_time(20ms);
  EXPECT_EQ(server.get_next_exact_timeout(), kNever);
}

TEST_F(ServerJobsTest, PrefetchAcceptsTruncatedRequestsAndConsumesNone) {
  add_all_parts();
  TestClient client = connect_client();
  const Bytes request = encode_request(client, {.jobs = {client.make_job(0, 1)}});
  std::vector<Datagram> datagrams;
  for (std::size_t size = 0; size <= request.size(); ++size)
    datagrams.push_back({client.endpoint, ByteView(request).first(size)});
  server.prefetch_connections(datagrams);
  deliver_datagram(client.endpoint, request);
  advance_time();
  EXPECT_THAT(sent, ElementsAre(match_burst(now, 1)));
}

TEST_F(ServerJobsTest, CountsSendDelaysFromARecentOriginOnly) {
  add_all_parts();
  TestClient client = connect_client();
  for (const auto& [origin_age, expected_delay] : {std::pair{20ms, 10ms}, {40ms, 0ms}, {-5ms, 30ms}, {101ms, 30ms}}) {
    const TimePoint start = now;
    const auto origin_time_us = static_cast<std::uint32_t>((now - origin_age).time_since_epoch().count());
    send_request(client, {.jobs = {client.make_job(0, 1, 30ms)}, .timing = RequestTiming{origin_time_us}});
    advance_time(100ms);
    EXPECT_THAT(std::exchange(sent, {}), ElementsAre(match_burst(start + expected_delay, 1))) << origin_age.count();
  }
}

TEST_F(ServerJobsTest, CountsJobsPastTheEndAsSentWithoutAMessage) {
  TestClient client = connect_client();
  send_request(client, {.jobs = {client.make_job(2, 0xFC00), client.make_job(3, 1), client.make_job(2, 0xF00, 50ms)}});
  advance_time(10ms);
  add_all_parts();
  advance_time(10ms);
  EXPECT_THAT(sent, IsEmpty());
  advance_time(30ms);
  ASSERT_THAT(sent, ElementsAre(match_burst(now, 2)));
  EXPECT_THAT(get_messages<Status>(client)[0].sent_jobs, ElementsAre(2, 1, 0));
  EXPECT_EQ(get_messages<Status>(client)[0].burst_job_count, 1);
}

TEST_F(ServerJobsTest, PacesOnlyJobsWhosePartsArrivedLate) {
  TestClient client = connect_client();
  const DataRate pacing_rate = kMaxIpPacketSize * 8 / Duration{125ms};
  send_request(client, {.pacing_rate = pacing_rate, .jobs = {client.make_job(0, 0xFF), client.make_job(0, 0xFF00)}});
  advance_time(100ms);
  const TimePoint arrival = now;
  add_all_parts();
  advance_time(10ms);
  send_request(client, {.pacing_rate = pacing_rate, .jobs = {client.make_job(0, 0x100)}});
  advance_time(500ms);
  ASSERT_THAT(sent, ElementsAre(match_burst(arrival, 8), match_burst(arrival + 10ms, 1), testing::_));
  EXPECT_NEAR(to_milliseconds(sent[2].time - arrival), 125, 1);
}

TEST_F(ServerJobsTest, SendsARangeAcrossTwoPartsAsOneBurst) {
  TestClient client = connect_client();
  add_part(0);
  send_request(client, {.pacing_rate = DataRate::from_mbps(20),
                        .jobs = {client.make_job(0, PacketMask{0xFF} << 56), client.make_job(1, 0xFF)}});
  advance_time(100ms);
  EXPECT_THAT(sent, testing::IsEmpty());
  add_part(1);
  advance_time();
  EXPECT_THAT(sent, ElementsAre(match_burst(now, 16)));
}

TEST_F(ServerJobsTest, IgnoresRepeatedCanceledAndExpiredJobs) {
  TestClient client = connect_client();
  const Job repeated = client.make_job(0, 0b1);
  const Job canceled = client.make_job(0, 0b10);
  const Job overtaken = client.make_job(0, 0b100);
  const Bytes delayed_request = encode_request(client, {.jobs = {overtaken}});
  send_request(client, {.jobs = {repeated, canceled, client.make_job(0, 0b1000, 0ms, 50ms)}});
  send_request(client, {.jobs = {repeated}, .canceled_jobs = {canceled.id, overtaken.id}});
  deliver_datagram(client.endpoint, delayed_request);
  advance_time(100ms);
  add_all_parts();
  advance_time();
  send_request(client, {.jobs = {repeated}});
  advance_time(100ms);
  ASSERT_THAT(sent, SizeIs(1));
  EXPECT_THAT(sent[0].selections, ElementsAre(Field(&PacketSelection::packets, 0b1)));
  EXPECT_EQ(get_messages<Status>(client)[0].request_mask, 0b111);
}

TEST_F(ServerJobsTest, DiscardsJobsBeyondThePendingLimit) {
  TestClient client = connect_client();
  for (int index = 0; index < 100; ++index) send_request(client, {.jobs = {client.make_job(0, 1)}});
  add_all_parts();
  advance_time(100ms);
  EXPECT_EQ(count_packets(client), kMaxPendingJobCount);
}

TEST_F(ServerJobsTest, SurvivesRemovalOfASegmentWhoseJobIsDue) {
  add_all_parts();
  TestClient client = connect_client();
  send_request(client, {.jobs = {client.make_job(0, 1)}});
  content.window.remove_segment(kSegment);
  publish_content();
  advance_time(100ms);
  EXPECT_THAT(sent, IsEmpty());
}

TEST_F(ServerJobsTest, AnswersCommitJobWhenTheCommitArrives) {
  TestClient client = connect_client();
  send_request(client, {.jobs = {client.make_job(kCommitPartIndex, 0)}});
  advance_time(100ms);
  content.window.add_commit(make_segment(kSegment + 1).commit);
  add_commit();
  advance_time();
  ASSERT_THAT(sent, ElementsAre(match_burst(now, 0)));
  EXPECT_EQ(get_messages<Status>(client)[0].commit, segment.commit);
  EXPECT_THAT(get_messages<Status>(client)[0].sent_jobs, ElementsAre(0));
  EXPECT_EQ(request_status(client).commit, *content.window.get_newest_commit());
  EXPECT_EQ(request_status(client).commit, std::nullopt);
}

TEST_F(ServerJobsTest, AnnouncesChangesToSubscribersAndHoldingsToSeedersOnly) {
  const TestClient viewer = connect_client(1, {}, {.needs_announcements = true});
  const TestClient seeder = connect_client(1, kSeederClaims, {.needs_announcements = true});
  const TestClient silent = connect_client();
  for (const int part_index : {1, 0, 0}) {
    add_part(part_index);
    advance_time(10ms);
  }
  add_commit();
  advance_time();
  EXPECT_THAT(get_bursts(silent), IsEmpty());
  ASSERT_THAT(get_messages<Status>(viewer), SizeIs(2));
  EXPECT_THAT(get_messages<Status>(viewer)[0].edge, FieldsAre(kSegment, 1, false));
  EXPECT_FALSE(get_messages<Status>(viewer)[0].holdings);
  ASSERT_THAT(get_messages<Status>(seeder), SizeIs(3));
  EXPECT_THAT(get_messages<Status>(seeder)[1].holdings.value().partial, ElementsAre(FieldsAre(kSegment, 0b11)));
}

TEST_F(ServerJobsTest, AnnouncesANewEpochToEveryViewerOnceItsFirstSegmentIsComplete) {
  add_all_parts();
  add_commit();
  const TestClient viewer = connect_client();
  constexpr SegmentNumber kNewEpoch = kSegment + 200'000;
  for (const SegmentNumber segment_number : {kNewEpoch, kNewEpoch + 1}) {
    const Segment new_segment =
        sample::seal_segment(sample::generate_media(kPartMediaSize + 1), {segment_number, kNewEpoch});
    content.window.add_commit(new_segment.commit);
    for (const PartPointer& part : new_segment.parts) {
      content.window.add_part(part);
      publish_content();
      advance_time(10ms);
    }
  }
  ASSERT_THAT(get_messages<Status>(viewer), SizeIs(1));
  EXPECT_EQ(get_messages<Status>(viewer)[0].commit.value().descriptor.segment, kNewEpoch);
  EXPECT_TRUE(get_messages<Status>(viewer)[0].edge.is_last_part);
}

TEST_F(ServerJobsTest, SignalsDrainingAndKeepsServing) {
  add_all_parts();
  TestClient client = connect_client();
  send_request(client, {.jobs = {client.make_job(0, 0xF, 100ms)}});
  server.set_host_state(now, {.is_draining = true});
  advance_time();
  EXPECT_TRUE(get_messages<Status>(client).at(0).load.is_draining);
  advance_time(100ms);
  EXPECT_EQ(count_packets(client), 4);
  EXPECT_EQ(request_status(client).committed_rate, client.desired_rate);
  connect_client();
  EXPECT_EQ(opening_status.committed_rate, DataRate{});
}

TEST_F(ServerJobsTest, ServesSeedersFirstAndThenByDeadline) {
  add_all_parts();
  TestClient late = connect_client();
  TestClient early = connect_client();
  TestClient seeder = connect_client(1, kSeederClaims);
  send_request(late, {.jobs = {late.make_job(0, 1, 0ms, 900ms)}});
  send_request(early, {.jobs = {early.make_job(0, 1, 0ms, 500ms)}});
  send_request(seeder, {.jobs = {seeder.make_job(0, 1, 0ms, 3s)}});
  advance_time();
  const auto match_client = [](const TestClient& client) { return Field(&SentBurst::destination, client.endpoint); };
  EXPECT_THAT(sent, ElementsAre(match_client(seeder), match_client(early), match_client(late)));
}

TEST_F(ServerJobsTest, ServesJobsThatAreNotUrgentInTheOrderOfTheirSendTimes) {
  add_all_parts();
  TestClient first = connect_client();
  TestClient second = connect_client();
  send_request(second, {.jobs = {second.make_job(0, 1, 2ms, 2100ms)}});
  send_request(first, {.jobs = {first.make_job(0, 1, 1ms, 3s)}});
  now += 5ms;
  advance_time();
  ASSERT_THAT(sent, SizeIs(2));
  EXPECT_EQ(sent[0].destination, first.endpoint);
}

TEST_F(ServerJobsTest, ServesAJobWithUnderTwoSecondsLeftAheadOfEarlierOnes) {
  add_all_parts();
  TestClient first = connect_client();
  TestClient second = connect_client();
  send_request(second, {.jobs = {second.make_job(0, 1, 2ms, 1900ms)}});
  send_request(first, {.jobs = {first.make_job(0, 1, 1ms, 3s)}});
  now += 5ms;
  advance_time();
  ASSERT_THAT(sent, SizeIs(2));
  EXPECT_EQ(sent[0].destination, second.endpoint);
}

TEST_F(ServerJobsTest, ServesARepairAheadOfQueuedJobsAndWithoutThem) {
  add_all_parts();
  TestClient first = connect_client();
  TestClient second = connect_client();
  send_request(first, {.jobs = {first.make_job(0, 1, 1ms, 3s)}});
  send_request(second, {.jobs = {second.make_job(0, 2, 2ms, 3s)}});
  now += 300ms;
  send_request(second, {.jobs = {second.make_job(0, 4, 0ms, 3s)}});
  advance_time();
  const auto match_client = [](const TestClient& client) { return Field(&SentBurst::destination, client.endpoint); };
  EXPECT_THAT(sent, ElementsAre(match_client(second), match_client(first), match_client(second)));
}

TEST_F(ServerJobsTest, NamesItsEdgeToAViewerOnlyWithProofOrConfirmation) {
  add_part(0);
  TestClient viewer = connect_client();
  const IngestRecord record = opening_status.ingest_record.value();
  EXPECT_EQ(record.descriptor, segment.commit.descriptor);
  EXPECT_TRUE(verify_record(record, Verifier(derive_signer(kPublisherKey).get_public_key())));

  const auto describe_status = [&](SegmentNumber known_segment) {
    const Status status = request_status(viewer, {.known_segment = known_segment});
    return std::tuple(status.edge.segment, status.omits_edge, status.ingest_record.has_value());
  };
  EXPECT_THAT(describe_status(kSegment - 1), FieldsAre(0, true, false));
  advance_time(1s);
  EXPECT_THAT(describe_status(kSegment - 1), FieldsAre(kSegment, false, true));
  EXPECT_THAT(describe_status(kSegment), FieldsAre(kSegment, false, false));
  advance_time(1s);
  // The viewer follows a later epoch.
  EXPECT_THAT(describe_status(kSegment + 180'000), FieldsAre(kSegment, false, true));
}

TEST(StatusSizeTest, LargestStatusIsWithinTheReservedSize) {
  Status status{.request_age = 1h,
                .backlog = 1h,
                .edge = {std::uint64_t{1} << 63},
                .committed_rate = {1e30},
                .burst_rate = {1e30},
                .sent_jobs = {0, 30'000, 0, 30'000, 0, 30'000, 0, 30'000}};
  status.holdings.emplace();
  for (SegmentNumber segment = UINT64_MAX; status.holdings->published.append_segment(segment);) --segment;
  status.holdings->partial.assign(Holdings::kMaxPartialCount, {0, UINT64_MAX});
  MessageBuffer buffer;
  status.commit = Commit{};
  EXPECT_LE(encode_status_within_limit(status, {}, buffer).size() + 48, kMaxStatusSize.bytes);
  EXPECT_THAT(status.holdings->partial, SizeIs(testing::Ge(4)));

  const auto compute_max_size = [&] {
    return encode_message(status, {}, buffer).size() + kMaxCommitSize + kMessageExtensionReserve + 48;
  };
  status.commit.reset();
  status.holdings->partial.clear();
  EXPECT_LE(compute_max_size(), kMaxStatusSize.bytes);
  status.holdings.reset();
  status.ingest_record = IngestRecord{};
  status.corruption_flags.resize(kMaxCorruptionFlagCount);
  EXPECT_LE(compute_max_size() + SegmentDescriptor::Extensions::kMaxSize, kMaxStatusSize.bytes);
}

}  // namespace
}  // namespace braidcast

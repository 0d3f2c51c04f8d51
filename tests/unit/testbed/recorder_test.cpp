#include <gmock/gmock.h>

#include <bit>

#include "protocol/messages.h"
#include "support/sample_segment.h"
#include "testbed/check/server_recorders.h"
#include "testbed/check/viewer_recorder.h"
#include "testbed/check/wire_observer.h"

namespace braidcast {
namespace {

constexpr Endpoint kSeeder = Endpoint::from_ipv4(1, 1);
// Exactly 100 packets per second.
constexpr DataRate kCap = DataSize{kPacketSize + 28} * 100 / 1s;
constexpr DataRate kAdvertisedCap = DataRate::from_kbps(970);  // Rounded up to the unit of the wire.

class RecorderTest : public testing::Test {
 protected:
  RecorderTest() {
    viewer.record_received(0s, {kSeeder, encode_message(Welcome{.upload_cap = kAdvertisedCap}, {}, buffer)});
  }

  void send_job(TrueTime time, JobId id, int packet_count, Duration send_delay = {},
                std::optional<JobId> canceled_id = {}) {
    Request request;
    request.jobs.push_back({id, 5, 0, make_prefix_mask(packet_count), send_delay});
    if (canceled_id) request.canceled_jobs.push_back(*canceled_id);
    viewer.record_sent(time, {kSeeder, {}, encode_message(request, {}, buffer)});
  }
  std::int64_t count_cap_violations() {
    viewer.finish_record(60s, 60s);
    return collector.get_records().violations.counts[static_cast<int>(Promise::kUploadCap)];
  }

  MessageBuffer buffer{};
  RecordCollector collector{{.content_secret = derive_content_secret(sample::kPublisherKey),
                             .stream_clock_origin = StreamTime{Duration{sample::kEpoch}}}};
  ViewerRecorder viewer{collector, {}, 0s};
  SeederRecorder seeder{collector, {.upload_cap = kCap}, 0s};
};

TEST_F(RecorderTest, DecoderAgreesWithTheProtocolOnRandomMessages) {
  Random random(1);
  for (int iteration = 0; iteration < 500; ++iteration) {
    Request request;
    request.connection_id = random.draw_bits();
    request.desired_rate = DataRate::from_kbps(random.draw_between(0, 1e6));
    if (random.draw_bernoulli(0.5)) request.opening.emplace();
    if (random.draw_bernoulli(0.5)) request.address_token = 1;
    for (std::size_t count = random.draw_index(20); count > 0; --count) {
      request.jobs.push_back({static_cast<JobId>(random.draw_bits()), random.draw_bits() >> 8, 3, random.draw_bits(),
                              random.draw_index(9000) * 1ms});
    }
    request.canceled_jobs.resize(random.draw_index(3), 7);
    const ByteView payload = encode_message(request, {}, buffer);
    const ObservedRequest observed = observe_request(payload).value_or(ObservedRequest{});
    EXPECT_EQ(observed.connection_id, request.connection_id);
    EXPECT_EQ(observed.canceled_job_ids, request.canceled_jobs);
    ASSERT_EQ(observed.jobs.size(), request.jobs.size());
    for (std::size_t index = 0; index < request.jobs.size(); ++index) {
      EXPECT_EQ(observed.jobs[index].id, request.jobs[index].id);
      EXPECT_EQ(observed.jobs[index].packet_count, std::popcount(request.jobs[index].packets));
      EXPECT_EQ(observed.jobs[index].send_delay, request.jobs[index].send_delay);
    }
    EXPECT_FALSE(observe_request(payload.first(payload.size() - 9)));

    Status status;
    status.clock.epoch = random.draw_bits() >> 8;
    status.edge.segment = random.draw_bernoulli(0.2) ? 0 : random.draw_bits() >> 8;
    status.burst_rate = request.desired_rate;
    EXPECT_EQ(observe_edge_segment(encode_message(status, {}, buffer)), status.edge.segment);
  }
}

TEST_F(RecorderTest, RecordsTheCommitsOfAViewerThatHasNotPlayedInALoadRun) {
  RecordCollector load_collector{CheckConfig{.observes_servers = false}};
  ViewerRecorder recorder{load_collector, {}, 0s};
  Status status;
  status.commit = Commit{.descriptor = {.segment = 8, .position = 2s}, .duration = 1s};
  const Welcome welcome{.newest_commit = Commit{.descriptor = {.segment = 7}, .flags = {.starts_with_keyframe = true}}};
  recorder.record_received(0s, {kSeeder, encode_message(welcome, {}, buffer)});
  recorder.record_received(1s, {kSeeder, encode_message(status, {}, buffer)});
  const auto& announced_media = load_collector.get_records().announced_media;
  EXPECT_TRUE(announced_media.at(7).is_keyframe);
  EXPECT_FALSE(announced_media.at(8).is_keyframe);
  EXPECT_EQ(announced_media.at(8).end_time, 3s);
}

TEST_F(RecorderTest, RepeatedAndCanceledJobsDoNotCount) {
  send_job(0s, 65535, 50);
  send_job(100ms, 65535, 50);
  send_job(100ms, 0, 64, 500ms);
  send_job(200ms, 1, 50, {}, 0);
  send_job(1000ms, 2, 50);
  EXPECT_EQ(count_cap_violations(), 0);
}

TEST_F(RecorderTest, JobsCountAtTheirSendTime) {
  send_job(0s, 1, 51, 3s);
  send_job(3900ms, 2, 50, 99ms);
  EXPECT_EQ(count_cap_violations(), 1);
}

TEST_F(RecorderTest, CorruptMediaPacketDoesNotChangeTheAdvertisedCap) {
  ByteArray<kPacketSize> packet;
  packet.fill(0xFF);
  packet[0] = static_cast<std::uint8_t>(MessageType::kWelcome);
  viewer.record_received(0s, {kSeeder, packet});
  send_job(0s, 1, 51);
  send_job(0s, 2, 50);
  EXPECT_EQ(count_cap_violations(), 1);
}

TEST_F(RecorderTest, LowerCapDoesNotApplyToEarlierRequests) {
  send_job(0s, 1, 50);
  viewer.record_received(500ms, {kSeeder, encode_message(Welcome{.upload_cap = kCap / 10}, {}, buffer)});
  EXPECT_EQ(count_cap_violations(), 0);
}

TEST_F(RecorderTest, LargestWelcomeAdvertisesItsCap) {
  Welcome welcome{.upload_cap = DataRate::from_mbps(7)};
  welcome.newest_commit.emplace();
  welcome.members.resize(kMaxWelcomeMemberCount);
  EXPECT_EQ(observe_advertised_cap(encode_message(welcome, {}, buffer)), welcome.upload_cap);
}

TEST_F(RecorderTest, ViewerLearnsOfSegmentsFromStatusesAndWelcomes) {
  const auto receive_status = [&](TrueTime time, SegmentNumber segment) {
    Status status;
    status.edge.segment = segment;
    viewer.record_received(time, {kSeeder, encode_message(status, {}, buffer)});
  };
  Welcome welcome;
  welcome.newest_commit.emplace().descriptor.segment = sample::kEpoch + 1;
  viewer.record_received(1s, {kSeeder, encode_message(welcome, {}, buffer)});
  receive_status(2s, sample::kEpoch);
  receive_status(3s, 7);
  for (const int index : {0, 1}) {
    viewer.record_event(4s, PlayedEvent{sample::seal_segment({}, {sample::kEpoch + index, sample::kEpoch})});
  }
  receive_status(5s, sample::kEpoch + 1);
  EXPECT_THAT(viewer.get_record(9s).known_segments,
              testing::ElementsAre(testing::FieldsAre(7, 3s), testing::FieldsAre(sample::kEpoch, 1s)));
}

TEST_F(RecorderTest, DeadlineFollowsFromTheLeastDelayedClockReadingWithoutServersRecords) {
  RecordCollector load_collector(CheckConfig{.observes_servers = false});
  ViewerRecorder load_viewer(load_collector, {}, 0s);
  // The segment is ingested at true time 1 s.
  for (const auto& [time, delay] : {std::pair(2000ms, 90ms), {2100ms, 10ms}, {4100ms, 700ms}}) {
    Status status;
    status.clock = {sample::kDescriptor.epoch, sample::kDescriptor.ingest_time + time - delay - 1s};
    load_viewer.record_received(time, {kSeeder, encode_message(status, {}, buffer)});
  }
  load_viewer.record_event(4800ms, PlayedEvent{sample::seal_segment({})});
  EXPECT_EQ(load_collector.get_records().contents.at(0).estimated_deadline, 5011ms);
}

TEST_F(RecorderTest, SeederCapAppliesToASlidingSecond) {
  const Segment segment = sample::seal_segment(sample::generate_media(kPartMediaSize));
  const PacketSelection selection{segment.parts[0].get(), make_prefix_mask(25)};
  for (int index = 0; index < 20; ++index) seeder.record_sent(index * 250ms, {kSeeder, {&selection, 1}}, 0);
  EXPECT_TRUE(collector.get_records().violations.examples.empty());
  seeder.record_sent(4999ms, {kSeeder, {}, ByteView(buffer).first(1)}, kServerPeerGroup);
  EXPECT_EQ(count_cap_violations(), 1);
}

TEST_F(RecorderTest, ClaimCountsOnlyAfterEveryPacketHasArrived) {
  const Segment segment = sample::seal_segment(sample::generate_media(kPartMediaSize + 5000));
  for (const PartPointer& part : segment.parts) {
    for (int index = 0; index < part->get_packet_count(); ++index) {
      seeder.record_event(1s, StoredEvent{sample::kDescriptor.segment});
      seeder.record_received({kSeeder, part->get_packets(index)});
    }
  }
  EXPECT_TRUE(seeder.get_record(2s).holdings.empty());
  seeder.record_event(2s, StoredEvent{sample::kDescriptor.segment});
  EXPECT_EQ(seeder.get_record(2s).holdings.size(), 1);
}

TEST_F(RecorderTest, PlayerStallsOnlyBeyondItsBuffer) {
  for (const auto& [index, delay] : {std::pair(0, 3000ms), {1, 3200ms}, {3, 3500ms}, {4, 3400ms}}) {
    const Bytes media = sample::generate_media(100, index);
    const SegmentDescriptor descriptor{
        sample::kEpoch + index, sample::kEpoch, 0, StreamTime{Duration{sample::kEpoch} + index * 1s},
        sample::kEpoch,         index * 1s};
    Segment segment = sample::seal_segment(media, descriptor);
    segment.commit.duration = 1s;
    viewer.record_event(index * 1s + delay, PlayedEvent{segment});
    EXPECT_EQ(collector.get_records().contents.back().media_sha256, compute_sha256(media));
  }
  EXPECT_EQ(viewer.get_record(9s).stall_duration, 300ms);
  EXPECT_EQ(viewer.get_record(9s).played_runs.size(), 2);
}

}  // namespace
}  // namespace braidcast

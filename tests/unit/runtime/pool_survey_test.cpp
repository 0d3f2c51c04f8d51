#include "runtime/monitoring/pool_survey.h"

#include "../serve/server_fixture.h"
#include "protocol/cdn_access.h"

namespace braidcast {
namespace {

constexpr Endpoint kAddress = Endpoint::from_ipv4(1, 7100);
constexpr Endpoint kSecondAddress = Endpoint::from_ipv4(2, 7100);

// One seeder, which answers at both addresses.
class PoolSurveyTest : public testing::Test, protected NodeOutput {
 protected:
  std::vector<SurveyedSeeder> run_survey() {
    for (const TimePoint end_time = seeder_.now + 2s; seeder_.now < end_time; seeder_.advance_time(10ms)) {
      survey_.process_timeouts(seeder_.now);
      for (const auto& [address, hello] : std::exchange(hellos_, {})) {
        if (address == kSecondAddress && has_second_seeder_) {
          second_seeder_.deliver_datagram({.port = 9}, hello);
          for (const SentBurst& burst : std::exchange(second_seeder_.sent, {})) {
            Welcome welcome = decode_message<Welcome>(burst.message).value();
            welcome.process_id = 2;
            MessageBuffer buffer;
            survey_.receive_datagram(
                seeder_.now, {address, encode_message(welcome, derive_handshake_key(token_.credential), buffer)});
          }
          continue;
        }
        seeder_.sent.clear();
        if (is_running_ && address.port == kAddress.port) seeder_.deliver_datagram({.port = 9}, hello);
        for (const SentBurst& burst : seeder_.sent) survey_.receive_datagram(seeder_.now, {address, burst.message});
      }
    }
    return survey_.get_seeders();
  }

  void add_segment(std::uint32_t media_size, Duration duration, SegmentNumber timeline = 1) {
    Commit& commit = seeder_.segment.commit;
    ++commit.descriptor.segment;
    commit.descriptor.timeline = timeline;
    commit.media_size = media_size;
    commit.duration = duration;
    sign_record(commit, derive_signer(kPublisherKey));
    seeder_.add_commit();
  }

  [[nodiscard]] DataRate compute_media_rate() const { return survey_.compute_media_rate(); }

  ServerHarness seeder_{/*cap_mbps=*/10};
  bool is_running_ = true;
  bool has_second_seeder_ = false;  // An empty one, which takes over the second address.
  std::vector<std::pair<Endpoint, Bytes>> hellos_;

 private:
  void send_burst(const Burst& burst) override {
    hellos_.emplace_back(burst.destination, Bytes(burst.message.begin(), burst.message.end()));
  }
  void emit_event(Event /*event*/) override {}

  ServerHarness second_seeder_;
  ViewerToken token_ = issue_viewer_token(kPublisherKey, 1, 0);
  PoolSurvey survey_{{token_, 2, {kAddress, kSecondAddress}}, *this};
};

TEST_F(PoolSurveyTest, ListsAProcessOnceAndAsSilentAfterItsEnd) {
  EXPECT_THAT(run_survey(), testing::ElementsAre(testing::Field(&SurveyedSeeder::is_live, true)));
  is_running_ = false;
  EXPECT_FALSE(run_survey().at(0).is_live);
}

TEST_F(PoolSurveyTest, FindsMembersWithASmallCap) {
  std::vector<MemberRecord> members(20);
  for (std::uint16_t port = 0; MemberRecord & member : members) {
    member.endpoint = Endpoint::from_ipv4(3, ++port);
    member.upload_cap = DataRate::from_mbps(port <= 5 ? 1 : 20'000);
    sign_record(member, derive_signer(kPublisherKey));
  }
  seeder_.content.members = std::make_shared<std::vector<MemberRecord>>(members);
  seeder_.publish_content();
  EXPECT_EQ(run_survey().size(), members.size() + 1);
}

TEST_F(PoolSurveyTest, FindsTheLastMemberWhileACorruptionFlagExists) {
  std::vector<MemberRecord> members(12);
  for (std::uint16_t port = 0; MemberRecord & member : members) {
    member.endpoint = Endpoint::from_ipv4(3, ++port);
    sign_record(member, derive_signer(kPublisherKey));
  }
  seeder_.content.members = std::make_shared<std::vector<MemberRecord>>(members);
  seeder_.content.corruption_flags.resize(kMaxCorruptionFlagCount);
  add_segment(1000, 1s);
  EXPECT_EQ(run_survey().size(), members.size() + 1);
}

TEST_F(PoolSurveyTest, ReportsNoSpareRateThatOnlyDisplacementWouldFree) {
  for (int count = 0; count < 10; ++count) seeder_.connect_client(1, {.token_id = 5});
  EXPECT_EQ(run_survey().at(0).available_rate, DataRate{});
}

TEST_F(PoolSurveyTest, MediaRateExcludesTheWaitForAStoppedEncoder) {
  Commit& commit = seeder_.segment.commit;
  commit.duration = 500ms;
  commit.ingest_duration = 1250ms;
  sign_record(commit, derive_signer(kPublisherKey));
  seeder_.add_commit();
  run_survey();
  EXPECT_NEAR(compute_media_rate().to_mbps(), (DataSize{commit.media_size} / commit.duration).to_mbps(), 0.001);
}

TEST_F(PoolSurveyTest, MediaRateIsAtLeastTheMeanForAnyKeyframeSizeAndStopFrame) {
  constexpr int kFrameSize = 10'000;
  constexpr int kFramesPerSecond = 25;
  for (const int keyframe_interval : {1, 25, 50, 250}) {
    for (const int keyframe_size : {kFrameSize, 2 * kFrameSize, 12 * kFrameSize}) {
      for (const int frame_count : {251, 252, 258, 275, 276, 290, 499}) {
        SCOPED_TRACE(testing::PrintToString(std::tuple(keyframe_interval, keyframe_size, frame_count)));
        SegmentDescriptor& descriptor = seeder_.segment.commit.descriptor;
        descriptor.epoch = descriptor.segment + 1;
        for (int start = 0; start < frame_count; start += kFramesPerSecond) {
          const int end = std::min(start + kFramesPerSecond, frame_count);
          int size = 0;
          for (int frame = start; frame < end; ++frame)
            size += frame % keyframe_interval == 0 ? keyframe_size : kFrameSize;
          add_segment(size, (end - start) * 40ms, descriptor.epoch);
        }
        run_survey();
        const DataRate mean_rate =
            DataSize{keyframe_size + (keyframe_interval - 1) * kFrameSize} / (keyframe_interval * 40ms);
        EXPECT_THAT(compute_media_rate() / mean_rate, testing::AllOf(testing::Gt(0.999), testing::Lt(1.15)));
      }
    }
  }
}

TEST_F(PoolSurveyTest, MediaRateFollowsAnIncreaseWithinThreeSecondsAndOutlastsTheWindow) {
  for (int index = 0; index < 30; ++index) add_segment(index < 27 ? 125'000 : 1'250'000, 1s);
  while (const Commit* commit = seeder_.content.window.get_newest_commit())
    seeder_.content.window.remove_segment(commit->descriptor.segment);
  seeder_.publish_content();
  run_survey();
  EXPECT_EQ(compute_media_rate(), DataRate::from_mbps(10));
}

TEST_F(PoolSurveyTest, MediaRateExcludesSegmentsWithoutAFrame) {
  for (const Duration duration : {1000ms, 1ms, 1000ms}) {
    for (int index = 0; index < 4; ++index) add_segment(125'000, duration);
    run_survey();
    EXPECT_EQ(compute_media_rate(), DataRate::from_mbps(1));
  }
}

TEST_F(PoolSurveyTest, EmptySeederLagsOnlyUntilTheNewestSegmentIsAboutToExpire) {
  seeder_.segment = make_segment(100);
  sign_record(seeder_.segment.commit, derive_signer(kPublisherKey));
  const SegmentDescriptor& descriptor = seeder_.segment.commit.descriptor;
  has_second_seeder_ = true;
  seeder_.content.clock_epoch = descriptor.epoch;
  seeder_.content.clock_offset = descriptor.ingest_time.time_since_epoch() + 24s - seeder_.now.time_since_epoch();
  seeder_.add_commit();
  EXPECT_TRUE(run_survey().at(1).is_lagging);
  seeder_.advance_time(3s);
  EXPECT_FALSE(run_survey().at(1).is_lagging);
}

TEST_F(PoolSurveyTest, SeederLagsOnlyBehindSegmentsThatPrecedeItsWelcome) {
  for (const bool is_published_later : {false, true}) {
    const ViewerToken token = issue_viewer_token(kPublisherKey, 1, 0);
    PoolSurvey survey({token, 2, {kAddress, kSecondAddress}}, *this);
    for (const int index : {0, 1}) {
      Commit commit = seeder_.segment.commit;
      commit.descriptor.segment += 10 * index;
      commit.descriptor.ingest_time += 1s * index;
      sign_record(commit, derive_signer(kPublisherKey));
      const StreamTime time = commit.descriptor.ingest_time + commit.ingest_duration + commit.commit_delay;
      Welcome welcome{.nonce = 2, .available_rate = DataRate::from_mbps(1), .newest_commit = commit};
      welcome.clock.epoch = commit.descriptor.epoch;
      welcome.clock.time = time + (is_published_later ? 100ms : 1100ms);
      welcome.process_id = index + 1;
      MessageBuffer buffer;
      survey.receive_datagram({}, {index == 0 ? kAddress : kSecondAddress,
                                   encode_message(welcome, derive_handshake_key(token.credential), buffer)});
    }
    EXPECT_EQ(survey.get_seeders().at(0).is_lagging, !is_published_later);
  }
}

TEST_F(PoolSurveyTest, HostDescribesASeederWhoseDefaultStreamIsAbsentEndedOrStopped) {
  const ViewerToken token = issue_viewer_token(kPublisherKey, 1, 0);
  const DataRate rate = DataRate::from_mbps(7);
  for (const std::string_view state : {"absent", "ended", "stopped"}) {
    SCOPED_TRACE(state);
    PoolSurvey survey({token, 2, {kAddress}}, *this);
    MessageBuffer buffer;
    const auto deliver_replies = [&](const Endpoint& source, const Welcome& welcome, SurveyAnswer answer) {
      survey.receive_datagram({}, {source, encode_message(welcome, derive_handshake_key(token.credential), buffer)});
      answer.nonce = 2;
      answer.process_id = welcome.process_id;
      answer.available_rate = rate;
      const MessageKey key = derive_access_key({token.credential.claims, token.credential.secret});
      survey.receive_datagram({}, {source, encode_message(answer, key, buffer)});
    };
    Commit commit = make_segment(100).commit;
    commit.flags.is_end_of_stream = state == "ended";
    sign_record(commit, derive_signer(kPublisherKey));
    Welcome first{.nonce = 2, .available_rate = rate, .newest_commit = commit};
    first.upload_cap = rate;
    first.process_id = 1;
    deliver_replies(kAddress, first, {.peers = {kSecondAddress}, .streams = {{{"", state == "absent"}}}});
    Welcome second{.nonce = 2};
    second.process_id = 2;
    if (state != "absent") second.newest_commit = commit;
    deliver_replies(kSecondAddress, second, {.streams = {{{state == "absent" ? "league/a" : ""}}}});
    EXPECT_THAT(
        survey.get_seeders(),
        testing::AllOf(testing::SizeIs(2), testing::Each(testing::Field(&SurveyedSeeder::available_rate, rate))));
  }
}

TEST_F(PoolSurveyTest, RequestsTheNextPageOfStreamsAtOnceAndCountsIncompleteLists) {
  const ViewerToken token = issue_viewer_token(kPublisherKey, 1, 0);
  PoolSurvey survey({token, 2, {kAddress}}, *this);
  MessageBuffer buffer;
  survey.receive_datagram(
      {}, {kAddress, encode_message(Welcome{.nonce = 2}, derive_handshake_key(token.credential), buffer)});
  const MessageKey key = derive_access_key({token.credential.claims, token.credential.secret});
  survey.receive_datagram({}, {kAddress, encode_message(SurveyAnswer{.nonce = 2, .next_stream = 5}, key, buffer)});
  ASSERT_EQ(hellos_.size(), 1);
  EXPECT_EQ(decode_control_message<SurveyQuery>(hellos_[0].second).value().first_stream, 5);
  EXPECT_EQ(survey.count_incomplete_lists(), 1);
  survey.receive_datagram({}, {kAddress, encode_message(SurveyAnswer{.nonce = 2, .first_stream = 5}, key, buffer)});
  EXPECT_EQ(survey.count_incomplete_lists(), 0);
}

}  // namespace
}  // namespace braidcast

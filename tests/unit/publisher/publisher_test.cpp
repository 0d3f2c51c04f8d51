#include "unit/publisher/publisher_fixture.h"

namespace braidcast {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

class QuorumTest : public PublisherTest, public testing::WithParamInterface<std::pair<int, int>> {};

TEST_P(QuorumTest, PublishesOnTheAcknowledgementThatCompletesTheQuorum) {
  const auto [seeder_count, quorum] = GetParam();
  start_pool(seeder_count);
  const SegmentNumber segment = ingest_segment();
  EXPECT_GE(segment, sample::kEpoch);
  for (int index = 0; index < quorum; ++index) {
    EXPECT_THAT(get_published(), IsEmpty());
    acknowledge_segment(index, segment);
    acknowledge_segment(index, segment);
  }
  ASSERT_THAT(get_published(), SizeIs(1));
  const PublishedEvent event = get_published()[0];
  EXPECT_EQ(event.holder_count, quorum);
  EXPECT_EQ(event.media_sha256, compute_sha256(media_));
  EXPECT_TRUE(verify_record(event.commit, Verifier(derive_signer(sample::kPublisherKey).get_public_key())));
}

INSTANTIATE_TEST_SUITE_P(PoolSizes, QuorumTest,
                         testing::Values(std::pair(3, 3), std::pair(4, 3), std::pair(5, 4), std::pair(6, 5),
                                         std::pair(40, 5)));

TEST_F(PublisherTest, FailuresLowerTheQuorum) {
  start_pool(6);
  const SegmentNumber segment = ingest_segment();
  seeders_.resize(3);
  acknowledge_by_all(segment);
  EXPECT_THAT(get_published(), IsEmpty());
  advance_time(1100ms);
  EXPECT_THAT(get_published(), SizeIs(1));
}

TEST_F(PublisherTest, SilentSeederIsTheSpareForAWholeWindow) {
  start_pool(5);
  seeders_.resize(4);
  for (Duration silence{}; silence < kRetentionDuration; silence += 1s) {
    advance_time(1s);
    ASSERT_EQ(publisher_.get_statistics().quorum, 4) << "after a silence of " << silence / 1s << " s";
  }
  advance_time(4s);
  EXPECT_EQ(publisher_.get_statistics().quorum, 3);
}

TEST_F(PublisherTest, WaitsForThreeHoldersThatAreNotDraining) {
  start_pool(8);
  for (std::size_t index = 0; index < 4; ++index) seeders_[index].is_draining = true;
  const SegmentNumber segment = ingest_segment();
  for (std::size_t index = 0; index < 6; ++index) acknowledge_segment(index, segment);
  EXPECT_THAT(get_published(), IsEmpty());
  acknowledge_segment(6, segment);
  EXPECT_THAT(get_published(), SizeIs(1));
}

TEST_F(PublisherTest, OutageOfItsOwnLinkDoesNotLowerTheQuorum) {
  start_pool(10);
  const SegmentNumber segment = ingest_segment();
  publisher_.process_timeouts(now_ += 200ms);
  for (std::size_t index = 0; index < 4; ++index) acknowledge_segment(index, segment);
  // The other six expire during the outage, and these four do not.
  publisher_.process_timeouts(now_ += 900ms);
  EXPECT_EQ(publisher_.get_statistics().live_seeder_count, 4);
  EXPECT_THAT(get_published(), IsEmpty());
  acknowledge_by_all(segment);
  EXPECT_EQ(get_published().at(0).holder_count, 5);
}

TEST_F(PublisherTest, WaitsForSeedersThatStartedDuringItsOutage) {
  start_pool(3);
  const SegmentNumber segment = ingest_segment();
  publisher_.process_timeouts(now_ += 1500ms);
  acknowledge_by_all(segment);
  advance_time(200ms);
  EXPECT_THAT(get_published(), IsEmpty());
  advance_time(200ms);
  EXPECT_THAT(get_published(), SizeIs(1));
}

TEST_F(PublisherTest, ServesALargePoolsFedSeedersFirstAfterAPause) {
  start_pool(300);
  std::size_t fed_index = 0;
  std::size_t unfed_index = 0;
  for (std::size_t index = 0; index < seeders_.size(); ++index) {
    seeders_[index].send_time = now_;
    (send_heartbeat(index).is_fed ? fed_index : unfed_index) = index;
    seeders_[index].send_time += 1s;
    ++seeders_[index].sequence;
  }
  publisher_.process_timeouts(now_ += 5s);
  for (const std::size_t index : {unfed_index, fed_index}) deliver_message(get_address(index), seeders_[index]);
  EXPECT_THAT(output_.take_messages<HeartbeatReply>(), testing::ElementsAre(testing::Key(get_address(fed_index))));

  for (const std::size_t index : {unfed_index, fed_index}) {
    seeders_[index].send_time = now_;
    send_heartbeat(index);  // Renews the cookie.
    EXPECT_EQ(send_heartbeat(index).is_fed, index == fed_index);
  }
}

TEST_F(PublisherTest, ExplainsAShortageOfSeedersAndDiscardsStaleSegments) {
  start_pool(3);
  seeders_.pop_back();
  const SegmentNumber stale_segment = ingest_segment();
  acknowledge_by_all(stale_segment);
  advance_time(4s);
  EXPECT_FALSE(publisher_.is_ready());
  EXPECT_THAT(output_.get_log(), HasSubstr("fewer than three seeders are live (2 of"));

  add_seeders(1);
  advance_time(200ms);
  acknowledge_by_all(stale_segment);
  acknowledge_by_all(ingest_segment());
  ASSERT_THAT(get_published(), SizeIs(1));
  EXPECT_EQ(get_published()[0].commit.descriptor.segment, stale_segment + 1);
  EXPECT_THAT(output_.get_log(), HasSubstr("publication resumes"));
}

TEST_F(PublisherTest, RefusesAWrongKey) {
  key_ = derive_control_key(derive_seeder_key(PublisherKey{{9}}));
  deliver_message(get_address(0), Heartbeat{.session_id = 77});
  EXPECT_THAT(output_.take_messages<HeartbeatReply>(), IsEmpty());
  EXPECT_EQ(output_.take_messages<HeartbeatRefusal>().at(0).second.session_id, 77);
  EXPECT_THAT(output_.get_log(), HasSubstr("10.0.0.1:7000: wrong key"));
}

TEST_F(PublisherTest, IgnoresReplayedHeartbeats) {
  start_pool(3);
  send_heartbeat(2);
  Heartbeat captured = seeders_[2];
  const auto is_accepted = [&](const Endpoint& source) {
    deliver_message(source, captured);
    return take_reply().is_registered;
  };
  EXPECT_FALSE(is_accepted(get_address(2)));
  ++captured.sequence;
  EXPECT_FALSE(is_accepted(get_address(9)));

  seeders_[2] = {.session_id = 50, .process_token = 50};
  advance_time(100ms);
  EXPECT_FALSE(is_accepted(get_address(2)));
  seeders_.pop_back();
  advance_time(5s);
  EXPECT_FALSE(is_accepted(get_address(2)));
  EXPECT_EQ(publisher_.get_statistics().live_seeder_count, 2);
}

TEST_F(PublisherTest, RelaySpeaksOnlyForASeederThatIsCutOff) {
  start_pool(4);
  Heartbeat relayed{.session_id = 60, .process_token = compute_process_id(seeders_[3].process_token)};
  const auto send_relayed_heartbeat = [&] {
    ++relayed.sequence;
    MessageBuffer buffer;
    const ByteView message = encode_message(relayed, key_, buffer);
    deliver_message(get_address(0), Relay{get_address(3), std::nullopt, {message.begin(), message.end()}});
    HeartbeatReply reply =
        decode_control_message<HeartbeatReply>(output_.take_messages<Relay>().at(0).second.message).value();
    relayed.cookie = reply.cookie;
    return reply;
  };
  send_relayed_heartbeat();
  EXPECT_FALSE(send_relayed_heartbeat().is_registered);
  seeders_.pop_back();
  advance_time(600ms);
  const HeartbeatReply reply = send_relayed_heartbeat();
  EXPECT_TRUE(reply.is_registered);
  EXPECT_FALSE(reply.is_fed);
}

TEST_F(PublisherTest, StartsAboveSignedNumbersEvenIfItsClockIsBehind) {
  const SegmentNumber old_epoch = 2 * sample::kEpoch;
  add_seeders(3);
  seeders_[1].newest_commit = sample::seal_segment({}, {old_epoch + 500, old_epoch}).commit;
  start_pool(0);
  EXPECT_GT(ingest_segment(), old_epoch + 100'000);
  EXPECT_EQ(output_.get_events<IngestStartedEvent>()[0].descriptor.previous_epoch_last_segment, old_epoch + 500);
}

TEST_F(PublisherTest, LyingSeederNeitherMovesNumbersNorStopsPublication) {
  const SegmentNumber false_epoch = 2 * sample::kEpoch;
  const PublisherKey false_key{{9}};
  add_seeders(4);
  Heartbeat& liar = seeders_[3];
  liar.epoch = liar.newest_commit_segment = false_epoch;
  liar.activity = PublisherActivity::kIngesting;
  liar.epoch_record = make_epoch_record(false_epoch, false_key);
  liar.newest_commit = sample::seal_segment({}, {false_epoch, false_epoch}, false_key).commit;
  start_pool(0);
  acknowledge_by_all(ingest_segment());
  ASSERT_THAT(get_published(), SizeIs(1));
  EXPECT_LT(get_published()[0].commit.descriptor.segment, sample::kEpoch + 2'000'000);
}

TEST_F(PublisherTest, StepsDownForAHigherEpochAndTakesOverAfterSilence) {
  start_pool(3);
  const SegmentNumber segment = ingest_segment();
  const SegmentNumber higher_epoch = get_epoch() + 10'000'000;
  report_activity(PublisherActivity::kIngesting);
  seeders_[0].epoch_record = make_epoch_record(higher_epoch);
  acknowledge_by_all(segment);
  advance_time(5s, true);
  EXPECT_TRUE(publisher_.get_statistics().is_on_standby);
  EXPECT_THAT(get_published(), IsEmpty());
  EXPECT_EQ(ingest_segment(), segment);

  const TimePoint standby_time = now_;
  report_activity(PublisherActivity::kNone);
  advance_time(200ms);
  EXPECT_EQ(get_epoch(), 0);  // Its input has no published segment, so a takeover would lose media.
  advance_time(200ms);
  EXPECT_GT(get_epoch(), higher_epoch);
  // No seeder knows a commit of the other publisher, so the input from before the takeover is unpublished.
  const SegmentDescriptor first = output_.get_events<IngestStartedEvent>().at(1).descriptor;
  EXPECT_EQ(first.segment, get_epoch());
  EXPECT_LT(first.ingest_time.time_since_epoch() - Duration{sample::kEpoch}, standby_time.time_since_epoch());
}

TEST_F(PublisherTest, TakesOverFromAnIdlePublisherOnlyWithInput) {
  add_seeders(3);
  report_activity(PublisherActivity::kIdle);
  advance_time(5s);
  advance_time(500ms, true);
  EXPECT_EQ(get_epoch(), 0);
  advance_time(1s, true);
  EXPECT_NE(get_epoch(), 0);
}

TEST_F(PublisherTest, FinishesOnceTheSeedersHaveTheLastCommit) {
  start_pool(3);
  const SegmentNumber segment = ingest_segment({.is_end_of_stream = true});
  advance_time(10s);
  EXPECT_THAT(output_.get_events<FinishedEvent>(), IsEmpty());
  acknowledge_by_all(segment);
  advance_time(200ms);
  EXPECT_THAT(get_published(), SizeIs(1));
  EXPECT_THAT(output_.get_events<FinishedEvent>(), SizeIs(1));
}

TEST_F(PublisherTest, OneSeederCannotCauseACorruptionFlagByAdvertisingTwoEndpoints) {
  start_pool(9);
  seeders_[0].corruption_reports = {{get_address(5), 1, 0}, {get_address(5), 2, 0}};
  send_heartbeat(0);
  seeders_[0].advertised_endpoint = Endpoint::from_ipv4(0, 7001);
  send_heartbeat(0);
  EXPECT_THAT(send_heartbeat(1).corruption_flags, IsEmpty());
}

TEST_F(PublisherTest, SeederCannotPreventItsCorruptionFlagWithInventedReports) {
  start_pool(9);
  std::uint32_t invented_tag = 1000;
  for (std::uint32_t viewer_tag = 1; viewer_tag <= 20; ++viewer_tag) {
    for (const int index : {1, 2, 3}) {
      seeders_[index].corruption_reports = {{get_address(0), viewer_tag, 0}};
      send_heartbeat(index);
      seeders_[index].corruption_reports.clear();
    }
    for (int heartbeat_index = 0; heartbeat_index < 256; ++heartbeat_index) {
      seeders_[0].corruption_reports = {{get_address(4), ++invented_tag, 0}};
      send_heartbeat(0);
    }
    advance_time(100ms);
  }
  EXPECT_THAT(send_heartbeat(1).corruption_flags, testing::ElementsAre(compute_seeder_tag(get_address(0))));
}

TEST_F(PublisherTest, DoesNotFinishWhileItsSeedersAreDraining) {
  start_pool(3);
  for (Heartbeat& heartbeat : seeders_) heartbeat.is_draining = true;
  acknowledge_by_all(ingest_segment({.is_end_of_stream = true}));
  advance_time(1500ms);
  EXPECT_THAT(get_published(), SizeIs(1));
  EXPECT_THAT(output_.get_events<FinishedEvent>(), IsEmpty());
  for (Heartbeat& heartbeat : seeders_) heartbeat.is_draining = false;
  advance_time(200ms);
  EXPECT_THAT(output_.get_events<FinishedEvent>(), SizeIs(1));
}

}  // namespace
}  // namespace braidcast

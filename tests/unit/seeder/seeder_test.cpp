#include "seeder/seeder.h"

#include <gmock/gmock.h>

#include "support/control_output.h"
#include "support/sample_segment.h"

namespace braidcast {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

constexpr Endpoint kPublisher = Endpoint::from_ipv4(0x0A000001, 7000);
constexpr Endpoint kMember = Endpoint::from_ipv4(0x0A000002, 7100);

// A seeder and a scripted publisher.
class SeederTest : public testing::Test {
 protected:
  void advance_time(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 10ms) seeder_.process_timeouts(now_);
  }

  template <typename... Key, typename Message>
  void deliver_message(const Message& message, const Key&... key) {
    MessageBuffer buffer;
    seeder_.receive_datagram(now_, {kPublisher, encode_message(message, key..., buffer)});
  }

  Heartbeat wait_for_heartbeat() {
    advance_time(300ms);
    const auto heartbeats = output_.take_messages<Heartbeat>();
    return heartbeats.at(heartbeats.size() - 1).second;
  }

  // A `feeding_epoch` other than 0 makes the publisher this seeder's origin.
  void answer_heartbeat(SegmentNumber feeding_epoch = 0, PublisherActivity activity = PublisherActivity::kNone) {
    const Heartbeat heartbeat = wait_for_heartbeat();
    deliver_message(HeartbeatReply{.session_id = heartbeat.session_id,
                                   .sequence = heartbeat.sequence,
                                   .send_time = heartbeat.send_time,
                                   .is_registered = true,
                                   .is_fed = feeding_epoch != 0,
                                   .heartbeat_interval = kFastHeartbeatInterval,
                                   .clock = {feeding_epoch},
                                   .activity = activity},
                    control_key_);
    for (const Endpoint& server : {kPublisher, kMember}) report_no_revocations(server);
  }

  void report_no_revocations(const Endpoint& server) {
    const MessageKey key = RevocationKeys(key_).server_key;
    MessageBuffer buffer;
    seeder_.receive_datagram(now_, {server, encode_message(RevocationMessage{}, key, buffer)});
    const RevocationMessage summary{.kind = RevocationMessage::Kind::kFinalSummary,
                                    .echoed_cookie = output_.take_messages<RevocationMessage>().back().second.cookie};
    seeder_.receive_datagram(now_, {server, encode_message(summary, key, buffer)});
  }

  static IngestRecord make_ingest_record(const PublisherKey& key = sample::kPublisherKey) {
    IngestRecord record{sample::kDescriptor};
    sign_record(record, derive_signer(key));
    return record;
  }

  const SeederKey key_ = derive_seeder_key(sample::kPublisherKey);
  const MessageKey control_key_ = derive_control_key(key_);
  TimePoint now_{};
  ControlOutput output_;
  Seeder seeder_{{.key = key_, .publishers = {kPublisher}, .upload_cap = DataRate::from_mbps(10)}, output_};
};

TEST_F(SeederTest, NamesAnUnreachablePublisherOnce) {
  advance_time(10s);
  EXPECT_THAT(output_.get_events<LogEvent>(), SizeIs(1));
  EXPECT_THAT(output_.get_log(), HasSubstr("publisher at 10.0.0.1:7000 is unreachable"));
  EXPECT_FALSE(seeder_.get_statistics().is_accepting);
}

TEST_F(SeederTest, StopsOnAWrongKeyUnlessTheRefusalIsForAnotherSession) {
  const std::uint64_t session_id = wait_for_heartbeat().session_id;
  deliver_message(HeartbeatRefusal{session_id + 1});
  EXPECT_THAT(output_.get_events<FinishedEvent>(), IsEmpty());
  deliver_message(HeartbeatRefusal{session_id});
  EXPECT_THAT(output_.get_events<FinishedEvent>().at(0).error, HasSubstr("wrong key"));
}

TEST_F(SeederTest, OutlastsAPublisherThatRestartsWithAWrongKey) {
  answer_heartbeat();
  deliver_message(HeartbeatRefusal{wait_for_heartbeat().session_id});
  EXPECT_THAT(output_.get_events<FinishedEvent>(), IsEmpty());
  EXPECT_THAT(output_.get_log(), HasSubstr("wrong key"));
}

TEST_F(SeederTest, OnlyThePublishersSignatureAdvancesTheEpoch) {
  const PublisherKey false_key{{9}};
  EpochRecord record{sample::kEpoch};
  sign_record(record, derive_signer(false_key));
  deliver_message(Notice{record, sample::seal_segment({}, sample::kDescriptor, false_key).commit}, control_key_);
  EXPECT_EQ(wait_for_heartbeat().epoch, 0);

  sign_record(record, derive_signer(sample::kPublisherKey));
  deliver_message(Notice{record}, control_key_);
  EXPECT_TRUE(wait_for_heartbeat().epoch_record == record);
  deliver_message(Notice{.commit = sample::seal_segment({}, {5, 1}).commit}, control_key_);
  EXPECT_EQ(wait_for_heartbeat().epoch, sample::kEpoch);
}

TEST_F(SeederTest, TakesNoViewersAfterAPauseUntilAPublisherAnswers) {
  answer_heartbeat();
  EXPECT_TRUE(seeder_.get_server().find_content(kDefaultStream)->is_accepting);
  now_ += 5s;
  advance_time(500ms);
  EXPECT_FALSE(seeder_.get_server().find_content(kDefaultStream)->is_accepting);
  answer_heartbeat();
  EXPECT_TRUE(seeder_.get_server().find_content(kDefaultStream)->is_accepting);
}

TEST_F(SeederTest, TakesNoViewersWhileItLacksThePublishedEdge) {
  answer_heartbeat();
  deliver_message(Notice{.commit = sample::seal_segment({}).commit}, control_key_);
  advance_time(2s);
  EXPECT_FALSE(seeder_.get_server().find_content(kDefaultStream)->is_accepting);
}

TEST_F(SeederTest, TakesViewersWithoutThePreviousEpochsLastSegmentAfterASecond) {
  const Commit commit = sample::seal_segment({}).commit;
  EpochRecord record{commit.descriptor.segment + 1'000'000, commit.descriptor.segment};
  sign_record(record, derive_signer(sample::kPublisherKey));
  deliver_message(Notice{record, commit}, control_key_);
  answer_heartbeat(record.epoch);
  EXPECT_FALSE(seeder_.get_server().find_content(kDefaultStream)->is_accepting);
  for (int count = 0; count < 3; ++count) answer_heartbeat(record.epoch);
  EXPECT_TRUE(seeder_.get_server().find_content(kDefaultStream)->is_accepting);
}

TEST_F(SeederTest, DrainsBeforeItLeaves) {
  answer_heartbeat();
  seeder_.begin_shutdown(now_);
  EXPECT_TRUE(seeder_.get_server().get_host_state().is_draining);
  EXPECT_TRUE(wait_for_heartbeat().is_draining);
  EXPECT_THAT(output_.get_events<FinishedEvent>(), IsEmpty());
  advance_time(2s);
  EXPECT_THAT(output_.get_events<FinishedEvent>(), SizeIs(1));
  EXPECT_TRUE(wait_for_heartbeat().is_leaving);
}

TEST_F(SeederTest, ForwardsTheIngestRecordOfAnAuthenticEpochReportOnly) {
  const MessageKey key = derive_handshake_key(derive_credential(key_, {}));
  const ProcessId own_id = seeder_.get_server().get_process_id();
  deliver_message(EpochReport{.recipient = own_id, .ingest_record = make_ingest_record()}, MessageKey{{1}});
  deliver_message(EpochReport{.recipient = own_id + 1, .ingest_record = make_ingest_record()}, key);
  deliver_message(EpochReport{.recipient = own_id, .ingest_record = make_ingest_record({{9}})}, key);
  EXPECT_EQ(wait_for_heartbeat().epoch, 0);

  deliver_message(EpochReport{.recipient = own_id, .ingest_record = make_ingest_record()}, key);
  const Heartbeat heartbeat = wait_for_heartbeat();
  EXPECT_TRUE(heartbeat.ingest_record == make_ingest_record());
  EXPECT_TRUE(heartbeat.is_epoch_stopped);
}

TEST_F(SeederTest, TakesNoViewersWithoutAPublisherAndWithoutSegments) {
  EpochRecord record{sample::kEpoch};
  sign_record(record, derive_signer(sample::kPublisherKey));
  deliver_message(Notice{record}, control_key_);
  answer_heartbeat(record.epoch);
  EXPECT_FALSE(seeder_.get_statistics().is_cut_off);
  advance_time(5s);
  EXPECT_TRUE(seeder_.get_statistics().is_cut_off);
  EXPECT_FALSE(seeder_.get_statistics().is_accepting);
  answer_heartbeat(record.epoch);
  EXPECT_FALSE(seeder_.get_statistics().is_cut_off);
  EXPECT_TRUE(seeder_.get_statistics().is_accepting);
}

TEST_F(SeederTest, StandbyStandsInOnlyForAPublisherThatHadNoInput) {
  EpochRecord record{sample::kEpoch};
  sign_record(record, derive_signer(sample::kPublisherKey));
  deliver_message(Notice{record}, control_key_);
  for (const PublisherActivity activity : {PublisherActivity::kIngesting, PublisherActivity::kIdle}) {
    answer_heartbeat(record.epoch, activity);
    for (int count = 0; count < 20; ++count) answer_heartbeat();
    EXPECT_EQ(seeder_.get_statistics().is_cut_off, activity != PublisherActivity::kIdle);
    EXPECT_EQ(seeder_.get_statistics().is_accepting, activity == PublisherActivity::kIdle);
  }
  advance_time(10s);
  EXPECT_TRUE(seeder_.get_statistics().is_cut_off);
}

}  // namespace
}  // namespace braidcast

#include "publisher_fixture.h"

namespace braidcast {
namespace {

using testing::SizeIs;

class ProgressTest : public PublisherTest {
 protected:
  // The first `holder_count` seeders acknowledge a new segment at once.
  void replicate_segment(std::size_t holder_count, Duration duration = 1s) {
    const SegmentNumber segment = ingest_segment();
    for (std::size_t index = 0; index < holder_count; ++index) acknowledge_segment(index, segment);
    advance_time(duration);
  }
};

TEST_F(ProgressTest, LaggingSeedersCountAgainAfterThreeTimelySegments) {
  start_pool(6);
  replicate_segment(6);
  replicate_segment(4, 700ms);
  EXPECT_THAT(get_published(), SizeIs(1));
  advance_time(150ms);
  EXPECT_THAT(get_published(), SizeIs(2));
  for (const std::size_t holder_count : {6, 4, 6, 6, 6}) {
    EXPECT_EQ(publisher_.get_statistics().live_seeder_count, 4);
    replicate_segment(holder_count);
  }
  EXPECT_EQ(publisher_.get_statistics().quorum, 5);
}

TEST_F(ProgressTest, LaggingSeederIsTheSpare) {
  start_pool(6);
  replicate_segment(6);
  replicate_segment(4);
  EXPECT_EQ(publisher_.get_statistics().live_seeder_count, 4);
  EXPECT_EQ(publisher_.get_statistics().quorum, 4);
}

TEST_F(ProgressTest, TwoHoldersPublishNothingAndStallThePublisher) {
  start_pool(6);
  for (int count = 0; count < 6; ++count) replicate_segment(2);
  EXPECT_THAT(get_published(), testing::IsEmpty());
  EXPECT_TRUE(publisher_.get_statistics().is_stalled);
  EXPECT_EQ(send_heartbeat(0).activity, PublisherActivity::kStalled);
}

TEST_F(ProgressTest, PassesAStoppedEpochAtOnce) {
  start_pool(3);
  ingest_segment();
  IngestRecord record{{.segment = get_epoch() + 9'000'000, .epoch = get_epoch() + 9'000'000}};
  sign_record(record, derive_signer(sample::kPublisherKey));
  seeders_[0].ingest_record = record;
  seeders_[0].is_epoch_stopped = true;
  EXPECT_GT(send_heartbeat(0).clock.epoch, record.descriptor.epoch);
}

class StaleEpochReportTest : public PublisherTest {
 protected:
  StaleEpochReportTest() {
    start_pool(3);
    ingest_segment();
    report_next_epoch();
    seeders_[0].is_epoch_stopped = true;
  }

  void report_next_epoch() {
    seeders_[0].epoch += 9'000'000;
    sign_record(seeders_[0].epoch_record.emplace(EpochRecord{seeders_[0].epoch}), derive_signer(sample::kPublisherKey));
    seeders_[0].is_epoch_stopped = false;
    send_heartbeat(0);
  }
};

TEST_F(StaleEpochReportTest, StoppedEpochDoesNotDisplaceItsSuccessor) {
  send_heartbeat(0);
  report_next_epoch();
  advance_time(100ms);
  EXPECT_EQ(get_epoch(), 0);
}

TEST_F(StaleEpochReportTest, ReportThatWaitedThroughAPauseIsIgnored) {
  socket_delay_ = 2s;
  send_heartbeat(0);
  socket_delay_ = 0s;
  seeders_[0].is_epoch_stopped = false;
  advance_time(100ms);
  EXPECT_EQ(get_epoch(), 0);
}

class SavedEpochTest : public PublisherTest {
 protected:
  static constexpr SegmentNumber kFutureEpoch = sample::kEpoch + 60'000'000;

  SavedEpochTest()
      : PublisherTest(
            {.saved_epoch = kFutureEpoch, .save_epoch = [this](SegmentNumber epoch) { saved_epoch_ = epoch; }}) {}

  SegmentNumber saved_epoch_ = 0;
};

TEST_F(SavedEpochTest, EpochExceedsTheSavedOneAndReplacesIt) {
  start_pool(3);
  EXPECT_GT(get_epoch(), kFutureEpoch);
  EXPECT_EQ(saved_epoch_, get_epoch());
}

// Its cap carries one copy of a typical stream.
class SingleFeedTest : public PublisherTest {
 protected:
  SingleFeedTest() : PublisherTest({.upload_cap = DataRate::from_mbps(8)}) { start_pool(7); }
};

TEST_F(SingleFeedTest, ReplacesAFedSeederThatDrains) {
  ASSERT_TRUE(send_heartbeat(0).is_fed);
  seeders_[0].is_draining = true;
  advance_time(100ms);
  EXPECT_FALSE(send_heartbeat(0).is_fed);
  EXPECT_EQ(publisher_.get_statistics().fed_seeder_count, 1);
}

TEST_F(SingleFeedTest, ReplacesAFedSeederThatPassesNothingOn) {
  ASSERT_TRUE(send_heartbeat(0).is_fed);
  acknowledge_segment(0, ingest_segment());
  advance_time(2500ms);
  EXPECT_FALSE(send_heartbeat(0).is_fed);
  EXPECT_EQ(publisher_.get_statistics().fed_seeder_count, 1);
}

TEST_F(SingleFeedTest, FeedsNoMoreSeedersDuringAStillPicture) {
  publisher_.append_media(now_, now_, sample::generate_media(500'000));
  for (int count = 0; count < 20; ++count) {
    advance_time(1s);
    acknowledge_by_all(ingest_segment());
  }
  EXPECT_EQ(publisher_.get_statistics().fed_seeder_count, 1);
}

class InterruptedStandbyTest : public PublisherTest {
 protected:
  InterruptedStandbyTest() : PublisherTest({.is_standby = true}) {}
};

TEST_F(InterruptedStandbyTest, WaitsForInputIfItsFeedStopsWithTheActivePublisher) {
  add_seeders(3);
  seeders_[0].epoch_record = make_epoch_record(sample::kEpoch);
  report_activity(PublisherActivity::kIngesting);
  advance_time(3s, true);
  advance_time(350ms);
  report_activity(PublisherActivity::kNone);
  advance_time(900ms);
  EXPECT_EQ(get_epoch(), 0);
  advance_time(100ms, true);
  EXPECT_NE(get_epoch(), 0);
}

TEST_F(SingleFeedTest, DoesNotYieldWhileANewFedSeederCatchesUp) {
  acknowledge_segment(0, ingest_segment());
  advance_time(2500ms);
  acknowledge_by_all(get_epoch());
  ingest_segment();
  advance_time(1500ms);
  EXPECT_FALSE(publisher_.get_statistics().is_stalled);
  advance_time(600ms);
  EXPECT_TRUE(publisher_.get_statistics().is_stalled);
}

}  // namespace
}  // namespace braidcast

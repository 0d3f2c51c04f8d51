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

TEST_F(ProgressTest, TwoHoldersPublishNothingAndStallThePublisher) {
  start_pool(6);
  for (int count = 0; count < 6; ++count) replicate_segment(2);
  EXPECT_THAT(get_published(), testing::IsEmpty());
  EXPECT_TRUE(publisher_.get_statistics().is_stalled);
  EXPECT_EQ(send_heartbeat(0).activity, PublisherActivity::kStalled);
}

TEST_F(ProgressTest, PassesAStoppedEpochAtOnce) {
  start_pool(3);
  IngestRecord record{{.segment = get_epoch() + 9'000'000, .epoch = get_epoch() + 9'000'000}};
  sign_record(record, derive_signer(sample::kPublisherKey));
  seeders_[0].ingest_record = record;
  seeders_[0].is_epoch_stopped = true;
  EXPECT_GT(send_heartbeat(0).clock.epoch, record.descriptor.epoch);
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

}  // namespace
}  // namespace braidcast

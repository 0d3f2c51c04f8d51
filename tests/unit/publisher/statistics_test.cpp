#include "unit/publisher/publisher_fixture.h"

namespace braidcast {
namespace {

TEST_F(PublisherTest, CountsAStaleSegmentOnceItPublishesALaterOne) {
  start_pool(3);
  seeders_.pop_back();
  ingest_segment();
  advance_time(5s);
  add_seeders(1);
  advance_time(200ms);
  acknowledge_by_all(ingest_segment());
  EXPECT_EQ(publisher_.get_statistics().unpublished_count, 1);
  EXPECT_EQ(publisher_.get_statistics().newest_holder_count, 3);
}

TEST_F(PublisherTest, ReportsNeitherLostSegmentsNorHoldersAfterATakeover) {
  start_pool(3);
  acknowledge_by_all(ingest_segment());
  ingest_segment();
  report_activity(PublisherActivity::kIngesting);
  seeders_[0].epoch_record = make_epoch_record(get_epoch() + 10'000'000);
  advance_time(500ms);
  EXPECT_EQ(publisher_.get_statistics().unpublished_count, 0);
  EXPECT_EQ(publisher_.get_statistics().newest_holder_count, std::nullopt);
}

}  // namespace
}  // namespace braidcast

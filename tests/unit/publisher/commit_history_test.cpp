#include "unit/publisher/publisher_fixture.h"

namespace braidcast {
namespace {

TEST_F(PublisherTest, CommitsNameThePreviousStreamsEndAndTheLastPause) {
  Commit end{.descriptor = {sample::kEpoch, sample::kEpoch, 0, {}, sample::kEpoch, 9s},
             .duration = 1s,
             .flags = {.is_end_of_stream = true}};
  sign_record(end, derive_signer(sample::kPublisherKey));
  add_seeders(3);
  for (Heartbeat& heartbeat : seeders_) heartbeat.newest_commit = end;
  advance_time(2s);
  acknowledge_by_all(ingest_segment({.starts_with_keyframe = true}));
  advance_time(5s);
  publisher_.add_input_gap(now_, {4s, 4s, 4s});
  acknowledge_by_all(ingest_segment({.starts_with_keyframe = true}));
  EXPECT_EQ(get_published().at(1).commit.history, (StreamHistory{sample::kEpoch, 10s, 5s, 0s, 0s, 1}));
}

TEST_F(PublisherTest, ReportsTheStreamRateFromItsFirstCommits) {
  start_pool(3);
  for (int index = 0; index < 4; ++index) {
    acknowledge_by_all(ingest_segment({.starts_with_keyframe = true}));
    advance_time(1s, /*has_input=*/true);
  }
  const Commit commit = get_published().at(0).commit;
  EXPECT_NEAR(publisher_.get_statistics().stream_rate.bytes_per_second, commit.media_size / to_seconds(commit.duration),
              1);
}

}  // namespace
}  // namespace braidcast

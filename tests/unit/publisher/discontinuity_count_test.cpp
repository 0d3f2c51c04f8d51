// The discontinuity count of HLS playlists must not decrease after a restart of all servers with an earlier clock.
#include "publisher_fixture.h"

namespace braidcast {
namespace {

class SavedDiscontinuityCountTest : public PublisherTest {
 protected:
  static constexpr std::uint32_t kFutureCount = sample::kEpoch / 1'000'000 + 600;

  SavedDiscontinuityCountTest()
      : PublisherTest({.saved_discontinuity_count = kFutureCount,
                       .save_discontinuity_count = [this](std::uint32_t count) { saved_counts_.push_back(count); }}) {}

  std::vector<std::uint32_t> saved_counts_{kFutureCount};
};

TEST_F(SavedDiscontinuityCountTest, StreamStartsAtTheSavedCountAndNeverPassesIt) {
  start_pool(3);
  for (int index = 0; index < 60; ++index) {
    const std::uint32_t saved_count = saved_counts_.back();
    acknowledge_by_all(ingest_segment({.starts_with_keyframe = true, .is_discontinuity = index % 7 == 0}));
    const Commit commit = get_published().at(index).commit;
    EXPECT_GE(commit.group.discontinuity_count, kFutureCount);
    EXPECT_LE(compute_max_discontinuity_count(commit.group, commit.get_end_position()), saved_count);
    advance_time(1s);
  }
  EXPECT_LE(saved_counts_.size(), 6);
}

TEST_F(SavedDiscontinuityCountTest, StandbySavesTheCountOfTheActivePublisher) {
  Commit commit = sample::seal_segment(media_).commit;
  commit.group.discontinuity_count = kFutureCount + 100;
  sign_record(commit, derive_signer(sample::kPublisherKey));
  add_seeders(3);
  seeders_[0].newest_commit = commit;
  advance_time(200ms);
  EXPECT_GT(saved_counts_.back(), commit.group.discontinuity_count);
}

}  // namespace
}  // namespace braidcast

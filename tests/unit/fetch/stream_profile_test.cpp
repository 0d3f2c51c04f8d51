#include "fetch/stream_profile.h"

#include <gtest/gtest.h>

namespace braidcast {
namespace {

class StreamProfileTest : public testing::Test {
 protected:
  void add_segments(int count, double size_factor) {
    for (int index = 0; index < count; ++index) {
      Commit commit;
      commit.media_size = static_cast<std::uint32_t>(500'000 * size_factor);
      commit.ingest_duration = 1s;
      profile_.add_commit(commit);
    }
  }
  [[nodiscard]] double get_reserved_factor() const { return profile_.get_reserved_rate() / DataRate::from_kbps(4300); }

  StreamProfile profile_;
};

TEST_F(StreamProfileTest, ReservesTheMeanOfAlternatingSizes) {
  for (int index = 0; index < 12; ++index) {
    add_segments(1, 1.6);
    add_segments(1, 0.4);
    EXPECT_EQ(profile_.get_reserved_rate(), profile_.get_rate());
  }
}

TEST_F(StreamProfileTest, KeepsItsReservationThroughADipAndReleasesItAfterADrop) {
  add_segments(16, 1);
  add_segments(6, 0.25);
  EXPECT_GT(get_reserved_factor(), 0.95);
  add_segments(4, 0.25);
  EXPECT_EQ(profile_.get_reserved_rate(), profile_.get_rate());
}

TEST_F(StreamProfileTest, FollowsALastingRiseBeforeTheMeanDoes) {
  add_segments(16, 1);
  add_segments(6, 2);
  EXPECT_EQ(profile_.get_reserved_rate(), profile_.get_rate());
  add_segments(4, 2);
  EXPECT_GT(get_reserved_factor(), 1.9);
}

TEST_F(StreamProfileTest, HeldRateLastsAMinuteAfterTheStreamLastSustainedIt) {
  add_segments(16, 2);
  profile_.hold_sustained_rate();
  add_segments(40, 1);
  add_segments(16, 2);
  add_segments(60, 1);
  EXPECT_GT(get_reserved_factor(), 1.9);
  add_segments(12, 1);
  EXPECT_EQ(profile_.get_reserved_rate(), profile_.get_rate());
}

TEST(EndMarkerProfileTest, EmptyEndMarkerAloneLeavesTheDefaultProfile) {
  StreamProfile profile;
  profile.add_commit({.descriptor = {.segment = 1}, .flags = {.is_end_of_stream = true}});
  EXPECT_EQ(profile.get_rate(), StreamProfile{}.get_rate());
  EXPECT_EQ(profile.get_segment_duration(), StreamProfile{}.get_segment_duration());
}

}  // namespace
}  // namespace braidcast

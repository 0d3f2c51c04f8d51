#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "fetch/schedule/burst_schedule.h"
#include "fetch/schedule/segment_selection.h"
#include "fetch/schedule/sender_rotation.h"

namespace braidcast {
namespace {

using testing::ElementsAre;

constexpr TimePoint kNow{100s};

TEST(BurstScheduleTest, FindsTheFirstGapThatFits) {
  BurstSchedule burst_schedule;
  burst_schedule.reserve_period(kNow, 10ms);
  burst_schedule.reserve_period(kNow + 30ms, 10ms);
  EXPECT_EQ(burst_schedule.find_free_time(kNow, 20ms), kNow + 10ms);
  EXPECT_EQ(burst_schedule.find_free_time(kNow, 21ms), kNow + 40ms);
  burst_schedule.remove_past_periods(kNow + 41ms);
  EXPECT_EQ(burst_schedule.find_free_time(kNow, 1s), kNow);
}

TEST(BurstScheduleTest, OverlappingPeriodDelaysThoseThatItReaches) {
  BurstSchedule burst_schedule;
  burst_schedule.reserve_period(kNow, 10ms);
  burst_schedule.reserve_period(kNow + 15ms, 10ms);
  burst_schedule.reserve_period(kNow + 5ms, 8ms);
  EXPECT_EQ(burst_schedule.find_free_time(kNow, 1ms), kNow + 28ms);
}

// A playing viewer of a 4 Mbit/s stream whose senders are 100 ms away.
class ScheduleTest : public testing::Test {
 protected:
  Path& add_sender(double committed_mbps, float utilization) {
    const auto id = static_cast<PathId>(state.paths.size() + 1);
    Path& path = *state.paths.emplace_back(std::make_unique<Path>(kNow, id, Endpoint{}, false, RequestBudget{}));
    path.get_grant().set_desired_rate(DataRate::from_mbps(committed_mbps));
    const DataRate cap = DataRate::from_mbps(1000);
    path.open_connection(kNow, {.rtt = 100ms, .upload_cap = cap, .available_rate = cap, .load = {utilization}}, {});
    state.subscription.has_played = true;
    state.link.update_rates(kNow, state.paths, state.subscription.profile.get_rate());
    select_usable_senders(state, state.subscription.profile.get_rate());
    return path;
  }

  // Segment i + 1 is wholly missing, and due in `times_left[i]`.
  std::vector<SegmentNumber> select_backlog(const std::vector<Duration>& times_left) {
    state.subscription.downloads.clear();
    for (const Duration time_left : times_left) {
      Download& download = state.subscription.downloads.emplace_back(state.subscription.downloads.size() + 1);
      download.deadline = kNow + time_left;
      download.ingest_time = download.deadline - 4s;
    }
    state.subscription.newest_segment = times_left.size();
    std::vector<SegmentNumber> segments;
    for (const SegmentForecast& forecast : select_segments(kNow, state, forecast_segments(kNow, state)))
      segments.push_back(forecast.download->get_segment());
    return segments;
  }

  FetchState state{{}, 1};
};

TEST_F(ScheduleTest, SelectsAWholeBacklogFromIdleSenders) {
  for (int index = 0; index < 4; ++index) add_sender(1.05, 0.2F);
  EXPECT_THAT(select_backlog({900ms, 1900ms, 2900ms, 3900ms}), ElementsAre(1, 2, 3, 4));
}

TEST_F(ScheduleTest, GivesUpTheOldestSegmentOfABacklogAtFullSenders) {
  for (int index = 0; index < 4; ++index) add_sender(1.05, 0.96F);
  EXPECT_THAT(select_backlog({900ms, 1900ms, 2900ms, 3900ms}), ElementsAre(2, 3, 4));
  // The second would arrive in time, but leave none of the later ones a reserve.
  EXPECT_THAT(select_backlog({400ms, 1400ms, 2400ms, 3400ms}), ElementsAre(3, 4));
}

TEST_F(ScheduleTest, SendersTakeTurnsInProportionToTheirGrants) {
  for (const double mbps : {2.0, 1.0, 0.5, 0.5}) add_sender(mbps, 0.2F);
  const RateAllocation senders = allocate_rates(state);
  SenderRotation rotation;
  std::array<int, 4> turn_counts{};
  for (int index = 0; index < 80; ++index) {
    const Turn turn = rotation.select_turn(state, senders, kNow + 125ms * index);
    ++turn_counts.at(turn.sender->path->get_id() - 1);
    rotation.charge_sender(*turn.sender, turn.start_time, 50);
  }
  EXPECT_THAT(turn_counts, ElementsAre(40, 20, 10, 10));
}

TEST_F(ScheduleTest, PacketsChargedAtALowRateDoNotDelayASenderOnceItsRateHasRisen) {
  add_sender(4, 0.2F);
  const RateAllocation senders = allocate_rates(state);
  SenderRate limited_sender = senders.front();
  limited_sender.max_rate = DataRate::from_kbps(8);
  SenderRotation rotation;
  rotation.charge_sender(limited_sender, kNow, 12);
  EXPECT_EQ(rotation.select_turn(state, senders, kNow).start_time, kNow);
}

TEST_F(ScheduleTest, NewViewerPlaysOnlyIfTheNextSegmentsKeepTheirRepairRounds) {
  for (int index = 0; index < 4; ++index) add_sender(1.05, 0.2F);
  select_backlog({700ms, 1700ms, 2700ms});
  EXPECT_FALSE(can_start_playing(kNow, state));
  select_backlog({1200ms, 2200ms, 3200ms});
  EXPECT_TRUE(can_start_playing(kNow, state));
}

}  // namespace
}  // namespace braidcast

#include <gmock/gmock.h>

#include "fetch/schedule/repair_policy.h"
#include "fetch/schedule/segment_selection.h"
#include "fetch/viewer_job_monitor.h"

namespace braidcast {
namespace {

constexpr TimePoint kNow{100s};

// A viewer with four senders that are 100 ms away and have a CPU backlog of 900 ms.
class CpuBacklogTest : public testing::Test {
 protected:
  CpuBacklogTest() {
    const DataRate cap = DataRate::from_mbps(1000);
    const ServerLoad load{.utilization = 0.7F, .is_saturated = true, .is_cpu_limited = true};
    for (PathId id = 1; id <= 4; ++id) {
      Path& path = *state.paths.emplace_back(std::make_unique<Path>(kNow, id, Endpoint{}, false, RequestBudget{}));
      path.get_grant().set_desired_rate(DataRate::from_mbps(1.1));
      path.open_connection(kNow, {.rtt = 100ms, .upload_cap = cap, .available_rate = cap, .load = load}, {});
      const_cast<Status&>(path.get_status()).backlog = 900ms;
    }
    state.link.update_rates(kNow, state.paths, state.subscription.profile.get_rate());
    select_usable_senders(state, state.subscription.profile.get_rate());
  }

  Download& add_download(Duration time_left) {
    Download& download = state.subscription.downloads.emplace_back(++state.subscription.newest_segment);
    download.deadline = kNow + time_left;
    download.ingest_time = download.deadline - 4s;
    return download;
  }
  // The time after which a job of the first sender moves to another.
  Duration compute_job_timeout(int packet_count, Duration time_left) {
    add_download(time_left).mark_known(kNow, 0);
    state.paths.front()->add_job(
        {.segment = 1, .packets = make_prefix_mask(packet_count), .send_time = kNow, .deadline = kNow + time_left}, 1);
    return ViewerJobMonitor(state, state.link).find_next_timeout() - kNow;
  }
  void receive_answer_of_second_sender() { state.paths[1]->get_liveness().record_receipt(kNow + 150ms); }
  std::vector<SegmentNumber> list_selected_segments() {
    std::vector<SegmentNumber> segments;
    for (const SegmentForecast& forecast : select_segments(kNow, state, forecast_segments(kNow, state)))
      segments.push_back(forecast.download->get_segment());
    return segments;
  }

  FetchState state{{}, 1};
};

// Smaller bursts would cost the senders more CPU time, and so prolong the delay.
TEST_F(CpuBacklogTest, DelayOfBurstsThatArriveAtOnceDoesNotLowerTheExpectedRate) {
  TimePoint now = kNow;
  const auto measure_expected_rate = [&](Duration queue_delay) {
    for (int index = 0; index < 40; ++index) {
      BurstSample sample{now += 80ms, make_prefix_mask(54), make_prefix_mask(54)};
      sample.queue_delay = queue_delay;
      sample.arrival_rate = kUnlimitedRate;
      sample.has_status = false;
      state.link.add_burst(now, *state.paths[index % 4], sample);
      state.link.update_rates(now, state.paths, DataRate::from_mbps(4));
    }
    return state.link.get_expected_rate();
  };
  const DataRate expected_rate = measure_expected_rate(0ms);
  ASSERT_GT(expected_rate, DataRate::from_mbps(20));
  EXPECT_EQ(measure_expected_rate(60ms), expected_rate);
}

TEST_F(CpuBacklogTest, OnlyARequestOfTheLastRoundHasACopyOnALossyLink) {
  for (int index = 0; index < 20; ++index)
    state.link.add_burst(kNow, *state.paths[index % 4],
                         {kNow, make_prefix_mask(50), make_prefix_mask(50) & ~0x101010ULL});
  EXPECT_EQ(compute_range_request_copy_count(state, 1, false), 2);
  EXPECT_EQ(compute_range_request_copy_count(state, 2, false), 1);
}

TEST_F(CpuBacklogTest, JobWaitsWhileNoSenderAnswers) { EXPECT_GT(compute_job_timeout(40, 3s), 1s); }

TEST_F(CpuBacklogTest, JobLeavesANewSenderThatDoesNotAnswerWhileAnotherDoes) {
  receive_answer_of_second_sender();
  EXPECT_LT(compute_job_timeout(40, 3s), 500ms);
}

TEST_F(CpuBacklogTest, SmallJobNearItsDeadlineDoesNotWaitForTheBacklog) {
  EXPECT_LT(compute_job_timeout(1, 1100ms), 500ms);
}

TEST_F(CpuBacklogTest, JobLeavesASenderWhoseGrantNoLongerCoversIt) {
  state.paths.front()->get_grant().set_desired_rate(DataRate::from_kbps(50));
  EXPECT_LT(compute_job_timeout(40, 3s), 500ms);
}

TEST_F(CpuBacklogTest, SwitchingViewerRepairsItsFirstSegmentAtOnceUnlessThePoolIsFull) {
  Download& download = add_download(2500ms);
  download.apply_commit(kNow, {.descriptor = {.segment = 1}, .media_size = 500'000});
  download.get_part(0).requested = 1;
  download.loss_time = kNow;
  EXPECT_GT(plan_repairs(kNow, state, download).due_time, kNow);
  state.subscription.follows_playback = true;
  EXPECT_EQ(plan_repairs(kNow, state, download).due_time, kNow);
  for (const auto& path : state.paths) const_cast<Status&>(path->get_status()).load.utilization = 0.9F;
  EXPECT_GT(plan_repairs(kNow, state, download).due_time, kNow);
}

TEST_F(CpuBacklogTest, NewViewerDoesNotFetchTheSuccessorOfAnOmittedKeyframe) {
  add_download(300ms);
  add_download(3300ms);
  add_download(4300ms);
  Download& successor = state.subscription.downloads[1];
  ASSERT_THAT(list_selected_segments(), testing::Contains(2));
  successor.apply_commit(kNow, {.descriptor = {.segment = 2}, .media_size = 500'000});
  ASSERT_TRUE(successor.needs_predecessor());
  EXPECT_THAT(list_selected_segments(), testing::ElementsAre(3));
}

}  // namespace
}  // namespace braidcast

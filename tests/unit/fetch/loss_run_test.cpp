// Losses that come in runs.
#include <gtest/gtest.h>

#include "fetch/request_repetition.h"
#include "fetch/schedule/repair_policy.h"

namespace braidcast {
namespace {

// A link of 7 Mbit/s that loses 10% in runs of four packets.
class LossRunTest : public testing::Test {
 protected:
  LossRunTest() {
    Path& path = *state.paths.emplace_back(std::make_unique<Path>(now, 1, Endpoint{}, false, RequestBudget{}));
    const DataRate cap = DataRate::from_mbps(1000);
    path.open_connection(now, {.rtt = 300ms, .upload_cap = cap, .available_rate = cap}, {});
    const PacketMask packets = make_prefix_mask(40);
    for (; now < TimePoint{5s}; now += 100ms) {
      state.link.update_rates(now, state.paths, state.subscription.profile.get_rate());
      state.link.add_burst(now, path,
                           {.send_time = now,
                            .requested = packets,
                            .received = packets & ~PacketMask{0xf000},
                            .arrival_rate = DataRate::from_mbps(6.3)});
    }
    select_usable_senders(state, state.subscription.profile.get_rate());
  }

  TimePoint now{};
  FetchState state{{}, 1};
};

TEST_F(LossRunTest, RequestCopiesOutlastARunWhileRoundsAreScarce) {
  EXPECT_LT(0.1 * std::pow(0.75, compute_request_copy_count(state, kScarceRoundCount) - 1), 0.005);
  EXPECT_EQ(compute_request_copy_count(state, kSufficientRoundCount + 1), 1);
}

TEST_F(LossRunTest, QueueOfTheUplinkLimitsRequestCopies) {
  PathEstimates& estimates = state.paths.front()->get_estimates();
  estimates.add_request_delay(now, 150'000);
  estimates.add_request_delay(now, 175'000);
  EXPECT_EQ(compute_request_copy_count(state, 1), 12);
  estimates.add_request_delay(now, 300'000);
  EXPECT_EQ(compute_request_copy_count(state, 1), 2);
  estimates.add_request_delay(now, 150'000);
  EXPECT_EQ(compute_request_copy_count(state, 1), 6);
  EXPECT_EQ(compute_request_copy_count(state, 2), 3);
}

TEST_F(LossRunTest, LongerRouteOfTheUplinkDoesNotLimitRequestCopies) {
  PathEstimates& estimates = state.paths.front()->get_estimates();
  estimates.add_request_delay(now, 100'000);
  for (const TimePoint end_time = now + 121s; now < end_time; now += 250ms) estimates.add_request_delay(now, 300'000);
  const int copy_count = compute_request_copy_count(state, 1);
  EXPECT_EQ(copy_count, 12);
}

TEST_F(LossRunTest, UnansweredRequestIsRepeatedBeforeItsLastRounds) {
  Path& path = *state.paths.front();
  MessageBuffer buffer;
  const Status status{.sequence = 1, .backlog = 1600ms};
  ASSERT_TRUE(path.receive_status(now, encode_message(status, derive_connection_key({}, {}, {}), buffer)));
  state.pool_delay = 2s;
  state.subscription.downloads.emplace_back(1).mark_known(now, 0);
  const TimePoint deadline = now + 1800ms;
  path.add_job({.segment = 1, .packets = make_prefix_mask(40), .send_time = now, .deadline = deadline}, 1);
  EXPECT_LE(compute_repetition_time(state, path), deadline - 3 * state.round_duration);
}

TEST_F(LossRunTest, CopiesOfALongRepairBatchCountAsIndependent) {
  Download download(1);
  download.deadline = now + 400ms;
  download.loss_time = now;
  download.mark_known(now, 0);
  download.get_part(0).requested = make_prefix_mask(16);
  EXPECT_EQ(plan_repairs(now, state, download).max_copy_count, 5);
  download.get_part(0).requested = 1;
  EXPECT_GE(plan_repairs(now, state, download).max_copy_count, kMaxCopyCount);
}

}  // namespace
}  // namespace braidcast

#include <gtest/gtest.h>

#include "common/random.h"
#include "fetch/estimate/burst_sizer.h"
#include "fetch/estimate/congestion_detector.h"
#include "fetch/schedule/repair_policy.h"

namespace braidcast {
namespace {

constexpr Duration kPacketInterval = 2300us;

// Loses packets at the ratio `loss`, in runs with the mean length `run_length`.
class LossProcess {
 public:
  LossProcess(double loss, double run_length) : loss_(loss), run_length_(run_length) {}

  BurstSample draw_burst(int packet_count) {
    BurstSample sample{.requested = make_prefix_mask(packet_count)};
    for (int index = 0; index < packet_count; ++index) {
      const double run_probability = is_losing_ ? 1 - 1 / run_length_ : loss_ / (1 - loss_) / run_length_;
      is_losing_ = random_.draw_bernoulli(run_length_ > 1 ? run_probability : loss_);
      if (!is_losing_) sample.received |= PacketMask{1} << index;
    }
    return sample;
  }

 private:
  double loss_;
  double run_length_;
  bool is_losing_ = false;
  Random random_{1};
};

// Feeds 10 minutes of bursts to `sizer`, and returns their mean size. The queue holds `queue_packet_count` packets.
double measure_burst_size(BurstSizer& sizer, LossProcess process, int queue_packet_count, bool& has_overflowed) {
  double packet_count = 0;
  int burst_count = 0;
  for (TimePoint now{}; now < TimePoint{600s}; ++burst_count) {
    const int burst_size = std::min(sizer.get_max_burst_size(), 26);
    BurstSample sample = process.draw_burst(burst_size);
    sample.received &= make_prefix_mask(queue_packet_count);
    sizer.add_burst(now, sample);
    has_overflowed = has_overflowed || sizer.is_overflowing();
    packet_count += burst_size;
    now += kPacketInterval * burst_size;
  }
  return packet_count / burst_count;
}

TEST(BurstSizerTest, RandomLossKeepsLargeBursts) {
  for (const double run_length : {1.0, 8.0}) {
    BurstSizer sizer;
    bool has_overflowed = false;
    EXPECT_GT(measure_burst_size(sizer, LossProcess(0.1, run_length), 64, has_overflowed), 22);
    EXPECT_FALSE(has_overflowed);
  }
}

TEST(BurstSizerTest, SettlesAtQueueSize) {
  BurstSizer sizer;
  bool has_overflowed = false;
  EXPECT_NEAR(measure_burst_size(sizer, LossProcess(0.02, 1), 12, has_overflowed), 10, 2.5);
  EXPECT_FALSE(has_overflowed);
}

TEST(BurstSizerTest, OnlyLostTailsConfirmTheLimit) {
  BurstSizer sizer;
  const auto lower_limit = [&] {
    const int size = sizer.get_max_burst_size();
    const BurstSample sample{.requested = make_prefix_mask(size), .received = make_prefix_mask(size / 2)};
    for (int index = 0; index < 20 && sizer.get_max_burst_size() == size; ++index) sizer.add_burst({}, sample);
  };
  lower_limit();
  EXPECT_EQ(sizer.get_max_burst_size(), BurstSizer::kInitialBurstSize / 2);
  EXPECT_TRUE(sizer.is_confirmed());
  sizer.shrink_to_minimum({});
  EXPECT_TRUE(sizer.is_confirmed());
  sizer = {};
  sizer.shrink_to_minimum({});
  EXPECT_TRUE(sizer.is_limited());
  EXPECT_FALSE(sizer.is_confirmed());
}

TEST(BurstSizerTest, ReportsOverflowOfSmallestBursts) {
  BurstSizer sizer;
  bool has_overflowed = false;
  measure_burst_size(sizer, LossProcess(0.02, 1), 2, has_overflowed);
  EXPECT_TRUE(has_overflowed);
}

class CongestionDetectorTest : public testing::Test {
 protected:
  // Returns whether the link was contended at any time.
  bool add_bursts(Duration duration, double loss, Duration min_delay, Duration max_delay) {
    LossProcess process(loss, 1);
    bool was_contended = false;
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += kPacketInterval * 26) {
      BurstSample sample = process.draw_burst(26);
      sample.queue_delay = random_.draw_between(min_delay, max_delay);
      detector_.set_common_delay((min_delay + max_delay) / 2);
      detector_.add_burst(now_, sample, false);
      was_contended = was_contended || detector_.is_contended();
    }
    return was_contended;
  }

  void set_uplink_loss(double loss) {
    LossEstimator estimator(2000);
    estimator.add_packets(1000, static_cast<int>(1000 * loss));
    detector_.set_uplink_loss(estimator);
  }

  CongestionDetector& get_detector() { return detector_; }

 private:
  CongestionDetector detector_;
  TimePoint now_{};
  Random random_{2};
};

TEST_F(CongestionDetectorTest, JitterWithRandomLossIsNotCongestion) { EXPECT_FALSE(add_bursts(600s, 0.1, 0ms, 40ms)); }

TEST_F(CongestionDetectorTest, CountsOnlyLossAboveBaselineBehindStandingQueue) {
  ASSERT_FALSE(add_bursts(20s, 0.05, 0ms, 1ms));
  EXPECT_TRUE(add_bursts(5s, 0.2, 80ms, 90ms));
  EXPECT_NEAR(get_detector().get_congestive_fraction(), 0.66, 0.1);

  add_bursts(20s, 0.05, 0ms, 1ms);
  EXPECT_EQ(get_detector().get_congestive_fraction(), 0);
}

TEST_F(CongestionDetectorTest, LongerRouteInTheFirstSecondsDoesNotMakeRandomLossCongestive) {
  EXPECT_FALSE(add_bursts(2s, 0.05, 0ms, 0ms));
  EXPECT_TRUE(add_bursts(20s, 0.05, 60ms, 60ms));
  EXPECT_LT(get_detector().get_congestive_fraction(), 0.1);
}

TEST_F(CongestionDetectorTest, UplinkLossIsTheBaselineBehindAQueueThatAlwaysStood) {
  set_uplink_loss(0.1);
  EXPECT_TRUE(add_bursts(20s, 0.1, 60ms, 60ms));
  EXPECT_LT(get_detector().get_congestive_fraction(), 0.1);
  EXPECT_LT(get_detector().get_interval_excess_loss(), 0.05);

  set_uplink_loss(0);
  EXPECT_GT(get_detector().get_congestive_fraction(), 0.9);
}

TEST_F(CongestionDetectorTest, LossAndDelayBelowTheCapacityAreOtherFlows) {
  get_detector().set_pacing(true, true);
  set_uplink_loss(0.03);
  EXPECT_FALSE(add_bursts(20s, 0.03, 0ms, 14ms));
  set_uplink_loss(0);
  EXPECT_TRUE(add_bursts(5s, 0.03, 0ms, 14ms));
}

TEST_F(CongestionDetectorTest, CorruptionFlagExpiresWithoutTraffic) {
  ASSERT_TRUE(add_bursts(5s, 0.3, 80ms, 90ms));
  get_detector().add_idle_period(3s);
  EXPECT_TRUE(get_detector().is_contended());
  get_detector().add_idle_period(1s);
  EXPECT_FALSE(get_detector().is_contended());
}

TEST(PathEstimatesTest, CountsEachLostRequestOnceAndIgnoresAnOutage) {
  PathEstimates estimates;
  estimates.add_acknowledgment(4, 0b101);
  estimates.add_acknowledgment(4, 0b101);
  estimates.add_acknowledgment(8, 0b1011111);
  estimates.add_acknowledgment(100, 0);
  EXPECT_NEAR(estimates.get_uplink_loss().get_loss(), 1.0 / 8, 0.01);
}

TEST(RepairCopyCountTest, RisesAsRoundsRunOut) {
  EXPECT_EQ(compute_repair_copy_count(0.1, 6, true), 1);
  EXPECT_EQ(compute_repair_copy_count(0.1, 2, false), 1);
  EXPECT_EQ(compute_repair_copy_count(0.1, 2, true), 3);
  EXPECT_EQ(compute_repair_copy_count(0.1, 1, false), 8);
  EXPECT_EQ(compute_repair_copy_count(0, 1, false), 4);
}

}  // namespace
}  // namespace braidcast

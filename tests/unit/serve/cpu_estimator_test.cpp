#include "serve/cpu_estimator.h"

#include <gtest/gtest.h>

namespace braidcast {
namespace {

// A thread that has committed 700 Mbit/s.
class CpuEstimatorTest : public testing::Test {
 protected:
  CpuEstimatorTest() { run_thread(3s, 0.7, 0.3, 700); }

  void add_sample(Duration interval, double running_fraction, double idle_fraction, double sent_mbps, Duration delay) {
    now += interval;
    times.running += scale_duration(interval, running_fraction);
    times.idle += scale_duration(interval, idle_fraction);
    times.all_cores_busy += scale_duration(interval, core_busy_fraction);
    sent_size += DataRate::from_mbps(sent_mbps) * interval;
    estimator.add_delay(delay);
    estimator.update_estimate(now, times, sent_size, committed_rate);
  }
  void run_thread(Duration duration, double running_fraction, double idle_fraction, double sent_mbps,
                  Duration delay = {}) {
    for (; duration > 0ms; duration -= 100ms) add_sample(100ms, running_fraction, idle_fraction, sent_mbps, delay);
  }
  [[nodiscard]] double get_capacity_mbps() const { return estimator.get_capacity().value_or(DataRate{}).to_mbps(); }

  TimePoint now{100s};
  double core_busy_fraction = 0;
  DataRate committed_rate = DataRate::from_mbps(700);
  ThreadTimes times;
  DataSize sent_size;
  CpuEstimator estimator;
};

TEST_F(CpuEstimatorTest, ExtrapolatesTheSendRateToAFullThread) {
  EXPECT_NEAR(estimator.get_utilization(), 0.7, 0.01);
  EXPECT_NEAR(get_capacity_mbps(), 1000, 30);
}

TEST_F(CpuEstimatorTest, HandshakesOfAJoiningCrowdRaiseTheUtilizationWithoutLoweringTheCapacity) {
  for (int sample_index = 0; sample_index < 30; ++sample_index) {
    times.handshakes += 25ms;
    run_thread(100ms, 0.95, 0.05, 700);
  }
  EXPECT_NEAR(estimator.get_utilization(), 0.95, 0.01);
  EXPECT_NEAR(get_capacity_mbps(), 1000, 30);
}

TEST_F(CpuEstimatorTest, CountsTheWaitForACoreAsUtilization) {
  run_thread(2s, 0.15, 0.1, 700);
  EXPECT_NEAR(estimator.get_utilization(), 0.9, 0.01);
}

TEST_F(CpuEstimatorTest, LateWakeupsOfAThreadWithoutViewersLimitNoCapacity) {
  estimator = {};
  committed_rate = {};
  estimator.set_fixed_work(DataRate::from_mbps(24));
  run_thread(3s, 0.01, 0.91, 0.1);
  EXPECT_EQ(estimator.get_capacity(), std::nullopt);

  run_thread(3s, 0.01, 0, 0.1, 1s);
  EXPECT_TRUE(estimator.get_capacity());
}

TEST_F(CpuEstimatorTest, ReportsTheUtilizationOfASharedCoreWithoutLoweringTheCapacity) {
  core_busy_fraction = 0.72;
  run_thread(2s, 0.12, 0.86, 700);
  EXPECT_NEAR(estimator.get_utilization(), 0.72, 0.01);
  EXPECT_GT(get_capacity_mbps(), 4000);
}

TEST_F(CpuEstimatorTest, RunQueueDelayLimitsTheLoadOfOtherProcesses) {
  core_busy_fraction = 0.88;
  Duration total_delay{};
  const auto measure_utilization = [&](Duration delay_per_sample) {
    for (int sample_index = 0; sample_index < 30; ++sample_index) {
      times.run_queue_delay = total_delay += delay_per_sample;
      run_thread(100ms, 0.1, 0.9 - to_seconds(delay_per_sample) / 0.1, 700);
    }
    return estimator.get_utilization();
  };
  EXPECT_NEAR(measure_utilization(3500us), 0.45, 0.01);  // As measured beside a SCHED_IDLE process.
  EXPECT_NEAR(measure_utilization(15ms), 0.88, 0.01);    // The same process with the default priority.
  EXPECT_LT(estimator.get_thread_utilization(), 0.26);   // Its running time and its delay.
}

TEST_F(CpuEstimatorTest, FullCoreCountsOnlyIfItDelaysTheThread) {
  core_busy_fraction = 1;
  run_thread(2s, 0.12, 0.86, 700);
  EXPECT_NEAR(estimator.get_utilization(), 0.14, 0.01);
  run_thread(1s, 0.12, 0.86, 700, 100ms);
  EXPECT_NEAR(estimator.get_utilization(), 1, 0.01);
}

TEST_F(CpuEstimatorTest, LateWakeupsOfALightlyLoadedThreadLeaveItCapacity) {
  run_thread(2s, 0.01, 0.2, 700);
  EXPECT_GT(get_capacity_mbps(), 2000);
}

TEST_F(CpuEstimatorTest, PauseOfTheStreamDoesNotMultiplyTheCapacity) {
  run_thread(3s, 0.2, 0.8, 0);
  EXPECT_LT(get_capacity_mbps(), 1500);
}

TEST_F(CpuEstimatorTest, StallAndItsBacklogAreNoOverload) {
  add_sample(1s, 0, 0, 0, 1s);
  run_thread(300ms, 1, 0, 200, 1s);
  for (int index = 0; index < 30; ++index) {
    run_thread(100ms, 1, 0, 900, 1s);
    ASSERT_FALSE(estimator.is_overloaded());
    ASSERT_GT(get_capacity_mbps(), 800);
  }
}

TEST_F(CpuEstimatorTest, LossOfHalfTheCoreHalvesTheCapacityDespitePolls) {
  run_thread(1100ms, 0.5, 0, 250, 1s);
  EXPECT_TRUE(estimator.is_overloaded());
  EXPECT_NEAR(get_capacity_mbps(), 490, 20);
}

TEST_F(CpuEstimatorTest, SlowerCoreLowersTheCapacityToTheThroughput) {
  run_thread(2s, 1, 0, 500, 1s);
  EXPECT_FALSE(estimator.is_overloaded());  // It may be a loss episode.
  run_thread(2s, 1, 0, 500, 1s);
  EXPECT_TRUE(estimator.is_overloaded());
  EXPECT_LT(get_capacity_mbps(), 700);
  EXPECT_GE(get_capacity_mbps(), 500);
}

TEST(CpuEstimatorFixedWorkTest, ReplicasWithoutViewersLeaveTheRestOfTheCore) {
  CpuEstimator estimator;
  estimator.set_fixed_work(DataRate::from_mbps(1000));
  for (Duration time = 0s; time < 5s; time += 100ms)
    estimator.update_estimate(TimePoint{time}, {.running = time / 4, .idle = time * 3 / 4}, {}, {});
  EXPECT_NEAR(estimator.get_capacity().value().to_mbps(), 3400, 400);
}

}  // namespace
}  // namespace braidcast

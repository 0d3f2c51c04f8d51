#include "fetch/estimate/tfrc.h"

#include <gtest/gtest.h>

namespace braidcast {
namespace {

constexpr DataSize kVectorPacketSize{1200};

LossHistory make_example_history(double open_interval) {
  LossHistory history;
  history.set_first_interval(35);
  for (const double interval : {50, 15, 25, 40, 10, 30, 20}) {
    history.add_packets(interval);
    history.add_loss_event();
  }
  history.add_packets(open_interval);
  return history;
}

TEST(TfrcTest, EquationMatchesTestVectors) {
  struct Vector {
    double loss_event_rate;
    Duration rtt;
    double bytes_per_second;
  };
  for (const Vector& vector :
       {Vector{0.001, 100ms, 460612.36}, Vector{0.01, 20ms, 673993.41}, Vector{0.01, 100ms, 134798.68},
        Vector{0.05, 100ms, 44230.62}, Vector{0.08, 300ms, 9274.92}, Vector{0.1, 300ms, 7080.41}}) {
    const DataRate rate = compute_tcp_friendly_rate(kVectorPacketSize, vector.rtt, vector.loss_event_rate);
    EXPECT_NEAR(rate.bytes_per_second, vector.bytes_per_second, 0.01);
    EXPECT_NEAR(compute_loss_event_rate(kVectorPacketSize, vector.rtt, rate) / vector.loss_event_rate, 1, 0.011);
  }
}

TEST(TfrcTest, AverageIgnoresShortOpenInterval) {
  EXPECT_NEAR(make_example_history(5).get_loss_event_rate(), 0.038462, 1e-6);
}

TEST(TfrcTest, AverageIncludesLongOpenInterval) {
  // The weighted sum is 123 for the closed intervals plus 50, which is too short for discounting.
  EXPECT_NEAR(make_example_history(50).get_loss_event_rate(), 6.0 / 173, 1e-6);
}

TEST(TfrcTest, DiscountsHistoryAfterLongOpenInterval) {
  EXPECT_NEAR(make_example_history(100).get_loss_event_rate(), 0.021957, 1e-6);
}

TEST(TfrcTest, LossesWithinOneRoundTripAreOneEvent) {
  TfrcFlow single_loss_flow;
  TfrcFlow double_loss_flow;
  for (int index = 0; index < 40; ++index) {
    const TimePoint send_time{100ms * index};
    single_loss_flow.add_burst(send_time, 150ms, 20, 20, index % 10 == 5);
    double_loss_flow.add_burst(send_time, 150ms, 20, 20, index % 10 == 5 || index % 10 == 6);
  }
  EXPECT_EQ(single_loss_flow.get_equation_rate(150ms), double_loss_flow.get_equation_rate(150ms));
  EXPECT_GT(single_loss_flow.get_equation_rate(50ms), double_loss_flow.get_equation_rate(150ms));
}

TEST(TfrcTest, SlowStartBeginsAtInitialWindowAndDoubles) {
  TfrcFlow flow;
  EXPECT_DOUBLE_EQ(flow.get_allowed_rate(1s).bytes_per_second, 4380);
  flow.add_burst(TimePoint{}, 1s, 10, 10, false);
  EXPECT_DOUBLE_EQ(flow.get_allowed_rate(1s).bytes_per_second, 2 * 10 * 1232);
}

}  // namespace
}  // namespace braidcast

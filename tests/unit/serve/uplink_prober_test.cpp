#include "serve/uplink_prober.h"

#include <gtest/gtest.h>

#include <map>

#include "server_fixture.h"

namespace braidcast {
namespace {

constexpr MessageKey kKey{{3}};
constexpr Endpoint kOwnEndpoint = Endpoint::from_ipv4(0xC0000201, 1);

// Rounding the time of each packet to microseconds would change the rate of a fast link by up to 2%.
using ExactTime = std::chrono::time_point<TimePoint::clock, std::chrono::duration<double, std::micro>>;

ExactTime::duration compute_duration(DataSize size, double rate_mbps) {
  return ExactTime::duration{static_cast<double>(size.bytes) * 8 / rate_mbps};
}

// A seeder behind a drop-tail link, and two peers 40 ms away that each have a downlink.
class ProbedLink : public NodeOutput {
 public:
  explicit ProbedLink(double cap_mbps) : prober_(kKey, DataRate::from_mbps(cap_mbps), Secret{}, output_) {
    for (std::uint16_t port = 1; port <= 3; ++port) members_.push_back({Endpoint::from_ipv4(0xC0000201, port)});
    output_.set_limit(now_, prober_.get_rate());
  }

  void send_burst(const Burst& burst) override {
    const DataSize size = DataSize{std::ssize(burst.message)} + burst.destination.get_header_size();
    sent.push_back({.time = now_,
                    .destination = burst.destination,
                    .message = {burst.message.begin(), burst.message.end()},
                    .size = size});
    if (uplink_time_ - now_ > queue_duration) return;
    uplink_time_ = std::max<ExactTime>(uplink_time_, now_) + compute_duration(size, uplink_mbps);
    if (!is_control_message(burst.message)) return;
    ExactTime& downlink_time = downlink_times_[burst.destination.port];
    downlink_time = std::max(downlink_time, uplink_time_) + compute_duration(size, downlink_mbps);
    const TimePoint arrival_time = std::chrono::floor<Duration>(downlink_time);
    const UplinkProbe probe = authenticate_control_message<UplinkProbe>(burst.message, kKey).value();
    if (probe.kind != UplinkProbe::Kind::kRequest) return;
    const TimePoint read_time = TimePoint{(arrival_time.time_since_epoch() / poll_interval + 1) * poll_interval} +
                                (false_delay_ += false_byte_duration * size.bytes);
    const bool is_lying = burst.destination.port == lying_port;
    answers_.emplace(arrival_time + 40ms, UplinkProbe{UplinkProbe::Kind::kAnswer, probe.id,
                                                      is_lying ? TimePoint{probe.id % 1000 * 50ms} : read_time});
  }
  void emit_event(Event /*event*/) override {}

  // Returns the estimate in Mbit/s.
  double advance_time(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 1ms) {
      for (; !answers_.empty() && answers_.begin()->first <= now_; answers_.erase(answers_.begin()))
        prober_.receive_probe(now_, {}, answers_.begin()->second);
      output_.set_limit(now_, prober_.get_rate());
      if (now_ >= prober_.get_next_timeout()) prober_.send_train(now_, members_, kOwnEndpoint);
      output_.flush_owner_messages(now_);
      while (is_saturated && output_.get_burst_time(1) <= now_)
        output_.send_burst(now_, {.message = Bytes(kPacketSize)}, 0);
    }
    return prober_.get_rate().to_mbps();
  }

  void receive_request(TimePoint arrival_time = kNever) {
    prober_.receive_probe(now_, {.source = kOwnEndpoint, .arrival_time = arrival_time},
                          {UplinkProbe::Kind::kRequest, 1});
  }
  [[nodiscard]] bool has_recent_loss() const { return prober_.has_recent_loss(now_); }

  double uplink_mbps = 0;
  double downlink_mbps = 1000;
  Duration queue_duration = 20ms;
  Duration poll_interval = 1us;  // Of the peers.
  std::uint16_t lying_port = 0;
  Duration false_byte_duration{};  // Both peers add this much to the arrival time for each byte.
  bool is_saturated = false;       // The seeder sends all that its limit allows.
  std::vector<SentBurst> sent;

 private:
  PacedOutput output_{*this};

  UplinkProber prober_;
  TimePoint now_{};
  ExactTime uplink_time_{};
  Duration false_delay_{};
  std::vector<MemberRecord> members_;
  std::map<std::uint16_t, ExactTime> downlink_times_;
  std::multimap<TimePoint, UplinkProbe> answers_;
};

TEST(UplinkProberTest, FindsTheLinksRateWithinASecondAndFollowsItsReturn) {
  for (const double uplink_mbps : {1.2, 8.0, 40.0, 200.0}) {
    SCOPED_TRACE(uplink_mbps);
    ProbedLink link(uplink_mbps * 10);
    link.uplink_mbps = uplink_mbps;
    link.queue_duration = 5ms;
    EXPECT_NEAR(link.advance_time(1s), uplink_mbps, uplink_mbps * 0.02);
    link.uplink_mbps *= 11;
    EXPECT_EQ(link.advance_time(3s), uplink_mbps * 10);
  }
}

TEST(UplinkProberTest, FindsAFallOfTheRateThatKeepsTheQueueFull) {
  for (const double cap_mbps : {2, 26}) {
    ProbedLink link(cap_mbps);
    link.is_saturated = true;
    link.uplink_mbps = cap_mbps;
    EXPECT_EQ(link.advance_time(2s), cap_mbps);
    EXPECT_FALSE(link.has_recent_loss());
    link.uplink_mbps /= 4;
    EXPECT_NEAR(link.advance_time(1s), link.uplink_mbps, link.uplink_mbps * 0.01);
    EXPECT_TRUE(link.has_recent_loss());
    link.advance_time(15s);
    EXPECT_FALSE(link.has_recent_loss());
  }
}

TEST(UplinkProberTest, RecoversAfterAllPeersHaveReportedOneByteASecond) {
  ProbedLink link(10);
  link.uplink_mbps = 11;
  link.false_byte_duration = 1s;
  EXPECT_GE(link.advance_time(120s), kMinUploadRate.to_mbps());
  link.false_byte_duration = 0s;
  EXPECT_EQ(link.advance_time(120s), 10);
}

TEST(UplinkProberTest, AnswersToAReplayedRequestTakeUnderATenthOfTheCap) {
  ProbedLink link(3);
  link.uplink_mbps = 4;
  for (int index = 0; index < 5000; ++index) {
    for (int copy_index = 0; copy_index < 7; ++copy_index) link.receive_request();
    link.advance_time(1ms);
  }
  DataSize answer_size;
  for (const SentBurst& burst : link.sent) answer_size += burst.destination == kOwnEndpoint ? burst.size : DataSize{};
  EXPECT_GT(answer_size.bytes, 0);
  EXPECT_LT((answer_size / Duration{5s}).to_mbps(), 0.3);
}

TEST(UplinkProberTest, PeersDownlinksDoNotLowerAnHonestCap) {
  for (const double cap_mbps : {4, 30, 200, 20'000}) {
    ProbedLink link(cap_mbps);
    link.uplink_mbps = cap_mbps;
    link.downlink_mbps = 10;
    EXPECT_EQ(link.advance_time(10s), cap_mbps);
  }
}

TEST(UplinkProberTest, RoundedArrivalTimesDoNotLowerTheEstimateBelowTheLinksRate) {
  for (const double uplink_mbps : {2, 4, 9, 30, 60}) {
    for (const double cap_mbps : {uplink_mbps / 1.1, uplink_mbps * 4}) {
      ProbedLink link(cap_mbps);
      link.uplink_mbps = uplink_mbps;
      link.poll_interval = 1063us;
      double min_mbps = cap_mbps;
      for (int index = 0; index < 1200; ++index) min_mbps = std::min(min_mbps, link.advance_time(100ms));
      EXPECT_GE(min_mbps, std::min(cap_mbps, uplink_mbps * 0.97)) << "cap_mbps=" << cap_mbps;
      EXPECT_LT(link.advance_time(0s), uplink_mbps * 2.5) << "cap_mbps=" << cap_mbps;
    }
  }
}

TEST(UplinkProberTest, TimestampsWithSmallErrorsGiveTheRateWithinATenthInThreeSeconds) {
  for (const double uplink_mbps : {4, 9, 30, 100}) {
    ProbedLink link(uplink_mbps * 4);
    link.uplink_mbps = uplink_mbps;
    link.poll_interval = 97us;
    const double estimate_mbps = link.advance_time(3s);
    EXPECT_GT(estimate_mbps, uplink_mbps * 0.97);
    EXPECT_LT(estimate_mbps, uplink_mbps * 1.1);
  }
}

TEST(UplinkProberTest, HostThatTakesTwoMillisecondsForTheLongestTrainKeepsItsCap) {
  ProbedLink link(1000);
  link.uplink_mbps = 160;
  link.poll_interval = 97us;
  for (int second = 0; second < 20; ++second) EXPECT_EQ(link.advance_time(1s), 1000);
}

TEST(UplinkProberTest, AnswerStatesWhenTheRequestArrivedAndNotWhenItWasRead) {
  ProbedLink link(10);
  link.uplink_mbps = 11;
  link.advance_time(1s);
  link.receive_request(TimePoint{999'123us});
  EXPECT_EQ(decode_control_message<UplinkProbe>(link.sent.back().message).value().arrival_time, TimePoint{999'123us});
}

TEST(UplinkProberTest, OneLyingPeerDoesNotLowerTheEstimate) {
  ProbedLink link(50);
  link.uplink_mbps = 55;
  link.lying_port = 2;
  for (int second = 0; second < 20; ++second) EXPECT_EQ(link.advance_time(1s), 50);
}

TEST(UplinkProberTest, TakesHalfAPercentOfTheRateAndTwiceThatIfNoTrainConfirmsIt) {
  for (const double cap_mbps : {1, 50, 1000}) {
    for (const std::uint16_t lying_port : {0, 2}) {
      ProbedLink link(cap_mbps);
      link.uplink_mbps = cap_mbps * 1.1;
      link.lying_port = lying_port;
      link.advance_time(100s);
      link.sent.clear();
      link.advance_time(100s);
      EXPECT_LT(sum_sizes(link.sent) / 100s / DataRate::from_mbps(cap_mbps), lying_port == 0 ? 0.0051 : 0.0102);
    }
  }
}

TEST(UplinkProberTest, TrainPrecedesMediaOnASaturatedServerWithinTheCap) {
  ServerHarness harness(10);
  PacedOutput& output = harness.server.get_output();
  while (output.get_burst_time(1) <= harness.now) output.send_burst(harness.now, {}, 1);
  output.queue_train(harness.now, std::vector(3, QueuedMessage{kOwnEndpoint, Bytes(kPacketSize)}));
  EXPECT_EQ(output.get_burst_time(1), output.get_queue_timeout());
  harness.sent.clear();
  harness.advance_time(2ms);
  EXPECT_EQ(harness.sent.size(), 0);
  harness.advance_time(2ms);
  ASSERT_EQ(harness.sent.size(), 3);
  EXPECT_EQ(harness.sent.front().time, harness.sent.back().time);
}

}  // namespace
}  // namespace braidcast

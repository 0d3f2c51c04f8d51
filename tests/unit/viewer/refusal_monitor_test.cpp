#include "viewer/refusal_monitor.h"

#include <gmock/gmock.h>

#include "support/control_output.h"
#include "viewer/viewer.h"

namespace braidcast {
namespace {

using enum Refusal::Reason;

// Returns how many of five bootstrap seeders must refuse before the viewer finishes.
int count_required_refusals(Refusal::Reason reason, TimePoint contact_time) {
  RefusalMonitor monitor({}, 5);
  int count = 0;
  for (TimePoint now{10s}; count < 6 && !monitor.find_final_refusal(now, contact_time, 5); now += 60s) {
    const Endpoint source = Endpoint::from_ipv4(++count, 7000);
    for (const Duration delay : {0s, 1s, 2s}) monitor.add_refusal(now + delay, source, {.reason = reason});
  }
  return count;
}

TEST(RefusalMonitorTest, SeedersOfAnotherPoolOrVersionEndAViewerOnlyAsAMajority) {
  for (const TimePoint contact_time : {kDistantPast, TimePoint{}}) {
    EXPECT_EQ(count_required_refusals(kWrongRole, contact_time), 3);
    EXPECT_EQ(count_required_refusals(kUnsupportedVersion, contact_time), 3);
  }
}

TEST(RefusalMonitorTest, ViewerWaitsForAStreamThatHasNotStarted) {
  EXPECT_GT(count_required_refusals(kUnknownStream, kDistantPast), 5);
}

TEST(RefusalMonitorTest, AcceptedTokenExpiresOnTheWordOfTwoSeeders) {
  EXPECT_EQ(count_required_refusals(kExpiredToken, kDistantPast), 1);
  EXPECT_EQ(count_required_refusals(kExpiredToken, TimePoint{}), 2);
}

// Refuses each Hello.
class RefusingOutput : public ControlOutput {
 public:
  void send_burst(const Burst& burst) override {
    const std::optional<Hello> hello = decode_message<Hello>(burst.message);
    if (!hello) return;
    MessageBuffer buffer;
    const ByteView refusal = encode_message(make_refusal(burst.message, *hello, kWrongRole), buffer);
    replies.emplace_back(burst.destination, Bytes(refusal.begin(), refusal.end()));
  }

  std::vector<std::pair<Endpoint, Bytes>> replies;
};

TEST(RefusalMonitorTest, ViewerNamesAWebSocketSeederByItsUrl) {
  RefusingOutput output;
  Viewer viewer({.websocket_urls = {{"seeder.example", 443}}, .transport = Transport::kWebSocket}, output);
  for (TimePoint now{10s}; now < TimePoint{13s}; now += 10ms) {
    viewer.process_timeouts(now);
    for (const auto& [source, reply] : std::exchange(output.replies, {})) viewer.receive_datagram(now, {source, reply});
  }
  EXPECT_THAT(output.get_events<FinishedEvent>().at(0).error,
              testing::HasSubstr("seeder wss://seeder.example:443 refused this viewer"));
}

}  // namespace
}  // namespace braidcast

#include "server_fixture.h"

namespace braidcast {
namespace {

TEST(TransportBudgetTest, ExcessHandshakesDisplaceNeitherMediaNorOtherHandshakes) {
  for (const auto& [has_media_backlog, expected_mbps] : {std::pair{true, 2.0}, {false, 27.0}}) {
    ServerHarness harness(/*cap_mbps=*/100);
    PacedOutput& output = harness.server.get_output();
    output.set_media_backlog(has_media_backlog);
    for (TimePoint now = harness.now; now < harness.now + 10s; now += 1ms) {
      while (output.has_budget(now, TrafficClass::kExcess)) output.consume_budget(now, {1000}, TrafficClass::kExcess);
      ASSERT_TRUE(now < harness.now + 1s || output.has_budget(now, TrafficClass::kUnauthenticated));
    }
    EXPECT_NEAR((output.get_sent_size() / Duration{10s}).to_mbps(), expected_mbps, expected_mbps * 0.03);
  }
}

}  // namespace
}  // namespace braidcast

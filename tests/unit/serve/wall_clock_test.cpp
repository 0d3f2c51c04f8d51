#include "server_fixture.h"

namespace braidcast {
namespace {

TEST(WallClockTest, ExpiryFollowsAStepInEitherDirection) {
  ServerHarness harness;  // Its time starts at 100 s.
  TestClient client = harness.connect_client(1, {.expiry_unix_s = 101});
  TestClient permanent_client = harness.connect_client();
  harness.server.set_unix_time_offset(harness.now, -2h);
  harness.advance_time(1500ms);
  EXPECT_EQ(harness.request_status(client).committed_rate, client.desired_rate);

  harness.server.set_unix_time_offset(harness.now, 2h);
  harness.advance_time(1ms);
  EXPECT_EQ(harness.server.get_statistics().viewer_count, 1);
  harness.deliver_datagram(client.endpoint, ServerHarness::encode_hello(client));
  EXPECT_EQ(harness.get_messages<Refusal>(client).at(0).reason, Refusal::Reason::kExpiredToken);
  EXPECT_EQ(harness.request_status(permanent_client).committed_rate, permanent_client.desired_rate);
}

}  // namespace
}  // namespace braidcast

#include <set>

#include "server_fixture.h"

namespace braidcast {
namespace {

TEST(ViewerReporterTest, DoesNotDependOnOneCounterInASmallPool) {
  ServerHarness harness;
  std::vector<MemberRecord> members(24);
  for (std::uint16_t port = 0; MemberRecord & member : members) member.endpoint.port = ++port;
  harness.content.members = std::make_shared<std::vector<MemberRecord>>(members);
  harness.content.clock_epoch = 1;
  harness.publish_content();
  TestClient client = harness.connect_client(1, {.token_id = 7, .is_issued = true, .viewer_limit = 1});
  for (int second = 0; second < 30; ++second, harness.advance_time(1s)) harness.request_status(client);
  std::set<Endpoint> counters;
  for (const SentBurst& burst : harness.sent) {
    if (decode_control_message<ViewerReport>(burst.message)) counters.insert(burst.destination);
  }
  EXPECT_GE(counters.size(), 3);
}

}  // namespace
}  // namespace braidcast

#include <gtest/gtest-spi.h>

#include <set>

#include "common/random.h"
#include "server_fixture.h"

namespace braidcast {
namespace {

TestClient connect_limited_viewer(ServerHarness& harness) {
  std::vector<MemberRecord> members(24);
  for (std::uint16_t port = 0; MemberRecord & member : members) member.endpoint.port = ++port;
  harness.server.set_host_state(harness.now, {.neighbors = std::make_shared<std::vector<MemberRecord>>(members)});
  return harness.connect_client(1, {.token_id = 7, .is_issued = true, .viewer_limit = 1});
}

TEST(ViewerReporterTest, ReportsTheActivitySinceTheLastGap) {
  ServerHarness harness;
  TestClient client = connect_limited_viewer(harness);
  for (const Duration gap : {1s, 1s, 4s, 2s, 2s, 2s}) {
    harness.request_status(client);
    harness.advance_time(gap);
  }
  ViewerActivity activity;
  for (const SentBurst& burst : harness.sent) {
    if (const auto report = decode_control_message<ViewerReport>(burst.message)) activity = report->entries.at(0);
  }
  EXPECT_EQ(std::chrono::round<std::chrono::seconds>(activity.activity_start_time - activity.start_time).count(), 6);
}

TEST(ViewerReporterTest, DoesNotDependOnOneCounterInASmallPool) {
  ServerHarness harness;
  TestClient client = connect_limited_viewer(harness);
  for (int second = 0; second < 30; ++second, harness.advance_time(1s)) harness.request_status(client);
  std::set<Endpoint> counters;
  for (const SentBurst& burst : harness.sent) {
    if (decode_control_message<ViewerReport>(burst.message)) counters.insert(burst.destination);
  }
  EXPECT_GE(counters.size(), 3);
}

// Expected failure: each seeder selects the counter among the 128 members that it knows.
TEST(ViewerReporterTest, KnownIssueSeedersOfALargePoolReportToDifferentCounters) {
  Random random(1);
  std::set<Endpoint> counters;
  for (int seeder_index = 0; seeder_index < 10; ++seeder_index) {
    ServerHarness harness;
    std::vector<MemberRecord> members(kDirectoryBucketCount);
    for (MemberRecord& member : members) member.endpoint = Endpoint::from_ipv4(random.draw_index(3000), 7000);
    harness.server.set_host_state(harness.now, {.neighbors = std::make_shared<std::vector<MemberRecord>>(members)});
    harness.connect_client(1, {.token_id = 7, .is_issued = true, .viewer_limit = 1});
    for (int step = 0; step < 3; ++step, harness.advance_time(1s)) harness.server.process_timeouts(harness.now);
    for (const SentBurst& burst : harness.sent) {
      if (decode_control_message<ViewerReport>(burst.message)) counters.insert(burst.destination);
    }
  }
  ASSERT_FALSE(counters.empty());
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(counters.size(), 2U), "counters.size()");
}

}  // namespace
}  // namespace braidcast

#include <gtest/gtest-spi.h>

#include <map>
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

// Returns the ratio of 100 tokens, each with three viewers of four senders, whose viewers all reach one counter in one
// period. Each sender knows a random sample of the `seeder_count` members.
double measure_counted_ratio(std::size_t seeder_count) {
  constexpr int kTokenCount = 100;
  constexpr int kViewerCount = 3;
  Random random(1);
  std::map<std::pair<std::uint64_t, Endpoint>, std::set<int>> viewers_by_counter;
  for (int sender_index = 0; sender_index < 4 * kViewerCount; ++sender_index) {
    ServerHarness harness(/*cap_mbps=*/1000);
    std::vector<MemberRecord> members(kDirectoryBucketCount);
    for (MemberRecord& member : members) member.endpoint = Endpoint::from_ipv4(random.draw_index(seeder_count), 7000);
    harness.server.set_host_state(harness.now, {.neighbors = std::make_shared<std::vector<MemberRecord>>(members)});
    for (std::uint64_t index = 1; index <= kTokenCount; ++index)
      harness.connect_client(1, {.token_id = index * 1000, .is_issued = true, .viewer_limit = kViewerCount - 1});
    for (int step = 0; step < 3; ++step, harness.advance_time(1s)) harness.server.process_timeouts(harness.now);
    for (const SentBurst& burst : harness.sent) {
      const auto report = decode_control_message<ViewerReport>(burst.message).value_or(ViewerReport{});
      for (const ViewerActivity& entry : report.entries)
        viewers_by_counter[{entry.token_id, burst.destination}].insert(sender_index % kViewerCount);
    }
  }
  std::set<std::uint64_t> counted_token_ids;
  for (const auto& [key, viewers] : viewers_by_counter) {
    if (viewers.size() == kViewerCount) counted_token_ids.insert(key.first);
  }
  return static_cast<double>(counted_token_ids.size()) / kTokenCount;
}

TEST(ViewerReporterTest, OverAQuarterOfTheTokensOfAPoolOf3000AreCountedInOnePeriod) {
  EXPECT_GT(measure_counted_ratio(3000), 0.25);
}

// Expected failure: each seeder selects the counters among the 128 members that it knows.
TEST(ViewerReporterTest, KnownIssueSeedersOfAVeryLargePoolReportToDifferentCounters) {
  const double counted_ratio = measure_counted_ratio(8000);
  EXPECT_GT(counted_ratio, 0.02);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(counted_ratio, 0.25), "counted_ratio");
}

}  // namespace
}  // namespace braidcast

// The audience report of the seeders' session logs equals what the viewers did.
#include <gmock/gmock.h>

#include "audience/audience_report.h"
#include "sim/support/node_network.h"

namespace braidcast {
namespace {

constexpr int kSeederCount = 6;  // On the ports from 1.
constexpr int kViewerPort = 200;

ViewerToken make_token(std::uint64_t id, Duration expiry_time = 1h) {
  const auto expiry_unix_s = (NodeNetwork::kUnixTimeOffset + expiry_time) / 1s;
  return select_stream(issue_viewer_token(derive_issuer_key(NodeNetwork::kKey), id, expiry_unix_s, 0, {"league"}),
                       "league/a");
}

// It outlives the seeders.
struct RecordList : SessionSink {
  void add_record(const SessionRecord& record) override { records.push_back(record); }
  std::vector<SessionRecord> records;
};

class SessionLogTest : public testing::Test, protected RecordList, protected NodeNetwork {
 protected:
  SessionLogTest() {
    for (int port = 1; port <= kSeederCount; ++port)
      start_seeder(port, {.peers = make_endpoints({1, 2}), .session_sink = this});
    publish_stream('a');
    publish_stream('b');
    advance_time(8s);
  }

  void publish_stream(char label) {
    start_publisher(label, label,
                    {.key = issue_stream_key(kKey, {.name = std::string("league/") + label, .id = 1}),
                     .seeders = make_endpoints({1, 2})});
  }
  AudienceJson make_report(std::optional<std::uint64_t> token_id = {}) {
    SessionTable table;
    for (const SessionRecord& record : records) table.add_record(record);
    return make_audience_report({std::move(table).extract_sessions()}, token_id);
  }
  [[nodiscard]] std::int64_t count_played(char label) const {
    return std::ranges::count(get_observations(kViewerPort).played_labels, label);
  }
  void stop_viewer(Viewer& viewer) {
    viewer.begin_shutdown(get_time());
    advance_time(1s);
  }
};

TEST_F(SessionLogTest, SwitchesRenewalsAndFailedSeedersCountNothingTwice) {
  Viewer& viewer = start_viewer(kViewerPort, {3}, make_token(7));
  advance_time(10s);
  viewer.report_stall(300ms);
  viewer.report_stall(200ms, /*is_continuation=*/true);
  viewer.renew_token(get_time(), make_token(8));
  advance_time(10s);
  viewer.switch_stream(get_time(), "league/b");
  for (int port = 3; port <= 5; ++port) {
    advance_time(7s);
    kill_node(port);
  }
  advance_time(7s);
  stop_viewer(viewer);

  const AudienceJson report = make_report();
  EXPECT_EQ(report["unique_tokens"], 2);
  EXPECT_EQ(report["sessions"], 2);
  EXPECT_EQ(report["peak_viewers"], 1);
  EXPECT_GE(count_played('b'), 20);
  EXPECT_EQ(report["streams"]["league/a"]["played_segments"], count_played('a'));
  EXPECT_EQ(report["streams"]["league/b"]["played_segments"], count_played('b'));
  EXPECT_EQ(report["streams"]["league/a"]["stalls"], 1);
  EXPECT_EQ(report["stall_ms"], 500);
  EXPECT_EQ(report["skipped_segments"], get_observations(kViewerPort).skipped_count);
  EXPECT_NEAR(make_report(7)["played_segments"].get<double>(), 9, 2);
}

TEST_F(SessionLogTest, CrashedViewerLacksAtMostItsLastSeconds) {
  start_viewer(kViewerPort, {3}, make_token(7));
  advance_time(30s);
  kill_node(kViewerPort);
  advance_time(6s);
  const AudienceJson report = make_report(7);
  EXPECT_LE(report["played_segments"], count_played('a'));
  EXPECT_GE(report["played_segments"], count_played('a') - 3);
  EXPECT_EQ(report["fan"]["sessions"].at(0)["end"], "timeout");
}

TEST_F(SessionLogTest, ExpiryIsTheEndOfTheSession) {
  start_viewer(kViewerPort, {3}, make_token(7, 20s));
  advance_time(20s);
  EXPECT_EQ(make_report(7)["fan"]["sessions"].at(0)["end"], "expired");
}

TEST_F(SessionLogTest, WaitForTheStreamIsNoStartupTime) {
  Viewer& viewer = start_viewer(kViewerPort, {3}, select_stream(make_token(7), "league/c"));
  advance_time(30s);
  publish_stream('c');
  advance_time(10s);
  stop_viewer(viewer);
  EXPECT_GT(count_played('c'), 0);
  EXPECT_THAT(make_report()["startup_ms"]["p50"].get<int>(), testing::AllOf(testing::Gt(0), testing::Lt(4500)));
}

}  // namespace
}  // namespace braidcast

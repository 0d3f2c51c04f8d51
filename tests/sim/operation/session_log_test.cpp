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
  void block_viewer(
      Duration duration, const std::function<void()>& call = [] {}) {
    for (int port = 1; port <= kSeederCount; ++port) block_link(port, kViewerPort);
    call();
    advance_time(duration);
    for (int port = 1; port <= kSeederCount; ++port) unblock_link(port, kViewerPort);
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
  EXPECT_EQ(make_report(7)["played_segments"], count_played('a'));
}

TEST_F(SessionLogTest, DroppedSegmentCountsAsSkippedAndNotAsPlayed) {
  Viewer& viewer = start_viewer(kViewerPort, {3}, make_token(7));
  advance_time(15s);
  for (int count = 0; count < 3; ++count) viewer.report_dropped_segment(1s, "player_stalled");
  stop_viewer(viewer);
  const AudienceJson report = make_report(7);
  EXPECT_EQ(report["played_segments"], count_played('a') - 3);
  EXPECT_EQ(report["skipped_segments"], 3);
  EXPECT_NEAR(report["viewer_minutes"].get<double>() * 60, static_cast<double>(count_played('a') - 3), 0.1);
  EXPECT_EQ(report["fan"]["sessions"].at(0)["incidents"].at(0)["cause"], "device");
}

TEST_F(SessionLogTest, LinkOutageIsNotBlamedOnTheDevice) {
  Viewer& viewer = start_viewer(kViewerPort, {3}, make_token(7));
  for (const Duration duration : {6s, 9s, 12s}) {
    advance_time(12s);
    block_viewer(duration);
  }
  advance_time(12s);
  stop_viewer(viewer);
  const AudienceJson incidents = make_report(7)["fan"]["sessions"].at(0)["incidents"];
  EXPECT_GE(incidents.size(), 3);
  for (const AudienceJson& incident : incidents) EXPECT_NE(incident["cause"], "device");
}

// The seeder that gets a viewer's reports leaves its senders shortly before the switch, for some of the viewers.
TEST_F(SessionLogTest, EachSwitchLogsAFinalReportAlsoAfterTheLossOfItsRecipient) {
  constexpr int kViewerCount = 10;
  constexpr int kRoundCount = 6;
  std::vector<Viewer*> viewers;
  viewers.reserve(kViewerCount);
  for (int index = 0; index < kViewerCount; ++index)
    viewers.push_back(&start_viewer(kViewerPort + index, {1, 2}, make_token(7)));
  for (int round = 0; round < kRoundCount; ++round) {
    advance_time(4s);
    const int port = 3 + round % (kSeederCount - 2);
    kill_node(port);
    Seeder& seeder = start_seeder(port, {.peers = make_endpoints({1, 2})});  // Without a log.
    seeder.begin_shutdown(get_time());
    advance_time(500ms);
    for (Viewer* viewer : viewers) {
      advance_time(100ms);
      viewer->switch_stream(get_time(), round % 2 == 0 ? "league/b" : "league/a");
    }
    kill_node(port);
    start_seeder(port, {.peers = make_endpoints({1, 2}), .session_sink = this});
  }
  advance_time(3s);
  std::set<std::uint64_t> session_ids;
  for (const SessionRecord& record : records) {
    if (record.report.is_final) session_ids.insert(record.report.session_id);
  }
  EXPECT_EQ(session_ids.size(), kViewerCount * kRoundCount);
}

TEST_F(SessionLogTest, SessionBeforeASwitchIsLoggedWithoutItsFinalReport) {
  Viewer& viewer = start_viewer(kViewerPort, {3}, make_token(7));
  for (const char* name : {"league/b", "league/a", "league/b", "league/a"}) {
    advance_time(30s);
    block_viewer(500ms, [&] { viewer.switch_stream(get_time(), name); });
  }
  advance_time(12s);
  EXPECT_NEAR(make_report()["streams"]["league/b"]["played_segments"].get<double>(),
              static_cast<double>(count_played('b')), 6);
}

TEST_F(SessionLogTest, ViewersThatAFullPoolNeverServesHaveSessions) {
  constexpr int kViewerCount = 30;
  set_segment_size(500'000);
  for (int port = 1; port <= kSeederCount; ++port) {
    start_seeder(port, {.upload_cap = DataRate::from_mbps(20), .peers = make_endpoints({1, 2}), .session_sink = this});
    advance_time(3s);
  }
  std::vector<Viewer*> viewers;
  viewers.reserve(kViewerCount);
  for (int index = 0; index < kViewerCount; ++index) {
    viewers.push_back(&start_viewer(kViewerPort + index, {3}, make_token(index + 1)));
    advance_time(200ms);
  }
  advance_time(12s);
  EXPECT_EQ(make_report()["sessions"], kViewerCount);
  int unserved_count = 0;
  for (int index = 0; index < kViewerCount; ++index) {
    viewers[index]->begin_shutdown(get_time());
    unserved_count += get_observations(kViewerPort + index).played_labels.empty() ? 1 : 0;
  }
  advance_time(1s);
  EXPECT_GE(unserved_count, 5);
  EXPECT_EQ(make_report()["sessions_without_playback"], unserved_count);
  for (int index = 0; index < kViewerCount; ++index)
    EXPECT_EQ(make_report(index + 1)["fan"]["sessions"].at(0)["end"], "left") << index;
}

TEST_F(SessionLogTest, ViewerLimitIsTheEndOfEachExcessSession) {
  const ViewerToken token =
      select_stream(issue_viewer_token(derive_issuer_key(kKey), 7, 0, /*viewer_limit=*/2, {"league"}), "league/a");
  for (int index = 0; index < 12; ++index) {
    start_viewer(kViewerPort + index, {3}, token);
    advance_time(1s);
  }
  advance_time(20s);
  const AudienceJson sessions = make_report(7)["fan"]["sessions"];
  EXPECT_EQ(std::ranges::count_if(sessions, [](const auto& session) { return session["end"] == "viewer_limit"; }), 10);
}

TEST_F(SessionLogTest, SeedersCountEverySkipOfALongOutageAndNoFurtherViewer) {
  std::vector<Seeder*> seeders;
  for (int port = 1; port <= kSeederCount; ++port) {
    seeders.push_back(&start_seeder(port, {.peers = make_endpoints({1, 2})}));
    advance_time(3s);
  }
  start_viewer(kViewerPort, {3}, make_token(7));
  advance_time(10s);
  block_viewer(300s);
  for (int second = 0; second < 20; ++second) {
    advance_time(1s);
    double viewer_count = 0;
    for (const Seeder* seeder : seeders) {
      for (const ReplicaStatistics& stream : seeder->get_statistics().streams) viewer_count += stream.viewer_count;
    }
    EXPECT_LT(viewer_count, 2.5) << second;
  }
  std::uint64_t reported_count = 0;
  for (const Seeder* seeder : seeders) reported_count += seeder->get_statistics().server.reported_skipped_count;
  EXPECT_NEAR(static_cast<double>(reported_count), get_observations(kViewerPort).skipped_duration / 1.0s, 1);
  EXPECT_GT(reported_count, 290);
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

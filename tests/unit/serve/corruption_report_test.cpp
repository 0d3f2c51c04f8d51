#include <gtest/gtest-spi.h>

#include "unit/serve/server_fixture.h"

namespace braidcast {
namespace {

// 24 viewers that have fetched media for 5 s.
class CorruptionReportTest : public ServerFixture {
 protected:
  CorruptionReportTest() {
    add_all_parts();
    for (int index = 0; index < 24; ++index) viewers.push_back(connect_viewer());
    keep_viewers_alive(5s);
  }

  TestClient connect_viewer(std::uint64_t token_id = 0) {
    TestClient viewer = connect_client(1, {.token_id = token_id});
    request_status(viewer, {.jobs = {viewer.make_job(0, 1)}});
    return viewer;
  }
  void keep_viewers_alive(Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time; advance_time(100ms)) {
      for (TestClient& viewer : viewers) send_request(viewer);
    }
  }
  void report_corruption(int viewer_count) {
    for (; viewer_count > 0; --viewer_count) {
      send_request(viewers.back(), {.is_closing = true, .report = {.has_corrupt_packet = true}});
      viewers.pop_back();
    }
  }
  bool is_corruption_advertised() {
    TestClient client = make_client();
    return perform_handshake(client).load.is_corrupting;
  }

  std::vector<TestClient> viewers;
};

TEST_F(CorruptionReportTest, QuarterOfTheViewersMakesTheServerAdvertiseCorruptionForTenMinutes) {
  report_corruption(5);
  EXPECT_FALSE(is_corruption_advertised());
  report_corruption(1);
  EXPECT_TRUE(request_status(viewers.front()).load.is_corrupting);
  EXPECT_EQ(server.get_statistics().corruption_report_count, 6);
  advance_time(599s);
  EXPECT_TRUE(is_corruption_advertised());
  advance_time(1s);
  EXPECT_FALSE(is_corruption_advertised());
}

TEST_F(CorruptionReportTest, ViewerThatReconnectsToRepeatItsReportHasNoEffect) {
  for (int index = 0; index < 100; ++index) {
    viewers.push_back(connect_viewer());
    keep_viewers_alive(100ms);
    report_corruption(1);
  }
  EXPECT_EQ(server.get_statistics().corruption_report_count, 100);
  EXPECT_FALSE(is_corruption_advertised());
}

TEST_F(CorruptionReportTest, ManyConnectionsOfOneClientHaveNoEffect) {
  for (int index = 0; index < 100; ++index) viewers.push_back(connect_viewer(/*token_id=*/1));
  keep_viewers_alive(5s);
  report_corruption(100);
  EXPECT_FALSE(is_corruption_advertised());
}

TEST_F(CorruptionReportTest, FlagOfTheOnlyClientEndsWhenAnotherArrives) {
  report_corruption(6);
  EXPECT_TRUE(is_corruption_advertised());
  viewers.push_back(connect_viewer(/*token_id=*/1));
  keep_viewers_alive(3s);
  EXPECT_FALSE(is_corruption_advertised());
}

// Expected failure: it looks like an audience that shares a token.
TEST_F(CorruptionReportTest, KnownIssueOneTokenAtManyAddressesFlagsASeeder) {
  for (int index = 0; index < 12; ++index) {
    ++client_address;
    viewers.push_back(connect_viewer(/*token_id=*/1));
  }
  keep_viewers_alive(5s);
  report_corruption(12);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_corruption_advertised()), "is_corruption_advertised");
}

TEST_F(CorruptionReportTest, ReportsOnAnOpenConnectionHaveNoEffect) {
  for (int index = 0; index < 8; ++index) send_request(viewers.back(), {.report = {.has_corrupt_packet = true}});
  EXPECT_FALSE(is_corruption_advertised());
}

TEST_F(CorruptionReportTest, TwoReportsHaveNoEffectEvenWithoutOtherViewers) {
  viewers.resize(2);
  keep_viewers_alive(5s);
  report_corruption(2);
  EXPECT_FALSE(is_corruption_advertised());
}

TEST_F(CorruptionReportTest, ReportOnAnotherSeederIsAcceptedOnceAndOnlyFromAViewersOwnConnection) {
  constexpr Endpoint kAccused = Endpoint::from_ipv4(1, 7000);
  const auto send_report = [&](const TestClient& client, std::uint32_t sequence) {
    MessageBuffer buffer;
    const ByteView payload = encode_message(CorruptionReport{client.id, sequence, kAccused}, client.key, buffer);
    return server.accept_corruption_report(now, {client.endpoint, payload});
  };
  const TestClient viewer = viewers[0];
  EXPECT_FALSE(send_report({.endpoint = viewer.endpoint, .id = viewer.id, .key = viewers[1].key}, 5));
  EXPECT_FALSE(send_report({.endpoint = viewers[1].endpoint, .id = viewer.id, .key = viewer.key}, 5));
  EXPECT_FALSE(send_report(connect_client(1, kSeederClaims), 5));
  const ForwardedReport report = send_report(viewer, 5).value();
  EXPECT_EQ(report.seeder, kAccused);
  EXPECT_EQ(report.reporter_tag, compute_reporter_tag(viewer.endpoint));
  EXPECT_GT(report.utilization, 0);
  EXPECT_FALSE(send_report(viewer, 6));
  keep_viewers_alive(1s);
  EXPECT_FALSE(send_report(viewer, 5));
  EXPECT_TRUE(send_report(viewer, 6));
}

TEST_F(CorruptionReportTest, StatusAndWelcomeCarryTheCorruptionFlagsWithinTheAmplificationLimit) {
  content.corruption_flags.assign(kMaxCorruptionFlagCount, 7);
  content.members = std::make_shared<std::vector<MemberRecord>>(20, MemberRecord{.upload_cap = DataRate::from_mbps(9)});
  add_commit();
  EXPECT_EQ(request_status(viewers.front()).corruption_flags, content.corruption_flags);
  TestClient client = make_client();
  EXPECT_EQ(perform_handshake(client, 2).corruption_flags, content.corruption_flags);
  EXPECT_LE(get_bursts(client).back().message.size(), 3 * encode_hello(client, 2).size());
}

}  // namespace
}  // namespace braidcast

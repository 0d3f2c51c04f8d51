#include "protocol/receive_queue.h"
#include "server_fixture.h"

namespace braidcast {
namespace {

class ServerCpuTest : public ServerHarness, public testing::Test {
 protected:
  ServerCpuTest() : ServerHarness(100'000) { add_all_parts(); }

  void add_viewers(int count, std::uint64_t token_id, Duration session_age) {
    for (; count > 0; --count)
      viewers.push_back(connect_client(4, {.token_id = token_id}, {.session_age = session_age}));
  }
  // Each viewer sends a request per interval, which has waited for `age`.
  void run_thread(Duration duration, Duration running, Duration idle, Duration age = {}) {
    for (; duration > 0ms; duration -= 100ms) {
      for (TestClient& viewer : viewers)
        server.receive_datagram(now, {viewer.endpoint, encode_request(viewer), nullptr, now - age});
      advance_time(100ms);
      times = {times.running + running, times.idle + idle};
      server.record_thread_times(now, times);
    }
    advance_time(1ms);
  }
  [[nodiscard]] int count_shed_viewers(std::size_t begin, std::size_t count) const {
    return static_cast<int>(
        std::ranges::count_if(std::span(viewers).subspan(begin, count), [&](const TestClient& viewer) {
          const std::vector<Status> statuses = get_messages<Status>(viewer);
          return !statuses.empty() && statuses.back().committed_rate == DataRate{};
        }));
  }

  std::vector<TestClient> viewers;
  ThreadTimes times;
};

TEST_F(ServerCpuTest, FullThreadKeepsItsViewersAndTellsNewOnesWhenToRetry) {
  add_viewers(100, 0, 1min);
  run_thread(3s, 92ms, 8ms);
  TestClient client = make_client();
  const Welcome welcome = perform_handshake(client);
  EXPECT_NEAR(welcome.load.utilization, 0.92, 0.01);
  EXPECT_EQ(welcome.available_rate, DataRate{});
  EXPECT_EQ(welcome.retry_delay, 500ms);
  connect_client();
  EXPECT_EQ(opening_status.committed_rate, DataRate{});
  connect_client(1, {}, {.is_playing = true, .session_age = 1s});
  EXPECT_EQ(opening_status.committed_rate, DataRate{});
  connect_client(1, {}, {.is_playing = true, .session_age = 1min});
  EXPECT_EQ(opening_status.committed_rate, DataRate::from_mbps(1));
  EXPECT_TRUE(opening_status.load.is_cpu_limited);
  EXPECT_EQ(request_status(viewers.back()).committed_rate, viewers.back().desired_rate);
}

TEST_F(ServerCpuTest, FullThreadLimitsWelcomesToViewersOnly) {
  const std::array clients{make_client(), make_client(kSeederClaims)};
  const auto count_welcomes = [&](const TestClient& client) {
    sent.clear();
    for (int index = 0; index < 1000; ++index) deliver_datagram(client.endpoint, encode_hello(client));
    return get_messages<Welcome>(client).size();
  };
  add_viewers(100, 0, 1min);
  run_thread(3s, 92ms, 8ms);
  EXPECT_THAT(count_welcomes(clients[0]), testing::AllOf(testing::Gt(0), testing::Lt(500)));
  EXPECT_GT(get_messages<Welcome>(clients[0]).back().retry_delay, 2s);
  EXPECT_EQ(count_welcomes(clients[1]), 1000);
  run_thread(2s, 50ms, 50ms);
  EXPECT_EQ(count_welcomes(clients[0]), 1000);
}

TEST_F(ServerCpuTest, ShedsTheLargestTokenFirstAndThenTheLatestSessions) {
  add_viewers(20, 1, 1h);
  for (int index = 0; index < 80; ++index) add_viewers(1, 100 + index, 1min + 1s * index);
  run_thread(3s, 80ms, 20ms);
  run_thread(1s, 50ms, 0ms, 300ms);
  EXPECT_EQ(count_shed_viewers(0, 20), 16);  // Four connections are ordinary.
  EXPECT_EQ(count_shed_viewers(20, 40), 40);
  EXPECT_EQ(count_shed_viewers(70, 30), 0);
  EXPECT_EQ(server.get_statistics().shed_viewer_count, count_shed_viewers(0, 100));
}

TEST_F(ServerCpuTest, TokenWithManyConnectionsMakesRoomForOthers) {
  add_viewers(100, 1, 1h);
  run_thread(3s, 92ms, 8ms);
  add_viewers(1, 1, 0s);
  EXPECT_EQ(opening_status.committed_rate, DataRate{});
  for (int index = 0; index < 40; ++index) {
    add_viewers(1, 2, 0s);
    ASSERT_EQ(opening_status.committed_rate, DataRate::from_mbps(4));
  }
  add_viewers(10, 2, 0s);
  EXPECT_EQ(opening_status.committed_rate, DataRate{});
  EXPECT_EQ(server.get_statistics().committed_rate, DataRate::from_mbps(400));
}

TEST_F(ServerCpuTest, ViewersWithTheirOwnTokensAreNotDisplaced) {
  for (int index = 0; index < 25; ++index) add_viewers(4, 100 + index, 1min);
  run_thread(3s, 92ms, 8ms);
  add_viewers(1, 2, 0s);
  EXPECT_EQ(opening_status.committed_rate, DataRate{});
  EXPECT_EQ(server.get_statistics().shed_viewer_count, 0);
}

TEST_F(ServerCpuTest, ServesViewersAboveTheirMessageRateAndNewSessionsLast) {
  add_viewers(2, 0, 1min);
  run_thread(3s, 50ms, 50ms);
  add_viewers(1, 0, 0s);
  for (int index = 0; index < 200; ++index) send_request(viewers[1]);
  for (const int index : {2, 1, 0})
    send_request(viewers[index], {.jobs = {viewers[index].make_job(0, 0xFFFF, {}, 900ms - 100ms * index)}});
  advance_time();
  ASSERT_EQ(sent.size(), 3U);
  for (const int index : {0, 1, 2}) EXPECT_EQ(sent[index].destination, viewers[index].endpoint);
}

TEST_F(ServerCpuTest, PollInABacklogIsAnsweredWithTheDueBurst) {
  add_viewers(200, 0, 1min);
  run_thread(3s, 70ms, 30ms);
  add_viewers(1, 0, 0s);
  for (TestClient& viewer : viewers)
    send_request(viewer, {.needs_status = &viewer == &viewers.back(), .jobs = {viewer.make_job(0, 0xFFFF)}});
  sent.clear();
  server.process_timeouts(now);
  ASSERT_LT(sent.size(), 100U);
  EXPECT_EQ(count_packets(viewers.back()), 16);
  EXPECT_EQ(get_bursts(viewers.back()).size(), 1U);
}

TEST_F(ServerCpuTest, DropsWhatHasExpiredInTheReceiveQueue) {
  TestClient viewer = connect_client();
  const Bytes request = encode_request(viewer, {.jobs = {viewer.make_job(0, 1, {}, 900ms), viewer.make_job(1, 3)}});
  server.receive_datagram(now, {viewer.endpoint, request, nullptr, now - 1s});
  server.receive_datagram(now, {viewer.endpoint, encode_hello(viewer), nullptr, now - 1s});
  advance_time();
  EXPECT_EQ(count_packets(viewer), 2);
  EXPECT_EQ(get_messages<Status>(viewer).at(0).request_age, 1s);
  EXPECT_TRUE(get_messages<Welcome>(viewer).empty());
}

TEST_F(ServerCpuTest, OneWelcomeAnswersTheQueuedHellosOfAClientAndReportsTheirAge) {
  add_viewers(10, 0, 1min);
  run_thread(3s, 70ms, 30ms);
  const TestClient client = make_client();
  for (const Duration age : {3100ms, 900ms, 600ms, 300ms})
    server.receive_datagram(now, {client.endpoint, encode_hello(client), nullptr, now - age});
  const std::vector<Welcome> welcomes = get_messages<Welcome>(client);
  ASSERT_EQ(welcomes.size(), 1U);
  EXPECT_EQ(welcomes[0].hello_age, 900ms);
  EXPECT_TRUE(welcomes[0].load.is_cpu_limited);
}

TEST_F(ServerCpuTest, ConnectionIdSelectsTheQueueOfItsRole) {
  for (int index = 0; index < 20; ++index) {
    TestClient viewer = connect_client();
    TestClient seeder = connect_client(1, kSeederClaims);
    EXPECT_EQ(classify_datagram(encode_hello(viewer)), ReceiveQueue::kHandshake);
    EXPECT_EQ(classify_datagram(encode_request(viewer)), ReceiveQueue::kViewer);
    EXPECT_EQ(classify_datagram(encode_hello(seeder)), ReceiveQueue::kControl);
    EXPECT_EQ(classify_datagram(encode_request(seeder)), ReceiveQueue::kControl);
  }
}

}  // namespace
}  // namespace braidcast

#include "common/error.h"
#include "server_fixture.h"

namespace braidcast {
namespace {

using ServerRatesTest = ServerFixture;

UploadBudget make_budget(double rate_mbps) { return {DataRate::from_mbps(rate_mbps), DataRate::from_mbps(rate_mbps)}; }

class UploadCapTest : public testing::TestWithParam<double> {};

TEST_P(UploadCapTest, UsesButNeverExceedsTheCapWithACoarseTimerAndControlTraffic) {
  const DataRate cap = DataRate::from_mbps(GetParam());
  ServerHarness harness(cap.to_mbps());
  harness.add_all_parts();
  std::vector<TestClient> clients(static_cast<std::size_t>(std::max(4.0, cap.to_mbps() / 50)));
  const DataRate client_rate = cap / static_cast<double>(clients.size());
  for (TestClient& client : clients) client = harness.connect_client(client_rate.to_mbps() * 0.8);
  harness.timer_granularity = 1ms;
  const TestClient prober = harness.make_client();
  const Bytes hello = ServerHarness::encode_hello(prober);
  for (int step = 0; step < 30; ++step) {
    for (TestClient& client : clients) request_rate(harness, client, client_rate * 1.5, 100ms, 500ms);
    for (int index = 0; index < 50; ++index) harness.deliver_datagram(prober.endpoint, hello);
    harness.server.send_message(harness.now, prober.endpoint, Bytes(kPacketSize));
    harness.advance_time(100ms);
  }
  const DataRate peak_rate = compute_peak_rate(harness.sent);
  EXPECT_GT(peak_rate, cap * 0.94);
  // A process pause can move the output of one call into a later second.
  EXPECT_LE(peak_rate * 1s + compute_peak_rate(harness.sent, 1us) * 1us, cap * 1s);

  // A 20 ms drop-tail queue at 1.1 times the cap would drop nothing.
  const DataRate link_rate = cap * 1.1;
  TimePoint link_idle_time = kDistantPast;
  for (const SentBurst& burst : harness.sent) {
    link_idle_time = std::max(link_idle_time, burst.time) + burst.size / link_rate;
    ASSERT_LE(link_idle_time - burst.time, 20ms);
  }
  const auto is_owner_message = [](const SentBurst& burst) { return burst.message.size() == kPacketSize; };
  EXPECT_EQ(std::count_if(harness.sent.begin(), harness.sent.end(), is_owner_message), 30);
  EXPECT_GT(harness.get_messages<Welcome>(prober).size(), 100);
  EXPECT_LT(sum_sizes(harness.get_bursts(prober)) / sum_sizes(harness.sent), 0.25);
}

INSTANTIATE_TEST_SUITE_P(Caps, UploadCapTest, testing::Values(1, 2.5, 30, 400, 24'000));

TEST(RequiredRateTest, FullServerShedsOnlyLaterSessionsAndOnlyForTheRequiredRate) {
  ServerHarness harness(100);
  std::vector<TestClient> viewers;
  for (std::uint64_t index = 0; index < 25; ++index) {
    viewers.push_back(
        harness.connect_client(4, {.token_id = index}, {.is_playing = true, .session_age = 1min + 1s * index}));
  }
  const auto request_grant = [&](Duration session_age, double required_mbps) {
    harness.connect_client(
        8, {.token_id = 100},
        {.is_playing = true, .session_age = session_age, .required_rate = DataRate::from_mbps(required_mbps)});
    return harness.opening_status.committed_rate;
  };
  EXPECT_EQ(request_grant(1s, 3), DataRate{});
  EXPECT_EQ(request_grant(1h, 0), DataRate{});
  EXPECT_EQ(harness.server.get_statistics().shed_viewer_count, 0);
  EXPECT_EQ(request_grant(1h, 3), DataRate::from_mbps(4));
  EXPECT_EQ(harness.request_status(viewers[0]).committed_rate, DataRate{});
  EXPECT_EQ(harness.request_status(viewers[1]).committed_rate, DataRate::from_mbps(4));
}

TEST(ServerConfigTest, RejectsCapBelowMinimum) {
  EXPECT_THAT([] { ServerHarness harness(0.05); }, testing::ThrowsMessage<UserError>(testing::HasSubstr("0.05")));
}

TEST_F(ServerRatesTest, UploadBudgetLimitsOneOfSeveralServers) {
  server.set_upload_budget(now, make_budget(5));
  add_all_parts();
  TestClient client = make_client();
  const Welcome welcome = perform_handshake(client);
  EXPECT_EQ(welcome.upload_cap, DataRate::from_mbps(1000));
  EXPECT_EQ(welcome.available_rate, DataRate::from_mbps(900));
  std::array clients{connect_client(2), connect_client(2)};
  for (TestClient& each : clients) request_rate(*this, each, DataRate::from_mbps(10), 1s, 2s);
  advance_time(2s);
  EXPECT_THAT(compute_peak_rate(sent).to_mbps(), testing::AllOf(testing::Gt(4.8), testing::Le(5)));
}

TEST_F(ServerRatesTest, KeepsServingASeederAfterItsThreadsBudgetFalls) {
  server.set_upload_budget(now, make_budget(6));
  add_all_parts();
  TestClient seeder = connect_client(1, kSeederClaims);
  request_rate(*this, seeder, DataRate::from_mbps(8), 1s, 3s);
  advance_time(700ms);
  server.set_upload_budget(now, make_budget(3));
  send_request(seeder);
  sent.clear();
  advance_time(250ms);
  EXPECT_GT((sum_sizes(sent) / Duration{250ms}).to_mbps(), 2.5);
}

TEST(ServerBudgetTest, ReplicationKeepsItsPriorityAfterItsThreadsBudgetRises) {
  ServerHarness harness(20);
  harness.server.set_upload_budget(harness.now, make_budget(1));
  harness.add_all_parts();
  harness.server.set_upload_budget(harness.now, make_budget(20));
  TestClient viewer = harness.connect_client(4);
  TestClient seeder = harness.connect_client(0.1, kSeederClaims);
  request_rate(harness, seeder, DataRate::from_mbps(8), 1s, 3s);
  request_rate(harness, viewer, DataRate::from_mbps(8), 1s, 3s);
  harness.advance_time(350ms);
  EXPECT_GT(sum_sizes(harness.get_bursts(seeder)) / sum_sizes(harness.sent), 0.9);
}

TEST(ServerReplicationTest, OtherBackgroundJobsDoNotUseUpThePriorityOfRestoration) {
  ServerHarness harness(20);
  harness.add_all_parts();
  TestClient viewer = harness.connect_client(10);
  std::array seeders{harness.connect_client(0.1, kSeederClaims), harness.connect_client(0.1, kSeederClaims)};
  const auto measure_seeder_share = [&](TestClient& seeder, JobPriority priority) {
    harness.sent.clear();
    for (int step = 0; step < 15; ++step) {
      for (TestClient& each : seeders) harness.send_request(each);
      request_rate(harness, seeder, DataRate::from_mbps(18), 100ms, 40s, priority);
      request_rate(harness, viewer, DataRate::from_mbps(10), 100ms, 200ms);
      harness.advance_time(100ms);
    }
    return sum_sizes(harness.get_bursts(seeder)) / sum_sizes(harness.sent);
  };
  EXPECT_GT(measure_seeder_share(seeders[0], JobPriority::kFallbackCopy), 0.85);
  EXPECT_LT(measure_seeder_share(seeders[0], JobPriority::kFallbackCopy), 0.8);
  EXPECT_GT(measure_seeder_share(seeders[1], JobPriority::kRequiredCopy), 0.85);
}

TEST_F(ServerRatesTest, ViewerCannotExceedItsBurstRate) {
  add_all_parts();
  TestClient client = connect_client();
  const DataRate burst_rate = opening_status.burst_rate;
  for (int step = 0; step < 400; ++step) {
    request_rate(*this, client, burst_rate * 3, 10ms, 1s);
    send_request(client, {.needs_status = true});
    advance_time(10ms);
  }
  EXPECT_LE(compute_peak_rate(sent), burst_rate);
  EXPECT_GT(sum_sizes(sent), burst_rate * 3500ms);
}

TEST(ServerOverloadTest, CommittedTrafficPassesExcessTrafficWithEarlierDeadlines) {
  ServerHarness harness(10);
  harness.add_all_parts();
  TestClient compliant = harness.connect_client(5);
  std::array greedy_clients{harness.connect_client(1), harness.connect_client(1), harness.connect_client(1)};
  for (int step = 0; step < 100; ++step) {
    for (TestClient& client : greedy_clients) request_rate(harness, client, DataRate::from_mbps(5), 100ms, 200ms);
    request_rate(harness, compliant, kMaxIpPacketSize * 45 / Duration{100ms}, 101ms, 2s);
    harness.advance_time(100ms);
  }
  EXPECT_EQ(harness.count_packets(compliant), 45 * 100);
}

TEST(GrantTest, ReservesCapacityForPlayingViewersAndSeeders) {
  ServerHarness harness(100);
  harness.add_all_parts();
  const auto get_grant_mbps = [&](double desired_mbps, const Claims& claims, bool is_playing) {
    harness.connect_client(desired_mbps, claims, {.is_playing = is_playing});
    return harness.opening_status.committed_rate.to_mbps();
  };
  TestClient first = harness.connect_client(85);
  EXPECT_NEAR(get_grant_mbps(10, {}, false), 5, 0.002);
  TestClient refused = harness.connect_client(1);
  EXPECT_EQ(harness.opening_status.committed_rate, DataRate{});
  EXPECT_NEAR(get_grant_mbps(10, {}, true), 6, 0.002);
  EXPECT_NEAR(get_grant_mbps(10, kSeederClaims, false), 1.5, 0.002);
  EXPECT_EQ(harness.request_status(first).committed_rate, first.desired_rate);

  harness.request_status(refused, {.jobs = {refused.make_job(0, 1)}});
  EXPECT_EQ(harness.count_packets(refused), 0);
  first.desired_rate = DataRate::from_mbps(50);
  harness.send_request(first);
  EXPECT_EQ(harness.request_status(refused).committed_rate, refused.desired_rate);
}

TEST(GrantTest, OffersTheFailoverReserveOnlyToPlayingViewers) {
  ServerHarness harness(100);
  harness.connect_client(90);
  for (const bool is_playing : {false, true}) {
    const TestClient client = harness.make_client();
    MessageBuffer buffer;
    const Hello hello{.nonce = client.nonce, .claims = client.claims, .is_playing = is_playing};
    harness.deliver_datagram(
        client.endpoint,
        encode_message(hello, derive_handshake_key(ServerHarness::derive_client_credential(client)), buffer));
    harness.advance_time(10ms);
    EXPECT_NEAR(harness.get_messages<Welcome>(client).at(0).available_rate.to_mbps(), is_playing ? 6 : 0, 0.002);
  }
}

TEST(GrantTest, RequestThatWaitedOutAPauseDoesNotRenewItsGrant) {
  ServerHarness harness(100);
  TestClient client = harness.connect_client(10);
  harness.now += kConnectionIdleTimeout;
  harness.send_request(client);
  harness.advance_time(1ms);
  EXPECT_EQ(harness.server.get_statistics().committed_rate, DataRate{});
}

TEST(BackgroundJobTest, RestorationPrecedesViewersAndSpareCopiesFollowThem) {
  ServerHarness harness(4);
  harness.add_all_parts();
  TestClient spare = harness.connect_client(0.1, kSeederClaims);
  TestClient viewer = harness.connect_client(0.1);
  TestClient second = harness.connect_client(0, kSeederClaims);
  TestClient first = harness.connect_client(0, kSeederClaims);
  for (const auto& [client, priority] : {std::pair{&spare, JobPriority::kSpareCopy},
                                         {&viewer, JobPriority::kLive},
                                         {&second, JobPriority::kRequiredCopy},
                                         {&first, JobPriority::kFirstCopy}}) {
    // The deadlines are in the opposite order of the priorities.
    Job job = client->make_job(0, ~PacketMask{0}, 0ms, 60s - 10s * static_cast<int>(priority));
    job.priority = priority;
    harness.send_request(*client, {.jobs = {job}});
  }
  harness.advance_time(1s);
  std::vector<Endpoint> destinations;
  for (const SentBurst& burst : harness.sent) {
    if (burst.packet_count > 0 && (destinations.empty() || destinations.back() != burst.destination)) {
      destinations.push_back(burst.destination);
    }
  }
  EXPECT_THAT(destinations, testing::ElementsAre(first.endpoint, second.endpoint, viewer.endpoint, spare.endpoint));
}

TEST(BacklogTest, TellsAViewerThatItsJobIsWaiting) {
  ServerHarness harness(4);
  harness.add_all_parts();
  TestClient first = harness.connect_client(1);
  TestClient second = harness.connect_client(1);
  const TimePoint request_time = harness.now;
  // 128 packets take about 330 ms at this cap, and have the earlier deadline.
  harness.send_request(
      first, {.jobs = {first.make_job(0, ~PacketMask{0}, 0ms, 600ms), first.make_job(1, ~PacketMask{0}, 0ms, 600ms)}});
  harness.send_request(second, {.jobs = {second.make_job(0, 0xFFFF, 10ms)}});
  harness.advance_time(290ms);

  ASSERT_EQ(harness.count_packets(second), 0);
  const std::vector<SentBurst> notices = harness.get_bursts(second);
  ASSERT_EQ(notices.size(), 3);
  EXPECT_LT(notices[0].time - request_time, 10ms + kBacklogNoticeDelay + 10ms);
  for (const SentBurst& notice : notices) {
    const Status status = decode_message<Status>(notice.message).value();
    EXPECT_EQ(status.load.is_saturated, notice.time - request_time > kSaturationDuration);
    EXPECT_LT(abs(notice.time - request_time - 10ms - status.backlog), 1ms);
  }
  harness.advance_time(500ms);
  EXPECT_EQ(harness.count_packets(second), 16);
  const Status status = harness.request_status(second);
  EXPECT_FALSE(status.load.is_saturated);
  EXPECT_EQ(status.backlog, 0ms);
}

TEST(GrantTest, SeedersLeavePartOfASmallCapToViewers) {
  ServerHarness harness(2);
  harness.connect_client(5, kSeederClaims);
  EXPECT_EQ(harness.opening_status.committed_rate, DataRate::from_mbps(1));
  harness.connect_client(0.75);
  EXPECT_EQ(harness.opening_status.committed_rate, DataRate::from_mbps(0.75));
  EXPECT_LE(harness.opening_status.burst_rate, DataRate::from_mbps(2));
}

TEST(HandshakeQueueTest, StaleRepliesDoNotDelayANewOneOnASmallCap) {
  ServerHarness harness(0.1);
  for (int index = 0; index < 200; ++index) {
    const TestClient client = harness.make_client();
    harness.deliver_datagram(client.endpoint, ServerHarness::encode_hello(client));
  }
  harness.advance_time(500ms);
  const TimePoint start_time = harness.now;
  TestClient client = harness.make_client();
  harness.advance_time(50ms);
  harness.perform_handshake(client);
  EXPECT_LT(harness.now - start_time, 100ms);
}

TEST(GrantTest, ShrinksGrantsGraduallyWhenCapacityFalls) {
  GrantLedger ledger(true);
  ledger.set_capacity(DataRate::from_mbps(300));
  std::vector<Grant> grants(250);
  const auto update_grants = [&](TimePoint now) {
    for (Grant& grant : grants) ledger.update_grant(now, {Claims::Role::kViewer, DataRate::from_mbps(1), true}, grant);
  };
  update_grants({});
  ledger.set_capacity(DataRate::from_mbps(150));
  update_grants(TimePoint{1s});
  for (const Grant& grant : grants) EXPECT_GE(grant.committed_rate, DataRate::from_mbps(0.5));
  update_grants(TimePoint{2s});
  EXPECT_LE(ledger.get_committed_rate(), DataRate::from_mbps(150 * 0.96));
}

TEST(ServerReplicationTest, ViewersCannotUseUpThePriorityOfRestoration) {
  ServerHarness harness(20);
  harness.add_all_parts();
  std::array viewers{harness.connect_client(5), harness.connect_client(5), harness.connect_client(5)};
  TestClient seeder = harness.connect_client(0.1, kSeederClaims);
  for (int step = 0; step < 50; ++step) {
    const bool is_restoring = step >= 40;
    if (!is_restoring) harness.sent.clear();
    if (is_restoring) request_rate(harness, seeder, DataRate::from_mbps(18), 100ms, 40s, JobPriority::kRequiredCopy);
    for (TestClient& viewer : viewers) {
      request_rate(harness, viewer, DataRate::from_mbps(10), 100ms, 200ms,
                   is_restoring ? JobPriority::kLive : JobPriority::kRequiredCopy);
    }
    harness.advance_time(100ms);
  }
  EXPECT_GT(sum_sizes(harness.get_bursts(seeder)) / sum_sizes(harness.sent), 0.7);
}

}  // namespace
}  // namespace braidcast

// What one token can take from the viewers of others, whatever its client claims.
#include <gtest/gtest-spi.h>

#include "server_fixture.h"

namespace braidcast {
namespace {

constexpr DataRate kViewerRate = DataRate::from_kbps(300);

// A cap of 20 Mbit/s, and a stream of 1.2 Mbit/s.
class TokenShareTest : public ServerHarness, public testing::Test {
 protected:
  TokenShareTest() : ServerHarness(20) {
    segment.commit.duration = 1s;
    add_all_parts();
    add_commit();
  }

  // With one token for each if `token_id` is 0.
  void add_viewers(int count, std::uint64_t token_id = 0) {
    for (; count > 0; --count) {
      viewers.push_back(connect_client(kViewerRate.to_mbps(),
                                       {.token_id = token_id != 0 ? token_id : 100 + viewers.size()},
                                       {.is_playing = true, .session_age = 1min}));
    }
  }
  int count_granted_viewers() {
    for (TestClient& viewer : viewers) send_request(viewer, {.needs_status = true});
    advance_time(100ms);
    return static_cast<int>(std::ranges::count_if(viewers, [&](const TestClient& viewer) {
      const std::vector<Status> statuses = get_messages<Status>(viewer);
      return !statuses.empty() && statuses.back().committed_rate == kViewerRate &&
             statuses.back().request_sequence == viewer.sequence;
    }));
  }
  void request_grant(TestClient& client, double rate_mbps) {
    client.desired_rate = DataRate::from_mbps(rate_mbps);
    send_request(client, {.is_playing = true, .required_rate = client.desired_rate});
    advance_time(10ms);
  }
  // One for each of 20 s. From the seventh on, the viewers with the token of `fan` report a loss of 50%.
  std::vector<DataRate> list_capacities_under_false_loss() {
    std::vector<DataRate> capacities;
    for (int second = 0; second < 20; ++second) {
      for (TestClient& viewer : viewers) {
        const float loss = viewer.claims.token_id == fan.token_id && second > 5 ? 0.5F : 0;
        send_request(viewer, {.report = {.path_loss = loss}, .jobs = {viewer.make_job(0, make_prefix_mask(20))}});
      }
      advance_time(1s);
      capacities.push_back(server.get_statistics().usable_capacity);
    }
    return capacities;
  }

  const Claims fan{.token_id = 1, .is_issued = true};
  const Claims limited_fan{.token_id = 2, .is_issued = true, .viewer_limit = 1};
  std::vector<TestClient> viewers;
};

TEST_F(TokenShareTest, TokenThatHoldsTheFreeCapacityShedsNobodyAndYieldsToNewViewers) {
  add_viewers(10);
  TestClient holder = connect_client(1, fan, {.session_age = 2h});
  TestClient displacer = connect_client(1, fan, {.session_age = 1h});
  for (int round = 0; round < 10; ++round) {
    request_grant(holder, 1e6);
    if (round == 0) EXPECT_EQ(server.get_statistics().busiest_token.second, fan.token_id);
    request_grant(displacer, 8);
    request_grant(displacer, 0);
  }
  add_viewers(40);
  EXPECT_EQ(count_granted_viewers(), 50);
}

TEST_F(TokenShareTest, ClaimedAgeTakesOneShareFromAFullServer) {
  add_viewers(64);
  for (int count = 0; count < 10; ++count) {
    connect_client(8, limited_fan, {.is_playing = true, .session_age = 2h, .required_rate = DataRate::from_mbps(8)});
  }
  EXPECT_EQ(count_granted_viewers(), 60);  // A share is a little over three viewers' rates.
}

TEST_F(TokenShareTest, TokenBeyondItsViewerLimitYieldsToALargerOne) {
  add_viewers(40, /*token_id=*/7);
  for (int count = 0; count < 6; ++count) connect_client(1.2, limited_fan, {.is_playing = true, .session_age = 2h});
  add_viewers(10, /*token_id=*/7);
  EXPECT_EQ(count_granted_viewers(), 50);
}

TEST(TokenOpeningTest, TokenThatOpensTooManyConnectionsLeavesIdsToOthers) {
  const SeederKey key = derive_seeder_key(kPublisherKey);
  Authenticator authenticator({.key = key});
  const TimePoint now{100s};
  const auto open_and_close = [&](std::uint64_t token_id, std::uint64_t nonce) {
    TestClient client{.claims = {.token_id = token_id}, .nonce = nonce};
    client.id = authenticator.create_connection_id(now, {}, {nonce, client.claims});
    client.key = derive_connection_key(derive_credential(key, client.claims), nonce, client.id);
    const Bytes request = ServerHarness::encode_request(client);
    if (!authenticator.verify_opening(now, {{}, request}, client.id, {nonce, client.claims}, key)) return false;
    authenticator.retire_connection_id(now, now, client.id);
    return true;
  };
  std::uint64_t count = 0;
  while (open_and_close(1, count)) ++count;
  EXPECT_EQ(count, 300'000U);
  EXPECT_TRUE(open_and_close(2, 0));
}

TEST_F(TokenShareTest, LossReportsOfManyConnectionsOfOneClientDoNotLowerTheCapacity) {
  add_viewers(20);
  add_viewers(40, fan.token_id);
  for (const DataRate capacity : list_capacities_under_false_loss()) EXPECT_EQ(capacity, DataRate::from_mbps(20));
}

TEST_F(TokenShareTest, KnownIssueLossReportsOfOneTokenAtManyAddressesLowerTheCapacity) {
  add_viewers(20);
  for (int count = 0; count < 40; ++count) {
    ++client_address;
    add_viewers(1, fan.token_id);
  }
  const double min_capacity_mbps = std::ranges::min(list_capacities_under_false_loss()).to_mbps();
  EXPECT_GE(min_capacity_mbps, 8);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(min_capacity_mbps, 20), "min_capacity_mbps");
}

}  // namespace
}  // namespace braidcast

#include "publisher/seeder_registry.h"

#include <gmock/gmock.h>

#include "support/sample_segment.h"

namespace braidcast {
namespace {

class SeederRegistryTest : public testing::Test {
 protected:
  // The first heartbeat obtains the cookie. Returns whether the second is accepted.
  bool register_seeder(const Endpoint& source, Heartbeat heartbeat, bool is_relayed = false) {
    heartbeat.sequence = ++sequence_;
    heartbeat.cookie = registry_.accept_heartbeat(now_, source, heartbeat, is_relayed).cookie;
    return registry_.accept_heartbeat(now_, source, heartbeat, is_relayed).is_registered;
  }

  const Signer signer_ = derive_signer(sample::kPublisherKey);
  SeederRegistry registry_{{.upload_cap = DataRate::from_mbps(100)}, signer_};
  TimePoint now_{1s};
  std::uint32_t sequence_ = 0;
};

TEST_F(SeederRegistryTest, SeederCountsOnceWhileItsAddressChanges) {
  for (const std::uint32_t address : {1, 2, 1, 3}) {
    EXPECT_TRUE(register_seeder(Endpoint::from_ipv4(address, 1), {.session_id = 5}));
    EXPECT_EQ(registry_.get_live_count(), 1);
  }
  EXPECT_TRUE(register_seeder(Endpoint::from_ipv4(3, 1), {.session_id = 6, .process_token = 1}));
  EXPECT_TRUE(register_seeder(Endpoint::from_ipv4(4, 1), {.session_id = 5}));
  EXPECT_EQ(registry_.get_live_count(), 2);
}

TEST_F(SeederRegistryTest, CountsOnlyTheLatestReportsOfLiveSeeders) {
  const Endpoint source = Endpoint::from_ipv4(1, 1);
  register_seeder(source, {.session_id = 5, .activity = PublisherActivity::kIngesting, .standby_id = 7});
  register_seeder(source, {.session_id = 5, .activity = PublisherActivity::kIdle, .standby_id = 9});
  EXPECT_EQ(registry_.count_activity_reports(PublisherActivity::kIngesting), 0);
  EXPECT_EQ(registry_.count_activity_reports(PublisherActivity::kIdle), 1);
  EXPECT_EQ(registry_.count_standby_reports(7), 0);
  EXPECT_EQ(registry_.count_standby_reports(9), 1);
  registry_.update_registrations(now_ + 2s, DataRate::from_mbps(4));
  EXPECT_EQ(registry_.count_activity_reports(PublisherActivity::kIdle), 0);
  EXPECT_EQ(registry_.count_standby_reports(9), 0);
}

TEST_F(SeederRegistryTest, SeederOnLoopbackDoesNotAlsoRegisterThroughARelay) {
  const Endpoint advertised_endpoint = Endpoint::from_ipv4(9, 1);
  EXPECT_TRUE(register_seeder(Endpoint::from_ipv4(0x7F000001, 1),
                              {.session_id = 5, .advertised_endpoint = advertised_endpoint}));
  EXPECT_FALSE(register_seeder(advertised_endpoint, {.session_id = 6, .process_token = compute_process_id(0)}, true));
  EXPECT_TRUE(register_seeder(Endpoint::from_ipv4(10, 1), {.session_id = 7}, true));
}

TEST_F(SeederRegistryTest, ProcessWithSeveralSessionsAndSourcesCountsOnce) {
  for (int round = 0; round < 3; ++round, now_ += 250ms) {
    for (const auto& [session_id, address] : {std::pair(6U, 1U), {5, 2}, {7, 1}}) {
      EXPECT_TRUE(register_seeder(Endpoint::from_ipv4(address, 1), {.session_id = session_id, .process_token = 9}));
      EXPECT_EQ(registry_.get_live_count(), 1);
      EXPECT_EQ(registry_.get_voter_count(), 1);
    }
    EXPECT_THAT(registry_.get_registrations(), testing::ElementsAre(testing::Key(Endpoint::from_ipv4(1, 1))));
  }
  now_ += 250ms;
  register_seeder(Endpoint::from_ipv4(2, 1), {.session_id = 5, .process_token = 9});
  EXPECT_THAT(registry_.get_registrations(), testing::ElementsAre(testing::Key(Endpoint::from_ipv4(2, 1))));
}

TEST_F(SeederRegistryTest, SessionsFromOneSourceDoNotDisplaceEachOther) {
  const Endpoint source = Endpoint::from_ipv4(1, 1);
  Heartbeat heartbeat{.session_id = 5, .sequence = 1};
  heartbeat.cookie = registry_.accept_heartbeat(now_, source, heartbeat, false).cookie;
  now_ += 10ms;
  EXPECT_TRUE(register_seeder(source, {.session_id = 6}));
  EXPECT_TRUE(registry_.accept_heartbeat(now_, source, heartbeat, false).is_registered);
  EXPECT_TRUE(register_seeder(source, {.session_id = 6}));
  EXPECT_FALSE(registry_.accept_heartbeat(now_, source, heartbeat, false).is_registered);
}

TEST_F(SeederRegistryTest, SeederThatReturnsFromARelayCountsOnce) {
  EXPECT_TRUE(
      register_seeder(Endpoint::from_ipv4(1, 1), {.session_id = 5, .process_token = compute_process_id(9)}, true));
  EXPECT_TRUE(register_seeder(Endpoint::from_ipv4(2, 1), {.session_id = 6, .process_token = 9}));
  EXPECT_EQ(registry_.get_live_count(), 1);
  EXPECT_FALSE(registry_.get_registrations().at(Endpoint::from_ipv4(2, 1)).is_relayed);
}

TEST_F(SeederRegistryTest, RelayCannotTakeOverARegistrationWithItsProcessId) {
  const Heartbeat forgery{.session_id = 6, .is_leaving = true, .process_token = compute_process_id(9)};
  register_seeder(Endpoint::from_ipv4(2, 1), {.session_id = 5, .process_token = 9});
  EXPECT_FALSE(register_seeder(Endpoint::from_ipv4(1, 1), forgery, true));
  register_seeder(Endpoint::from_ipv4(1, 1), forgery);
  EXPECT_TRUE(registry_.get_registrations().at(Endpoint::from_ipv4(2, 1)).is_live);
}

}  // namespace
}  // namespace braidcast

#include "runtime/pool_survey.h"

#include "../serve/server_fixture.h"

namespace braidcast {
namespace {

constexpr Endpoint kAddress = Endpoint::from_ipv4(1, 7100);
constexpr Endpoint kSecondAddress = Endpoint::from_ipv4(2, 7100);

// One seeder, which answers at both addresses.
class PoolSurveyTest : public testing::Test, private NodeOutput {
 protected:
  std::vector<SurveyedSeeder> run_survey() {
    for (const TimePoint end_time = seeder_.now + 2s; seeder_.now < end_time; seeder_.advance_time(10ms)) {
      survey_.process_timeouts(seeder_.now);
      for (const auto& [address, hello] : std::exchange(hellos_, {})) {
        seeder_.sent.clear();
        if (is_running_ && address.port == kAddress.port) seeder_.deliver_datagram({.port = 9}, hello);
        for (const SentBurst& burst : seeder_.sent) survey_.receive_datagram(seeder_.now, {address, burst.message});
      }
    }
    return survey_.get_seeders();
  }

  ServerHarness seeder_{/*cap_mbps=*/10};
  bool is_running_ = true;

 private:
  void send_burst(const Burst& burst) override {
    hellos_.emplace_back(burst.destination, Bytes(burst.message.begin(), burst.message.end()));
  }
  void emit_event(Event /*event*/) override {}

  std::vector<std::pair<Endpoint, Bytes>> hellos_;
  PoolSurvey survey_{{issue_viewer_token(kPublisherKey, 1, 0), 2, {kAddress, kSecondAddress}}, *this};
};

TEST_F(PoolSurveyTest, ListsAProcessOnceAndAsSilentAfterItsEnd) {
  EXPECT_THAT(run_survey(), testing::ElementsAre(testing::Field(&SurveyedSeeder::is_live, true)));
  is_running_ = false;
  EXPECT_FALSE(run_survey().at(0).is_live);
}

TEST_F(PoolSurveyTest, FindsMembersWithASmallCap) {
  std::vector<MemberRecord> members(20);
  for (std::uint16_t port = 0; MemberRecord & member : members) {
    member.endpoint = Endpoint::from_ipv4(3, ++port);
    member.upload_cap = DataRate::from_mbps(port <= 5 ? 1 : 20'000);
    sign_record(member, derive_signer(kPublisherKey));
  }
  seeder_.content.members = std::make_shared<std::vector<MemberRecord>>(members);
  seeder_.publish_content();
  EXPECT_EQ(run_survey().size(), members.size() + 1);
}

TEST_F(PoolSurveyTest, ReportsNoSpareRateThatOnlyDisplacementWouldFree) {
  for (int count = 0; count < 10; ++count) seeder_.connect_client(1, {.token_id = 5});
  EXPECT_EQ(run_survey().at(0).available_rate, DataRate{});
}

}  // namespace
}  // namespace braidcast

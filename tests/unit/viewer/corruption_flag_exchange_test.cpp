#include "viewer/corruption_flag_exchange.h"

#include "unit/viewer/viewer_fixture.h"

namespace braidcast {
namespace {

class CorruptionFlagExchangeTest : public ViewerFixture {
 protected:
  struct MessageCounter : NodeOutput {
    void send_burst(const Burst& /*burst*/) override { ++message_count; }
    void emit_event(Event /*event*/) override {}

    int message_count = 0;
  };

  static Endpoint get_seeder(int index) { return make_offer(kStartTime, index).endpoint; }

  void state_corruption_flag(int source_index, int accused_index) {
    exchange.add_corruption_flags(kStartTime, get_seeder(source_index),
                                  {compute_seeder_tag(get_seeder(accused_index))});
  }
  // Returns the number of reports that it sends.
  int report_sender(TimePoint now, int index) {
    PathList senders;
    for (const auto& path : fetcher.get_paths()) senders.push_back(path.get());
    MessageCounter counter;
    exchange.report_corruption(now, *fetcher.find_path(get_seeder(index)), get_seeder(index), senders, counter);
    return counter.message_count;
  }

  CorruptionFlagExchange exchange;
};

TEST_F(CorruptionFlagExchangeTest, CorruptionFlagCountsForAMinuteAfterTwoSeedersHaveStatedIt) {
  for (int count = 0; count < 20; ++count) state_corruption_flag(2, 1);
  state_corruption_flag(3, 4);
  EXPECT_FALSE(exchange.has_corruption_flag(kStartTime, get_seeder(1)));
  state_corruption_flag(3, 1);
  exchange.add_corruption_flags(kStartTime, get_seeder(3), {});
  EXPECT_TRUE(exchange.has_corruption_flag(kStartTime + 59s, get_seeder(1)));
  EXPECT_FALSE(exchange.has_corruption_flag(kStartTime + 60s, get_seeder(1)));
}

TEST_F(CorruptionFlagExchangeTest, ViewerReportsAgainOnlyAfterACorruptionFlagOrTenMinutes) {
  for (int index = 1; index <= 4; ++index)
    fetcher.add_sender(kStartTime, make_offer(kStartTime, index), DataRate::from_mbps(1));
  EXPECT_EQ(report_sender(kStartTime, 1), 3);
  EXPECT_EQ(report_sender(kStartTime, 2), 0);
  for (const int source_index : {3, 4}) state_corruption_flag(source_index, 1);
  EXPECT_EQ(report_sender(kStartTime, 2), 3);
  EXPECT_EQ(report_sender(kStartTime + 599s, 3), 0);
  EXPECT_EQ(report_sender(kStartTime + 600s, 3), 3);
}

TEST(CorruptionFlagVoteTest, ProcessWithTwoAddressesHasOneVote) {
  const Endpoint accused = Endpoint::from_ipv4(9, 1);
  CorruptionFlagExchange exchange;
  for (const std::uint32_t address : {1, 2})
    exchange.add_corruption_flags({}, Endpoint::from_ipv4(address, 1), {compute_seeder_tag(accused)}, 7);
  EXPECT_FALSE(exchange.has_corruption_flag({}, accused));
}

}  // namespace
}  // namespace braidcast

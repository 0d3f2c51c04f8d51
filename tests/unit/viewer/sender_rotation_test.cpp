#include "fetch/schedule/sender_rotation.h"

#include "unit/viewer/viewer_fixture.h"

namespace braidcast {
namespace {

class SenderRotationTest : public ViewerFixture {
 protected:
  SenderRotationTest() {
    for (const double share_mbps : {2, 1}) {
      const DataRate share_rate = DataRate::from_mbps(share_mbps);
      fetcher.add_sender(kStartTime, make_offer(kStartTime, static_cast<int>(senders.size()) + 1), share_rate);
      senders.push_back({fetcher.get_paths().back().get(), share_rate, DataRate::from_mbps(10)});
    }
    fetcher.process_timeouts(kStartTime);
  }

  // Returns the senders of `count` parts, as a letter each.
  std::string assign_parts(int ranges_per_turn, int count) {
    SenderRotation rotation(ranges_per_turn);
    std::string letters;
    for (TimePoint now = kStartTime; std::ssize(letters) < count; now += 150ms) {
      const Turn turn = rotation.select_turn(fetcher.get_state(), senders, now);
      EXPECT_EQ(turn.start_time, now);
      rotation.charge_sender(*turn.sender, now, kPacketsPerPart);
      letters += turn.sender == senders.data() ? 'a' : 'b';
    }
    return letters;
  }

  RateAllocation senders;
};

TEST_F(SenderRotationTest, LongerTurnsKeepTheShares) {
  EXPECT_THAT(assign_parts(4, 12), "aaaabbbbaaaa");
  for (const int ranges_per_turn : {1, 8})
    EXPECT_NEAR(std::ranges::count(assign_parts(ranges_per_turn, 480), 'a'), 320, ranges_per_turn);
}

TEST_F(SenderRotationTest, TurnYieldsAtTheMaximumRate) {
  senders[0].max_rate = senders[0].share_rate;
  EXPECT_THAT(assign_parts(8, 16), testing::Not(testing::HasSubstr("aaa")));
}

}  // namespace
}  // namespace braidcast

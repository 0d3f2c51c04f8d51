#include "fetch/packet_pair_estimator.h"

#include <gtest/gtest.h>

#include "common/random.h"

namespace braidcast {
namespace {

constexpr Duration kGap = 2ms;
const DataRate kRate = kMaxIpPacketSize / kGap;

class PacketPairEstimatorTest : public testing::Test {
 protected:
  // With `is_interleaved`, another path's packet precedes each packet.
  void receive_burst(Duration gap, bool is_interleaved, Duration max_jitter = {}) {
    for (std::uint8_t index = 0; index < 40; ++index) {
      now_ += gap + random_.draw_between(Duration{}, max_jitter);
      const PacketHeader header{.segment = 1, .packet_index = index};
      if (is_interleaved) other_path_.add_packet(now_ - gap / 2, header, kMaxIpPacketSize, pair_count_);
      path_.add_packet(now_, header, kMaxIpPacketSize, pair_count_);
    }
  }

  Random random_{1};
  TimePoint now_{};
  std::uint32_t pair_count_ = 0;
  PacketPairEstimator path_;
  PacketPairEstimator other_path_;
};

TEST_F(PacketPairEstimatorTest, InterleavedPacketsShowAFasterHomeLinkUntilTheRateChanges) {
  receive_burst(kGap, false);
  EXPECT_EQ(path_.get_rate(now_), kRate);
  EXPECT_EQ(path_.get_min_home_rate(now_), kRate);
  receive_burst(kGap, true);
  EXPECT_EQ(path_.get_min_home_rate(now_), kRate * 2);
  receive_burst(kGap * 2, false);
  EXPECT_EQ(path_.get_min_home_rate(now_), kRate / 2);
  EXPECT_EQ(path_.get_rate(now_ + 3s), DataRate{});
}

TEST_F(PacketPairEstimatorTest, JitterAndBatchesGiveNoRate) {
  receive_burst(kGap / 10, true, 10 * kGap);
  EXPECT_EQ(path_.get_rate(now_), DataRate{});
  receive_burst({}, true);
  EXPECT_EQ(path_.get_rate(now_), DataRate{});
}

}  // namespace
}  // namespace braidcast

#include "webtransport/client_ack_policy.h"

#include <gtest/gtest.h>

#include <vector>

namespace braidcast {
namespace {

// Returns which of the packets `first` to `last`, without `lost`, are acknowledged at once.
std::vector<int> list_acknowledged_packets(ClientAckPolicy& policy, int first, int last, int lost = -1) {
  std::vector<int> numbers;
  for (int number = first; number <= last; ++number) {
    if (number != lost) policy.record_packet({}, number, true, 40ms);
    if (policy.get_deadline() > TimePoint{}) continue;
    policy.record_acknowledgement();
    numbers.push_back(number);
  }
  return numbers;
}

TEST(ClientAckPolicyTest, ChromiumDecimatesExceptAtTheStartAndAfterAGap) {
  ClientAckPolicy policy(ClientProfile::kChromium);
  EXPECT_EQ(list_acknowledged_packets(policy, 0, 99).size(), 50);
  EXPECT_EQ(list_acknowledged_packets(policy, 100, 130, 112), (std::vector{109, 113, 114, 115, 116, 126}));
  EXPECT_EQ(policy.get_deadline(), TimePoint{10ms});
  EXPECT_TRUE(policy.should_bundle_acknowledgement({}));
}

TEST(ClientAckPolicyTest, FirefoxObeysTheLatestAckFrequencyFrame) {
  ClientAckPolicy policy(ClientProfile::kFirefox);
  policy.apply_request({.sequence_number = 1, .packet_tolerance = 200, .max_delay = 1s, .ignores_order = true});
  policy.apply_request({.sequence_number = 0, .packet_tolerance = 2});
  EXPECT_EQ(list_acknowledged_packets(policy, 0, 250, 50), std::vector{200});
  EXPECT_EQ(policy.get_deadline(), TimePoint{1s});
  EXPECT_FALSE(policy.should_bundle_acknowledgement(TimePoint{999ms}));
  EXPECT_TRUE(policy.should_bundle_acknowledgement(TimePoint{1s}));
}

}  // namespace
}  // namespace braidcast

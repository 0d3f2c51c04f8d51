#include "fetch/sender_reputation.h"

#include <gtest/gtest.h>

namespace braidcast {
namespace {

TEST(SenderReputationTest, InvalidSignatureOfTheDefaultStreamIsCorruption) {
  SenderReputation reputation;
  EXPECT_FALSE(reputation.add_invalid_signature(TimePoint{}, Verifier(PublicKey{1})));
  EXPECT_TRUE(reputation.is_corrupt());
}

TEST(SenderReputationTest, InvalidSignaturesOfANamedStreamAreCorruptionUnlessANewKeyArrives) {
  const auto keys = std::make_shared<std::vector<PublicKey>>(1, PublicKey{2});
  const Verifier verifier(PublicKey{1}, nullptr, 7, keys);
  SenderReputation reputation;
  TimePoint now{};
  const auto count_requests = [&](Duration duration) {
    int request_count = 0;
    for (const TimePoint end_time = now + duration; now < end_time; now += 10ms)
      request_count += reputation.add_invalid_signature(now, verifier) ? 1 : 0;
    return request_count;
  };
  EXPECT_EQ(count_requests(2s), 8);
  keys->insert(keys->begin(), PublicKey{3});
  EXPECT_EQ(count_requests(2s), 8);
  EXPECT_FALSE(reputation.is_corrupt());
  EXPECT_EQ(count_requests(10ms), 0);
  EXPECT_TRUE(reputation.is_corrupt());
}

}  // namespace
}  // namespace braidcast

#include "fetch/policy.h"

#include <gmock/gmock.h>

#include "common/error.h"

namespace braidcast {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

TEST(PolicyTest, SwitchesOverrideNamedPolicy) {
  const FetchPolicy policy = parse_fetch_policy("tfrc,repair_copies=on,early_fetch=auto");
  EXPECT_EQ(policy.rate_control, FetchPolicy::RateControl::kTfrc);
  EXPECT_TRUE(policy.repair_copies);
  EXPECT_FALSE(policy.request_copies);
  EXPECT_TRUE(policy.early_fetch);
}

TEST(PolicyTest, ErrorNamesValueAndChoices) {
  EXPECT_THAT([] { parse_fetch_policy("fast"); },
              ThrowsMessage<UserError>(HasSubstr("\"fast\"; expected one of: default, tfrc")));
  EXPECT_THAT([] { parse_fetch_policy("default,grant=on"); }, ThrowsMessage<UserError>(HasSubstr("\"grant\"")));
  EXPECT_THAT([] { parse_fetch_policy("default,grants=1"); }, ThrowsMessage<UserError>(HasSubstr("grants is \"1\"")));
}

}  // namespace
}  // namespace braidcast

#include "common/assert.h"

#include <gtest/gtest.h>

namespace braidcast {
namespace {

TEST(AssertDeathTest, ViolationAbortsATestAndNamesTheCondition) {
  const int holder_count = 2;
  EXPECT_DEATH(BRAIDCAST_ASSERT(holder_count >= 3), "assert_test.cpp:[0-9]+: assertion failed: holder_count >= 3");
}

TEST(AssertTest, DisabledAssertionIsNotEvaluated) {
  int evaluation_count = 0;
  const auto count_evaluation = [&] { return ++evaluation_count == 0; };
  are_assertions_enabled = false;
  BRAIDCAST_ASSERT(count_evaluation());
  are_assertions_enabled = true;
  EXPECT_EQ(evaluation_count, 0);
}

}  // namespace
}  // namespace braidcast

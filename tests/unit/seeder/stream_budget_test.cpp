#include "seeder/stream_budget.h"

#include <gtest/gtest.h>

#include <vector>

namespace braidcast {
namespace {

StreamLoad make_load(StreamNumber stream, double rate_mbps, double admitted_mbps, bool is_new = false) {
  return {stream, DataRate::from_mbps(rate_mbps), DataRate::from_mbps(admitted_mbps), 1, is_new, is_new, stream};
}

std::optional<StreamNumber> select_stream(const std::vector<StreamLoad>& loads) {
  const auto refusal = select_refused_stream(loads, {.mean_upload_cap = DataRate::from_mbps(100)});
  return refusal ? std::optional(refusal->stream) : std::nullopt;
}

TEST(StreamBudgetTest, RefusesTheLatestNewStream) {
  EXPECT_EQ(select_stream({make_load(1, 30, 30), make_load(2, 19, 19, true)}), std::nullopt);
  EXPECT_EQ(select_stream({make_load(1, 30, 30), make_load(3, 2, 2, true), make_load(2, 19, 19, true)}), 3);
}

TEST(StreamBudgetTest, StopsTheStreamThatHasGrownMostBeforeANewOne) {
  EXPECT_EQ(select_stream({make_load(1, 37, 4), make_load(2, 8, 4), make_load(3, 25, 25)}), std::nullopt);
  EXPECT_EQ(select_stream({make_load(1, 37, 4), make_load(2, 8, 4), make_load(3, 35, 35, true)}), 1);
}

TEST(StreamBudgetTest, KeepsTheDefaultStreamAndStreamsAtTheirAdmittedRates) {
  EXPECT_EQ(select_stream({make_load(kDefaultStream, 37, 4), make_load(2, 37, 30), make_load(3, 37, 37)}),
            std::nullopt);
}

}  // namespace
}  // namespace braidcast

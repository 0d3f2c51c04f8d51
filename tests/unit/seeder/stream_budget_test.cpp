#include "seeder/stream_budget.h"

#include <gtest/gtest.h>

#include <set>
#include <vector>

#include "common/random.h"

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

TEST(StreamBudgetTest, NewStreamThatCannotFitDisplacesNoOther) {
  EXPECT_EQ(select_stream({make_load(1, 60, 0, true), make_load(2, 4, 0, true), make_load(3, 4, 0, true)}), 1);
  EXPECT_EQ(select_stream({make_load(1, 8, 4), make_load(2, 90, 0, true)}), 2);
}

TEST(StreamBudgetTest, OfTwoNewStreamsTheOneWhoseMediaBeganFirstStays) {
  StreamLoad later_load = make_load(1, 30, 0, true);
  later_load.start_time = StreamTime{3s};
  EXPECT_EQ(select_stream({later_load, make_load(2, 30, 0, true)}), 1);
}

TEST(StreamBudgetTest, StreamThatWouldResumeDisplacesNoOther) {
  StreamLoad refused_load = make_load(1, 50, 50);
  refused_load.is_refused = true;
  EXPECT_EQ(select_stream({refused_load, make_load(2, 30, 10)}), 1);
  EXPECT_EQ(select_stream({refused_load, make_load(2, 20, 10)}), std::nullopt);
}

TEST(StreamBudgetTest, WindowsAndOverheadStayWithinTheMemory) {
  const StreamBudget budget{DataSize{1000}, DataSize{600}};
  EXPECT_EQ(budget.compute_max_window_size(), DataSize{400});
  EXPECT_EQ(StreamBudget{DataSize{1000}}.compute_max_window_size(), DataSize{750});
  EXPECT_EQ((StreamBudget{DataSize{300}, DataSize{400}}).compute_max_window_size(), DataSize{});
}

// Whatever the loads, no window remains beyond the limit, and a stream at its admitted rate remains if all such fit.
TEST(StreamBudgetTest, RandomLoadsEndWithinTheLimitAndKeepSoundStreams) {
  const StreamBudget budget{DataRate::from_mbps(100) * kRetentionDuration, {}, DataRate::from_mbps(1e6)};
  for (std::uint64_t seed = 0; seed < 2000; ++seed) {
    Random random(seed);
    std::vector<StreamLoad> loads;
    std::set<StreamNumber> sound_streams;
    for (StreamNumber stream = 0; stream < 6; ++stream) {
      const double admitted_mbps = random.draw_between(1.0, 12.0);
      const bool is_sound = random.draw_bernoulli(0.5);
      const bool is_new = !is_sound && random.draw_bernoulli(0.3);
      const double rate_mbps = admitted_mbps * (is_sound ? 1 : random.draw_between(1.0, 6.0));
      StreamLoad& load = loads.emplace_back(make_load(stream, rate_mbps, is_new ? 0 : admitted_mbps, is_new));
      load.size = load.rate * kRetentionDuration;
      if (is_sound) sound_streams.insert(stream);
    }
    while (const auto refusal = select_refused_stream(loads, budget)) {
      ASSERT_FALSE(sound_streams.contains(refusal->stream)) << seed;
      std::erase_if(loads, [&](const StreamLoad& load) { return load.stream == refusal->stream; });
    }
    DataSize total_size;
    for (const StreamLoad& load : loads) total_size += load.size;
    ASSERT_LE(total_size, budget.compute_max_window_size()) << seed;
  }
}

}  // namespace
}  // namespace braidcast

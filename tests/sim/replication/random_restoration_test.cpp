// Three holders are restored within 2 s after any failures, unless the links cannot carry the copies in that time. Set
// BRAIDCAST_SEED_COUNT to try more seeds than the default.
#include <fmt/core.h>

#include "sim/support/restoration_bound.h"

namespace braidcast {
namespace {

constexpr int kDefaultSeedCount = 40;
// One probe interval; three round trips until the first packet, and two to repair and pass on the last part.
constexpr RestorationMargin kMargin{.rate_share = 0.9, .round_trip_count = 5, .delay = 100ms};

template <typename Value>
Value draw_element(Random& random, std::initializer_list<Value> values) {
  return std::data(values)[random.draw_index(values.size())];
}

double draw_rate_mbps(Random& random) { return 20 * std::pow(50, random.draw_fraction()); }

// One draw per statement, because the order in which arguments are evaluated differs between compilers.
std::string generate_fault(Random& random, int seeder_count, double at_s) {
  const bool hits_publisher = random.draw_bernoulli(0.3);
  const std::string_view action = hits_publisher
                                      ? draw_element(random, {"kill", "kill", "stop", "pause", "partition", "set_link"})
                                      : draw_element(random, {"kill", "kill", "kill", "stop", "pause", "partition",
                                                              "isolate_from_publisher", "corrupt", "set_link"});
  const int random_count = 1 + static_cast<int>(random.draw_index(seeder_count));
  const int count = draw_element(random, {random_count, random_count, seeder_count - 2, seeder_count - 1});
  const double duration_s = draw_element(random, {0.2, 0.7, 1.2, 2.5, 5.0, 12.0});
  std::string text =
      fmt::format("\n[[faults]]\nat_s = {:.2f}\naction = '{}'\ntarget = '{}'\ncount = {}\nduration_s = {}\n", at_s,
                  action, hits_publisher ? "publisher" : "edge", hits_publisher ? 1 : count, duration_s);
  if (action == "corrupt") text += fmt::format("corrupt_percent = {}\n", draw_element(random, {1, 5, 20, 50}));
  if (action != "set_link") return text;
  const std::string uplink = fmt::format("uplink_mbps = {:.0f}\n", draw_rate_mbps(random));
  return text + draw_element<std::string>(random, {"loss_percent = [5, 20]\n", "rtt_ms = [0, 100]\n", uplink});
}

std::string generate_scenario(std::uint64_t seed) {
  Random random(seed);
  const int seeder_count = draw_element(random, {3, 3, 3, 3, 3, 4, 4, 4, 4, 5, 5, 6, 6, 7, 8, 9, 10, 12, 12, 20, 40});
  std::string text =
      fmt::format("seed = {}\nduration_s = 45\n\n[publisher]\nstandby = {}\n", seed, random.draw_bernoulli(0.25));
  text += "\n[stream]\nsize_variation = 0.3\n";
  const double min_cap_mbps = std::min(draw_rate_mbps(random), 20 + 200 * random.draw_fraction());
  const double max_cap_mbps = std::min(min_cap_mbps * draw_element(random, {1.0, 1.5, 3.0, 10.0}), 1000.0);
  text += fmt::format("\n[[seeders]]\nname = 'edge'\ncount = {}\nupload_cap_mbps = [{:.0f}, {:.0f}]\n", seeder_count,
                      min_cap_mbps, max_cap_mbps);
  text += fmt::format("loss_percent = [0, {}]\n", draw_element(random, {0, 0, 2, 5}));
  text += fmt::format("rtt_ms = [0, {}]\n", draw_element(random, {0, 20, 60}));
  text += "\n[[viewers]]\nname = 'home'\ncount = 3\njoin_s = [0, 3]\nloss_percent = [0, 5]\nrtt_ms = [20, 200]\n";
  // Faults that overlap are the hard ones, so most fall within a few seconds.
  const double center_s = random.draw_between(15, 35);
  for (std::size_t count = 2 + random.draw_index(6); count > 0; --count) {
    const double spread_s = draw_element(random, {1, 4, 12});
    text += generate_fault(random, seeder_count, center_s + random.draw_between(-spread_s, spread_s / 2));
  }
  return text;
}

class RandomRestorationTest : public testing::TestWithParam<int> {};

TEST_P(RandomRestorationTest, RestoresThreeHoldersWheneverTheLinksAllowIt) {
  const std::string toml_text = generate_scenario(GetParam());
  SCOPED_TRACE(fmt::format("seed {}; save this scenario and run it with `braidcast sim`:\n{}", GetParam(), toml_text));
  const SimulationResult result = simulate_scenario(toml_text);
  const RestorationBound bound(result);
  int infeasible_count = 0;
  for (const Deficit& deficit : bound.find_deficits()) {
    if (deficit.overdue_count > 0 && bound.compute_load(deficit.start_time, kMargin) > 1)
      infeasible_count += deficit.overdue_count;
  }
  EXPECT_LE(result.report.violations.counts[static_cast<int>(Promise::kReplication)], infeasible_count)
      << format_report_summary(result.report);
  EXPECT_GT(result.find_events<PublishedEvent>(0).size(), 1);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomRestorationTest, testing::Range(1, get_seed_count(kDefaultSeedCount) + 1),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace braidcast

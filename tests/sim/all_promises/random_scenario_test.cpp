// The promises hold in any scenario. Set BRAIDCAST_SEED_COUNT to try more seeds than the default.
#include <fmt/core.h>

#include "sim/support/simulation_fixture.h"

namespace braidcast {
namespace {

constexpr int kDefaultSeedCount = 12;

std::string generate_fault(Random& random) {
  struct Kind {
    const char* keys;
    int max_count;
  };
  constexpr std::array kKinds{
      Kind{"target = 'edge'\naction = 'kill'\nselect = 'busiest'", 2},
      Kind{"target = 'edge'\naction = 'stop'", 2},
      Kind{"target = 'edge'\naction = 'pause'", 2},
      Kind{"target = 'edge'\naction = 'partition'", 2},
      Kind{"target = 'edge'\naction = 'isolate_from_publisher'", 4},
      Kind{"target = 'edge'\naction = 'corrupt'\ncorrupt_percent = 30", 1},
      Kind{"target = 'edge'\naction = 'set_link'\nloss_percent = [5, 30]\nrtt_ms = [0, 100]", 2},
      Kind{"target = 'home'\naction = 'set_link'\ndownlink_mbps = [1, 10]", 5},
      Kind{"target = 'home'\naction = 'kill'", 5},
      Kind{"target = 'home'\naction = 'pause'", 5},
      Kind{"target = 'home'\naction = 'partition'", 5},
      Kind{"target = 'home'\naction = 'rebind'", 10},
      Kind{"target = 'publisher'\naction = 'kill'", 1},
      Kind{"target = 'publisher'\naction = 'pause'", 1},
      Kind{"target = 'publisher'\naction = 'partition'", 1}};
  const Kind& kind = kKinds[random.draw_index(kKinds.size())];
  const std::size_t count = 1 + random.draw_index(kind.max_count);
  const double at_s = random.draw_between(3, 25);
  return fmt::format("\n[[faults]]\n{}\ncount = {}\nat_s = {:.2f}\nduration_s = {:.2f}\n", kind.keys, count, at_s,
                     random.draw_between(0.2, 8));
}

// One draw per statement, because the order in which arguments are evaluated differs between compilers.
std::string generate_scenario(std::uint64_t seed) {
  Random random(seed);
  std::string text = fmt::format("seed = {}\nduration_s = 40\n", seed);
  const auto add_number = [&](std::string_view key, double low, double high) {
    text += fmt::format("{} = {:.2f}\n", key, random.draw_between(low, high));
  };
  const auto add_range = [&](std::string_view key, double low, double high) {
    text += fmt::format("{} = [{}, {:.2f}]\n", key, low, random.draw_between(low, high));
  };
  text += fmt::format("\n[publisher]\nstandby = {}\n\n[stream]\n", random.draw_bernoulli(0.25));
  add_number("bitrate_kbps", 300, 6000);
  add_number("size_variation", 0, 0.4);
  text += fmt::format("\n[[seeders]]\nname = 'edge'\ncount = {}\n", 8 + random.draw_index(30));
  add_range("upload_cap_mbps", 40, 200);
  add_range("queue_ms", 5, 100);
  add_range("loss_percent", 0, 3);
  add_range("rtt_ms", 0, 60);
  text += fmt::format("\n[[viewers]]\nname = 'home'\ncount = {}\n", 5 + random.draw_index(25));
  add_range("join_s", 0, 20);
  add_range("watch_s", 10, 200);
  add_range("downlink_mbps", 12, 100);
  add_range("queue_ms", 20, 500);
  add_range("loss_percent", 0, 10);
  add_range("loss_burst_packets", 1, 4);
  add_range("rtt_ms", 20, 280);
  add_range("jitter_ms", 0, 30);
  add_range("reorder_percent", 0, 3);
  add_range("duplicate_percent", 0, 3);
  add_range("path_loss_percent", 0, 3);
  add_range("path_rtt_ms", 0, 40);
  add_range("clock_drift_ppm", -200, 200);
  text += fmt::format("queue_type = '{}'\n", std::array{"drop_tail", "codel", "policer"}.at(random.draw_index(3)));
  for (std::size_t count = random.draw_index(5); count > 0; --count) text += generate_fault(random);
  return text;
}

class RandomScenarioTest : public testing::TestWithParam<int> {};

TEST_P(RandomScenarioTest, KeepsEveryPromise) {
  const std::string toml_text = generate_scenario(GetParam());
  SCOPED_TRACE(fmt::format("seed {}; save this scenario and run it with `braidcast sim`:\n{}", GetParam(), toml_text));
  const Report report = run_simulation(World(parse_scenario(toml_text)));
  EXPECT_TRUE(check_report(report));
  // Faults may cost segments, but a system that played nothing would keep the promises too.
  EXPECT_GT(report.total.viewer_segments, 40);
  EXPECT_LT(report.total.skip_ratio, 0.5);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomScenarioTest, testing::Range(1, get_seed_count(kDefaultSeedCount) + 1),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace braidcast

// The files in scenarios/, scaled down and shortened, with their own limits.
#include <filesystem>

#include "sim/support/simulation_fixture.h"

namespace braidcast {
namespace {

struct ScaledScenario {
  std::string name;
  double scale = 1;
  double duration_s = 0;  // Includes the first of each kind of fault, and the recovery from it.
};

void PrintTo(const ScaledScenario& scenario, std::ostream* stream) { *stream << scenario.name; }

class ProjectScenarioTest : public testing::TestWithParam<ScaledScenario> {};

TEST_P(ProjectScenarioTest, KeepsEveryPromiseAndLimit) {
  const ScaledScenario& parameter = GetParam();
  const Report report = run_simulation(
      World(load_project_scenario(parameter.name, {.scale = parameter.scale, .duration_s = parameter.duration_s})));
  EXPECT_TRUE(check_report(report));
  EXPECT_GT(report.total.viewer_segments, 300);
}

INSTANTIATE_TEST_SUITE_P(
    Files, ProjectScenarioTest,
    testing::Values(ScaledScenario{"clean_link", 0.15, 60}, ScaledScenario{"every_fault", 0.5, 150},
                    ScaledScenario{"full_match", 0.1, 130}, ScaledScenario{"herding", 0.08, 65},
                    ScaledScenario{"link_outage", 0.2, 120}, ScaledScenario{"low_delay_failover", 0.15, 60},
                    ScaledScenario{"low_delay_worst_link", 0.2, 60}, ScaledScenario{"match", 0.1, 65},
                    ScaledScenario{"match_200k", 0.0006, 105}, ScaledScenario{"mid_segment_death", 0.15, 60},
                    ScaledScenario{"overload", 0.1, 100}, ScaledScenario{"queue_depths", 0.2, 60},
                    ScaledScenario{"repair_storm", 0.12, 105}, ScaledScenario{"shared_bottleneck", 0.25, 90},
                    ScaledScenario{"sites", 0.3, 15}, ScaledScenario{"small_caps", 1, 70},
                    ScaledScenario{"startup", 0.1, 20}, ScaledScenario{"wifi_outages", 0.2, 66},
                    ScaledScenario{"wireless", 0.2, 60}, ScaledScenario{"worst_link", 0.2, 60}),
    testing::PrintToStringParamName());

TEST(ScenarioFileTest, EveryFileLoads) {
  int file_count = 0;
  for (const auto& entry : std::filesystem::directory_iterator(BRAIDCAST_SOURCE_DIRECTORY "/scenarios")) {
    if (entry.is_directory()) continue;
    EXPECT_EQ(load_scenario(entry.path()).name, entry.path().stem());
    ++file_count;
  }
  EXPECT_GT(file_count, 0);
}

TEST(DeterminismTest, GivesTheSameReportForAnyThreadCount) {
  const World world(load_project_scenario("every_fault", {.scale = 0.2, .duration_s = 125}));
  const std::string expected_report = format_report_json(run_simulation(world));
  EXPECT_EQ(format_report_json(run_simulation(world, {.thread_count = 2})), expected_report);
}

TEST(DeterminismTest, GivesTheSameReportForAnyServerShardCount) {
  const World world(load_project_scenario("match", {.scale = 0.03, .duration_s = 10}));
  const std::string expected_report = format_report_json(run_simulation(world));
  EXPECT_EQ(format_report_json(run_simulation(world, {.thread_count = 3, .server_shard_count = 2})), expected_report);
}

}  // namespace
}  // namespace braidcast

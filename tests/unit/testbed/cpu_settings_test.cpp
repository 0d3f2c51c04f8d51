#include <gmock/gmock.h>

#include "common/error.h"
#include "testbed/scenario/fault_schedule.h"

namespace braidcast {
namespace {

Scenario parse_seeder_keys(const std::string& lines) {
  return parse_scenario("duration_s = 10\n[[seeders]]\nname = 'edge'\ncount = 1\nupload_cap_mbps = 100\n" + lines);
}

constexpr const char* kFault = "\n[[faults]]\nat_s = 1\nduration_s = 2\naction = 'set_cpu'\ntarget = 'edge'\n";

TEST(CpuSettingsTest, ScalesCoresAndBuffersAndUndoesAFault) {
  const Scenario scenario =
      parse_seeder_keys(std::string("cpu_cores = 4\ncpu_share_percent = 50") + kFault + "cpu_cores = 2");
  const World world(apply_overrides(scenario, {.scale = 0.1}));
  FaultSchedule schedule(world);
  for (const auto& [time, core_count] : {std::pair(0s, 0.4), {1s, 0.2}, {3s, 0.4}}) {
    schedule.apply_due_changes(time, {});
    const CpuProfile cpu = schedule.get_cpu_profile(world.get_seeders().begin);
    EXPECT_DOUBLE_EQ(cpu.core_count, core_count);
    EXPECT_DOUBLE_EQ(cpu.share, 0.5);
    EXPECT_EQ(cpu.receive_buffer_datagram_count, 8000);
  }
  EXPECT_EQ(world.get_node(0).cpu.core_count, 0);
}

TEST(CpuSettingsTest, RejectsKeysThatWouldHaveNoEffect) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"cpu_cores = 0", "seeders[0].cpu_cores is 0; expected"},
      {"cpu_share_percent = 50", "seeders[0].cpu_cores is missing"},
      {"cpu_cores = 1\nstall_ms = 5", "seeders[0].stall_every_s is missing"},
      {std::string("cpu_cores = 1") + kFault, "expected cpu_cores, cpu_share_percent or stall_ms beside it"},
      {std::string(kFault) + "cpu_share_percent = 50", "expected a seeder group or a publisher with cpu_cores"},
      {"[cpu_costs]\nsent_us = 1", "unknown key cpu_costs.sent_us"}};
  for (const auto& error_case : cases) {
    EXPECT_THAT([&] { parse_seeder_keys(error_case.first); },
                testing::ThrowsMessage<UserError>(testing::HasSubstr(error_case.second)));
  }
}

}  // namespace
}  // namespace braidcast

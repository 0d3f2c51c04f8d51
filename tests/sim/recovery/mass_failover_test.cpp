// Half or more of a pool fails at once, so that the other seeders have queues and the viewers' candidates are stale.
#include <fmt/core.h>

#include "sim/support/simulation_fixture.h"

namespace braidcast {
namespace {

// Also expects that the promises hold.
std::int64_t count_skips(int seed_count, std::string_view toml_text) {
  std::int64_t skip_count = 0;
  for (int seed = 1; seed <= seed_count; ++seed) {
    const Report report = simulate_scenario(fmt::format("seed = {}\n{}", seed, toml_text)).report;
    EXPECT_TRUE(check_report(report)) << "seed=" << seed;
    skip_count += report.total.skipped_segments;
  }
  return skip_count;
}

// Utilization is 75%, and 150% for 1.2 s. Plans for whole segments skip 40.
TEST(MassFailoverTest, WindowsSpreadTheBacklogOfABusyPool) {
  EXPECT_LT(count_skips(4, R"(duration_s = 22
      seeders = [{name = "edge", count = 12, upload_cap_mbps = [25, 40], rtt_ms = [0, 60]}]
      viewers = [{name = "home", count = 65, join_s = [0, 3], loss_percent = [5, 10], rtt_ms = [200, 300]}]
      faults = [{at_s = 9.5, action = "kill", target = "edge", count = 6, duration_s = 1.2}])"),
            20);
}

// A segment has two parts, so most jobs wait for a part that no sender has shown to exist. Without polls, 14 are
// skipped.
TEST(MassFailoverTest, NoticesThatAllSendersOfASlowStreamAreSilent) {
  EXPECT_LT(count_skips(6, R"(duration_s = 20
      stream = {bitrate_kbps = 1200}
      seeders = [{name = "edge", count = 40, upload_cap_mbps = 2}]
      viewers = [{name = "home", count = 12, join_s = [0, 3], loss_percent = [0, 5], rtt_ms = [250, 300]}]
      faults = [{at_s = 9.6, action = "pause", target = "edge", count = 24, select = "busiest"}])"),
            7);
}

TEST(MassFailoverTest, KeepsItsSendersWhenTheirReplacementsCorruptPacketsToo) {
  EXPECT_EQ(count_skips(2, R"(duration_s = 20
      seeders = [{name = "edge", count = 30, upload_cap_mbps = 16}]
      viewers = [{name = "home", count = 40, join_s = [0, 3], loss_percent = [0, 8], rtt_ms = [150, 300]}]
      faults = [{at_s = 9.5, action = "corrupt", target = "edge", count = 28, corrupt_percent = 5}])"),
            0);
}

}  // namespace
}  // namespace braidcast

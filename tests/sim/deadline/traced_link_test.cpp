// Downlinks whose capacity follows a trace.
#include <fmt/core.h>

#include "sim/support/simulation_fixture.h"
#include "testbed/scenario/trace_files.h"

namespace braidcast {
namespace {

// Each viewer meets the trace at another phase of the segments.
Report simulate_trace(const std::string& trace, int duration_s, std::string_view viewer_keys = "rtt_ms = 50") {
  Scenario scenario = parse_scenario(fmt::format(R"(duration_s = {}
      seeders = [{{name = "edge", count = 8, upload_cap_mbps = 1000}}]
      viewers = [{{name = "home", count = 10, downlink_trace = "trace", trace_offset_s = [0, 1], {}}}])",
                                                 duration_s, viewer_keys));
  scenario.traces = parse_trace_files({{"trace", trace}});
  Report report = run_simulation(World(std::move(scenario)));
  EXPECT_TRUE(check_report(report));
  return report;
}

// The queue then holds packets of parts that all seeders have evicted.
TEST(TracedLinkTest, ViewersResumeAfterAnOutageLongerThanTheSeedersWindow) {
  const Report report = simulate_trace("0 50\n10 0\n55 50\n80 50", 65);
  const double ideal_count = report.diagnostics.at("traces/home/ideal_skips");
  EXPECT_NEAR(ideal_count, 420, 5);
  EXPECT_GE(report.total.skipped_segments, ideal_count);
  EXPECT_LE(report.total.skipped_segments, ideal_count + 30);
}

}  // namespace
}  // namespace braidcast

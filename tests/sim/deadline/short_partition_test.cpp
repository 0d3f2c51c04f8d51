// A partition of the only publisher that is shorter than the live delay.
#include <fmt/core.h>

#include "sim/support/simulation_fixture.h"

namespace braidcast {
namespace {

// A segment is published 1.3 s before its deadline, and takes 0.6 s to receive.
TEST(ShortPartitionTest, ViewersOnNarrowLinksPlayTheDelayedSegment) {
  std::uint64_t skipped_count = 0;
  for (const int seed : {1060, 1, 5, 7}) {
    const Report report = run_simulation(World(parse_scenario(fmt::format(R"(seed = {}
        duration_s = 24
        stream = {{live_delay_ms = 3000, size_variation = 0, keyframe_interval_s = 2}}
        publisher = {{input_queue_s = 0}}
        seeders = [{{name = "edge", count = 3, upload_cap_mbps = 50}}]
        faults = [{{at_s = 16.33, action = "partition", target = "publisher", count = "all", duration_s = 1.13}}]
        [[viewers]]
        name = "home"
        count = 16
        join_s = 0
        loss_percent = [0, 2]
        rtt_ms = [20, 300]
        downlink_mbps = 7)",
                                                                          seed))));
    skipped_count += report.total.skipped_segments;
  }
  EXPECT_EQ(skipped_count, 0);
}

}  // namespace
}  // namespace braidcast

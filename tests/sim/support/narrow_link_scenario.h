#pragma once

namespace braidcast {

// Narrow links, and seeders whose bursts are too slow to measure them. Each test prepends its `seed`.
inline constexpr const char* kNarrowLinkScenario = R"(duration_s = 40
      stream = {bitrate_kbps = 3428, size_variation = 0.2}
      seeders = [{name = "e", count = 14, upload_cap_mbps = 5.32, rtt_ms = [49.34, 53.59]}]
      faults = [{action = "pause", target = "e", count = 3, at_s = 17.03, duration_s = 1.91, repeat_every_s = 8.42}]
      [[viewers]]
      name = "h"
      count = 11
      join_s = [0, 10]
      loss_percent = [9.69, 9.95]
      loss_burst_packets = [1.15, 2.46]
      rtt_ms = 300
      queue_ms = [20, 500]
      downlink_mbps = [5.08, 5.4])";

}  // namespace braidcast

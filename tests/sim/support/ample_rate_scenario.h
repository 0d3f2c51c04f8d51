#pragma once

namespace braidcast {

// Many small seeders and a live delay of 2 s. Each test prepends its `seed`.
inline constexpr const char* kAmpleRateScenario = R"(duration_s = 30
      stream = {bitrate_kbps = 4000, size_variation = 0.3, live_delay_ms = 2000}
      [[seeders]]
      name = "edge0"
      count = 2
      upload_cap_mbps = [1.26, 3.78]
      [[seeders]]
      name = "edge1"
      count = 4
      upload_cap_mbps = [1.26, 3.78]
      queue_ms = [26.83, 98.21]
      loss_percent = [0.9, 2.14]
      [[seeders]]
      name = "edge2"
      count = 43
      upload_cap_mbps = [1.26, 1.26]
      [[faults]]
      action = "kill"
      target = "edge2"
      count = 1
      at_s = 16.72
      [[faults]]
      action = "pause"
      target = "edge0"
      count = "all"
      at_s = 2.14
      duration_s = 10.85
      [[faults]]
      action = "pause"
      target = "home0"
      count = 1
      at_s = 14.68
      [[faults]]
      action = "set_link"
      target = "edge1"
      count = 2
      uplink_mbps = 17.95
      at_s = 4.57
      duration_s = 1.55
      [[viewers]]
      name = "home0"
      count = 9
      join_s = [0, 5]
      loss_percent = [2.1, 2.42]
      rtt_ms = [24.57, 281.59]
      loss_burst_packets = [1.89, 2.06]
      path_loss_percent = [0.04, 1.43]
      downlink_mbps = [109.17, 109.17])";

}  // namespace braidcast

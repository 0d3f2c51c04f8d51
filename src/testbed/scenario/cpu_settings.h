// The scenario keys that give a simulated server a finite CPU. docs/scenarios.md describes them.
#pragma once

#include <optional>

#include "common/random.h"
#include "testbed/scenario/value_range.h"

namespace braidcast {

class TableReader;

enum class ViewerTransport : std::uint8_t { kNative, kWebTransport, kWebSocket };

// What a browser's transport adds to the other CpuCosts. See journal/join-cost.md for the measurements.
struct TransportCosts {
  double session_us = 0;  // Per TLS handshake.
  double packet_us = 0;   // Per sent datagram.
  double ack_us = 0;      // Per received acknowledgement.
};

// The time that each operation takes on one core. See journal/simulator-cpu.md for the measurements.
struct CpuCosts {
  double receive_us = 5;    // Per received datagram.
  double send_us = 12;      // Per sent burst or lone message.
  double packet_us = 0.3;   // Per media packet of a burst.
  double handshake_us = 3;  // Per received Hello, in addition to `receive_us`.
  TransportCosts webtransport{.session_us = 571, .packet_us = 0.3, .ack_us = 2};
  TransportCosts websocket{.session_us = 660, .packet_us = 2.2, .ack_us = 1.5};
};

// The keys of a server, or those that a `set_cpu` fault replaces. A server without `cores` takes no time to compute.
struct CpuSettings {
  std::optional<ValueRange> cores;
  std::optional<ValueRange> share_percent;
  std::optional<ValueRange> stall_ms;
  std::optional<double> stall_every_s;
  std::optional<int> receive_buffer_datagrams;
};

// The values that one server has drawn.
struct CpuProfile {
  double core_count = 0;  // 0 is unlimited.
  double share = 1;       // Of the cores' time. Other processes take the rest.
  ValueRange stall_ms;
  Duration mean_stall_interval{};  // 0 is no stalls.
  // For each receive queue. Without a CPU limit it fills only during a pause.
  int receive_buffer_datagram_count = 2048;
};

CpuCosts read_cpu_costs(TableReader& reader);
CpuSettings read_server_cpu_settings(TableReader& reader);
CpuSettings read_fault_cpu_settings(TableReader& reader);

// Multiplies the cores and the receive buffers, so that a scaled audience causes the same utilization and queue delay.
void scale_cpu_settings(CpuSettings& settings, double scale);
// Replaces the values of `profile` for which `settings` has a key.
void apply_cpu_settings(const CpuSettings& settings, Random random, CpuProfile& profile);

}  // namespace braidcast

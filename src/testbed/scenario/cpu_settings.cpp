#include "testbed/scenario/cpu_settings.h"

#include <algorithm>
#include <cmath>

#include "testbed/scenario/table_reader.h"

namespace braidcast {
namespace {

constexpr ValueLimits kCostLimits{0, 10'000};
// The minimum holds the packets that a seeder receives at once when it replicates a segment.
constexpr ValueLimits kBufferLimits{512, 1e8};
// The Requests that fit into kServerBufferSize. Each serving thread has its own sockets.
constexpr int kBufferDatagramsPerCore = 20'000;

CpuSettings read_cpu_settings(TableReader& reader) {
  CpuSettings settings;
  reader.read_value("cpu_cores", {0.001, 1024}, settings.cores);
  reader.read_value("cpu_share_percent", {0.1, 100}, settings.share_percent);
  reader.read_value("stall_ms", {0, 60'000}, settings.stall_ms);
  reader.read_value("stall_every_s", {0.001, kMaxScenarioDurationSeconds}, settings.stall_every_s);
  if (settings.stall_ms || settings.stall_every_s) reader.require_keys({"stall_ms", "stall_every_s"});
  return settings;
}

void read_transport_costs(std::optional<TableReader> reader, TransportCosts& costs) {
  if (!reader) return;
  reader->read_value("session_us", kCostLimits, costs.session_us);
  reader->read_value("packet_us", kCostLimits, costs.packet_us);
  reader->read_value("ack_us", kCostLimits, costs.ack_us);
  reader->reject_unknown_keys();
}

}  // namespace

CpuCosts read_cpu_costs(TableReader& reader) {
  CpuCosts costs;
  reader.read_value("receive_us", kCostLimits, costs.receive_us);
  reader.read_value("send_us", kCostLimits, costs.send_us);
  reader.read_value("packet_us", kCostLimits, costs.packet_us);
  reader.read_value("handshake_us", kCostLimits, costs.handshake_us);
  read_transport_costs(reader.read_table("webtransport"), costs.webtransport);
  read_transport_costs(reader.read_table("websocket"), costs.websocket);
  reader.reject_unknown_keys();
  return costs;
}

CpuSettings read_server_cpu_settings(TableReader& reader) {
  CpuSettings settings = read_cpu_settings(reader);
  reader.read_value("receive_buffer_datagrams", kBufferLimits, settings.receive_buffer_datagrams);
  if (settings.share_percent || settings.stall_ms || settings.receive_buffer_datagrams) {
    reader.require_keys({"cpu_cores"});
  }
  if (settings.cores && !settings.receive_buffer_datagrams) {
    settings.receive_buffer_datagrams = kBufferDatagramsPerCore * static_cast<int>(std::ceil(settings.cores->high));
  }
  return settings;
}

CpuSettings read_fault_cpu_settings(TableReader& reader) {
  const CpuSettings settings = read_cpu_settings(reader);
  reader.reject_unknown_keys();
  if (!(settings.cores || settings.share_percent || settings.stall_ms)) {
    reader.reject_value("action", "cpu_cores, cpu_share_percent or stall_ms beside it");
  }
  return settings;
}

void scale_cpu_settings(CpuSettings& settings, double scale) {
  if (settings.cores) settings.cores = scale_range(*settings.cores, scale);
  if (settings.receive_buffer_datagrams) {
    settings.receive_buffer_datagrams = static_cast<int>(
        std::clamp(*settings.receive_buffer_datagrams * scale, kBufferLimits.minimum, kBufferLimits.maximum));
  }
}

void apply_cpu_settings(const CpuSettings& settings, Random random, CpuProfile& profile) {
  if (settings.cores) profile.core_count = draw_value(*settings.cores, random);
  if (settings.share_percent) profile.share = draw_value(*settings.share_percent, random) / 100;
  if (settings.stall_ms) profile.stall_ms = *settings.stall_ms;
  if (settings.stall_every_s) profile.mean_stall_interval = from_seconds(*settings.stall_every_s);
  if (settings.receive_buffer_datagrams) profile.receive_buffer_datagram_count = *settings.receive_buffer_datagrams;
}

}  // namespace braidcast

#include "testbed/sim/link_diagnostics.h"

#include <fmt/core.h>
#include <sys/resource.h>

#include <cmath>

#include "testbed/sim/viewer_host.h"

namespace braidcast {
namespace {

// The timeline has about this many periods, each a multiple of kPeriodUnit.
constexpr int kTimelinePeriodCount = 30;
constexpr Duration kPeriodUnit = 5s;
// Enough for a mean, and the cost stays the same for any audience.
constexpr std::size_t kSampledViewerCount = 200;

rusage read_resource_usage() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return usage;
}

double get_peak_memory_mib(const rusage& usage) { return static_cast<double>(usage.ru_maxrss) / 1024; }

double get_cpu_seconds(const rusage& usage) {
  return to_seconds(std::chrono::seconds{usage.ru_utime.tv_sec + usage.ru_stime.tv_sec} +
                    Duration{usage.ru_utime.tv_usec + usage.ru_stime.tv_usec});
}

}  // namespace

LinkDiagnostics::LinkDiagnostics(const World& world, const FaultSchedule& faults, const Engine& engine,
                                 bool measures_process)
    : world_(world),
      faults_(faults),
      engine_(engine),
      measures_process_(measures_process),
      random_(world.derive_seed(RandomPurpose::kDiagnostics, 0)) {
  latest_sample_.counters.resize(world.get_seeders().end);
}

void LinkDiagnostics::take_sample(TrueTime time) {
  const Duration duration = world_.get_stream_duration();
  if (time > duration) return;
  const Duration period_duration = kPeriodUnit * ((duration - 1us) / (kPeriodUnit * kTimelinePeriodCount) + 1);
  const Duration period_start = period_duration * (std::max(time - 1s, 0us) / period_duration);
  const std::string period = fmt::format("timeline/{:05}", period_start / 1s);
  sample_servers(time, period);
  sample_viewers(period);
  if (measures_process_) ratios_[period + "/peak_memory_mib"] = {get_peak_memory_mib(read_resource_usage()), 1};
}

void LinkDiagnostics::sample_servers(TrueTime time, const std::string& period) {
  previous_sample_ = latest_sample_;
  latest_sample_.time = time;
  for (NodeIndex node = 0; node < world_.get_seeders().end; ++node) {
    latest_sample_.counters[node] = engine_.get_host(node).get_uplink_counters();
  }
  for (const SeederGroup& group : world_.get_scenario().seeders) {
    const NodeRange seeders = world_.find_group(group.name);
    for (const std::string& prefix : {std::string(), period + "/"}) {
      Ratio& ratio = ratios_[prefix + "seeder_queue_drop_ratio/" + group.name];
      for (NodeIndex node = seeders.begin; node < seeders.end; ++node) {
        const LinkCounters& after = latest_sample_.counters[node];
        const LinkCounters& before = previous_sample_.counters[node];
        ratio.add_terms(after.queue_drop_count - before.queue_drop_count, after.packet_count - before.packet_count);
      }
    }
  }
}

void LinkDiagnostics::sample_viewers(const std::string& period) {
  const NodeRange viewers = world_.get_viewers();
  const NodeRange seeders = world_.get_seeders();
  for (std::size_t count = std::min(viewers.get_size(), kSampledViewerCount); count > 0; --count) {
    const NodeIndex node = viewers.begin + random_.draw_index(viewers.get_size());
    const Viewer* viewer = static_cast<const ViewerHost&>(engine_.get_host(node)).get_viewer();
    if (viewer == nullptr) continue;
    const ViewerStatistics statistics = viewer->get_statistics();
    if (statistics.played_count == 0) continue;
    ratios_[period + "/playout_delay_ms"].add_terms(to_milliseconds(statistics.playout_delay));
    for (const SenderStatistics& sender : statistics.senders) {
      sample_path("sender_choice/chosen", node, find_simulated_node(sender.endpoint));
      sample_path("sender_choice/random", node, seeders.begin + random_.draw_index(seeders.get_size()));
    }
  }
}

// Scores a path from its true loss and round trip. The bandwidth is that of the square-root TCP formula, up to the
// seeder's cap, so that the score shares no code with the viewer's own estimate.
void LinkDiagnostics::sample_path(const std::string& prefix, NodeIndex viewer, NodeIndex seeder) {
  if (!world_.get_seeders().contains_node(seeder) || faults_.is_down(seeder)) return;
  const LinkProfile viewer_link = faults_.get_condition(viewer).link;
  const LinkProfile seeder_link = faults_.get_condition(seeder).link;
  const PathProfile path = world_.get_path(viewer, seeder);
  const double loss = 1 - (1 - viewer_link.loss_ratio) * (1 - seeder_link.loss_ratio) * (1 - path.loss_ratio);
  const Duration rtt = std::max(2 * kMinOneWayDelay, viewer_link.rtt + seeder_link.rtt + path.rtt);
  DataRate bandwidth = world_.get_node(seeder).upload_cap;
  if (loss > 0) bandwidth = std::min(bandwidth, kMaxIpPacketSize / rtt / std::sqrt(2 * loss / 3));
  ratios_[prefix + "/loss"].add_terms(loss);
  ratios_[prefix + "/rtt_ms"].add_terms(to_milliseconds(rtt));
  ratios_[prefix + "/loss_per_mbps"].add_terms(loss / bandwidth.to_mbps());
}

DataRate LinkDiagnostics::get_send_rate(NodeIndex server, TrueTime now) const {
  const ServerSample& sample = previous_sample_.counters.empty() ? latest_sample_ : previous_sample_;
  const DataSize size = engine_.get_host(server).get_uplink_counters().offered_size;
  return (size - sample.counters[server].offered_size) / (now - sample.time);
}

void LinkDiagnostics::add_to_report(Report& report) const {
  const TrafficTotals totals = engine_.sum_traffic_totals();
  std::map<std::string, Ratio> ratios = ratios_;
  ratios["duplicate_packet_ratio"].add_terms(totals.duplicate_packet_count, totals.received_packet_count);
  ratios["requests_per_viewer_s"].add_terms(totals.request_count, to_seconds(totals.watch_duration));
  ratios["hellos_per_viewer_s"].add_terms(totals.hello_count, to_seconds(totals.watch_duration));
  ratios["seeder_messages_per_viewer_s"].add_terms(totals.seeder_message_count, to_seconds(totals.watch_duration));
  ratios["mean_burst_packets"].add_terms(totals.media_packet_count, totals.media_burst_count);
  ratios["media_packet_count"].add_terms(totals.media_packet_count);
  if (measures_process_) {
    const rusage usage = read_resource_usage();
    ratios["process/peak_memory_mib"].add_terms(get_peak_memory_mib(usage));
    ratios["process/cpu_s"].add_terms(get_cpu_seconds(usage));
    ratios["process/cpu_ns_per_media_packet"].add_terms(get_cpu_seconds(usage) * 1e9, totals.media_packet_count);
  }
  for (const auto& [key, ratio] : ratios) {
    if (ratio.denominator > 0) report.diagnostics[key] = ratio.numerator / ratio.denominator;
  }
}

}  // namespace braidcast

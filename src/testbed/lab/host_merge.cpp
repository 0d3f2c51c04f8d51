#include "testbed/lab/host_merge.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "common/error.h"
#include "testbed/check/diagnostics.h"
#include "testbed/check/promise_checker.h"

namespace braidcast {
namespace {

constexpr std::size_t kMaxListedCount = 10;
constexpr RecordTime kMinOutageDuration = 1s;
constexpr std::array kRoleNames{"publisher", "seeders", "viewers"};

std::string format_list(const std::vector<std::string>& entries) {
  const std::span listed = std::span(entries).first(std::min(entries.size(), kMaxListedCount));
  return fmt::format("{}{}", fmt::join(listed, ", "), listed.size() < entries.size() ? ", ..." : "");
}

std::string serialize_common_plan(LabPlan plan) {
  plan.hosts.clear();
  plan.host_index = 0;
  plan.poll_interval = {};
  plan.packets_per_datagram = 1;
  plan.is_verbose = false;
  return serialize_message(plan);
}

// Of several copies of one machine's records, the latest is kept.
void select_latest_records(std::vector<HostRecords>& hosts) {
  std::ranges::sort(hosts, {}, [](const HostRecords& host) { return std::pair(host.plan.host_index, -host.end_time); });
  const auto has_same_host = [](const HostRecords& left, const HostRecords& right) {
    return left.plan.host_index == right.plan.host_index;
  };
  hosts.erase(std::unique(hosts.begin(), hosts.end(), has_same_host), hosts.end());
}

// The periods in which no process of a machine heard from another machine: it was paused or partitioned from outside.
std::vector<TimeInterval> find_outages(const HostRecords& host, RecordTime stream_duration) {
  std::vector<TimeInterval> activity;
  for (const ProcessUsage& process : host.processes) {
    activity.insert(activity.end(), process.remote_activity.begin(), process.remote_activity.end());
  }
  std::ranges::sort(activity, {}, &TimeInterval::start_time);
  activity.push_back({host.end_time, host.end_time});
  std::vector<TimeInterval> outages;
  RecordTime last_time = activity.front().end_time;
  for (const TimeInterval interval : activity) {
    // Snapshots of a machine that is cut short are up to a second older than its end.
    const RecordTime min_duration = kMinOutageDuration * (interval.start_time == host.end_time ? 3 : 1);
    if (last_time >= 0s && last_time < stream_duration && interval.start_time - last_time > min_duration) {
      outages.push_back({last_time, interval.start_time});
    }
    last_time = std::max(last_time, interval.end_time);
  }
  return outages;
}

void add_host_fault(const LabLayout& layout, TimeInterval interval, bool includes_viewers, HostRecords& host) {
  const World& world = layout.get_world();
  for (const NodeRange range : {world.get_publishers(), world.get_seeders(), world.get_viewers()}) {
    for (const NodeIndex node : layout.list_nodes(range, host.plan.host_index)) {
      const NodeRole role = world.get_node(node).role;
      if (role == NodeRole::kViewer && !includes_viewers) continue;
      const int index =
          role == NodeRole::kPublisher ? world.get_node(node).group_index : static_cast<int>(node - range.begin);
      host.records.faults.push_back({interval.start_time, interval.end_time, role, index});
      host.records.faults.back().stream_index = world.get_node(node).stream_index;
    }
  }
}

// Shows whether skips are spread over the audience or come from a few overloaded machines.
std::optional<std::string> describe_hosts_with_skips(const std::vector<HostRecords>& hosts) {
  std::multimap<std::size_t, std::string, std::greater<>> descriptions;
  for (const HostRecords& host : hosts) {
    std::size_t skip_count = 0;
    // Every viewer skips a segment that the publisher lost.
    for (const ViewerRecord& viewer : host.records.viewers) {
      skip_count +=
          viewer.skips.size() - std::ranges::count(viewer.skips, SkipReason::kUnpublished, &SkipRecord::reason);
    }
    if (skip_count == 0 || host.cpu_utilization.empty()) continue;
    descriptions.emplace(
        skip_count,
        fmt::format("{} on host {} (peak CPU {:.0f}%, longest delay {} ms)", skip_count, host.plan.host_index,
                    std::ranges::max(host.cpu_utilization) * 100,
                    std::ranges::max(host.processes, {}, &ProcessUsage::max_timer_lateness).max_timer_lateness / 1ms));
  }
  if (descriptions.empty()) return std::nullopt;
  std::vector<std::string> entries;
  entries.reserve(descriptions.size());
  for (const auto& [skip_count, description] : descriptions) entries.push_back(description);
  return fmt::format("viewers on {} hosts reported skips: {}", entries.size(), format_list(entries));
}

void add_datagram_mode(const std::vector<HostRecords>& hosts, Report& report) {
  const auto get_packet_count = [](const HostRecords& host) { return host.plan.packets_per_datagram; };
  const auto jumbo_host_count = std::ssize(hosts) - std::ranges::count(hosts, 1, get_packet_count);
  report.diagnostics["machines/jumbo_datagram_host_count"] = static_cast<double>(jumbo_host_count);
  if (jumbo_host_count == 0) return;
  report.notes.push_back(fmt::format(
      "{} of {} hosts sent jumbo datagrams of up to {} packets; the emulated links dropped and delayed each packet",
      jumbo_host_count, hosts.size(), get_packet_count(*std::ranges::max_element(hosts, {}, get_packet_count))));
}

void add_unheard_hosts(const std::vector<HostRecords>& hosts, Report& report) {
  double& pair_count = report.diagnostics["machines/unconnected_pair_count"];
  std::multimap<int, int, std::greater<>> host_indexes;
  for (const HostRecords& host : hosts) {
    pair_count += host.unheard_host_count;
    if (host.unheard_host_count > 0) host_indexes.emplace(host.unheard_host_count, host.plan.host_index);
  }
  std::vector<std::string> entries;
  entries.reserve(host_indexes.size());
  for (const auto& [count, index] : host_indexes) entries.push_back(fmt::format("host {} lacked {}", index, count));
  if (!entries.empty()) {
    report.notes.push_back(fmt::format("{} hosts had not heard all others when the stream started: {}", entries.size(),
                                       format_list(entries)));
  }
}

void add_usage(const std::vector<HostRecords>& hosts, Duration stream_duration, Report& report) {
  std::map<std::string, double>& diagnostics = report.diagnostics;
  std::map<double, std::int64_t> peak_cpu;
  std::map<double, std::int64_t> mean_cpu;
  std::map<double, std::int64_t> lateness;
  double sent_bytes = 0;
  double received_bytes = 0;
  double remote_bytes = 0;
  for (const HostRecords& host : hosts) {
    const auto& cpu = host.cpu_utilization;
    if (!cpu.empty()) {
      ++peak_cpu[std::ranges::max(cpu)];
      ++mean_cpu[std::accumulate(cpu.begin(), cpu.end(), 0.0) / static_cast<double>(cpu.size())];
    }
    for (const ProcessUsage& process : host.processes) {
      const std::string role = kRoleNames.at(static_cast<std::size_t>(process.role));
      diagnostics["machines/mean_busy_cores/" + role] += to_seconds(process.cpu_time) / to_seconds(stream_duration);
      double& memory = diagnostics["machines/largest_process_mib/" + role];
      memory = std::max(memory, static_cast<double>(process.peak_memory_bytes >> 20));
      diagnostics["machines/socket_drop_count"] += static_cast<double>(process.socket_drop_count);
      if (process.role == NodeRole::kViewer) ++lateness[to_milliseconds(process.max_timer_lateness)];
      sent_bytes += static_cast<double>(process.sent_bytes);
      received_bytes += static_cast<double>(process.received_bytes);
      remote_bytes += static_cast<double>(process.remote_received_bytes);
    }
  }
  add_percentiles(report, "machines/peak_cpu_utilization", peak_cpu);
  add_percentiles(report, "machines/mean_cpu_utilization", mean_cpu);
  add_percentiles(report, "machines/longest_viewer_process_delay_ms", lateness);
  diagnostics["machines/mean_traffic_mbps"] = DataRate{received_bytes / to_seconds(stream_duration)}.to_mbps();
  diagnostics["machines/cross_machine_traffic_ratio"] = remote_bytes / std::max(received_bytes, 1.0);
  diagnostics["machines/undelivered_traffic_ratio"] = 1 - received_bytes / std::max(sent_bytes, 1.0);
}

}  // namespace

Report merge_host_records(std::vector<HostRecords> hosts) {
  const std::string common_plan = serialize_common_plan(hosts.front().plan);
  for (const HostRecords& host : hosts) {
    if (serialize_common_plan(host.plan) != common_plan) {
      throw UserError(
          "the records of host {} and host {} differ in the scenario, its options or --start-time-ms; expected one run",
          hosts.front().plan.host_index, host.plan.host_index);
    }
  }
  select_latest_records(hosts);
  const LabLayout layout(hosts.front().plan);
  const World& world = layout.get_world();
  const int host_count = layout.get_plan().host_count;

  const std::optional<std::string> skip_note = describe_hosts_with_skips(hosts);
  RunRecords records;
  std::vector<bool> is_present(host_count);
  std::vector<std::string> cut_short_hosts;
  std::vector<std::string> outages;
  std::vector<std::string> failures;
  for (HostRecords& host : hosts) {
    const int index = host.plan.host_index;
    is_present.at(index) = true;
    for (const TimeInterval outage : find_outages(host, to_record_time(world.get_stream_duration()))) {
      // A dedicated publisher's machine is silent whenever the scenario holds the publisher down.
      const auto is_cause = [outage](const FaultRecord& fault) {
        return outage.overlaps_interval({fault.start_time, fault.end_time});
      };
      if (host.records.viewers.empty() && std::ranges::any_of(host.records.faults, is_cause)) continue;
      add_host_fault(layout, outage, true, host);
      outages.push_back(fmt::format("host {} from {:.1f} s to {:.1f} s", index, to_seconds(outage.start_time),
                                    to_seconds(outage.end_time)));
    }
    if (!host.is_complete) {
      add_host_fault(layout, {host.end_time, kNoRecordTime}, false, host);
      cut_short_hosts.push_back(fmt::format("host {} at {:.1f} s", index, to_seconds(host.end_time)));
    }
    for (const std::string& failure : host.failures) failures.push_back(fmt::format("host {}: {}", index, failure));
    records.add_records(std::move(host.records));
  }
  std::vector<std::string> missing_hosts;
  for (int index = 0; index < host_count; ++index) {
    if (!is_present[index]) missing_hosts.push_back(fmt::format("host {}", index));
  }
  const auto count_missing_nodes = [&](NodeRange range) {
    int count = 0;
    for (NodeIndex node = range.begin; node < range.end; ++node) count += !is_present[layout.get_host_index(node)];
    return count;
  };

  std::vector<CheckConfig> configs = layout.list_check_configs();
  for (CheckConfig& each : configs) {
    each.unobserved_seeder_count = count_missing_nodes(world.get_seeders());
    each.observes_servers = count_missing_nodes(world.get_publishers()) == 0;
  }
  const CheckConfig& config = configs.front();
  Report report = check_promises(configs, std::move(records));
  report.title = fmt::format("{}, seed {}, real processes on {}", world.get_scenario().name, world.get_scenario().seed,
                             host_count == 1 ? "one machine" : fmt::format("{} hosts", host_count));
  add_usage(hosts, world.get_stream_duration(), report);
  add_datagram_mode(hosts, report);
  add_unheard_hosts(hosts, report);
  report.diagnostics["machines/count"] = host_count;
  report.diagnostics["machines/missing_count"] = static_cast<double>(missing_hosts.size());
  report.diagnostics["machines/cut_short_count"] = static_cast<double>(cut_short_hosts.size());
  report.diagnostics["machines/outage_count"] = static_cast<double>(outages.size());
  report.diagnostics["machines/unobserved_viewer_count"] = count_missing_nodes(world.get_viewers());

  if (!missing_hosts.empty()) {
    report.exceeded_limits.push_back(
        fmt::format("the records of {} hosts are missing, so {} viewers and {} seeders are not checked{}: {}",
                    missing_hosts.size(), count_missing_nodes(world.get_viewers()), config.unobserved_seeder_count,
                    config.observes_servers ? "" : ", nor anything that needs the publisher's records",
                    format_list(missing_hosts)));
  }
  if (!cut_short_hosts.empty()) {
    report.exceeded_limits.push_back(fmt::format(
        "the records of {} hosts are cut short, and the rest of their viewers' segments count as skipped: {}",
        cut_short_hosts.size(), format_list(cut_short_hosts)));
  }
  if (!failures.empty())
    report.exceeded_limits.push_back(fmt::format("{} processes failed: {}", failures.size(), format_list(failures)));
  if (skip_note) report.notes.push_back(*skip_note);
  if (!outages.empty()) {
    report.notes.push_back(fmt::format("{} times a host heard no other host, and its nodes count as partitioned: {}",
                                       outages.size(), format_list(outages)));
  }
  return report;
}

}  // namespace braidcast

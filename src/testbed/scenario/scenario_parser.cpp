#include <fmt/format.h>

#include "common/error.h"
#include "fetch/policy.h"
#include "runtime/config/small_file.h"
#include "runtime/config/toml_parser.h"
#include "testbed/scenario/stream_tables.h"
#include "testbed/scenario/trace_files.h"

namespace braidcast {
namespace {

// In the order of FaultAction and of QueueType.
constexpr std::array kActionNames{"kill",     "stop",    "pause",  "partition", "isolate_from_publisher",
                                  "set_link", "corrupt", "rebind", "set_cpu",   "lose_feed",
                                  "split",    "switch"};
constexpr std::array kTransportNames{"native", "webtransport", "websocket"};
constexpr std::array kQueueTypeNames{"drop_tail", "codel", "policer"};
constexpr std::array kSelectNames{"random", "busiest"};

// The limits are far above real use. They keep times and counts within their integer types.
constexpr ValueLimits kTimeLimits{0, kMaxScenarioDurationSeconds};
constexpr ValueLimits kDurationLimits{0.001, kMaxScenarioDurationSeconds};
constexpr ValueLimits kRateLimits{0.01, 1e6};
constexpr ValueLimits kDelayLimits{0, 10'000};
constexpr ValueLimits kPercentLimits{0, 100};
constexpr ValueLimits kViewerCountLimits{1, kMaxViewerCount};
constexpr ValueLimits kReportLimits{0, 1e9};
constexpr double kMinRepeatIntervalSeconds = 0.01;

void read_group_name(TableReader& reader, NodeRole role, TargetRoles& targets, std::string& name) {
  reader.read_value("name", name);
  if (!name.empty() && !targets.emplace(name, role).second) {
    reader.reject_value("name", "a name that no other group, no site and no publisher has");
  }
}

void read_absence(TableReader& reader, ViewerGroup& group) {
  if (reader.find_value("leave_s") == nullptr && reader.find_value("return_s") == nullptr) return;
  reader.require_keys({"leave_s", "return_s"});
  reader.read_value("leave_s", kTimeLimits, group.leave_s);
  reader.read_value("return_s", kTimeLimits, group.return_s);
  if (group.return_s.low <= group.leave_s.high) reader.reject_value("return_s", "times after all of leave_s");
}

SeederGroup read_seeder_group(TableReader& reader, TargetRoles& targets) {
  SeederGroup group;
  read_group_name(reader, NodeRole::kSeeder, targets, group.name);
  reader.read_value("count", {1, 100'000}, group.count);
  reader.read_value("upload_cap_mbps", kRateLimits, group.upload_cap_mbps);
  reader.read_value("uplink_mbps", kRateLimits, group.uplink_mbps);
  reader.read_value("queue_ms", kDelayLimits, group.queue_ms);
  reader.read_value("loss_percent", kPercentLimits, group.loss_percent);
  reader.read_value("rtt_ms", kDelayLimits, group.rtt_ms);
  read_site(reader, "site", targets, group.site);
  group.cpu = read_server_cpu_settings(reader);
  reader.reject_unknown_keys();
  reader.require_keys({"name", "count", "upload_cap_mbps"});
  return group;
}

// Version 0.1.0 had no `expects_refusals`. Its overload scenarios end with a group that joins after the earlier ones,
// takes the audience beyond the seeders' caps, and may skip at least half of the stream.
bool is_excess_audience(const ViewerGroup& group, const Scenario& scenario) {
  double viewer_count = group.count;
  for (const ViewerGroup& earlier : scenario.viewers) {
    if (earlier.join_s.high >= group.join_s.low) return false;
    viewer_count += earlier.count;
  }
  DataRate capacity;
  for (const SeederGroup& seeders : scenario.seeders)
    capacity += DataRate::from_mbps(seeders.upload_cap_mbps.high * seeders.count);
  return !scenario.viewers.empty() && group.limits.max_skip_ratio >= 0.5 &&
         DataRate::from_kbps(scenario.stream.bitrate_kbps * viewer_count) > capacity;
}

ViewerGroup read_viewer_group(TableReader& reader, const Scenario& scenario, TargetRoles& targets) {
  ViewerGroup group;
  read_group_name(reader, NodeRole::kViewer, targets, group.name);
  reader.read_value("count", kViewerCountLimits, group.count);
  reader.read_value("join_s", kTimeLimits, group.join_s);
  reader.read_value("watch_s", {0, 1e12}, group.watch_s);
  read_absence(reader, group);
  read_stream_choice(reader, scenario, group);
  group.site = read_viewer_site(reader, scenario);
  reader.read_value("bootstrap_group", group.bootstrap_group);
  if (const auto target = targets.find(group.bootstrap_group);
      !group.bootstrap_group.empty() && (target == targets.end() || target->second != NodeRole::kSeeder)) {
    reader.reject_value("bootstrap_group", "the name of a seeder group");
  }
  reader.read_value("downlink_mbps", kRateLimits, group.downlink_mbps);
  reader.read_value("uplink_mbps", kRateLimits, group.uplink_mbps);
  reader.read_value("queue_ms", kDelayLimits, group.queue_ms);
  reader.read_value("loss_percent", kPercentLimits, group.loss_percent);
  reader.read_value("loss_burst_packets", {1, 1e6}, group.loss_burst_packets);
  reader.read_value("rtt_ms", kDelayLimits, group.rtt_ms);
  reader.read_value("jitter_ms", kDelayLimits, group.jitter_ms);
  reader.read_value("reorder_percent", kPercentLimits, group.reorder_percent);
  reader.read_value("duplicate_percent", kPercentLimits, group.duplicate_percent);
  reader.read_value("path_loss_percent", kPercentLimits, group.path_loss_percent);
  reader.read_value("path_rtt_ms", kDelayLimits, group.path_rtt_ms);
  reader.read_value("clock_offset_ms", {-1e12, 1e12}, group.clock_offset_ms);
  reader.read_value("clock_drift_ppm", {-1e5, 1e5}, group.clock_drift_ppm);
  group.queue_type = static_cast<QueueType>(reader.read_choice("queue_type", kQueueTypeNames));
  read_trace_settings(reader, group);
  reader.read_value("tcp_flows", {0, 1000}, group.tcp_flows);
  group.transport = static_cast<ViewerTransport>(reader.read_choice("transport", kTransportNames));
  reader.read_value("releases_early", group.releases_early);
  reader.read_value("policy", group.policy);
  try {
    parse_fetch_policy(group.policy);
  } catch (const UserError& error) {
    reader.reject_value("policy", fmt::format("a fetch policy ({})", error.what()));
  }
  reader.read_value("max_skip_ratio", kReportLimits, group.limits.max_skip_ratio);
  reader.read_value("max_overhead_ratio", kReportLimits, group.limits.max_overhead_ratio);
  reader.read_value("max_startup_p99_ms", kReportLimits, group.limits.max_startup_p99_ms);
  reader.read_value("max_sender_changes_per_viewer_s", kReportLimits, group.limits.max_sender_changes_per_viewer_s);
  reader.read_value("max_tcp_share_ratio", kReportLimits, group.limits.max_tcp_share_ratio);
  group.expects_refusals = is_excess_audience(group, scenario);
  reader.read_value("expects_refusals", group.expects_refusals);
  reader.reject_unknown_keys();
  reader.require_keys({"name", "count"});
  return group;
}

void check_fault_target(const TableReader& reader, const Fault& fault, const TargetRoles& targets) {
  const auto target = targets.find(fault.target);
  if (target == targets.end()) {
    std::vector<std::string_view> names;
    for (const auto& [name, role] : targets) names.push_back(name);
    reader.reject_value("target", fmt::format("one of \"{}\"", fmt::join(names, "\", \"")));
  }
  const std::optional<NodeRole> role = target->second;
  const auto require_target = [&](bool is_valid, std::string_view expectation) {
    if (is_valid) return;
    reader.reject_value("target", fmt::format("{} for action \"{}\"", expectation, format_fault_action(fault.action)));
  };
  if (fault.action == FaultAction::kRebind || fault.action == FaultAction::kSwitch)
    require_target(role == NodeRole::kViewer, "a viewer group");
  if (fault.action == FaultAction::kIsolateFromPublisher) require_target(role == NodeRole::kSeeder, "a seeder group");
  if (fault.action == FaultAction::kCorrupt) require_target(role != NodeRole::kViewer, "a seeder group or a publisher");
  if (fault.action == FaultAction::kLoseFeed) require_target(role == NodeRole::kPublisher, "a publisher");
  if (fault.action == FaultAction::kSplit) require_target(!role, "a site");
  if (fault.action == FaultAction::kSplit && fault.count) reader.reject_value("count", "\"all\" for action \"split\"");
  if (fault.action != FaultAction::kSwitch && !fault.stream.empty() && role != NodeRole::kPublisher)
    reader.reject_value("stream", "a publisher as the target, or action \"switch\"");
  if (fault.selects_busiest && role == NodeRole::kViewer) reader.reject_value("select", "\"random\" for viewers");
}

Fault read_fault(TableReader& reader, const Scenario& scenario, const TargetRoles& targets) {
  Fault fault;
  reader.require_keys({"action"});
  fault.action = static_cast<FaultAction>(reader.read_choice("action", kActionNames));
  reader.read_value("at_s", kTimeLimits, fault.at_s);
  reader.read_value("target", fault.target);
  read_fault_stream(reader, scenario, fault);
  // A switch is not undone, and has a fraction instead of a count.
  if (fault.action == FaultAction::kSwitch) reader.reject_unknown_keys();
  if (fault.action == FaultAction::kSwitch && reader.find_value("target") == nullptr) {
    reader.require_keys({"at_s"});
    return fault;
  }
  const auto target = targets.find(fault.target);
  if (target != targets.end() && !target->second) fault.count.reset();
  if (const toml::node* count = reader.find_value("count"); count != nullptr && count->is_string()) {
    if (count->as_string()->get() != "all") reader.reject_value("count", "an integer or \"all\"");
    fault.count.reset();
  } else {
    reader.read_value("count", kViewerCountLimits, fault.count);
  }
  fault.selects_busiest = reader.read_choice("select", kSelectNames) == 1;
  reader.read_value("duration_s", {kDurationLimits.minimum, 1e12}, fault.duration_s);
  reader.read_value("repeat_every_s", kTimeLimits, fault.repeat_every_s);
  if (fault.repeat_every_s > 0 && fault.repeat_every_s < kMinRepeatIntervalSeconds) {
    reader.reject_value("repeat_every_s", fmt::format("0, or at least {}", kMinRepeatIntervalSeconds));
  }
  if (fault.action == FaultAction::kSetLink) {
    reader.read_value("loss_percent", kPercentLimits, fault.loss_percent);
    reader.read_value("rtt_ms", kDelayLimits, fault.rtt_ms);
    reader.read_value("uplink_mbps", kRateLimits, fault.uplink_mbps);
    reader.read_value("downlink_mbps", kRateLimits, fault.downlink_mbps);
  }
  if (fault.action == FaultAction::kCorrupt)
    reader.read_value("corrupt_percent", kPercentLimits, fault.corrupt_percent);
  if (fault.action == FaultAction::kSetCpu) fault.cpu = read_fault_cpu_settings(reader);
  reader.reject_unknown_keys();
  reader.require_keys({"at_s", "target"});
  if (fault.action == FaultAction::kCorrupt) reader.require_keys({"corrupt_percent"});
  if (fault.action == FaultAction::kSetLink &&
      !(fault.loss_percent || fault.rtt_ms || fault.uplink_mbps || fault.downlink_mbps)) {
    reader.reject_value("action", "loss_percent, rtt_ms, uplink_mbps or downlink_mbps beside it");
  }
  check_fault_target(reader, fault, targets);
  fault.selects_busiest |= fault.target == kActivePublisherTarget && target->second == NodeRole::kPublisher;
  return fault;
}

bool has_cpu_limit(const Scenario& scenario, std::string_view target) {
  if (target == kPublisherTarget || target == kStandbyTarget || target == kActivePublisherTarget)
    return scenario.publisher_cpu.cores.has_value();
  const auto group = std::ranges::find(scenario.seeders, target, &SeederGroup::name);
  return group != scenario.seeders.end() && group->cpu.cores;
}

Scenario read_scenario(const toml::table& table, std::string default_name) {
  TableReader reader(table, "");
  Scenario scenario{.name = std::move(default_name)};
  reader.read_value("name", scenario.name);
  reader.read_value("seed", scenario.seed);
  reader.read_value("duration_s", kDurationLimits, scenario.duration_s);
  TargetRoles targets{{std::string(kPublisherTarget), NodeRole::kPublisher}};
  read_streams(reader, targets, scenario);
  if (auto costs = reader.read_table("cpu_costs")) scenario.cpu_costs = read_cpu_costs(*costs);
  scenario.sites = read_site_settings(reader);
  std::vector<TableReader> seeders = reader.read_table_array("seeders");
  std::vector<TableReader> viewers = reader.read_table_array("viewers");
  std::vector<TableReader> faults = reader.read_table_array("faults");
  reader.reject_unknown_keys();
  for (TableReader& group : seeders) scenario.seeders.push_back(read_seeder_group(group, targets));
  for (TableReader& group : viewers) scenario.viewers.push_back(read_viewer_group(group, scenario, targets));
  targets.emplace(kActivePublisherTarget, NodeRole::kPublisher);  // Unless a group has that name.
  for (TableReader& fault_reader : faults) {
    const Fault& fault = scenario.faults.emplace_back(read_fault(fault_reader, scenario, targets));
    if (fault.action == FaultAction::kSetCpu && !has_cpu_limit(scenario, fault.target)) {
      fault_reader.reject_value("target", "a seeder group or a publisher with cpu_cores for action \"set_cpu\"");
    }
  }
  reader.require_keys({"duration_s", "seeders"});
  if (seeders.empty()) reader.reject_value("seeders", "at least one group");
  return scenario;
}

[[noreturn]] void throw_syntax_error(std::string_view source_name, const toml::parse_error& error) {
  throw UserError("{}:{}: {}", source_name, error.source().begin.line, error.description());
}

}  // namespace

const char* format_fault_action(FaultAction action) { return kActionNames.at(static_cast<std::size_t>(action)); }

Scenario parse_scenario(std::string_view toml_text, std::string_view source_name) {
  try {
    return read_scenario(parse_toml(toml_text, source_name), std::string(source_name));
  } catch (const toml::parse_error& error) {
    throw_syntax_error(source_name, error);
  }
}

Scenario load_scenario(const std::filesystem::path& path) {
  if (!std::filesystem::is_regular_file(path)) throw UserError("scenario \"{}\" is not a file", path.string());
  try {
    constexpr std::size_t kMaxScenarioSize = 4 << 20;  // Tens of thousands of faults fit.
    const std::string text = read_small_file(path, kMaxScenarioSize, path.string());
    Scenario scenario = read_scenario(parse_toml(text, path.string()), path.stem());
    scenario.traces = parse_trace_files(read_trace_files(scenario, path.parent_path()));
    return scenario;
  } catch (const toml::parse_error& error) {
    throw_syntax_error(path.string(), error);
  }
}

}  // namespace braidcast

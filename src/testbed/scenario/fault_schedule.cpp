#include "testbed/scenario/fault_schedule.h"

#include <algorithm>

namespace braidcast {
namespace {

constexpr std::size_t kBootstrapSeederCount = 3;

void override_link(const Fault& fault, Random random, LinkProfile& link) {
  if (fault.loss_percent) link.loss_ratio = draw_value(*fault.loss_percent, random) / 100;
  if (fault.rtt_ms) link.rtt = from_milliseconds(draw_value(*fault.rtt_ms, random));
  if (fault.uplink_mbps) link.uplink = DataRate::from_mbps(draw_value(*fault.uplink_mbps, random));
  if (fault.downlink_mbps) link.downlink = DataRate::from_mbps(draw_value(*fault.downlink_mbps, random));
}

// std::shuffle differs between standard libraries.
void shuffle_nodes(std::vector<NodeIndex>& nodes, Random random) {
  for (std::size_t count = nodes.size(); count > 1; --count) {
    std::swap(nodes[count - 1], nodes[random.draw_index(count)]);
  }
}

}  // namespace

bool ends_process(FaultAction action) { return action == FaultAction::kKill || action == FaultAction::kStop; }

bool holds_node_down(FaultAction action) {
  return ends_process(action) || action == FaultAction::kPause || action == FaultAction::kPartition;
}

FaultSchedule::FaultSchedule(const World& world) : world_(world) {
  for (std::size_t index = 0; index < world.get_scenario().faults.size(); ++index) schedule_start({index, 0});
}

void FaultSchedule::schedule_start(Occurrence occurrence) {
  const Fault& fault = world_.get_scenario().faults[occurrence.fault_index];
  const Duration time = from_seconds(fault.at_s) + from_seconds(fault.repeat_every_s) * occurrence.repeat_index;
  // Each viewer knows its switches from the seed.
  if (time < world_.get_stream_duration() && fault.action != FaultAction::kSwitch)
    steps_.emplace(StepKey{time, true}, Step{occurrence});
}

std::optional<Duration> FaultSchedule::get_next_time() const {
  if (steps_.empty()) return std::nullopt;
  return steps_.begin()->first.first;
}

std::vector<FaultChange> FaultSchedule::apply_due_changes(Duration now, const SendRateFunction& get_send_rate) {
  std::vector<FaultChange> changes;
  while (!steps_.empty() && steps_.begin()->first.first <= now) {
    const auto step = steps_.extract(steps_.begin());
    const auto [time, is_start] = step.key();
    const Occurrence occurrence = step.mapped().occurrence;
    const Fault& fault = world_.get_scenario().faults[occurrence.fault_index];
    for (const NodeIndex node : step.mapped().undo_nodes) {
      std::erase(active_faults_[node], occurrence);
      changes.push_back({time, node, fault.action, true, occurrence.fault_index});
    }
    if (!is_start) continue;
    std::vector<NodeIndex> nodes = select_nodes(time, occurrence, get_send_rate);
    const bool is_lasting = fault.action != FaultAction::kRebind;
    for (const NodeIndex node : nodes) {
      if (is_lasting) active_faults_[node].push_back(occurrence);
      changes.push_back({time, node, fault.action, false, occurrence.fault_index});
    }
    if (is_lasting && fault.duration_s) {
      steps_.emplace(StepKey{time + from_seconds(*fault.duration_s), false}, Step{occurrence, std::move(nodes)});
    }
    if (fault.repeat_every_s > 0) schedule_start({occurrence.fault_index, occurrence.repeat_index + 1});
  }
  return changes;
}

std::vector<NodeIndex> FaultSchedule::select_nodes(Duration now, Occurrence occurrence,
                                                   const SendRateFunction& get_send_rate) const {
  const Fault& fault = world_.get_scenario().faults[occurrence.fault_index];
  // A link exists before its viewer joins, but a process does not.
  const bool includes_absent_viewers =
      !fault.count && (fault.action == FaultAction::kSetLink || fault.action == FaultAction::kPartition);
  std::vector<NodeIndex> nodes;
  for (const NodeIndex node : world_.list_target_nodes(fault.target, fault.stream)) {
    const NodeProfile& profile = world_.get_node(node);
    const bool is_absent =
        profile.role == NodeRole::kViewer && !(profile.is_watching(now - 1us) && profile.is_watching(now));
    const bool is_up =
        !is_down(node) && (profile.role != NodeRole::kPublisher || world_.get_server_start_time(node) < now);
    // A split outlasts the other faults of a site's servers.
    if ((is_up || fault.action == FaultAction::kSplit) && (!is_absent || includes_absent_viewers))
      nodes.push_back(node);
  }
  if (!fault.count) return nodes;
  shuffle_nodes(nodes,
                Random(world_.derive_seed(RandomPurpose::kFault, occurrence.fault_index, occurrence.repeat_index)));
  // Without send rates, the active publisher is taken to be the first that is up.
  if (!nodes.empty() && world_.get_publishers().contains_node(std::ranges::max(nodes)))
    std::ranges::stable_sort(nodes, {}, [this](NodeIndex node) { return world_.get_node(node).group_index; });
  if (fault.selects_busiest) std::ranges::stable_sort(nodes, std::greater{}, get_send_rate);
  nodes.resize(std::min<std::size_t>(nodes.size(), *fault.count));
  return nodes;
}

NodeCondition FaultSchedule::get_condition(NodeIndex node) const {
  NodeCondition condition{.link = world_.get_node(node).link};
  const auto active = active_faults_.find(node);
  if (active == active_faults_.end()) return condition;
  for (const Occurrence& occurrence : active->second) {
    const Fault& fault = world_.get_scenario().faults[occurrence.fault_index];
    condition.is_partitioned |= fault.action == FaultAction::kPartition;
    condition.is_isolated_from_publisher |= fault.action == FaultAction::kIsolateFromPublisher;
    condition.is_split |= fault.action == FaultAction::kSplit;
    condition.has_lost_feed |= fault.action == FaultAction::kLoseFeed;
    if (fault.action == FaultAction::kCorrupt) condition.corrupt_ratio = fault.corrupt_percent / 100;
    override_link(fault, make_target_random(occurrence, node), condition.link);
  }
  return condition;
}

CpuProfile FaultSchedule::get_cpu_profile(NodeIndex node) const {
  CpuProfile profile = world_.get_node(node).cpu;
  if (const auto active = active_faults_.find(node); active != active_faults_.end()) {
    for (const Occurrence& occurrence : active->second) {
      apply_cpu_settings(world_.get_scenario().faults[occurrence.fault_index].cpu, make_target_random(occurrence, node),
                         profile);
    }
  }
  return profile;
}

Random FaultSchedule::make_target_random(Occurrence occurrence, NodeIndex node) const {
  return Random(world_.derive_seed(RandomPurpose::kFault, occurrence.fault_index, occurrence.repeat_index) ^
                Random(node).draw_bits());
}

bool FaultSchedule::has_fault(NodeIndex node, bool (*matches_action)(FaultAction)) const {
  const auto active = active_faults_.find(node);
  return active != active_faults_.end() && std::ranges::any_of(active->second, [&](const Occurrence& occurrence) {
           return matches_action(world_.get_scenario().faults[occurrence.fault_index].action);
         });
}

std::vector<NodeIndex> FaultSchedule::draw_bootstrap_seeders(NodeIndex viewer) const {
  const std::string& group = world_.get_scenario().viewers[world_.get_node(viewer).group_index].bootstrap_group;
  const NodeRange seeders = group.empty() ? world_.get_seeders() : world_.find_group(group);
  Random random(world_.derive_seed(RandomPurpose::kBootstrap, viewer));
  // A Fisher-Yates shuffle that stores only the moved entries, so that the cost does not grow with the pool.
  absl::flat_hash_map<std::size_t, std::size_t> moved_offsets;
  const auto get_offset = [&](std::size_t index) { return moved_offsets.try_emplace(index, index).first->second; };
  std::vector<NodeIndex> up_seeders;
  std::vector<NodeIndex> down_seeders;
  // As with geographic DNS, these are used only while the nearest site is down.
  std::vector<NodeIndex> remote_seeders;
  const int site_index = world_.get_node(viewer).site_index;
  for (std::size_t count = seeders.get_size(); count > 0 && up_seeders.size() < kBootstrapSeederCount; --count) {
    const std::size_t index = random.draw_index(count);
    const NodeIndex seeder = seeders.begin + get_offset(index);
    const std::size_t last_offset = get_offset(count - 1);
    moved_offsets[index] = last_offset;
    const bool is_remote = site_index != 0 && world_.get_node(seeder).site_index != site_index;
    std::vector<NodeIndex>& list = is_down(seeder) ? down_seeders : is_remote ? remote_seeders : up_seeders;
    if (list.size() < kBootstrapSeederCount) list.push_back(seeder);
  }
  return !up_seeders.empty() ? up_seeders : !remote_seeders.empty() ? remote_seeders : down_seeders;
}

}  // namespace braidcast

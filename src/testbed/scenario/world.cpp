#include "testbed/scenario/world.h"

#include <algorithm>
#include <cmath>

#include "common/error.h"

namespace braidcast {
namespace {

constexpr DataRate kPublisherRate = DataRate::from_mbps(1000);
constexpr double kDefaultUplinkToCapRatio = 1.1;
constexpr int kPeersPerGroup = 2;
// After the last deadline, viewers have 1 s to report a skip. It also covers a small offset between the feeds.
constexpr Duration kDrainDuration = 2s;
constexpr Duration kFileResumptionDuration = 5s;

NodeProfile draw_seeder(const SeederGroup& group, Random random) {
  NodeProfile node{.role = NodeRole::kSeeder};
  node.upload_cap = DataRate::from_mbps(draw_value(group.upload_cap_mbps, random));
  node.link.queue_limit = from_milliseconds(draw_value(group.queue_ms, random));
  node.link.loss_ratio = draw_value(group.loss_percent, random) / 100;
  node.link.rtt = from_milliseconds(draw_value(group.rtt_ms, random));
  node.link.uplink = group.uplink_mbps ? DataRate::from_mbps(draw_value(*group.uplink_mbps, random))
                                       : node.upload_cap * kDefaultUplinkToCapRatio;
  apply_cpu_settings(group.cpu, random, node.cpu);
  return node;
}

NodeProfile draw_viewer(const ViewerGroup& group, Random random) {
  NodeProfile node{.role = NodeRole::kViewer};
  node.join_time = from_seconds(draw_value(group.join_s, random));
  node.exit_time = node.join_time + from_seconds(draw_value(group.watch_s, random));
  node.clock_offset = from_milliseconds(draw_value(group.clock_offset_ms, random));
  node.clock_drift_ppm = draw_value(group.clock_drift_ppm, random);
  node.link.uplink = DataRate::from_mbps(draw_value(group.uplink_mbps, random));
  node.link.downlink = DataRate::from_mbps(draw_value(group.downlink_mbps, random));
  node.link.queue_limit = from_milliseconds(draw_value(group.queue_ms, random));
  node.link.downlink_queue_type = group.queue_type;
  node.link.loss_ratio = draw_value(group.loss_percent, random) / 100;
  node.link.loss_burst_packets = draw_value(group.loss_burst_packets, random);
  node.link.rtt = from_milliseconds(draw_value(group.rtt_ms, random));
  node.link.jitter = from_milliseconds(draw_value(group.jitter_ms, random));
  node.link.reorder_ratio = draw_value(group.reorder_percent, random) / 100;
  node.link.duplicate_ratio = draw_value(group.duplicate_percent, random) / 100;
  node.leave_time = from_seconds(draw_value(group.leave_s, random));
  node.return_time = from_seconds(draw_value(group.return_s, random));
  return node;
}

}  // namespace

World::World(Scenario scenario) : scenario_(std::move(scenario)), streams_(scenario_.streams) {
  if (streams_.empty()) streams_.push_back({scenario_.get_default_source()});
  for (int index = 0; index < std::ssize(streams_); ++index) add_publishers(index);
  const auto draw_groups = [this](const auto& groups, NodeRole role, auto draw_node) {
    for (std::size_t group_index = 0; group_index < groups.size(); ++group_index) {
      const auto& group = groups[group_index];
      add_group(group.name, group.count);
      const std::uint64_t group_key = group_index << 8 | static_cast<std::uint64_t>(role);
      for (int index = 0; index < group.count; ++index) {
        nodes_.push_back(draw_node(group, Random(derive_seed(RandomPurpose::kProfile, group_key, index))));
        nodes_.back().group_index = static_cast<int>(group_index);
      }
    }
  };
  seeders_.begin = nodes_.size();
  draw_groups(scenario_.seeders, NodeRole::kSeeder, draw_seeder);
  seeders_.end = nodes_.size();
  for (NodeIndex node = seeders_.begin; node < seeders_.end; ++node) {
    nodes_[node].site_index = add_site(scenario_.seeders[nodes_[node].group_index].site);
  }
  draw_groups(scenario_.viewers, NodeRole::kViewer, draw_viewer);
  for (NodeIndex node = seeders_.end; node < nodes_.size(); ++node) {
    nodes_[node].site_index = add_site(scenario_.viewers[nodes_[node].group_index].site);
  }
}

void World::add_publishers(int stream_index) {
  const StreamPlan& stream = streams_[stream_index];
  if (compute_duration(stream) <= 0s) {
    throw UserError("start_s of stream {:?} is {}; expected a time before the scenario's duration_s, {}", stream.name,
                    stream.start_s, scenario_.duration_s);
  }
  for (int index = 0; index < (stream.has_standby_publisher ? 2 : 1); ++index) {
    const std::string role(index == 0 ? kPublisherTarget : kStandbyTarget);
    add_group(stream.name.empty() ? role : fmt::format("{}[{}]", role, stream.name), 1);
    const Random random(derive_seed(RandomPurpose::kCpu, nodes_.size()));
    nodes_.push_back({.role = NodeRole::kPublisher,
                      .group_index = index,
                      .stream_index = stream_index,
                      .link = {.uplink = kPublisherRate, .queue_limit = from_milliseconds(stream.publisher.queue_ms)},
                      .upload_cap = kPublisherRate,
                      .site_index = add_site(stream.publisher.sites.at(index))});
    apply_cpu_settings(stream.publisher_cpu, random, nodes_.back().cpu);
  }
}

Duration World::compute_duration(const StreamPlan& stream) const {
  return from_seconds(
      std::min(stream.duration_s.value_or(scenario_.duration_s), scenario_.duration_s - stream.start_s));
}

Duration World::compute_end_time() const {
  Duration end_time = get_stream_duration() + get_live_delay() + kDrainDuration;
  Duration offset{};
  for (int index = 0; index < std::ssize(streams_); ++index) offset = std::max(offset, abs(draw_standby_offset(index)));
  if (offset > kDrainDuration) end_time += offset;
  for (const EncoderPeriod& period : scenario_.stream.encoder_periods) {
    if (period.action == EncoderAction::kStall && period.start_time < get_stream_duration())
      end_time += period.duration;
  }
  // A file waits through the outages of servers.
  for (const Fault& fault : scenario_.faults) {
    if (scenario_.stream.is_file && fault.duration_s < scenario_.duration_s)
      end_time += from_seconds(fault.duration_s.value_or(0)) + kFileResumptionDuration;
  }
  return end_time;
}

Duration World::draw_standby_offset(int stream_index) const {
  Random random(derive_seed(RandomPurpose::kFeed, stream_index));
  const StreamPlan& stream = streams_[stream_index];
  if (!stream.has_standby_publisher) return {};
  return from_milliseconds(std::round(draw_value(stream.publisher.standby_offset_ms, random)));
}

std::vector<NodeIndex> World::list_default_publishers() const {
  std::vector<NodeIndex> publishers;
  for (NodeIndex node = 0; node < seeders_.begin; ++node) {
    if (streams_[nodes_[node].stream_index].name.empty()) publishers.push_back(node);
  }
  return publishers;
}

std::vector<NodeIndex> World::list_peer_seeders() const {
  std::vector<NodeIndex> seeders;
  if (streams_.size() == 1 && streams_[0].name.empty()) return seeders;
  for (const SeederGroup& group : scenario_.seeders) {
    for (int index = 0; index < std::min(group.count, kPeersPerGroup); ++index)
      seeders.push_back(find_group(group.name).begin + index);
  }
  return seeders;
}

Duration World::get_server_start_time(NodeIndex server) const {
  return from_seconds(server < seeders_.begin ? streams_[nodes_[server].stream_index].start_s : 0) - kWarmUpDuration;
}

void World::add_group(std::string_view name, int count) {
  const auto begin = static_cast<NodeIndex>(nodes_.size());
  groups_.push_back({std::string(name), {begin, begin + count}});
}

int World::add_site(const std::string& name) {
  const auto index = std::ranges::find(sites_, name) - sites_.begin();
  if (index == std::ssize(sites_)) sites_.push_back(name);
  return static_cast<int>(index);
}

std::vector<NodeIndex> World::list_target_nodes(std::string_view target, std::string_view stream_pattern) const {
  const auto site_index = std::ranges::find(sites_, target) - sites_.begin();
  const auto group = std::ranges::find(groups_, target, &Group::name);
  const auto is_target = [&](const NodeProfile& node) {
    if (site_index < std::ssize(sites_)) return node.site_index == site_index;
    if (node.role != NodeRole::kPublisher) return group != groups_.end() && group->nodes.begin >= seeders_.begin;
    return target != (node.group_index == 0 ? kStandbyTarget : kPublisherTarget) &&
           (stream_pattern.empty() || streams_[node.stream_index].matches_pattern(stream_pattern));
  };
  const NodeRange range =
      group != groups_.end() && group->nodes.begin >= seeders_.begin ? group->nodes : NodeRange{0, seeders_.end};
  std::vector<NodeIndex> nodes;
  for (NodeIndex node = range.begin; node < range.end; ++node) {
    if (is_target(nodes_[node])) nodes.push_back(node);
  }
  return nodes;
}

NodeRange World::find_group(std::string_view name) const {
  const auto group = std::ranges::find(groups_, name, &Group::name);
  if (group == groups_.end()) throw UserError("scenario \"{}\" has no group named \"{}\"", scenario_.name, name);
  return group->nodes;
}

std::string World::format_node(NodeIndex node) const {
  const Group& group = *std::ranges::find_if(groups_, [node](const Group& entry) { return node < entry.nodes.end; });
  return node < seeders_.begin ? group.name : fmt::format("{}[{}]", group.name, node - group.nodes.begin);
}

TracedLink World::get_traced_link(NodeIndex node) const {
  if (scenario_.traces.empty() || nodes_[node].role != NodeRole::kViewer) return {};
  const ViewerGroup& group = scenario_.viewers[nodes_[node].group_index];
  if (group.downlink_traces.empty()) return {};
  const std::size_t index = node - find_group(group.name).begin;
  TracedLink link{scenario_.traces.at(group.downlink_traces[index % group.downlink_traces.size()])};
  Random random(derive_seed(RandomPurpose::kTrace, nodes_[node].group_index, index));
  link.start_time = -from_seconds(draw_value(group.trace_offset_s, random));
  link.queue_size = group.queue_kb
                        ? DataSize{std::llround(draw_value(*group.queue_kb, random) * 1000)}
                        : link.trace->compute_mean_rate(0s, link.trace->get_duration()) * nodes_[node].link.queue_limit;
  return link;
}

PathProfile World::get_path(NodeIndex first, NodeIndex second) const {
  const NodeIndex server = std::min(first, second);
  const NodeIndex viewer = std::max(first, second);
  const Duration site_rtt = get_site_rtt(first, second);
  if (server >= seeders_.end || viewer < seeders_.end) return {.rtt = site_rtt};
  // Searches the few groups, because reading `nodes_[viewer]` is a cache miss for each burst of a large audience.
  const ViewerGroup* group = scenario_.viewers.data();
  for (NodeIndex end = seeders_.end + group->count; viewer >= end; end += group->count) ++group;
  if (group->path_loss_percent.high == 0 && group->path_rtt_ms.high == 0) return {.rtt = site_rtt};
  Random random(derive_seed(RandomPurpose::kPath, server, viewer));
  const double loss_ratio = draw_value(group->path_loss_percent, random) / 100;
  return {loss_ratio, site_rtt + from_milliseconds(draw_value(group->path_rtt_ms, random))};
}

Duration World::get_site_rtt(NodeIndex first, NodeIndex second) const {
  if (!scenario_.sites) return {};
  const auto [low_index, high_index] = std::minmax(nodes_[first].site_index, nodes_[second].site_index);
  if (low_index == 0 || low_index == high_index) return {};
  Random random(derive_seed(RandomPurpose::kSite, low_index, high_index));
  return from_milliseconds(draw_value(scenario_.sites->rtt_ms, random));
}

std::uint64_t World::derive_seed(RandomPurpose purpose, std::uint64_t first_index, std::uint64_t second_index) const {
  std::uint64_t seed = Random(scenario_.seed).draw_bits();
  for (const std::uint64_t value : {static_cast<std::uint64_t>(purpose), first_index, second_index}) {
    seed = Random(seed ^ value).draw_bits();
  }
  return seed;
}

Secret World::derive_entropy(NodeIndex node, int start_count) const {
  Random random(derive_seed(RandomPurpose::kEntropy, node, start_count));
  Secret secret;
  for (std::uint8_t& byte : secret) byte = static_cast<std::uint8_t>(random.draw_bits());
  return secret;
}

PublisherKey World::derive_publisher_key() const { return {derive_entropy(0, -1)}; }

StreamKey World::derive_stream_key(int stream_index) const {
  const std::string& name = streams_[stream_index].name;
  if (name.empty()) return derive_publisher_key();
  StreamCertificate certificate;
  certificate.name = name;
  certificate.id = stream_index + 1;
  return issue_stream_key(derive_publisher_key(), certificate);
}

std::vector<ViewerToken> World::issue_viewer_tokens(std::uint64_t token_id) const {
  const std::vector<std::string> prefixes(list_peer_seeders().empty() ? 0 : 1);
  const ViewerToken token = issue_viewer_token(derive_publisher_key(), token_id, /*expiry_unix_s=*/0, prefixes);
  std::vector<ViewerToken> tokens;
  tokens.reserve(streams_.size());
  for (const StreamPlan& stream : streams_) tokens.push_back(select_stream(token, stream.name));
  return tokens;
}

}  // namespace braidcast

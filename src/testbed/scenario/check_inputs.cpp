#include "testbed/scenario/check_inputs.h"

#include <cmath>
#include <numeric>

#include "testbed/scenario/stream_choice.h"

namespace braidcast {
namespace {

double compute_mean(const ValueRange& range) { return std::midpoint(range.low, range.high); }

// Zero for a server.
PathProfile compute_mean_path(const World& world, NodeIndex node) {
  if (world.get_node(node).role != NodeRole::kViewer) return {};
  const ViewerGroup& group = world.get_scenario().viewers[world.get_node(node).group_index];
  return {compute_mean(group.path_loss_percent) / 100, from_milliseconds(compute_mean(group.path_rtt_ms))};
}

float combine_losses(const LinkProfile& link, const PathProfile& path) {
  return static_cast<float>(1 - (1 - link.loss_ratio) * (1 - path.loss_ratio));
}

FaultRecord::ProcessState get_process_state(FaultAction action) {
  if (ends_process(action)) return FaultRecord::ProcessState::kEnded;
  return action == FaultAction::kPause ? FaultRecord::ProcessState::kPaused : FaultRecord::ProcessState::kRunning;
}

int get_role_index(const World& world, NodeIndex node) {
  switch (world.get_node(node).role) {
    case NodeRole::kSeeder:
      return static_cast<int>(node - world.get_seeders().begin);
    case NodeRole::kViewer:
      return static_cast<int>(node - world.get_viewers().begin);
    default:
      return world.get_node(node).group_index;
  }
}

// The cuts of a loop must not tell its iterations apart, and each of its frames must be large enough to be located.
void equalize_loop_sizes(const EncoderPeriod& period, SourceDuration segment_duration,
                         std::vector<std::int64_t>& sizes) {
  const std::int64_t frame_count = segment_duration / compute_frame_duration(segment_duration);
  const std::int64_t first_index = period.start_time / segment_duration;
  const std::int64_t end_index = std::min(period.get_end_time() / segment_duration, std::ssize(sizes));
  if (period.loop_duration == 0s || first_index >= end_index) return;
  const std::int64_t frame_size = std::max(sizes[first_index] / frame_count, SourceStream::kMinSegmentSize);
  std::fill(sizes.begin() + first_index, sizes.begin() + end_index, frame_size * frame_count);
}

SourceStream make_source_stream(const World& world, int stream_index) {
  const StreamPlan& plan = world.get_streams()[stream_index];
  const StreamSettings& stream = plan.stream;
  const SourceDuration segment_duration{stream.segment_duration_ms};
  std::vector<std::int64_t> sizes(std::chrono::ceil<std::chrono::seconds>(world.compute_duration(plan)) /
                                  segment_duration);
  for (std::size_t index = 0; index < sizes.size(); ++index) {
    Random random(world.derive_seed(RandomPurpose::kStream, index, stream_index));
    const double factor = random.draw_between(1 - stream.size_variation, 1 + stream.size_variation) *
                          (index < stream.size_factors.size() ? stream.size_factors[index] : 1);
    sizes[index] = std::max(SourceStream::kMinSegmentSize,
                            (DataRate::from_kbps(stream.bitrate_kbps * factor) * segment_duration).bytes);
  }
  for (const EncoderPeriod& period : stream.encoder_periods) equalize_loop_sizes(period, segment_duration, sizes);
  const Duration offset = world.draw_standby_offset(stream_index);
  const Duration start_time = from_seconds(plan.start_s);
  return {sizes,
          {.segments_per_keyframe = static_cast<int>(stream.keyframe_interval_s * 1s / segment_duration),
           .has_independent_encoders = plan.publisher.has_independent_encoders,
           .feed_delays = {start_time + std::max(-offset, 0us), start_time + std::max(offset, 0us)},
           .queue_duration = from_seconds(plan.publisher.input_queue_s),
           .periods = stream.encoder_periods,
           .is_file = stream.is_file,
           .transport = plan.publisher.transport,
           .segment_duration = segment_duration}};
}

}  // namespace

CheckConfig make_check_config(const World& world, StreamTime stream_clock_origin, int stream_index) {
  const Scenario& scenario = world.get_scenario();
  const StreamPlan& plan = world.get_streams()[stream_index];
  CheckConfig config{.stream_name = plan.name,
                     .stream_index = stream_index,
                     .live_delay = world.get_live_delay(),
                     .media_rate = DataRate::from_kbps(plan.stream.bitrate_kbps),
                     .source = make_source_stream(world, stream_index),
                     .content_secret = derive_content_secret(world.derive_stream_key(stream_index)),
                     .stream_clock_origin = stream_clock_origin};
  config.keeps_publisher_state = plan.publisher.keeps_state;
  config.declares_feed_delays = plan.publisher.declares_feed_delay;
  for (const ViewerGroup& group : scenario.viewers)
    config.viewer_groups.push_back({group.name, group.limits, group.expects_refusals});
  if (!scenario.traces.empty())
    config.get_traced_link = [&world](int index) { return world.get_traced_link(world.get_viewers().begin + index); };
  for (const SeederGroup& group : scenario.seeders) config.seeder_group_names.push_back(group.name);
  if (scenario.sites) {
    CheckedSites& sites = config.sites.emplace(CheckedSites{.limits = scenario.sites->limits});
    for (const SeederGroup& group : scenario.seeders) sites.seeder_group_sites.push_back(group.site);
    for (const ViewerGroup& group : scenario.viewers) sites.viewer_group_sites.push_back(group.site);
  }
  return config;
}

std::vector<CheckConfig> make_check_configs(const World& world, StreamTime stream_clock_origin) {
  std::vector<CheckConfig> configs;
  while (configs.size() < world.get_streams().size())
    configs.push_back(make_check_config(world, stream_clock_origin, static_cast<int>(configs.size())));
  return configs;
}

std::vector<SeederKey> derive_seeder_keys(const World& world) {
  const SeederKey pool_key = derive_seeder_key(world.derive_publisher_key());
  std::vector<SeederKey> keys;
  while (keys.size() < world.get_streams().size()) {
    const auto certificate = world.derive_stream_key(static_cast<int>(keys.size())).certificate;
    keys.push_back(certificate ? derive_stream_seeder_key(pool_key, *certificate) : pool_key);
  }
  return keys;
}

SeederProfile make_seeder_profile(const World& world, NodeIndex seeder, const Endpoint& endpoint) {
  const NodeProfile& node = world.get_node(seeder);
  return {.index = get_role_index(world, seeder),
          .group_index = node.group_index,
          .endpoint = endpoint,
          .upload_cap = node.upload_cap,
          .uplink_rate = node.link.uplink,
          .loss = static_cast<float>(node.link.loss_ratio),
          .rtt = to_record_time(node.link.rtt)};
}

ViewerProfile make_viewer_profile(const World& world, NodeIndex viewer, Duration start_time) {
  const StreamChoice choice = find_stream_choice(world, viewer, start_time);
  const NodeProfile& node = world.get_node(viewer);
  const PathProfile path = compute_mean_path(world, viewer);
  return {.index = get_role_index(world, viewer),
          .group_index = node.group_index,
          .downlink_rate = node.link.downlink,
          .loss = combine_losses(node.link, path),
          .rtt = to_record_time(node.link.rtt + path.rtt),
          .tcp_flow_count = world.get_scenario().viewers[node.group_index].tcp_flows,
          .path_loss = static_cast<float>(path.loss_ratio),
          .path_rtt = to_record_time(path.rtt),
          .stream_index = choice.stream_index,
          .follows_switch = start_time == choice.start_time && start_time > node.join_time,
          .releases_early = world.get_scenario().viewers[node.group_index].releases_early};
}

FaultRecord make_fault_record(const World& world, const FaultSchedule& schedule, const FaultChange& change) {
  const Fault& fault = world.get_scenario().faults[change.fault_index];
  FaultRecord record{.start_time = to_record_time(change.time),
                     .role = world.get_node(change.node).role,
                     .index = get_role_index(world, change.node),
                     .effect = FaultRecord::Effect::kDegraded,
                     .process_state = get_process_state(fault.action),
                     .site_index = world.get_node(change.node).site_index,
                     .stream_index = world.get_node(change.node).stream_index};
  if (fault.duration_s) record.end_time = to_record_time(change.time + from_seconds(*fault.duration_s));
  if (fault.action == FaultAction::kRebind) record.end_time = record.start_time;
  if (holds_node_down(fault.action)) record.effect = FaultRecord::Effect::kDown;
  if (fault.action == FaultAction::kIsolateFromPublisher) record.effect = FaultRecord::Effect::kIsolated;
  if (fault.action == FaultAction::kLoseFeed) record.effect = FaultRecord::Effect::kFeedLost;
  if (fault.action == FaultAction::kSplit) record.effect = FaultRecord::Effect::kSplit;
  if (fault.action == FaultAction::kCorrupt) record.corrupt_ratio = static_cast<float>(fault.corrupt_percent / 100);
  const LinkProfile link = schedule.get_condition(change.node).link;
  if (record.role == NodeRole::kViewer && fault.downlink_mbps) record.link_rate = link.downlink;
  if (record.role != NodeRole::kViewer && fault.uplink_mbps) record.link_rate = link.uplink;
  const PathProfile path = compute_mean_path(world, change.node);
  if (fault.rtt_ms) record.rtt = to_record_time(link.rtt + path.rtt);
  if (fault.loss_percent) {
    record.loss = combine_losses(link, path);
    if (link.loss_ratio >= 1) record.effect = FaultRecord::Effect::kDown;
  }
  return record;
}

}  // namespace braidcast

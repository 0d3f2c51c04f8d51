#include "testbed/sim/viewer_host.h"

#include "protocol/messages.h"
#include "testbed/scenario/stream_choice.h"

namespace braidcast {

std::unique_ptr<Node> ViewerHost::start_node(const Secret& entropy) {
  ShardContext& context = get_context();
  const NodeProfile& profile = get_profile();
  start_time_ = get_true_time();
  const StreamChoice choice = find_stream_choice(context.world, get_index(), start_time_);
  switch_time_ = choice.end_time;
  exit_time_ = profile.find_exit_time(start_time_);
  if (profile.is_absent(start_time_)) set_action_time(profile.return_time);
  if (!profile.is_watching(start_time_) || context.faults.has_fault(get_index(), ends_process)) return nullptr;
  schedule_action();
  change_port();
  recorder_ = std::make_unique<ViewerRecorder>(
      context.collector, make_viewer_profile(context.world, get_index(), start_time_), start_time_);
  ViewerConfig config{.token = context.viewer_tokens[choice.stream_index],
                      .entropy = entropy,
                      .live_delay = context.world.get_live_delay(),
                      .policy = parse_fetch_policy(context.world.get_scenario().viewers[profile.group_index].policy),
                      .signature_cache = &context.signature_cache};
  config.has_sessions = context.world.get_scenario().viewers[profile.group_index].transport != ViewerTransport::kNative;
  config.adapts_live_delay = context.world.get_scenario().stream.adapts_live_delay;
  config.releases_early = context.world.get_scenario().viewers[profile.group_index].releases_early;
  config.bootstrap_seeders = make_simulated_endpoints(context.faults.draw_bootstrap_seeders(get_index()));
  return wrap_node(
      [&](NodeOutput& output) {
        auto viewer = std::make_unique<Viewer>(config, output);
        viewer_ = viewer.get();
        return viewer;
      },
      *this);
}

void ViewerHost::schedule_action() {
  if (const TrueTime time = std::min(exit_time_, switch_time_); time < get_context().end_time) set_action_time(time);
}

void ViewerHost::run_action() {
  const TrueTime time = get_true_time();
  if (time >= exit_time_) return begin_shutdown();
  const World& world = get_context().world;
  const StreamChoice choice = find_stream_choice(world, get_index(), time);
  const ViewerToken& token = get_context().viewer_tokens[choice.stream_index];
  record_tcp_flow_rate(time);
  recorder_ = recorder_->switch_stream(time, make_viewer_profile(world, get_index(), choice.start_time),
                                       token.credential.stream);
  viewer_->switch_stream(read_clock(), token.stream_name);
  switch_time_ = choice.end_time;
  schedule_action();
}

void ViewerHost::record_tcp_flow_rate(TrueTime end_time) {
  if (const RenoFlows* flows = get_ingress().get_tcp_flows())
    recorder_->set_tcp_flow_rate(flows->compute_mean_rate(end_time));
}

void ViewerHost::finish_record(TrueTime planned_end_time) {
  const TrueTime end_time = std::min(get_true_time(), exit_time_);
  if (get_profile().is_absent(end_time)) set_action_time(get_profile().return_time);
  record_tcp_flow_rate(end_time);
  recorder_->finish_record(end_time, std::min(planned_end_time, exit_time_));
  TrafficTotals& totals = get_context().totals;
  totals.watch_duration += end_time - start_time_;
  if (viewer_ != nullptr) {
    const ViewerStatistics statistics = viewer_->get_statistics();
    totals.received_packet_count += statistics.received_packet_count;
    totals.duplicate_packet_count += statistics.duplicate_packet_count;
  }
  viewer_ = nullptr;
}

void ViewerHost::record_sent(const Burst& burst) {
  recorder_->record_sent(get_true_time(), burst);
  if (burst.message.empty()) return;
  TrafficTotals& totals = get_context().totals;
  totals.request_count += burst.message[0] == static_cast<std::uint8_t>(MessageType::kRequest);
  totals.hello_count += burst.message[0] == static_cast<std::uint8_t>(MessageType::kHello);
}

void ViewerHost::record_event(const Event& event) { recorder_->record_event(get_true_time(), event); }

}  // namespace braidcast

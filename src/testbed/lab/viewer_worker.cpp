#include "testbed/check/viewer_recorder.h"
#include "testbed/lab/recorded_node.h"
#include "testbed/lab/verified_part_cache.h"
#include "testbed/lab/worker.h"
#include "testbed/scenario/check_inputs.h"
#include "testbed/scenario/stream_choice.h"
#include "testbed/sim/node_clock_model.h"
#include "viewer/viewer.h"

namespace braidcast {
namespace {

// Gives a viewer a clock of its own, with the scenario's offset and drift, and stands in for SIGSTOP.
class ViewerMachine : public NodeDecorator {
 public:
  ViewerMachine(NodeOutput& output, TimePoint start_time, const NodeProfile& profile)
      : NodeDecorator(output),
        start_time_(start_time),
        clock_(start_time + profile.clock_offset, profile.clock_drift_ppm) {}

  void set_paused(bool is_paused) { is_paused_ = is_paused; }

  void receive_datagram(TimePoint now, const Datagram& datagram) override {
    if (!is_paused_) NodeDecorator::receive_datagram(to_node_time(now), datagram);
  }
  // The process may have been preempted in the link's work, and a stale time would hand a segment over too late.
  void process_timeouts(TimePoint /*now*/) override {
    if (!is_paused_) NodeDecorator::process_timeouts(to_node_time(read_clock()));
  }
  [[nodiscard]] TimePoint get_next_timeout() const override {
    constexpr Duration kMaxConvertedDuration = 24h * 365;  // The clock model counts nanoseconds.
    const Duration elapsed = NodeDecorator::get_next_timeout() - clock_.get_origin();
    if (is_paused_ || elapsed > kMaxConvertedDuration) return kNever;
    const LinkTime time = clock_.find_true_time(clock_.get_origin() + std::max(elapsed, -kMaxConvertedDuration));
    return start_time_ + std::chrono::ceil<Duration>(time);
  }
  void begin_shutdown(TimePoint now) override {
    is_paused_ = false;
    NodeDecorator::begin_shutdown(to_node_time(now));
  }
  [[nodiscard]] TimePoint to_node_time(TimePoint now) const { return clock_.read_clock(now - start_time_); }

 private:
  TimePoint start_time_;
  NodeClockModel clock_;
  bool is_paused_ = false;
};

struct ViewerSocket {
  ViewerSocket(WorkerContext& context, NodeIndex node, EmulatedLinkConfig link_config, EventHandler handle_event)
      : host(context.get_loop(),
             {.socket = {.local_endpoint = context.get_layout().get_viewer_endpoint(node),
                         .packets_per_datagram = context.get_layout().get_plan().packets_per_datagram,
                         .accepts_jumbo_datagrams = true},
              .handle_event = std::move(handle_event)}),
        link(host, std::move(link_config)) {}

  NodeHost host;
  EmulatedLink link;
};

// One viewer from its start to its end: socket, link, recorder, clock and node, in that order.
class LabViewer : public ViewerSocket, private RecordedNode {
 public:
  // `part_cache` is optional.
  LabViewer(WorkerContext& context, const WorkerCommand& command, const ViewerToken& token,
            VerifiedPartCache* part_cache, EventHandler handle_event)
      : ViewerSocket(context, command.node, make_link_config(context, command, part_cache), std::move(handle_event)),
        RecordedNode(link, context.get_layout().get_start_time()),
        profile_(context.get_world().get_node(command.node)),
        context_(context),
        node_index_(command.node),
        exit_time_(profile_.find_exit_time(command.start_time)),
        planned_end_time_(std::min(exit_time_, context.get_layout().get_end_time())),
        recorder_(std::make_unique<ViewerRecorder>(
            context.get_collector(), make_viewer_profile(context.get_world(), command.node, command.start_time),
            command.start_time)),
        machine_(*this, context.get_layout().get_start_time(), profile_),
        viewer_(make_viewer_config(context, command, token), machine_),
        exit_timer_(context.get_loop(), [this] { host.begin_shutdown(); }),
        switch_timer_(context.get_loop(), [this] { apply_due_switch(); }) {
    schedule_switch(find_stream_choice(context.get_world(), command.node, command.start_time).end_time);
    if (const int flow_count = context.get_world().get_scenario().viewers[profile_.group_index].tcp_flows) {
      link.start_tcp_flows(read_clock(), flow_count);
    }
    if (exit_time_ == planned_end_time_)
      exit_timer_.set_deadline(context.get_layout().get_start_time() + planned_end_time_);
    machine_.attach_node(viewer_);
    attach_node(machine_);
    link.attach_node(*this);
    host.attach_node(link);
  }

  void set_paused(bool is_paused) {
    is_paused_ = is_paused;
    host.call_node([&](TimePoint /*now*/) { machine_.set_paused(is_paused); });
    apply_due_switch();
  }
  [[nodiscard]] bool has_ended() const { return has_ended_; }
  void set_restart_time(TrueTime time) { planned_end_time_ = std::min(planned_end_time_, time); }

  void add_to_snapshot(WorkerSnapshot& snapshot) {
    WorkerContext::add_socket_usage(host, link, snapshot.usage);
    if (has_ended_) return;
    recorder_->set_tcp_flow_rate(link.compute_tcp_flow_rate(read_clock()));
    snapshot.records.viewers.emplace_back(recorder_->get_record(read_true_time())).planned_end_time =
        to_record_time(planned_end_time_);
  }

  void finish_record() {
    if (std::exchange(has_ended_, true)) return;
    recorder_->set_tcp_flow_rate(link.compute_tcp_flow_rate(read_clock()));
    recorder_->finish_record(std::min(read_true_time(), exit_time_), planned_end_time_);
  }

 private:
  void schedule_switch(TrueTime time) {
    switch_time_ = time;
    if (time < planned_end_time_) switch_timer_.set_deadline(context_.get_layout().get_start_time() + time);
  }

  void apply_due_switch() {
    if (is_paused_ || has_ended_ || read_true_time() < switch_time_) return;
    host.call_node([&](TimePoint now) {
      link.process_timeouts(now);  // Its delay of the next datagrams counts from its latest call.
      const World& world = context_.get_world();
      const StreamChoice choice = find_stream_choice(world, node_index_, read_true_time());
      const std::string& name = world.get_streams()[choice.stream_index].name;
      recorder_ = recorder_->switch_stream(begin_input(now), make_viewer_profile(world, node_index_, choice.start_time),
                                           compute_stream_number(name));
      viewer_.switch_stream(machine_.to_node_time(read_clock()), name);
      schedule_switch(choice.end_time);
    });
  }

  // The callbacks run only after construction.
  EmulatedLinkConfig make_link_config(WorkerContext& context, const WorkerCommand& command,
                                      VerifiedPartCache* part_cache) {
    EmulatedLinkConfig config = context.make_link_config(command.node, command.condition);
    config.part_cache = part_cache;
    config.downlink_trace = context.get_world().get_traced_link(command.node);
    config.downlink_trace.start_time += context.get_layout().get_start_time().time_since_epoch();
    config.observe_arrival = [this, observe_arrival = config.observe_arrival](TimePoint now, const Endpoint& source,
                                                                              DataSize size) {
      observe_arrival(now, source, size);
      recorder_->add_offered_size(size);
    };
    return config;
  }

  static ViewerConfig make_viewer_config(WorkerContext& context, const WorkerCommand& command,
                                         const ViewerToken& token) {
    const World& world = context.get_world();
    ViewerConfig config{
        .token = token,
        .entropy = generate_secret(),
        .live_delay = world.get_live_delay(),
        .policy = parse_fetch_policy(world.get_scenario().viewers[world.get_node(command.node).group_index].policy),
        .signature_cache = &context.get_signature_cache()};
    config.policy.max_burst_packet_count =
        select_burst_packet_count(context.get_layout().get_plan().packets_per_datagram);
    config.adapts_live_delay = world.get_scenario().stream.adapts_live_delay;
    config.releases_early = world.get_scenario().viewers[world.get_node(command.node).group_index].releases_early;
    for (const NodeIndex seeder : command.bootstrap_seeders) {
      config.bootstrap_seeders.push_back(context.get_layout().get_server_endpoint(seeder));
    }
    return config;
  }

  void record_received(Duration time, const Datagram& datagram) override {
    if (!is_paused_) recorder_->record_received(time, datagram);
  }
  void record_sent(Duration time, const Burst& burst) override { recorder_->record_sent(time, burst); }
  void record_event(Duration time, const Event& event) override {
    recorder_->record_event(time, event);
    if (std::holds_alternative<FinishedEvent>(event)) finish_record();
  }

  const NodeProfile& profile_;
  WorkerContext& context_;
  NodeIndex node_index_;
  TrueTime switch_time_{};
  TrueTime exit_time_;
  TrueTime planned_end_time_;
  bool is_paused_ = false;
  bool has_ended_ = false;
  std::unique_ptr<ViewerRecorder> recorder_;
  ViewerMachine machine_;
  Viewer viewer_;
  Timer exit_timer_;
  Timer switch_timer_;
};

class ViewerWorker : public Worker {
 public:
  explicit ViewerWorker(WorkerContext& context)
      : context_(context), tokens_(context.get_world().issue_viewer_tokens(/*token_id=*/0)), part_cache_(tokens_) {}

  void execute_command(const WorkerCommand& command) override {
    using Kind = WorkerCommand::Kind;
    if (command.kind == Kind::kStart) return start_viewer(command);
    const auto entry = viewers_.find(command.node);
    if (entry == viewers_.end()) return;
    LabViewer& viewer = *entry->second;
    if (command.kind == Kind::kSetCondition) viewer.link.set_condition(command.condition);
    if (command.kind == Kind::kPause || command.kind == Kind::kResume) viewer.set_paused(command.kind == Kind::kPause);
    if (command.kind == Kind::kRebind) viewer.host.rebind_socket();
    if (command.kind == Kind::kStop || command.kind == Kind::kKill) viewer.set_restart_time(command.restart_time);
    if (command.kind == Kind::kStop) viewer.host.begin_shutdown();
    if (command.kind == Kind::kKill) remove_viewer(command.node);
  }

  void request_shutdown() override { context_.get_loop().request_stop(); }

  void send_snapshot() override {
    WorkerSnapshot snapshot = context_.create_snapshot();
    for (const auto& [node, viewer] : viewers_) viewer->add_to_snapshot(snapshot);
    context_.send_snapshot(snapshot);
  }

 private:
  void start_viewer(const WorkerCommand& command) {
    // After a short absence, this command may precede the exit timer of the running viewer.
    if (const auto running = viewers_.find(command.node); running != viewers_.end())
      running->second->host.begin_shutdown();
    remove_viewer(command.node);
    const int stream_index = find_stream_choice(context_.get_world(), command.node, command.start_time).stream_index;
    raise_descriptor_limit(viewers_.size() + 1);
    const auto handle_event = [this, node = command.node](const Event& event) {
      context_.log_event(node, event);
      if (!std::holds_alternative<FinishedEvent>(event)) return;
      context_.get_loop().post_task([this, node] {
        if (const auto entry = viewers_.find(node); entry != viewers_.end() && entry->second->has_ended())
          remove_viewer(node);
      });
    };
    viewers_[command.node] = std::make_unique<LabViewer>(
        context_, command, tokens_[stream_index],
        context_.get_layout().get_plan().hashes_all_packets ? nullptr : &part_cache_, handle_event);
  }

  void remove_viewer(NodeIndex node) {
    const auto entry = viewers_.find(node);
    if (entry == viewers_.end()) return;
    entry->second->finish_record();
    WorkerContext::add_socket_usage(entry->second->host, entry->second->link, context_.get_usage());
    viewers_.erase(entry);
  }

  WorkerContext& context_;
  std::vector<ViewerToken> tokens_;  // By stream index.
  VerifiedPartCache part_cache_;
  std::map<NodeIndex, std::unique_ptr<LabViewer>> viewers_;
};

}  // namespace

std::unique_ptr<Worker> create_viewer_worker(WorkerContext& context) { return std::make_unique<ViewerWorker>(context); }

}  // namespace braidcast

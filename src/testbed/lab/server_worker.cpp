#include "publisher/publisher.h"
#include "seeder/seeder.h"
#include "testbed/check/audited_seeder.h"
#include "testbed/lab/recorded_node.h"
#include "testbed/lab/worker.h"
#include "testbed/scenario/check_inputs.h"
#include "testbed/scenario/publisher_setup.h"

namespace braidcast {
namespace {

// The socket and the emulated link of a server.
struct ServerSocket {
  ServerSocket(WorkerContext& context, const WorkerCommand& command)
      : host(context.get_loop(),
             {.socket = {.local_endpoint = context.get_layout().get_local_endpoint(
                             context.get_layout().get_server_endpoint(command.node).port),
                         .buffer_size = kServerBufferSize,
                         .uses_timestamps = true,
                         .packets_per_datagram = context.get_layout().get_plan().packets_per_datagram,
                         .accepts_jumbo_datagrams = true},
              .handle_event =
                  [&context, node = command.node](const Event& event) {
                    context.log_event(node, event);
                    if (std::holds_alternative<FinishedEvent>(event)) context.get_loop().request_stop();
                  }}),
        link(host, context.make_link_config(command.node, command.condition)) {}

  NodeHost host;
  EmulatedLink link;
};

// A server may be killed at any instant, so it sends a snapshot before other nodes can learn of a stored or a published
// segment.
class ServerWorker : public Worker, protected ServerSocket, public RecordedNode {
 public:
  ServerWorker(WorkerContext& context, const WorkerCommand& command)
      : ServerSocket(context, command), RecordedNode(link, context.get_layout().get_start_time()), context_(context) {}

  void execute_command(const WorkerCommand& command) override { link.set_condition(command.condition); }
  void request_shutdown() override { host.begin_shutdown(); }

  void send_snapshot() override {
    WorkerSnapshot snapshot = context_.create_snapshot();
    WorkerContext::add_socket_usage(host, link, snapshot.usage);
    add_record(snapshot);
    context_.send_snapshot(snapshot);
  }

 protected:
  [[nodiscard]] WorkerContext& get_context() const { return context_; }

  void start_node(Node& node) {
    attach_node(node);
    link.attach_node(*this);
    host.attach_node(link);
  }

 private:
  virtual void add_record(WorkerSnapshot& snapshot) const = 0;

  WorkerContext& context_;
};

class SeederWorker : public ServerWorker {
 public:
  SeederWorker(WorkerContext& context, const WorkerCommand& command)
      : ServerWorker(context, command),
        node_(command.node),
        config_{.key = derive_seeder_key(context.get_world().derive_publisher_key()),
                .entropy = generate_secret(),
                .publishers = context.get_layout().list_endpoints(context.get_world().list_default_publishers()),
                .advertised_endpoint = context.get_layout().get_server_endpoint(command.node),
                .upload_cap = context.get_world().get_node(command.node).upload_cap,
                .unix_time_offset = read_unix_time_offset(),
                .site = compute_site_id(context.get_world().get_configured_site(command.node)),
                .peers = context.get_layout().list_endpoints(context.get_world().list_peer_seeders())},
        recorder_(context.get_collector(),
                  make_seeder_profile(context.get_world(), command.node, config_.advertised_endpoint),
                  read_true_time()),
        seeder_([this](NodeOutput& output) { return std::make_unique<Seeder>(config_, output); },
                derive_seeder_keys(context.get_world()), recorder_, *this) {
    start_node(seeder_);
  }

 private:
  void add_record(WorkerSnapshot& snapshot) const override {
    snapshot.records.seeders.push_back(recorder_.get_record(read_true_time()));
  }
  void record_received(Duration /*time*/, const Datagram& datagram) override {
    const NodeIndex source = get_context().find_server(datagram.source).value_or(node_);
    recorder_.record_received(datagram, get_context().get_world().is_server_of_other_site(node_, source));
  }
  void record_sent(Duration time, const Burst& burst) override {
    recorder_.record_sent(time, burst,
                          get_context().find_server(burst.destination) ? kServerPeerGroup : kUnknownViewerPeerGroup);
  }
  void record_event(Duration time, const Event& event) override {
    recorder_.record_event(time, event);
    if (std::holds_alternative<StoredEvent>(event)) send_snapshot();
  }

  NodeIndex node_;
  SeederConfig config_;
  SeederRecorder recorder_;
  AuditedSeeder seeder_;
};

class PublisherWorker : public ServerWorker {
 public:
  PublisherWorker(WorkerContext& context, const WorkerCommand& command)
      : ServerWorker(context, command),
        profile_(context.get_world().get_node(command.node)),
        source_(context.get_collector().get_config(profile_.stream_index).source),
        state_(command.publisher_state),
        feed_(create_input(source_, {profile_.group_index, read_true_time()})),
        recorder_(context.get_collector(), profile_.group_index, feed_->get_log(), profile_.stream_index),
        has_lost_feed_(command.condition.has_lost_feed),
        input_timer_(context.get_loop(), [this] { host.call_node([this](TimePoint now) { deliver_input(now); }); }),
        publisher_(make_config(command.node), *this) {
    start_node(publisher_);
    schedule_next_input();
  }

  void execute_command(const WorkerCommand& command) override {
    has_lost_feed_ = command.condition.has_lost_feed;
    ServerWorker::execute_command(command);
  }

 private:
  PublisherConfig make_config(NodeIndex node) {
    PublisherConfig config = make_publisher_config(get_context().get_world(), node, source_, state_);
    config.entropy = generate_secret();
    config.unix_time_offset = read_unix_time_offset();
    config.seeders = get_context().get_layout().list_endpoints(get_context().get_world().list_peer_seeders());
    return config;
  }

  void schedule_next_input() {
    const std::optional<Duration> time = feed_->get_next_time();
    input_timer_.set_deadline(time ? get_context().get_layout().get_start_time() + *time : kNever);
  }

  void deliver_input(TimePoint now) {
    feed_->deliver_input(now - get_context().get_layout().get_start_time(), has_lost_feed_, now, publisher_);
    schedule_next_input();
  }

  void add_record(WorkerSnapshot& snapshot) const override {
    snapshot.records.publishers.push_back(recorder_.get_record());
    snapshot.publisher_state = state_;
  }
  void record_received(Duration /*time*/, const Datagram& /*datagram*/) override {}
  void record_sent(Duration /*time*/, const Burst& burst) override {
    if (recorder_.record_sent(burst)) send_snapshot();
  }
  void record_event(Duration time, const Event& event) override {
    recorder_.record_event(time, event);
    if (std::holds_alternative<PublishedEvent>(event) || std::holds_alternative<IngestStartedEvent>(event))
      send_snapshot();
  }

  const NodeProfile& profile_;
  const SourceStream& source_;
  PublisherState state_;
  std::unique_ptr<ScenarioInput> feed_;
  PublisherRecorder recorder_;
  bool has_lost_feed_;
  Timer input_timer_;
  Publisher publisher_;
};

}  // namespace

std::unique_ptr<Worker> create_server_worker(WorkerContext& context, const WorkerCommand& start_command) {
  if (context.get_world().get_node(start_command.node).role == NodeRole::kPublisher) {
    return std::make_unique<PublisherWorker>(context, start_command);
  }
  return std::make_unique<SeederWorker>(context, start_command);
}

}  // namespace braidcast

#include "publisher/publisher.h"
#include "seeder/seeder.h"
#include "testbed/check/audited_seeder.h"
#include "testbed/lab/recorded_node.h"
#include "testbed/lab/worker.h"
#include "testbed/scenario/check_inputs.h"
#include "testbed/scenario/synthetic_stream.h"

namespace braidcast {
namespace {

// A segment that starts longer ago than this began while the publisher was paused, and is not part of the stream.
constexpr Duration kMaxIngestLateness = 500ms;

// The socket and the emulated link of a server.
struct ServerSocket {
  ServerSocket(WorkerContext& context, const WorkerCommand& command)
      : host(context.get_loop(), {.socket = {.local_endpoint = context.get_layout().get_local_endpoint(
                                                 context.get_layout().get_server_endpoint(command.node).port),
                                             .buffer_size = kServerBufferSize,
                                             .uses_timestamps = true},
                                  .handle_event =
                                      [&context, node = command.node](const Event& event) {
                                        context.log_event(node, event);
                                        if (std::holds_alternative<FinishedEvent>(event))
                                          context.get_loop().request_stop();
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
    add_record(snapshot.records);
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
  virtual void add_record(RunRecords& records) const = 0;

  WorkerContext& context_;
};

class SeederWorker : public ServerWorker {
 public:
  SeederWorker(WorkerContext& context, const WorkerCommand& command)
      : ServerWorker(context, command),
        config_{.key = derive_seeder_key(context.get_world().derive_publisher_key()),
                .entropy = generate_secret(),
                .publishers = context.get_layout().list_publisher_endpoints(),
                .advertised_endpoint = context.get_layout().get_server_endpoint(command.node),
                .upload_cap = context.get_world().get_node(command.node).upload_cap,
                .unix_time_offset = read_unix_time_offset()},
        recorder_(context.get_collector(),
                  make_seeder_profile(context.get_world(), command.node, config_.advertised_endpoint),
                  read_true_time()),
        seeder_([this](NodeOutput& output) { return std::make_unique<Seeder>(config_, output); }, config_.key,
                recorder_, *this) {
    start_node(seeder_);
  }

 private:
  void add_record(RunRecords& records) const override {
    records.seeders.push_back(recorder_.get_record(read_true_time()));
  }
  void record_received(Duration /*time*/, const Datagram& datagram) override { recorder_.record_received(datagram); }
  void record_sent(Duration time, const Burst& burst) override {
    recorder_.record_sent(time, burst,
                          get_context().find_server(burst.destination) ? kServerPeerGroup : kUnknownViewerPeerGroup);
  }
  void record_event(Duration time, const Event& event) override {
    recorder_.record_event(time, event);
    if (std::holds_alternative<StoredEvent>(event)) send_snapshot();
  }

  SeederConfig config_;
  SeederRecorder recorder_;
  AuditedSeeder seeder_;
};

class PublisherWorker : public ServerWorker {
 public:
  PublisherWorker(WorkerContext& context, const WorkerCommand& command)
      : ServerWorker(context, command),
        recorder_(context.get_collector(), static_cast<int>(command.node)),
        stream_(context.get_world()),
        chunk_timer_(context.get_loop(), [this] { host.call_node([this](TimePoint now) { ingest_chunk(now); }); }),
        publisher_({.key = context.get_world().derive_publisher_key(),
                    .entropy = generate_secret(),
                    .upload_cap = context.get_world().get_node(command.node).upload_cap,
                    .unix_time_offset = read_unix_time_offset(),
                    .is_standby = command.node > 0,
                    .live_delay = context.get_world().get_live_delay()},
                   *this) {
    start_node(publisher_);
    stream_.seek_to_time(read_true_time());
    schedule_next_chunk();
  }

 private:
  void schedule_next_chunk() {
    const std::optional<Duration> time = stream_.get_next_chunk_time();
    chunk_timer_.set_deadline(time ? get_context().get_layout().get_start_time() + *time : kNever);
  }

  // A chunk's ingest time is when the encoder produced it, so a delay of this process counts against the deadline.
  void ingest_chunk(TimePoint now) {
    const TimePoint start_time = get_context().get_layout().get_start_time();
    const TrueTime chunk_time = stream_.get_next_chunk_time().value_or(now - start_time);
    const StreamChunk chunk = stream_.read_chunk();
    if (chunk.starts_segment && now - start_time - chunk_time > kMaxIngestLateness) {
      stream_.seek_to_time(now - start_time);
      return schedule_next_chunk();
    }
    if (chunk.starts_segment)
      recorder_.record_source_segment(chunk_time, stream_.generate_segment(chunk.segment_index));
    if (!chunk.media.empty()) publisher_.append_media(now, start_time + chunk_time, chunk.media);
    if (chunk.finish_flags) publisher_.finish_segment(now, *chunk.finish_flags);
    if (chunk.starts_segment) send_snapshot();
    schedule_next_chunk();
  }

  void add_record(RunRecords& records) const override { records.publishers.push_back(recorder_.get_record()); }
  void record_received(Duration /*time*/, const Datagram& /*datagram*/) override {}
  void record_sent(Duration /*time*/, const Burst& burst) override { recorder_.record_sent(burst); }
  void record_event(Duration time, const Event& event) override {
    recorder_.record_event(time, event);
    if (std::holds_alternative<PublishedEvent>(event) || std::holds_alternative<IngestStartedEvent>(event))
      send_snapshot();
  }

  PublisherRecorder recorder_;
  SyntheticStream stream_;
  Timer chunk_timer_;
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

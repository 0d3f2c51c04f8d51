#include "testbed/lab/worker.h"

#include <sys/prctl.h>
#include <sys/resource.h>

#include <numeric>

#include "common/error.h"
#include "runtime/logging/log.h"
#include "runtime/loop/signal_watcher.h"

namespace braidcast {
namespace {

constexpr Duration kSnapshotInterval = 1s;
constexpr Duration kLatenessProbeInterval = 50ms;
// Any node of a running stream hears from another machine several times a second.
constexpr RecordTime kRemoteActivityGap = 1s;
// Hundreds of viewers report the same condition, and the logs of all machines are collected in one place.
constexpr std::size_t kMaxLoggedMessageCount = 10;

// What a seeder's pacing tolerates.
constexpr Duration kMaxSeederLateness = 2ms;

Duration get_poll_interval(const LabLayout& layout, NodeRole role) {
  const LabPlan& plan = layout.get_plan();
  // There is only one publisher, so its wakeups cost little.
  return role == NodeRole::kPublisher ? std::min(plan.poll_interval, kBusyPollInterval) : plan.poll_interval;
}

std::string receive_message(MessageChannel& channel) {
  while (true) {
    if (std::optional<std::string> message = channel.dequeue_message()) return *message;
    if (!channel.read_input()) throw UserError("standard input has ended; only \"braidcast lab\" starts this command");
  }
}

}  // namespace

WorkerContext::WorkerContext(const LabLayout& layout, NodeRole role, MessageChannel& channel)
    : layout_(layout),
      channel_(channel),
      loop_(get_poll_interval(layout, role)),
      collector_(layout.list_check_configs()),
      usage_{.role = role} {
  for (NodeIndex node = 0; node < get_world().get_seeders().end; ++node)
    servers_[layout.get_server_endpoint(node)] = node;
}

std::optional<NodeIndex> WorkerContext::find_server(const Endpoint& endpoint) const {
  const auto entry = servers_.find(endpoint);
  return entry == servers_.end() ? std::nullopt : std::optional(entry->second);
}

EmulatedLinkConfig WorkerContext::make_link_config(NodeIndex node, const NodeCondition& condition) {
  std::vector<NodeIndex> publishers(get_world().get_publishers().end);
  std::iota(publishers.begin(), publishers.end(), 0);
  std::vector<Endpoint> other_site_servers;
  if (get_world().get_node(node).site_index != 0) {
    for (const auto& [endpoint, server] : servers_) {
      if (get_world().is_server_of_other_site(node, server)) other_site_servers.push_back(endpoint);
    }
  }
  // Of two servers, the later one applies the path.
  const auto find_path = [this, node](const Endpoint& peer) {
    return get_world().get_path(node, std::min(find_server(peer).value_or(node), node));
  };
  return {.condition = condition,
          .seed = get_world().derive_seed(RandomPurpose::kPacket, node, read_true_time() / 1s),
          .polling_delay = get_poll_interval(layout_, usage_.role) / 2,
          .replays_timeouts = usage_.role == NodeRole::kSeeder && layout_.get_plan().poll_interval > kMaxSeederLateness,
          .publishers = layout_.list_endpoints(publishers),
          .other_site_servers = std::move(other_site_servers),
          .find_path = find_path,
          .observe_arrival = std::bind_front(&WorkerContext::record_arrival, this)};
}

void WorkerContext::record_arrival(TimePoint now, const Endpoint& source, DataSize size) {
  const LabPlan& plan = layout_.get_plan();
  usage_.received_bytes += size.bytes;
  if (plan.hosts.size() == 1 || Endpoint{source.address} == plan.hosts[plan.host_index]) return;
  usage_.remote_received_bytes += size.bytes;
  const RecordTime time = to_record_time(now - layout_.get_start_time());
  std::vector<TimeInterval>& activity = usage_.remote_activity;
  if (activity.empty() || time - activity.back().end_time > kRemoteActivityGap) activity.push_back({time});
  activity.back().end_time = time;
}

void WorkerContext::log_event(NodeIndex node, const Event& event) {
  const auto* log = std::get_if<LogEvent>(&event);
  const auto* finished = std::get_if<FinishedEvent>(&event);
  if (finished != nullptr && !finished->error.empty())
    log_error("{}: {}", get_world().format_node(node), finished->error);
  if (log == nullptr) return;
  const bool is_warning = log->level == LogEvent::Level::kWarning;
  if (layout_.get_plan().is_verbose ||
      (is_warning && read_true_time() >= 0s && logged_messages_.size() < kMaxLoggedMessageCount &&
       logged_messages_.insert(log->message).second)) {
    write_log(
        is_warning ? LogLevel::kWarning : LogLevel::kInfo,
        fmt::format("{:.3f} s: {}: {}", to_seconds(read_true_time()), get_world().format_node(node), log->message));
  }
}

void WorkerContext::record_timer_lateness(Duration lateness) {
  if (read_true_time() >= 0s) usage_.max_timer_lateness = std::max(usage_.max_timer_lateness, lateness);
}

void WorkerContext::add_socket_usage(const NodeHost& host, const EmulatedLink& link, ProcessUsage& usage) {
  usage.socket_drop_count += static_cast<std::int64_t>(host.get_socket_statistics().receive_drop_count);
  usage.sent_bytes += link.get_sent_size().bytes;
}

WorkerSnapshot WorkerContext::create_snapshot() {
  rusage resources{};
  getrusage(RUSAGE_SELF, &resources);
  const auto to_duration = [](timeval time) { return std::chrono::seconds{time.tv_sec} + Duration{time.tv_usec}; };
  usage_.cpu_time = to_duration(resources.ru_utime) + to_duration(resources.ru_stime);
  usage_.peak_memory_bytes = resources.ru_maxrss * 1024;
  return {collector_.get_records(), usage_};
}

void run_worker() {
  MessageChannel channel(FileDescriptor(STDIN_FILENO), FileDescriptor(STDOUT_FILENO));
  const LabLayout layout(deserialize_message<LabPlan>(receive_message(channel)));
  const auto first_command = deserialize_message<WorkerCommand>(receive_message(channel));
  const NodeRole role = layout.get_world().get_node(first_command.node).role;
  prctl(PR_SET_NAME,
        std::array{"braidcast-pub", "braidcast-seed", "braidcast-load"}.at(static_cast<std::size_t>(role)));
  WorkerContext context(layout, role, channel);
  EventLoop& loop = context.get_loop();
  const std::unique_ptr<Worker> worker =
      role == NodeRole::kViewer ? create_viewer_worker(context) : create_server_worker(context, first_command);
  const SignalWatcher signal_watcher(loop, [&] { worker->request_shutdown(); });

  const auto execute_commands = [&] {
    while (const std::optional<std::string> message = channel.dequeue_message()) {
      const auto command = deserialize_message<WorkerCommand>(*message);
      command.kind == WorkerCommand::Kind::kFinish ? loop.request_stop() : worker->execute_command(command);
    }
  };
  ReadWatcher command_watcher(loop, [&] { channel.read_input() ? execute_commands() : loop.request_stop(); });
  command_watcher.set_descriptor(channel.get_input_descriptor());
  execute_commands();

  TimePoint probe_time = read_clock();
  TimePoint snapshot_time = probe_time;
  Timer timer(loop, [&] {
    const TimePoint now = read_clock();
    context.record_timer_lateness(now - probe_time);
    if (now >= snapshot_time) {
      snapshot_time = now + kSnapshotInterval;
      worker->send_snapshot();
    }
    timer.set_deadline(probe_time = now + kLatenessProbeInterval);
  });
  timer.set_deadline(probe_time);
  loop.run_until_stopped();
  worker->send_snapshot();
}

}  // namespace braidcast

#include "testbed/lab/supervisor.h"

#include <csignal>
#include <fstream>
#include <future>
#include <numeric>

#include "runtime/logging/log.h"
#include "runtime/loop/core_count.h"
#include "runtime/loop/signal_watcher.h"
#include "runtime/udp/udp_socket.h"
#include "testbed/lab/host_pinger.h"
#include "testbed/lab/records_file.h"
#include "testbed/lab/worker_handle.h"
#include "testbed/scenario/check_inputs.h"

namespace braidcast {
namespace {

// A loop iteration over this many viewers stays within a few milliseconds.
constexpr int kViewersPerProcess = 250;
constexpr Duration kTickInterval = 1s;
constexpr int kTicksPerProgressLine = 10;
constexpr Duration kFinishTimeout = 10s;

struct CpuTicks {
  double busy = 0;
  double total = 0;
};

// See proc(5). Time that the hypervisor took counts as busy.
CpuTicks read_cpu_ticks() {
  std::ifstream file("/proc/stat");
  std::string label;
  std::array<double, 8> fields{};
  file >> label;
  for (double& field : fields) file >> field;
  const double total = std::accumulate(fields.begin(), fields.end(), 0.0);
  return {total - fields[3] - fields[4], total};
}

class Supervisor {
 public:
  Supervisor(const LabLayout& layout, const SupervisorOptions& options)
      : layout_(layout),
        world_(layout.get_world()),
        options_(options),
        schedule_(world_),
        schedule_timer_(loop_, [this] { run_schedule(); }),
        tick_timer_(loop_, [this] { run_tick(); }),
        finish_timer_(loop_, [this] { is_finishing_ ? loop_.request_stop() : finish_run(true); }),
        signal_watcher_(loop_, [this] { finish_run(false); }),
        host_{.plan = layout.get_plan()} {}

  HostRecords run_until_finished() {
    const std::vector<NodeIndex> servers = layout_.list_nodes({0, world_.get_seeders().end}, host_.plan.host_index);
    raise_descriptor_limit(servers.size() * 2);
    for (const NodeIndex server : servers) {
      const UdpSocket probe({.local_endpoint = layout_.get_local_endpoint(layout_.get_server_endpoint(server).port)});
    }
    if (host_.plan.host_count > 1) pinger_.emplace(loop_, layout_);
    for (const NodeIndex server : servers) {
      if (const Duration start_time = world_.get_server_start_time(server); start_time > -kWarmUpDuration) {
        node_workers_[server] = nullptr;
        joins_.emplace(start_time, server);
      } else {
        start_node(server, read_true_time());
      }
    }
    start_viewer_workers();
    log_info("host {} of {} runs {} servers and {} viewers; the stream starts in {:.1f} s", host_.plan.host_index,
             host_.plan.host_count, servers.size(), node_workers_.size() - servers.size(),
             -to_seconds(read_true_time()));
    run_schedule();
    tick_timer_.set_deadline(layout_.get_start_time());
    finish_timer_.set_deadline(layout_.get_start_time() + layout_.get_end_time());
    loop_.run_until_stopped();

    for (const auto& worker : workers_) {
      if (worker->is_running()) host_.failures.emplace_back("a worker did not finish, and was killed");
      worker->kill_process();
    }
    if (pending_write_.valid()) pending_write_.get();
    HostRecords records = collect_records();
    if (!options_.records_path.empty()) write_records_file(options_.records_path, records);
    return records;
  }

 private:
  using Kind = WorkerCommand::Kind;

  [[nodiscard]] TrueTime read_true_time() const { return read_clock() - layout_.get_start_time(); }

  WorkerHandle* add_worker(const WorkerCommand& first_command, std::string name) {
    const auto on_end = [this] {
      if (is_finishing_ && std::ranges::none_of(workers_, &WorkerHandle::is_running)) loop_.request_stop();
    };
    return workers_
        .emplace_back(std::make_unique<WorkerHandle>(loop_, host_.plan, first_command, std::move(name), on_end))
        .get();
  }

  void start_viewer_workers() {
    const std::vector<NodeIndex> viewers = layout_.list_nodes(world_.get_viewers(), host_.plan.host_index);
    const std::size_t process_count =
        options_.viewer_process_count > 0
            ? options_.viewer_process_count
            : std::clamp<std::size_t>((viewers.size() - 1) / kViewersPerProcess + 1, 1, count_usable_cores());
    for (std::size_t index = 0; index < viewers.size(); ++index) {
      const NodeIndex viewer = viewers[index];
      node_workers_[viewer] = index < process_count
                                  ? add_worker({Kind::kSetCondition, viewer}, fmt::format("viewers {}", index))
                                  : node_workers_.at(viewers[index - process_count]);
      const NodeProfile& profile = world_.get_node(viewer);
      joins_.emplace(profile.join_time, viewer);
      if (profile.return_time > profile.join_time) joins_.emplace(profile.return_time, viewer);
    }
  }

  // What a viewer misses after `start_time` counts as skipped, also if its machine is late.
  void start_node(NodeIndex node, TrueTime start_time) {
    WorkerCommand command{
        .kind = Kind::kStart, .node = node, .condition = schedule_.get_condition(node), .start_time = start_time};
    WorkerHandle*& worker = node_workers_[node];
    if (world_.get_node(node).role != NodeRole::kViewer) {
      if (worker != nullptr) {
        worker->kill_process();
        command.publisher_state = worker->get_snapshot().publisher_state;
      }
      worker = add_worker(command, world_.format_node(node));
    } else if (world_.get_node(node).is_watching(command.start_time) && !schedule_.has_fault(node, ends_process)) {
      command.bootstrap_seeders = schedule_.draw_bootstrap_seeders(node);
      worker->send_command(command);
    }
  }

  // Machines cannot see each other's traffic, so with several the upload cap stands for it.
  [[nodiscard]] DataRate get_send_rate(NodeIndex node) {
    if (host_.plan.host_count > 1) return world_.get_node(node).upload_cap;
    const auto [entry, is_new] = send_rates_.try_emplace(node);
    if (!is_new) return entry->second;
    for (const SeederRecord& seeder : node_workers_.at(node)->get_snapshot().records.seeders) {
      const auto second = static_cast<std::size_t>(seeder.end_time / 1s - 1);
      if (second < seeder.sent_kilobytes.size()) entry->second = {seeder.sent_kilobytes[second] * 1000.0};
    }
    for (const PublisherRecord& publisher : node_workers_.at(node)->get_snapshot().records.publishers) {
      for (const NumberedSegmentRecord& segment : publisher.segments) {
        if (abs(read_true_time() - segment.publish_time) < 2s) entry->second += DataSize{segment.size_bytes} / 2s;
      }
    }
    return entry->second;
  }

  void run_schedule() {
    while (!is_finishing_) {
      const TrueTime join_time = joins_.empty() ? layout_.get_end_time() : joins_.begin()->first;
      const TrueTime fault_time = schedule_.get_next_time().value_or(layout_.get_end_time());
      const TrueTime time = std::min(join_time, fault_time);
      if (time >= layout_.get_end_time()) return;
      if (time > read_true_time()) return schedule_timer_.set_deadline(layout_.get_start_time() + time);
      if (join_time < fault_time) {
        start_node(joins_.extract(joins_.begin()).mapped(), join_time);
        continue;
      }
      send_rates_.clear();
      for (const FaultChange& change :
           schedule_.apply_due_changes(time, std::bind_front(&Supervisor::get_send_rate, this))) {
        if (layout_.get_host_index(change.node) == host_.plan.host_index) apply_fault(change);
      }
    }
  }

  void apply_fault(const FaultChange& change) {
    const bool is_viewer = world_.get_node(change.node).role == NodeRole::kViewer;
    if (!is_viewer) {
      log_info("{:.1f} s: {}{} on {}", to_seconds(change.time), change.is_undo ? "end of " : "",
               format_fault_action(change.action), world_.format_node(change.node));
    }
    WorkerCommand command{Kind::kSetCondition, change.node, schedule_.get_condition(change.node)};
    if (!change.is_undo) {
      FaultRecord& record = host_.records.faults.emplace_back(make_fault_record(world_, schedule_, change));
      record.start_time = to_record_time(read_true_time());
      command.restart_time = record.end_time;
    }
    int signal = 0;
    if (change.action == FaultAction::kKill || change.action == FaultAction::kStop) {
      if (change.is_undo) return start_node(change.node, read_true_time());
      command.kind = change.action == FaultAction::kKill ? Kind::kKill : Kind::kStop;
      signal = change.action == FaultAction::kKill ? SIGKILL : SIGTERM;
    } else if (change.action == FaultAction::kPause) {
      command.kind = change.is_undo ? Kind::kResume : Kind::kPause;
      signal = change.is_undo ? SIGCONT : SIGSTOP;
    } else if (change.action == FaultAction::kRebind) {
      command.kind = Kind::kRebind;
    }
    if (WorkerHandle* worker = node_workers_.at(change.node))
      is_viewer || signal == 0 ? worker->send_command(command) : worker->send_signal(signal);
  }

  void run_tick() {
    const auto second = static_cast<std::size_t>(read_true_time() / kTickInterval);
    tick_timer_.set_deadline(layout_.get_start_time() + kTickInterval * (second + 1));
    if (pinger_ && second == 0) host_.unheard_host_count = pinger_->count_unheard_hosts();
    const CpuTicks ticks = read_cpu_ticks();
    host_.cpu_utilization.resize(
        second, static_cast<float>((ticks.busy - cpu_ticks_.busy) / std::max(ticks.total - cpu_ticks_.total, 1.0)));
    cpu_ticks_ = ticks;
    if (second > 0 && second % kTicksPerProgressLine == 0) log_progress();
    // A slow disk must not delay a fault.
    const bool is_writing = pending_write_.valid() && pending_write_.wait_for(0s) != std::future_status::ready;
    if (!options_.records_path.empty() && !is_writing) {
      pending_write_ = std::async(std::launch::async, write_records_file, options_.records_path, collect_records());
    }
  }

  void log_progress() const {
    std::int64_t played_count = 0;
    std::size_t skipped_count = 0;
    const HostRecords host = collect_records();
    for (const PlayedContentRecord& content : host.records.contents) played_count += content.play_count;
    for (const ViewerRecord& viewer : host.records.viewers) skipped_count += viewer.skips.size();
    log_info("{} s of {} s: {} viewers joined, {} segments played, {} skipped; CPU {:.0f}%", read_true_time() / 1s,
             layout_.get_end_time() / 1s, host.records.viewers.size(), played_count, skipped_count,
             host.cpu_utilization.back() * 100);
  }

  void finish_run(bool is_complete) {
    if (std::exchange(is_finishing_, true)) return;
    host_.is_complete = is_complete;
    if (!is_complete) log_warning("ending the run early after a signal");
    finish_timer_.set_deadline(read_clock() + kFinishTimeout);
    for (const auto& worker : workers_) {
      worker->send_command({Kind::kFinish});
      worker->send_signal(SIGCONT);
    }
    if (std::ranges::none_of(workers_, &WorkerHandle::is_running)) loop_.request_stop();
  }

  [[nodiscard]] HostRecords collect_records() const {
    HostRecords host = host_;
    host.end_time = to_record_time(read_true_time());
    for (const auto& worker : workers_) {
      WorkerSnapshot snapshot = worker->get_snapshot();
      for (SeederRecord& seeder : snapshot.records.seeders) extend_to_fault(seeder);
      host.records.add_records(std::move(snapshot.records));
      host.processes.push_back(std::move(snapshot.usage));
      if (!worker->get_failure().empty()) host.failures.push_back(worker->get_failure());
    }
    return host;
  }

  // A killed seeder ran for up to a snapshot interval after its last snapshot.
  void extend_to_fault(SeederRecord& seeder) const {
    for (const FaultRecord& fault : host_.records.faults) {
      if (fault.role == NodeRole::kSeeder && fault.index == seeder.profile.index &&
          fault.effect == FaultRecord::Effect::kDown &&
          TimeInterval{seeder.end_time, seeder.end_time + 2s}.contains_time(fault.start_time)) {
        seeder.end_time = fault.start_time;
        return;
      }
    }
  }

  const LabLayout& layout_;
  const World& world_;
  const SupervisorOptions& options_;
  FaultSchedule schedule_;
  EventLoop loop_;
  Timer schedule_timer_;
  Timer tick_timer_;
  Timer finish_timer_;
  SignalWatcher signal_watcher_;
  std::optional<HostPinger> pinger_;
  HostRecords host_;                                            // Without the workers' records.
  std::vector<std::unique_ptr<WorkerHandle>> workers_;          // Also those that have ended.
  absl::flat_hash_map<NodeIndex, WorkerHandle*> node_workers_;  // Null until a later stream's publisher starts.
  absl::flat_hash_map<NodeIndex, DataRate> send_rates_;
  std::multimap<TrueTime, NodeIndex> joins_;
  CpuTicks cpu_ticks_ = read_cpu_ticks();
  std::future<void> pending_write_;
  bool is_finishing_ = false;
};

}  // namespace

HostRecords run_host(const LabLayout& layout, const SupervisorOptions& options) {
  return Supervisor(layout, options).run_until_finished();
}

}  // namespace braidcast

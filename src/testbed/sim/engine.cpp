#include "testbed/sim/engine.h"

#include "testbed/sim/task_scheduler.h"

namespace braidcast {
namespace {

// Longer windows save little synchronization, and hold more trains in the mailboxes.
constexpr Duration kMaxWindowDuration = 25ms;
// More shards balance the threads better, but each decrypts and hashes every segment.
constexpr int kViewerShardsPerThread = 3;
// The viewers whose traffic makes a server shard's step, about 100 us, worth handing to another thread.
constexpr int kViewersPerServerShard = 2000;
constexpr int kMaxServerShardsPerThread = 2;

int count_server_shards(const World& world, const SimulationOptions& options) {
  if (options.server_shard_count > 0) return options.server_shard_count;
  if (options.thread_count == 1) return 1;
  const int useful_count = estimate_workload(world) / kViewersPerServerShard;
  return std::clamp(useful_count, 1, options.thread_count * kMaxServerShardsPerThread);
}

}  // namespace

Engine::Engine(const World& world, const SimulationOptions& options, const FaultSchedule& faults, TrueTime end_time)
    : world_(world),
      thread_count_(options.thread_count),
      network_(world, count_server_shards(world, options),
               options.thread_count == 1 ? 1 : options.thread_count * kViewerShardsPerThread) {
  const SharedContext shared{
      world, options, faults, network_, world.issue_viewer_tokens(/*token_id=*/1), derive_seeder_keys(world), end_time};
  for (int index = 0; index < network_.get_shard_count(); ++index) {
    shards_.push_back(std::make_unique<Shard>(shared, index));
  }
}

Duration Engine::compute_window_duration() const {
  Duration duration = kMaxWindowDuration;
  const NodeRange viewers = world_.get_viewers();
  for (NodeIndex node = viewers.begin; node < viewers.end; ++node) {
    duration = std::min(duration, network_.get_lookahead(node));
  }
  return duration;
}

void Engine::run_until(TrueTime time) {
  const Duration window_duration = compute_window_duration();
  const int server_shard_count = network_.get_server_shard_count();
  Window window{.end = now_, .stop_time = time};
  LinkTime step_begin{};
  const auto advance_window = [&] {
    step_begin = window.begin = window.end;
    window.end = std::min(window.begin + window_duration, window.stop_time);
    window.next_end = window.end + window_duration;
    return window.begin < window.end;
  };
  // A single server shard waits for no other, so one task runs all of its steps.
  const Duration task_duration = server_shard_count == 1 ? window_duration : kMinOneWayDelay;
  const auto run_server_task = [&](int index) {
    shards_[index]->run_server_steps(window, step_begin, std::min(step_begin + task_duration, window.end));
  };
  if (!advance_window()) return;
  TaskScheduler({.server_task_count = server_shard_count,
                 .viewer_task_count = network_.get_shard_count() - server_shard_count,
                 .run_server_task = run_server_task,
                 .run_viewer_task = [&](int index) { shards_[server_shard_count + index]->run_viewer_window(window); },
                 .advance_step = [&] { return (step_begin += task_duration) < window.end; },
                 .advance_window = advance_window})
      .run_windows(thread_count_);
  now_ = time;
  for (const std::unique_ptr<Shard>& shard : shards_) shard->release_parts(now_ - kPartRetentionDuration);
}

void Engine::apply_fault(const FaultChange& change) {
  const DepartureShift shift = get_shard(change.node).apply_fault(change);
  if (!shift.moves_packets()) return;
  for (const std::unique_ptr<Shard>& shard : shards_) shard->shift_trains(change.node, shift);
}

std::vector<NodeEvent> Engine::take_events() {
  std::vector<NodeEvent> events;
  for (const std::unique_ptr<Shard>& shard : shards_) {
    std::ranges::move(shard->get_context().events, std::back_inserter(events));
    shard->get_context().events.clear();
  }
  std::ranges::stable_sort(events, {}, [](const NodeEvent& event) { return std::pair(event.time, event.node); });
  return events;
}

RunRecords Engine::finish_run() {
  RunRecords records;
  for (const std::unique_ptr<Shard>& shard : shards_) {
    shard->finish_run();
    records.add_records(std::move(shard->get_context().collector.get_records()));
  }
  return records;
}

TrafficTotals Engine::sum_traffic_totals() const {
  TrafficTotals sum;
  for (const std::unique_ptr<Shard>& shard : shards_) {
    const TrafficTotals& totals = shard->get_context().totals;
    sum.watch_duration += totals.watch_duration;
    sum.request_count += totals.request_count;
    sum.hello_count += totals.hello_count;
    sum.seeder_message_count += totals.seeder_message_count;
    sum.received_packet_count += totals.received_packet_count;
    sum.duplicate_packet_count += totals.duplicate_packet_count;
    sum.media_burst_count += totals.media_burst_count;
    sum.media_packet_count += totals.media_packet_count;
  }
  return sum;
}

}  // namespace braidcast

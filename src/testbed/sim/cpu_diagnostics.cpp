#include "testbed/sim/cpu_diagnostics.h"

#include <fmt/core.h>

namespace braidcast {
namespace {

// Each period of the timeline is a whole number of seconds.
constexpr int kMaxPeriodCount = 300;

}  // namespace

CpuDiagnostics::CpuDiagnostics(const World& world, const Engine& engine) : world_(world), engine_(engine) {
  for (NodeIndex node = world.get_seeders().begin; node < world.get_seeders().end; ++node) {
    if (engine.get_host(node).get_loop() != nullptr) seeders_.push_back(node);
  }
}

void CpuDiagnostics::take_sample(TrueTime time) {
  const Duration duration = std::chrono::floor<std::chrono::seconds>(world_.get_stream_duration());
  const Duration period = std::max(1s, std::chrono::ceil<std::chrono::seconds>(duration / kMaxPeriodCount));
  if (seeders_.empty() || time > duration || (time % period != 0us && time != duration)) return;
  Sample sample = read_sample(time);
  if (time == 0us) {
    first_sample_ = sample;
  } else {
    add_figures(fmt::format("cpu/timeline/{:05}/", latest_sample_.time / 1s), latest_sample_, sample, timeline_);
  }
  latest_sample_ = std::move(sample);
}

void CpuDiagnostics::add_to_report(Report& report) const {
  if (timeline_.empty()) return;
  add_figures("cpu/", first_sample_, latest_sample_, report.diagnostics);
  report.diagnostics.insert(timeline_.begin(), timeline_.end());
}

CpuDiagnostics::Sample CpuDiagnostics::read_sample(TrueTime time) const {
  Sample sample{time};
  for (const NodeIndex node : seeders_) {
    const ServerLoop& loop = *engine_.get_host(node).get_loop();
    sample.spare_times.push_back(loop.get_cpu().get_times(time).spare);
    sample.counters.received_count += loop.get_counters().received_count;
    sample.counters.drop_count += loop.get_counters().drop_count;
    sample.counters.burst_count += loop.get_counters().burst_count;
    sample.counters.lone_message_count += loop.get_counters().lone_message_count;
    sample.counters.total_age += loop.get_counters().total_age;
  }
  for (NodeIndex node = world_.get_viewers().begin; node < world_.get_viewers().end; ++node) {
    const NodeProfile& viewer = world_.get_node(node);
    sample.watch_duration += std::clamp(time, viewer.join_time, viewer.exit_time) - viewer.join_time;
    sample.played_count += engine_.get_host(node).get_played_count();
  }
  return sample;
}

void CpuDiagnostics::add_figures(const std::string& prefix, const Sample& begin, const Sample& end,
                                 Figures& figures) const {
  const double duration_s = to_seconds(end.time - begin.time);
  double& min_utilization = figures[prefix + "min_utilization"] = 1;
  double& max_utilization = figures[prefix + "max_utilization"];
  double& mean_utilization = figures[prefix + "utilization"];
  for (std::size_t index = 0; index < seeders_.size(); ++index) {
    const double utilization =
        1 - to_seconds(to_true_time(end.spare_times[index] - begin.spare_times[index])) / duration_s;
    const SeederGroup& group = world_.get_scenario().seeders[world_.get_node(seeders_[index]).group_index];
    figures[prefix + "group_utilization/" + group.name] += utilization / group.count;
    mean_utilization += utilization / static_cast<double>(seeders_.size());
    min_utilization = std::min(min_utilization, utilization);
    max_utilization = std::max(max_utilization, utilization);
  }
  const auto get_increase = [&](std::int64_t LoopCounters::*counter) {
    return static_cast<double>(end.counters.*counter - begin.counters.*counter);
  };
  const auto add_ratio = [&](const char* key, double numerator, double denominator) {
    figures[prefix + key] = denominator > 0 ? numerator / denominator : 0;
  };
  const double viewer_s = to_seconds(end.watch_duration - begin.watch_duration);
  const double received_count = get_increase(&LoopCounters::received_count);
  const double lone_message_count = get_increase(&LoopCounters::lone_message_count);
  figures[prefix + "receive_drop_count"] = get_increase(&LoopCounters::drop_count);
  add_ratio("received_messages_per_viewer_s", received_count, viewer_s);
  add_ratio("sent_messages_per_viewer_s", get_increase(&LoopCounters::burst_count) + lone_message_count, viewer_s);
  add_ratio("lone_messages_per_viewer_s", lone_message_count, viewer_s);
  add_ratio("message_age_ms", to_milliseconds(end.counters.total_age - begin.counters.total_age), received_count);
  add_ratio("played_segments_per_s", static_cast<double>(end.played_count - begin.played_count), duration_s);
}

}  // namespace braidcast

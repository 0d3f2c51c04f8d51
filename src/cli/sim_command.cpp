#include <CLI/CLI.hpp>

#include "cli/decimal_option.h"
#include "cli/scenario_options.h"
#include "common/assert.h"
#include "runtime/logging/log.h"
#include "runtime/loop/core_count.h"
#include "testbed/sim/event_writer.h"

namespace braidcast {
namespace {

constexpr int kMaxThreadCount = 256;
// With fewer, a thread spends more time waiting for the others than it saves.
constexpr int kMinViewersPerThread = 250;
constexpr auto kProgressInterval = 5s;

struct SimOptions {
  ScenarioOptions scenario;
  std::optional<int> thread_count;
  std::string events_path;
};

int select_thread_count(const World& world) {
  const int useful_count = estimate_workload(world) / kMinViewersPerThread;
  return std::clamp(useful_count, 1, std::min(count_usable_cores(), kMaxThreadCount));
}

int run_sim_command(const SimOptions& arguments) {
  are_assertions_enabled = true;
  const World world(arguments.scenario.load_scenario());
  SimulationOptions options{.thread_count = arguments.thread_count.value_or(select_thread_count(world)),
                            .measures_process = true};
  std::optional<EventWriter> events;
  if (!arguments.events_path.empty()) {
    arguments.scenario.check_events_path(arguments.events_path);
    events.emplace(world, arguments.events_path);
    options.handle_event = [&](const NodeEvent& event) { events->write_event(event); };
    options.handle_fault = [&](const FaultChange& change) { events->write_fault(change); };
  }
  const auto start_time = std::chrono::steady_clock::now();
  auto progress_time = start_time + kProgressInterval;
  options.handle_progress = [&](TrueTime time, TrueTime end_time) {
    if (events) events->flush_file();
    const auto now = std::chrono::steady_clock::now();
    if (now < progress_time) return;
    progress_time = now + kProgressInterval;
    log_info("simulated {} s of {} s in {} s", time / 1s, end_time / 1s, (now - start_time) / 1s);
  };
  Report report = run_simulation(world, options);
  report.diagnostics["process/wall_s"] = (std::chrono::steady_clock::now() - start_time) / 1.0s;
  report.diagnostics["process/thread_count"] = options.thread_count;
  const int exit_status = arguments.scenario.write_results(report);
  if (events) events->flush_file();
  return exit_status;
}

}  // namespace

CommandRunner configure_sim_command(CLI::App& parser) {
  const auto options = std::make_shared<SimOptions>();
  options->scenario.add_options(parser);
  parser.add_option("--events", options->events_path, "Write every node's events, one JSON object per line")
      ->type_name("FILE");
  parser.add_option("--threads", options->thread_count, "Default: by the audience and the cores")
      ->transform(remove_leading_zeros)
      ->check(CLI::Range(1, kMaxThreadCount));
  parser.footer(
      "The result does not depend on the thread count. The exit status is 0 if every promise and every limit of the\n"
      "scenario held, 1 if one did not, and 2 on a usage error.");
  return [options] { return run_sim_command(*options); };
}

}  // namespace braidcast

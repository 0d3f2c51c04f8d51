#include "testbed/sim/simulation.h"

#include <fmt/core.h>

#include "testbed/check/promise_checker.h"
#include "testbed/sim/cpu_diagnostics.h"
#include "testbed/sim/link_diagnostics.h"

namespace braidcast {
namespace {

// Replicating the stream to one seeder costs about as much as serving this many viewers.
constexpr int kViewersPerSeeder = 3;

}  // namespace

int estimate_workload(const World& world) {
  return static_cast<int>(world.get_viewers().get_size() + world.get_seeders().get_size() * kViewersPerSeeder);
}

Report run_simulation(const World& world, const SimulationOptions& options) {
  const TrueTime end_time = world.compute_end_time();
  FaultSchedule faults(world);
  Engine engine(world, options, faults, end_time);
  LinkDiagnostics diagnostics(world, faults, engine, options.measures_process);
  CpuDiagnostics cpu_diagnostics(world, engine);
  std::vector<FaultRecord> fault_records;
  const auto deliver_events = [&] {
    for (const NodeEvent& event : engine.take_events()) options.handle_event(event);
  };

  TrueTime sample_time = 0s;
  for (TrueTime now = -kWarmUpDuration; now < end_time;) {
    now = std::min({sample_time, faults.get_next_time().value_or(end_time), end_time});
    engine.run_until(now);
    deliver_events();
    if (now == sample_time) {
      diagnostics.take_sample(now);
      cpu_diagnostics.take_sample(now);
      if (options.handle_progress) options.handle_progress(now, end_time);
      sample_time += 1s;
    }
    const auto get_send_rate = [&](NodeIndex server) { return diagnostics.get_send_rate(server, now); };
    for (const FaultChange& change : faults.apply_due_changes(now, get_send_rate)) {
      engine.apply_fault(change);
      if (!change.is_undo) fault_records.push_back(make_fault_record(world, faults, change));
      if (options.handle_fault) options.handle_fault(change);
    }
  }

  deliver_events();
  RunRecords records = engine.finish_run();
  records.faults = std::move(fault_records);
  Report report = check_promises(make_check_configs(world, StreamTime{kStreamStartUnixTime}), std::move(records));
  report.title = fmt::format("{}, seed {}, simulated", world.get_scenario().name, world.get_scenario().seed);
  diagnostics.add_to_report(report);
  cpu_diagnostics.add_to_report(report);
  return report;
}

}  // namespace braidcast

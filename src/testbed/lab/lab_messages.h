// What the processes of a run send to each other, and what a machine leaves for merge-reports.
#pragma once

#include "testbed/check/run_timeline.h"
#include "testbed/lab/lab_plan.h"
#include "testbed/scenario/fault_schedule.h"

namespace braidcast {

// From the supervisor to a worker, after the plan. Faults on the process of a server are signals instead.
struct WorkerCommand {
  enum class Kind : std::uint8_t { kStart, kSetCondition, kKill, kStop, kPause, kResume, kRebind, kFinish };

  Kind kind = Kind::kFinish;
  NodeIndex node = 0;
  NodeCondition condition;
  std::vector<NodeIndex> bootstrap_seeders;
  TrueTime restart_time{};         // Of a killed or stopped viewer: until then, what it misses counts as skipped.
  TrueTime start_time{};           // Of a viewer: whether it is before its absence.
  PublisherState publisher_state;  // From the last snapshot of its previous process.
};

// What one worker process cost, and whether the machine kept up with it.
struct ProcessUsage {
  NodeRole role = NodeRole::kViewer;
  Duration cpu_time{};
  std::int64_t peak_memory_bytes = 0;
  Duration max_timer_lateness{};
  std::int64_t socket_drop_count = 0;
  std::int64_t sent_bytes = 0;  // These count IP bytes at the sockets.
  std::int64_t received_bytes = 0;
  std::int64_t remote_received_bytes = 0;
  std::vector<TimeInterval> remote_activity;  // When datagrams from other machines arrived, without long gaps.
};

// From a worker to the supervisor. Each replaces the one before, so a killed worker loses little.
struct WorkerSnapshot {
  RunRecords records;
  ProcessUsage usage;
  PublisherState publisher_state;
};

struct HostRecords {
  LabPlan plan;
  bool is_complete = false;  // False while the run is in progress, and if it was interrupted.
  RecordTime end_time{};
  RunRecords records;
  std::vector<ProcessUsage> processes;
  std::vector<float> cpu_utilization;  // Of the whole machine, from 0 to 1, in each second of the true clock.
  std::vector<std::string> failures;   // Workers and nodes that ended although no fault hit them.
  int unheard_host_count = 0;          // Those from which no ping had arrived when the stream started.
  std::vector<std::string> columns;    // Only in a file. See record_columns.h.
};

// Defined for LabPlan and the types above. deserialize_message throws UserError.
template <typename Message>
std::string serialize_message(const Message& message);
template <typename Message>
Message deserialize_message(const std::string& bytes);

}  // namespace braidcast

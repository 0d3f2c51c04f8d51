#pragma once

#include <array>
#include <utility>
#include <vector>

#include "common/units.h"
#include "protocol/identifiers.h"

namespace braidcast {

// The inclusive upper bounds of a histogram's buckets. One more bucket counts the rest.
inline constexpr std::array<Duration, 9> kLatenessBounds{1ms, 2ms, 5ms, 10ms, 20ms, 50ms, 100ms, 200ms, 500ms};

// The most urgent jobs of seeders that wait for the send rate.
enum class ReplicationBacklog : std::uint8_t { kNone, kAfterViewers, kBeforeViewers };

// Segments that viewers have reported.
struct ReportedCounts {
  std::uint64_t played_count = 0;
  std::uint64_t skipped_count = 0;
  std::uint64_t recent_skip_count = 0;  // Those of the skips that were reported when they were due.

  void operator+=(const ReportedCounts& other) {
    played_count += other.played_count;
    skipped_count += other.skipped_count;
    recent_skip_count += other.recent_skip_count;
  }
};

struct ServerStatistics {
  int viewer_count = 0;
  int seeder_count = 0;
  DataRate committed_rate;
  DataRate usable_capacity;  // The upload cap, or less if clients' reports show that the link carries less.
  double excess_loss = 0;    // What clients have lately reported beyond the loss of their other paths.
  TimePoint loss_report_time = kDistantPast;  // Of the latest viewer's report that `excess_loss` includes.
  bool has_probe_loss = false;                // Probes to other seeders were lately lost.
  double cpu_utilization = 0;   // Of the time that the thread can get, from 0 to 1. Of several threads, the highest.
  double core_utilization = 0;  // Includes the system calls of processes that would yield the core.
  DataRate available_rate;      // To new viewers.
  DataRate unreserved_rate;     // The same, also while no stream accepts them.
  std::pair<int, std::uint64_t> busiest_token;  // Its share count and its ID, or 0 if no token has many.
  DataSize sent_size;
  std::uint64_t viewer_hello_count = 0;  // Those answered with a Welcome.
  std::uint64_t cyclic_probe_count = 0;  // Those with a `probe_cycle_size`.
  std::uint64_t probe_cycle_size_sum = 0;
  std::uint64_t refused_hello_count = 0;  // Hellos whose Welcome offered no rate.
  std::uint64_t refused_retry_count = 0;  // Those of waiting viewers whose Welcome offered less than the stream.
  std::uint64_t denied_connection_count = 0;
  std::uint64_t timed_out_viewer_count = 0;  // Connections on which the viewer fell silent without closing them.
  std::uint64_t shed_viewer_count = 0;
  std::uint64_t reported_played_count = 0;
  std::uint64_t reported_skipped_count = 0;
  std::vector<std::pair<StreamNumber, ReportedCounts>> reported_counts;  // One for each stream and thread.
  std::uint64_t corruption_report_count = 0;
  std::uint64_t opened_connection_count = 0;
  std::uint64_t request_count = 0;
  std::uint64_t burst_count = 0;        // Messages with media.
  std::uint64_t lone_status_count = 0;  // Messages without.
  std::uint64_t expired_job_count = 0;
  // Media packets, by the time from when they were due until they were sent.
  std::array<std::uint64_t, kLatenessBounds.size() + 1> packet_counts_by_lateness{};
};

}  // namespace braidcast

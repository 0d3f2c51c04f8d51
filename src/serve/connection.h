// What a server keeps for one client.
#pragma once

#include "serve/grant_ledger.h"
#include "serve/job_list.h"
#include "serve/sliding_window_counter.h"
#include "serve/token_bucket.h"

namespace braidcast {

struct Connection {
  ConnectionId id = 0;
  MacKey key{};
  Endpoint endpoint;
  Claims::Role role = Claims::Role::kViewer;
  bool needs_status = false;
  bool has_sent_media = false;
  JobKind job_kind = JobKind::kSpare;  // As JobSchedule::kind.
  std::uint32_t status_sequence = 0;
  std::uint32_t corruption_report_sequence = 0;
  TimePoint corruption_report_time = kDistantPast;
  std::uint32_t report_interval = 0;  // For CapacityEstimator::add_report.
  RequestReplayFilter requests;
  TimePoint open_time;
  TimePoint request_time;              // Of the request with the highest sequence number.
  TimePoint idle_start_time;           // That, or when the server's owner last renewed the connection.
  TimePoint status_time;               // When the latest Status was sent.
  TimePoint oldest_due_time = kNever;  // Of the due job that has waited longest.
  TimePoint token_expiry_time;
  SegmentNumber newest_sent_commit = 0;
  SegmentNumber known_segment = 0;  // As in the newest request.
  Edge proven_edge;                 // The latest that was sent with its ingest record.
  TimePoint proof_time = kDistantPast;
  Grant grant;
  TokenBucket committed_bucket;  // While it has tokens, the client is within its committed rate.
  SlidingWindowCounter sent_counter;
  JobList jobs;

  // The kernel's copies evict a connection from the cache between its bursts.
  void prefetch_state() const {
    prefetch_memory(this, sizeof *this);
    jobs.prefetch_jobs();
  }

  [[nodiscard]] TimePoint get_expiry_time() const {
    return std::min(token_expiry_time, idle_start_time + kConnectionIdleTimeout);
  }
};

}  // namespace braidcast

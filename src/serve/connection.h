// What a server keeps for one client.
#pragma once

#include "common/token_bucket.h"
#include "serve/event_budget.h"
#include "serve/grant_ledger.h"
#include "serve/job_list.h"
#include "serve/report_totals.h"
#include "serve/shedding_order.h"
#include "serve/sliding_window_counter.h"
#include "serve/stream_table.h"

namespace braidcast {

// The alignment saves one of its cache lines.
struct alignas(kCacheLineSize) Connection {
  ConnectionId id = 0;
  MessageKey key{};
  Endpoint endpoint;
  Claims::Role role = Claims::Role::kViewer;
  bool needs_status : 1 = false;
  bool has_sent_media : 1 = false;
  bool is_shed : 1 = false;
  bool is_blocked : 1 = false;                             // By FlowControl.
  bool needs_exact_timing : 1 = false;                     // Its newest request had a RequestTiming.
  JobPriority job_priority : 3 = JobPriority::kSpareCopy;  // As JobSchedule::priority.
  std::uint8_t viewer_limit = 0;
  StreamIndex stream_index = 0;
  std::uint8_t proven_part_index = 0;
  std::uint8_t extra_share_count = 0;  // In the SheddingOrder, beyond the first.
  ReportTotals report_totals;
  std::optional<IssuerId> issuer_id;  // Of an issued token.
  std::uint32_t status_sequence = 0;
  std::uint32_t corruption_report_sequence = 0;
  // From `open_time` to ViewerActivity::activity_start_time. A TimePoint would take another cache line.
  std::chrono::duration<std::uint32_t, std::milli> activity_start_offset{};
  TimePoint corruption_report_time = kDistantPast;
  std::uint32_t report_interval = 0;  // For CapacityEstimator::add_report.
  std::uint32_t viewer_id = 0;
  RequestReplayFilter requests;
  TimePoint open_time;
  TimePoint request_time;              // Of the request with the highest sequence number.
  TimePoint idle_start_time;           // That, or when the server's owner last renewed the connection.
  TimePoint status_time;               // When the latest Status was sent.
  TimePoint oldest_due_time = kNever;  // Of the due job that has waited longest.
  TimePoint end_time;                  // When its token expires, or earlier if it is shed.
  ViewerSession session;
  TimePoint viewer_start_time;  // Orders the viewers of a token with a limit.
  SegmentNumber newest_sent_commit = 0;
  SegmentNumber known_segment = 0;   // As in the newest request.
  SegmentNumber proven_segment = 0;  // With `proven_part_index`, the latest edge that was sent with its ingest record.
  TimePoint proof_time = kDistantPast;
  Grant grant;
  TokenBucket committed_bucket;  // While it has tokens, the client is within its committed rate.
  EventBudget message_budget;
  SlidingWindowCounter sent_counter;
  JobList jobs;

  // For a message in either direction.
  void count_message(TimePoint now) { message_budget.add_event(now, grant.compute_message_rate()); }

  // Those that Denials and ViewerReports need.
  [[nodiscard]] Claims get_claims() const {
    return {.role = role,
            .token_id = session.token_id,
            .is_issued = issuer_id.has_value(),
            .viewer_limit = viewer_limit,
            .viewer_id = viewer_id,
            .issuer_id = issuer_id.value_or(0)};
  }

  [[nodiscard]] TimePoint get_expiry_time() const {
    return std::min(end_time, idle_start_time + kConnectionIdleTimeout);
  }
};

}  // namespace braidcast

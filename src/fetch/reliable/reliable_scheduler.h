#pragma once

#include "fetch/job_table.h"
#include "fetch/schedule/segment_forecast.h"
#include "fetch/schedule/sender_rotation.h"

namespace braidcast {

// A viewer's algorithm on reliable connections, which repair and pace by themselves. On each pass it:
//
// 1. selects the segments that can arrive in time at the connections' delivery rate (select_reliable_segments);
// 2. asks a second sender for each job that a stalled connection could make late;
// 3. gives the next ranges, in deadline order, to the senders with the least outstanding, in turn;
// 4. stops at a window, because bytes in a connection cannot be recalled. A slow link's backlog thus stays here.
class ReliableScheduler {
 public:
  // `phase` is in [0, 1), and keeps the bursts of different viewers apart at the seeders.
  ReliableScheduler(const FetchState& state, JobTable& jobs, double phase)
      : state_(state), jobs_(jobs), phase_(phase) {}

  // Returns when to call again if no job ends before.
  TimePoint schedule_jobs(TimePoint now);
  // Whether the latest pass ended at the window, other than for the short time that a retransmission explains.
  [[nodiscard]] bool is_window_full() const { return is_window_full_; }

 private:
  // Linux acknowledges 16 packets singly after a pause of a connection, which doubles the packets that a seeder
  // receives if each part comes from another sender. See journal/websocket-transport.md.
  static constexpr int kRangesPerTurn = 4;

  [[nodiscard]] SegmentForecasts select_segments(TimePoint now, const RateAllocation& senders);
  // Each returns when it has more to do.
  TimePoint request_copies(TimePoint now, const RateAllocation& senders);
  TimePoint request_ranges(TimePoint now, const SegmentForecasts& segments, const RateAllocation& senders);
  // Returns whether a sender that does not have the packets of `job` has taken any.
  bool request_copy(TimePoint now, const PendingJob& job, const RateAllocation& senders);
  // Gives the first packets of `job` to one of `senders`, and returns those, or none while the senders' limits refuse.
  // Only `likely_packets` count toward the sender's share.
  PacketMask assign_job(TimePoint now, PendingJob job, PacketMask likely_packets, const RateAllocation& senders);

  const FetchState& state_;
  JobTable& jobs_;
  SenderRotation rotation_{kRangesPerTurn};
  double phase_;
  TimePoint idle_start_time_ = kNever;  // Since when no selected segment has a request.
  bool is_window_full_ = false;
};

}  // namespace braidcast

#pragma once

#include "fetch/schedule/range_planner.h"
#include "fetch/schedule/repair_policy.h"

namespace braidcast {

// A viewer's algorithm. On each pass it:
//
// 1. orders the senders by loss per unit of bandwidth, and gives each a rate within the TCP-friendly equation and its
//    grant (allocate_rates);
// 2. selects the segments that can arrive in time at the sum of those rates (select_segments);
// 3. requests the lost packets that cannot wait, from other senders than those that lost them (plan_repairs);
// 4. gives the senders, in turn, the next contiguous range of missing packets, sized to their rates (RangePlanner). The
//    other lost packets join that range, and so cost no message.
//
// The MessageBudget limits the requests of all steps, and decides how many copies they get.
//
// A failed job only returns its packets to the missing ones, so failover and catching up need no logic of their own.
class RequestScheduler {
 public:
  // `phase` is in [0, 1), and keeps the bursts of different viewers apart at the seeders.
  RequestScheduler(const FetchState& state, JobTable& jobs, MessageBudget& budget, double phase)
      : state_(state), jobs_(jobs), budget_(budget), bursts_(state, jobs), ranges_(state, bursts_, rotation_, phase) {}

  // Returns when to call again if no job ends before.
  TimePoint schedule_jobs(TimePoint now);

 private:
  void abandon_other_segments(TimePoint now, const SegmentForecasts& forecasts, const SegmentForecasts& selection);
  TimePoint request_due_repairs(const SchedulingPass& pass);
  void request_repairs(const SchedulingPass& pass, const Download& download, const RepairBatch& batch);
  void request_repair_copy(const SchedulingPass& pass, const Download& download, RepairBatch batch, int copy_index,
                           const RequestSpread& spread);

  const FetchState& state_;
  JobTable& jobs_;
  MessageBudget& budget_;
  BurstPlanner bursts_;
  SenderRotation rotation_;
  RangePlanner ranges_;
};

}  // namespace braidcast

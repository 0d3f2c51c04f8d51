#pragma once

#include "fetch/schedule/burst_planner.h"
#include "fetch/schedule/repair_policy.h"
#include "fetch/schedule/segment_forecast.h"
#include "fetch/schedule/sender_rotation.h"

namespace braidcast {

// A viewer's algorithm. On each pass it:
//
// 1. orders the senders by loss per unit of bandwidth, and gives each a rate within the TCP-friendly equation and its
//    grant (allocate_rates);
// 2. selects the segments that can arrive in time at the sum of those rates (select_segments);
// 3. requests the lost packets that cannot wait, from other senders than those that lost them (plan_repairs);
// 4. gives the senders, in turn, the next contiguous range of missing packets, sized to their rates. The other lost
//    packets join that range, and so cost no message.
//
// A failed job only returns its packets to the missing ones, so failover and catching up need no logic of their own.
class RequestScheduler {
 public:
  // `phase` is in [0, 1), and keeps the bursts of different viewers apart at the seeders.
  RequestScheduler(const FetchState& state, JobTable& jobs, double phase)
      : state_(state), jobs_(jobs), bursts_(state, jobs), phase_(phase) {}

  // Returns when to call again if no job ends before.
  TimePoint schedule_jobs(TimePoint now);

 private:
  // The first packets in deadline order that are to be requested in a range.
  struct RangeStart {
    const SegmentForecast* segment = nullptr;  // Null if there are none.
    int part_index = 0;
    PacketMask packets = 0;
  };

  void abandon_other_segments(const SegmentForecasts& forecasts);
  TimePoint request_due_repairs(TimePoint now, const Download& download);
  void request_repair_copy(TimePoint now, const Download& download, RepairBatch batch, int copy_index);
  TimePoint request_ranges(TimePoint now);
  // Returns whether it created a job.
  bool request_range(TimePoint now, const Turn& turn);
  void add_waiting_repairs(TimePoint now, const Path& path, BurstRequest& burst, int max_packet_count) const;
  TimePoint request_probe(TimePoint now);

  [[nodiscard]] RangeStart find_range_start(TimePoint now) const;
  // How long after their parts reach the senders the packets of `segment` are requested.
  [[nodiscard]] Duration compute_lag(const SegmentForecast& segment) const;
  [[nodiscard]] int compute_range_size(const SenderRate& sender) const;

  const FetchState& state_;
  JobTable& jobs_;
  BurstPlanner bursts_;
  SenderRotation rotation_;
  double phase_;
  TimePoint request_time_ = kDistantPast;  // Of the last range or probe.
  std::size_t probe_count_ = 0;

  // Of the current pass.
  RateAllocation senders_;
  SegmentForecasts segments_;
  double spare_fraction_ = 0;  // The home link's rate beyond the demand, as a fraction of the demand, at most 1.
};

}  // namespace braidcast

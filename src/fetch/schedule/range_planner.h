#pragma once

#include "fetch/schedule/burst_planner.h"
#include "fetch/schedule/segment_forecast.h"
#include "fetch/schedule/sender_rotation.h"

namespace braidcast {

// What one pass of the scheduler works with.
struct SchedulingPass {
  TimePoint now;
  RateAllocation senders;
  SegmentForecasts segments;  // Those that are selected, in deadline order.
};

// Cuts the missing packets into contiguous ranges, and gives each to the sender whose turn it is. A range is requested
// just before it starts, so that the choice of its sender is as late as possible.
class RangePlanner {
 public:
  RangePlanner(const FetchState& state, BurstPlanner& bursts, SenderRotation& rotation, double phase)
      : state_(state), bursts_(bursts), rotation_(rotation), phase_(phase) {}

  // Returns when the next range is due.
  TimePoint request_ranges(const SchedulingPass& pass);
  // The requests per second for ranges on a link with the reference round trip, without their copies.
  [[nodiscard]] double compute_reference_range_rate(const RateAllocation& senders) const;

 private:
  // The first missing packets in deadline order, apart from the few that a RepairBatch holds.
  struct RangeStart {
    const SegmentForecast* segment = nullptr;  // Null if there are none.
    int part_index = 0;
    PacketMask packets = 0;
  };

  [[nodiscard]] RangeStart find_range_start(const SchedulingPass& pass) const;
  // How long after their parts reach the senders the packets of `segment` leave. Below 0 if no time may be lost.
  [[nodiscard]] Duration compute_lag(const SegmentForecast& segment) const;
  [[nodiscard]] int compute_range_size(const SenderRate& sender, double headroom, bool is_urgent) const;
  // Returns whether it created a job.
  bool request_range(const SchedulingPass& pass, const Turn& turn);
  void add_waiting_repairs(const SchedulingPass& pass, const Path& path, BurstRequest& burst) const;
  // Fills `burst` from `start` on. Returns how many of those packets are unlikely to exist.
  int add_next_packets(TimePoint now, const RangeStart& start, BurstRequest& burst) const;
  // Requests the same packets of the segment after `segment`.
  void request_standing_burst(const SchedulingPass& pass, const Path& path, const SegmentForecast& segment,
                              const BurstRequest& burst);

  const FetchState& state_;
  BurstPlanner& bursts_;
  SenderRotation& rotation_;
  double phase_;
};

}  // namespace braidcast

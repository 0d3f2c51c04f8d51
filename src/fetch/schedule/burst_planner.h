#pragma once

#include "fetch/job_table.h"
#include "fetch/schedule/burst_schedule.h"

namespace braidcast {

// Packets that one sender is to send as one message.
struct BurstRequest {
  struct Piece {
    const Download* download = nullptr;
    int part_index = 0;
    PacketMask packets = 0;
  };

  absl::InlinedVector<Piece, kStatusJobCount> pieces;
  int packet_count = 0;
  int max_packet_count = 0;
  TimePoint release_time = kDistantPast;  // It does not leave earlier.
  bool is_urgent = false;                 // It may share the link's queue with other bursts.
  int request_copy_count = 1;

  // Adds the first of `packets`, as far as they fit, and returns them.
  PacketMask add_packets(const Download& download, int part_index, PacketMask packets);
};

// Gives each burst its own period on the home link, so that the bursts of different senders do not collide.
class BurstPlanner {
 public:
  BurstPlanner(const FetchState& state, JobTable& jobs) : state_(state), jobs_(jobs) {}

  // The first send time from `earliest_time` on at which a full burst of the most distant sender finds the link free.
  [[nodiscard]] TimePoint find_send_time(TimePoint earliest_time) const;
  // Whether a link that is slower than the stream has no free period soon. A later burst would be planned at a rate
  // that may be outdated by then.
  [[nodiscard]] bool is_schedule_full(TimePoint now, bool is_urgent) const;
  // How long before a burst its request must leave, so that jitter does not move the burst out of its period.
  [[nodiscard]] Duration get_timing_margin() const;
  // The most packets in the next burst.
  [[nodiscard]] int get_max_packet_count() const;
  // Creates the jobs of `burst`, as far as the sender's limit allows. Returns their packet count.
  int request_burst(TimePoint now, const Path& path, const BurstRequest& burst);

 private:
  // Whether the next burst's packets leave one by one.
  [[nodiscard]] bool is_train() const;
  // The arrival time, and for a train the lane, for packets that take `duration` at the link's whole rate.
  [[nodiscard]] std::pair<TimePoint, int> find_period(TimePoint earliest_time, Duration duration) const;

  const FetchState& state_;
  JobTable& jobs_;
  // A burst occupies all lanes, and a train one: it has every kLaneCount-th packet slot. A sender's delay then bunches
  // only that share of the packets.
  static constexpr int kLaneCount = 3;
  std::array<BurstSchedule, kLaneCount> lanes_;
  TimePoint slot_time_{};                // Of a recent packet slot of the first lane.
  TimePoint drain_time_ = kDistantPast;  // Of the queue that urgent bursts have caused.
  int train_packet_count_ = 0;           // Since the last burst that was not a train.
};

}  // namespace braidcast

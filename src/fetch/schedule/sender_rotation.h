#pragma once

#include "fetch/estimate/sender_rates.h"

namespace braidcast {

inline constexpr Duration kRetryInterval = 40ms;  // While the senders' limits refuse a job.

// One sender's next range of packets.
struct Turn {
  const SenderRate* sender = nullptr;  // Null while all senders' windows are full.
  TimePoint start_time = kNever;       // From when its rate allows the range.
};

// Lets the senders take turns, by weighted fair queueing. Over time each gets its share, and none gets more than its
// maximum rate or more outstanding packets than its window.
class SenderRotation {
 public:
  // A sender that has begun a turn is preferred until it has had `ranges_per_turn` ranges.
  explicit SenderRotation(int ranges_per_turn = 1) : ranges_per_turn_(ranges_per_turn) {}

  // The sender that is furthest behind its share, among those that can start at `start_time`, or else the one that can
  // start first. The order of `senders` breaks ties.
  [[nodiscard]] Turn select_turn(const FetchState& state, const RateAllocation& senders, TimePoint start_time);
  void charge_sender(const SenderRate& sender, TimePoint start_time, int packet_count);

 private:
  struct Account {
    PathId id = 0;
    double virtual_time = 0;  // Seconds of its share that it has been asked for, divided by `ranges_per_turn_`.
    // What it had yet to send at `charge_time`. A size, because its maximum rate may rise a hundredfold.
    DataSize unsent_size;
    TimePoint charge_time = kDistantPast;
    std::int64_t refunded_count = 0;
    int turn_range_count = 0;  // Of its unfinished turn.
  };

  Account& get_account(const Path& path);

  int ranges_per_turn_;
  absl::InlinedVector<Account, 12> accounts_;
  double virtual_time_ = 0;  // The highest at which a turn has started.
};

}  // namespace braidcast

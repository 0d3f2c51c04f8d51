#pragma once

#include <vector>

#include "protocol/messages.h"

namespace braidcast {

[[nodiscard]] bool is_plausible_reading(const ClockReading& reading);

// Estimates each epoch's stream clock from several senders. A reading is taken after the request that it answers was
// sent, so the reading minus that send time is an upper bound of the offset, however asymmetric the path is.
class ClockEstimator {
 public:
  // `reading` was taken `hold_time` after a message that was sent at `send_time` had arrived. A process has one vote.
  void add_reading(TimePoint now, const Endpoint& source, const ClockReading& reading, TimePoint send_time,
                   Duration hold_time, ProcessId process_id = 0);

  // Stream time minus node time: the upper median of the senders' bounds, so that a minority of liars cannot move it.
  [[nodiscard]] std::optional<Duration> get_offset(TimePoint now, SegmentNumber epoch) const;
  // How far that offset is above the true one if the paths are symmetric: half of a round trip.
  [[nodiscard]] Duration estimate_offset_error(TimePoint now, SegmentNumber epoch) const;

  // The lowest of those bounds. One liar can set it.
  [[nodiscard]] std::optional<Duration> get_min_offset(TimePoint now, SegmentNumber epoch) const;

  // Whether the latest reading of `source` for `epoch` contradicted the estimate.
  [[nodiscard]] bool is_contradicted(const Endpoint& source, SegmentNumber epoch) const;
  // Whether `source` has contradicted most others for longer than a change of any honest clock takes to reach them all.
  // Its bounds then count only while there are no others, until it agrees with them again.
  [[nodiscard]] bool is_outlier(const Endpoint& source) const;
  // Whether a reading that arrived at `time` or later has agreed with the estimate.
  [[nodiscard]] bool is_confirmed_since(TimePoint time) const { return confirmation_time_ >= time; }

 private:
  // The offsets that readings allow.
  struct Interval {
    Duration lower{};
    Duration upper{};

    // Whether the two are further apart than the seeders' own errors explain.
    [[nodiscard]] bool contradicts_interval(const Interval& other) const;
  };
  using Intervals = absl::InlinedVector<Interval, 32>;

  struct Bound {
    Endpoint source;
    ProcessId process_id = 0;
    SegmentNumber epoch = 0;
    Interval interval;
    TimePoint update_time{};
    TimePoint contradiction_time = kNever;  // Since when its readings have contradicted the estimate.
    bool is_outlier = false;

    [[nodiscard]] Interval get_aged_interval(TimePoint now) const;
  };

  // Those that count for the estimate.
  [[nodiscard]] Intervals list_intervals(TimePoint now, SegmentNumber epoch) const;
  // The upper median of each end. Requires an interval.
  static Interval compute_median(Intervals intervals);
  // Returns the stored bound, or null if `new_bound` adds nothing.
  Bound* store_bound(const Bound& new_bound);
  void classify_bound(TimePoint now, Bound& bound);

  TimePoint confirmation_time_ = kDistantPast;
  std::vector<Bound> bounds_;
};

}  // namespace braidcast

#pragma once

#include <vector>

#include "protocol/messages.h"

namespace braidcast {

[[nodiscard]] bool is_plausible_reading(const ClockReading& reading);

// Estimates each epoch's stream clock from several senders. A reading is taken after the request that it answers was
// sent, so the reading minus that send time is an upper bound of the offset, however asymmetric the path is.
class ClockEstimator {
 public:
  // `reading` was taken `hold_time` after a message that was sent at `send_time` had arrived.
  void add_reading(TimePoint now, const Endpoint& source, const ClockReading& reading, TimePoint send_time,
                   Duration hold_time);

  // Stream time minus node time: the upper median of the senders' bounds, so that a minority of liars cannot move it.
  [[nodiscard]] std::optional<Duration> get_offset(TimePoint now, SegmentNumber epoch) const;

  // Whether the bound of `source` is further from the estimate than path delays of `rtt` and clock errors explain.
  [[nodiscard]] bool is_outlier(TimePoint now, const Endpoint& source, SegmentNumber epoch, Duration rtt) const;

 private:
  using Offsets = absl::InlinedVector<Duration, 32>;

  struct Bound {
    Endpoint source;
    SegmentNumber epoch = 0;
    Duration offset{};
    TimePoint update_time{};

    [[nodiscard]] Duration get_aged_offset(TimePoint now) const;
  };

  [[nodiscard]] Offsets list_sorted_offsets(TimePoint now, SegmentNumber epoch) const;

  std::vector<Bound> bounds_;
};

}  // namespace braidcast

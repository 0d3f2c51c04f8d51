#pragma once

#include <array>

#include "common/units.h"

namespace braidcast {

// How much a viewer may have outstanding on its reliable connections, in time at their delivery rate.
//
// A lossy link and a slow one both deliver late, but need opposite windows. TCP's repairs take several round trips, and
// on a slow link, connections with more than the link holds only take it from each other. As in TCP Vegas, a standing
// queue tells them apart: it delays every message, whereas some always escape the loss.
class OutstandingWindow {
 public:
  // `rtt` is a sample of any connection, with its queueing and retransmissions. `base_rtt` is what the paths know of
  // the route.
  void add_rtt(TimePoint now, Duration rtt, Duration base_rtt);
  // Records that the window has held back a request.
  void mark_full() { was_full_ = true; }

  // The least of the recent samples, or 0.
  [[nodiscard]] Duration get_min_rtt() const;
  // The round trip without a queue, or 0.
  [[nodiscard]] Duration get_base_rtt() const { return base_rtt_; }
  // Whether the link is the limit, so that a copy takes the time of other packets.
  [[nodiscard]] bool is_link_limited() const;
  // `rtt` is that of the nearest sender.
  [[nodiscard]] Duration compute_duration(TimePoint now, Duration rtt) const;

 private:
  void finish_round(TimePoint now);

  TimePoint period_start_ = kDistantPast;
  std::array<Duration, 2> min_rtts_{Duration::max(), Duration::max()};  // Of this period, and of the one before.
  Duration base_rtt_{};
  TimePoint round_start_ = kDistantPast;
  Duration round_min_rtt_ = Duration::max();
  TimePoint queue_time_ = kDistantPast;  // The end of the last round with a standing queue.
  bool was_full_ = false;                // In this round.
  double scale_ = 1;                     // Of the longest duration.
};

}  // namespace braidcast

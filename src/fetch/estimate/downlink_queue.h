#pragma once

#include <vector>

#include "fetch/estimate/link_capacity_estimator.h"
#include "fetch/path.h"

namespace braidcast {

// For this long after a fade or a step of its capacity, a link is expected to change again.
inline constexpr Duration kVariableLinkWindow = 30s;

// Follows the first-in, first-out queue that all paths share on the home link. A datagram's entry time is when it would
// have arrived without that queue. See journal/fading-links.md.
class DownlinkQueue {
 public:
  // Both return the busy period that the datagram ends, if any. `min_entry_time` is a lower bound.
  std::optional<BusyPeriod> add_packet(TimePoint now, PathId path, TimePoint min_entry_time);
  // A Status ends a burst of `burst_packet_count` packets. `queue_delay` follows from its sender's timestamp.
  // `follows_step` says that the capacity has just changed.
  std::optional<BusyPeriod> add_status(TimePoint now, PathId path, Duration queue_delay, int burst_packet_count,
                                       bool follows_step);
  // For a link that has turned out to drop what it cannot carry.
  void clear_buffering() { long_delay_time_ = kDistantPast; }

  // Whether the viewer's own bursts have recently queued for long, as they do when a link with a deep queue fades. A
  // queue of other flows does not count: a viewer that kept it short would starve.
  [[nodiscard]] bool is_buffering() const;
  // Whether no datagram that entered after `entry_time` has arrived.
  [[nodiscard]] bool may_hold(TimePoint entry_time) const;
  // For a message that has arrived, measures no busy period, and entered no earlier than `time`.
  void record_entry_time(TimePoint time) { head_time_ = std::max(head_time_, time); }
  // Whether the link is still delivering an old backlog for which no job waits.
  [[nodiscard]] bool has_expired_backlog(TimePoint now) const;
  [[nodiscard]] TimePoint get_arrival_time() const { return arrival_time_; }

 private:
  // The packets since the last Status.
  struct Burst {
    int packet_count = 0;
    PathId path = 0;         // 0 if they are of several bursts.
    Duration leading_gap{};  // Before the first of them.
    Duration max_gap{};      // Between two of them.
  };

  void classify_delay(TimePoint now, PathId path, TimePoint entry_time, bool follows_step);
  std::optional<BusyPeriod> finish_busy_period(TimePoint now, TimePoint entry_time);

  Burst burst_;
  TimePoint arrival_time_ = kDistantPast;  // Of the last datagram.
  TimePoint head_time_ = kDistantPast;     // The latest entry time of any datagram that has arrived.
  TimePoint status_time_ = kDistantPast;
  TimePoint status_entry_time_ = kDistantPast;
  bool has_job_ = true;  // The last packet had one.

  TimePoint long_delay_time_ = kDistantPast;
  double own_delay_ratio_ = 0.5;  // Of the latest long delays, those that the viewer's own bursts explain.

  TimePoint period_end_time_ = kDistantPast;  // Of the last busy period.
  std::vector<TimePoint> packet_times_;       // Of the arrivals since then.
};

}  // namespace braidcast

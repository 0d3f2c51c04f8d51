#pragma once

#include "fetch/fetch_state.h"

namespace braidcast {

// Of the stream's rate. A viewer with less cannot fetch every segment.
inline constexpr double kRateLimitFactor = 0.95;

// Decides which segments a viewer gives up when its rate cannot carry all of them.
//
// After an outage of the senders, their viewers all have the same backlog. Serving it in deadline order would spend the
// pool on segments that are nearly due, and leave every later one as short of time. Those are therefore given up first.
class LoadShedder {
 public:
  explicit LoadShedder(FetchState& state) : state_(state) {}

  // Abandons the planned downloads that an outage has delayed too much.
  void shed_downloads(TimePoint now);
  // Whether a first transmission of `size` is worth planning. It would begin at `start_time` and take `duration`.
  [[nodiscard]] bool is_feasible(const Download& download, DataSize size, TimePoint start_time,
                                 Duration duration) const;

  // Whether an outage has delayed `download` so much that its remaining `size` is not worth sending from `start_time`.
  [[nodiscard]] bool is_shed(const Download& download, DataSize size, TimePoint start_time) const;

  // Whether the viewer had no sender a moment ago, so that its rate is still rising.
  [[nodiscard]] bool is_reconnecting(TimePoint now) const;

 private:
  // Whether `download` began well before the end of an outage, and the senders have no capacity to spare.
  [[nodiscard]] bool is_expendable(const Download& download) const;
  [[nodiscard]] Duration compute_fair_duration(DataSize size) const;

  FetchState& state_;
  double usual_utilization_ = 0;                 // The senders' mean, apart from outages and their aftermath.
  TimePoint disconnection_time_ = kDistantPast;  // When there last was no sender.
  TimePoint shortage_start_time_ = kNever;  // Since when the senders have committed much less than the stream's rate.
  TimePoint outage_time_ = kDistantPast;    // The latest time at which that had lasted.
};

}  // namespace braidcast

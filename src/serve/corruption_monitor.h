#pragma once

#include "common/time.h"

namespace braidcast {

// Concludes from the reports of leaving viewers that the server corrupts packets, as with faulty memory or a faulty
// network adapter. Together, viewers find that out long before each could by itself.
class CorruptionMonitor {
 public:
  // For a viewer that got a corrupt packet and leaves after `connection_age`. `viewer_count` others stay.
  void add_report(TimePoint now, Duration connection_age, int viewer_count);
  [[nodiscard]] bool is_corrupting(TimePoint now) const { return now < corruption_flag_end_time_; }

 private:
  TimePoint window_start_time_ = kDistantPast;
  int report_count_ = 0;
  Duration reported_duration_{};  // The sum of the reporters' connection ages, each limited to the window.
  TimePoint corruption_flag_end_time_ = kDistantPast;
};

}  // namespace braidcast

#pragma once

#include <absl/container/flat_hash_set.h>

#include "common/time.h"

namespace braidcast {

// Concludes from the reports of leaving viewers that the server corrupts packets, as with faulty memory or a faulty
// network adapter. Together, viewers find that out long before each could by itself.
class CorruptionMonitor {
 public:
  // For a viewer that got a corrupt packet and leaves after `connection_age`. `viewer_count` others stay.
  // Each `reporter_id` counts once in a window, unless it is the only client.
  void add_report(TimePoint now, std::uint64_t reporter_id, Duration connection_age, int viewer_count);
  // One client may be a whole audience behind one address, so its reports count, but only until there is another.
  void set_single_client(bool has_single_client);
  [[nodiscard]] bool is_corrupting(TimePoint now) const { return now < corruption_flag_end_time_; }

 private:
  TimePoint window_start_time_ = kDistantPast;
  absl::flat_hash_set<std::uint64_t> reporter_ids_;
  Duration reported_duration_{};  // The sum of the reporters' connection ages, each limited to the window.
  int report_count_ = 0;
  bool has_single_client_ = true;
  bool is_flag_of_single_client_ = false;
  TimePoint corruption_flag_end_time_ = kDistantPast;
};

}  // namespace braidcast

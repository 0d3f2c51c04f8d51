#pragma once

#include <vector>

#include "protocol/corruption_flags.h"

namespace braidcast {

// The few recent reports of viewers that a seeder repeats in its heartbeats.
class ReportBuffer {
 public:
  // Returns whether a heartbeat should carry `report` at once, which is at most once in 2 s.
  bool add_report(TimePoint now, const ForwardedReport& report);
  [[nodiscard]] ForwardedReports list_reports(TimePoint now) const;

 private:
  struct Entry {
    ForwardedReport report;
    TimePoint expiry_time{};
  };

  std::vector<Entry> entries_;  // By ascending reporter tag, one for each.
  TimePoint heartbeat_time_ = kDistantPast;
};

}  // namespace braidcast

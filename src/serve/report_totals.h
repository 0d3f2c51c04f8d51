#pragma once

#include <utility>

#include "protocol/messages.h"
#include "serve/server_statistics.h"

namespace braidcast {

// The segment counts of a connection's newest ClientReport. They wrap.
struct ReportTotals {
  std::uint8_t played_count = 0;
  std::uint8_t skipped_count = 0;

  // Adds their increase to `statistics`, and returns it.
  ReportedCounts apply_report(const ClientReport& report, ServerStatistics& statistics) {
    const ReportedCounts increase{
        static_cast<std::uint8_t>(report.played_count - std::exchange(played_count, report.played_count)),
        static_cast<std::uint8_t>(report.skipped_count - std::exchange(skipped_count, report.skipped_count))};
    statistics.reported_played_count += increase.played_count;
    statistics.reported_skipped_count += increase.skipped_count;
    return increase;
  }
};

}  // namespace braidcast

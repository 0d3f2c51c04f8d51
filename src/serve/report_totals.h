#pragma once

#include <utility>

#include "protocol/messages.h"
#include "serve/server_statistics.h"

namespace braidcast {

// The segment counts of a connection's newest ClientReport. They wrap.
struct ReportTotals {
  std::uint8_t played_count = 0;
  std::uint8_t skipped_count = 0;

  // Adds their increase to `statistics`.
  void apply_report(const ClientReport& report, ServerStatistics& statistics) {
    statistics.reported_played_count +=
        static_cast<std::uint8_t>(report.played_count - std::exchange(played_count, report.played_count));
    statistics.reported_skipped_count +=
        static_cast<std::uint8_t>(report.skipped_count - std::exchange(skipped_count, report.skipped_count));
  }
};

}  // namespace braidcast

// Measurements that explain a run but decide nothing.
#pragma once

#include "testbed/check/recovery_check.h"
#include "testbed/check/run_timeline.h"
#include "testbed/report/report.h"

namespace braidcast {

// Nearest-rank percentiles, from the number of samples of each value. All are 0 without samples.
Percentiles compute_percentiles(const std::map<double, std::int64_t>& sample_counts);
void add_percentiles(Report& report, const std::string& name, const std::map<double, std::int64_t>& sample_counts);

// Adds the seeders' load series, the stability of their shares, and the speed and cost of replication.
void add_server_diagnostics(const RunTimeline& timeline, Report& report);

void add_viewer_trace(const RunTimeline& timeline, const RecoveryChecker& checker, Report& report);

}  // namespace braidcast

#pragma once

#include "testbed/check/run_timeline.h"
#include "testbed/report/report.h"

namespace braidcast {

// Adds the traffic between sites to the diagnostics and checks its limits. A segment that is published with all of its
// holders in one site, while another site keeps up with the stream, is a `replication` violation.
void check_sites(const RunTimeline& timeline, const CheckedSites& sites, Report& report);

}  // namespace braidcast

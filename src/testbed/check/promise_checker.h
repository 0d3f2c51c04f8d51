// The checker of the six promises. It sees only what crosses a node's boundary, on the true clock, and shares no logic
// with the protocol. A driver gives each thread a RecordCollector and each node a recorder, adds a FaultRecord for each
// node that a fault hits, joins the collectors' records with add_records, and calls check_promises.
#pragma once

#include "testbed/check/check_config.h"
#include "testbed/check/records.h"
#include "testbed/report/report.h"

namespace braidcast {

Report check_promises(std::span<const CheckConfig> configs, RunRecords records);
// The same for a run with one stream.
inline Report check_promises(const CheckConfig& config, RunRecords records) {
  return check_promises({&config, 1}, std::move(records));
}

}  // namespace braidcast

#pragma once

#include "fetch/estimate/sender_rates.h"
#include "fetch/job_table.h"

namespace braidcast {

// Every sender attaches a new commit to one Status, so a viewer asks only for those that are overdue. Returns when the
// next one is.
TimePoint request_commits(TimePoint now, const FetchState& state, const RateAllocation& senders, JobTable& jobs);

}  // namespace braidcast

#pragma once

#include "fetch/fetch_state.h"

namespace braidcast {

// Whether the narrowest link of `path` is known not to be the home link.
bool is_bottleneck_remote(TimePoint now, const Path& path, const PathList& senders);

// Completes `report` with how `path` compares to the other `senders`, from which its seeder tells its own link's loss.
ClientReport make_client_report(TimePoint now, const Path& path, const PathList& senders, ClientReport report);

}  // namespace braidcast

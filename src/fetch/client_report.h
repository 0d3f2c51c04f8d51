#pragma once

#include "fetch/fetch_state.h"

namespace braidcast {

// Completes `report` with how `path` compares to the other `senders`, from which its seeder tells its own link's loss.
ClientReport make_client_report(const Path& path, const PathList& senders, ClientReport report);

}  // namespace braidcast

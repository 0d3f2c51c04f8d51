// Chooses the seeders that fetch from the publisher. The others fetch from their peers.
#pragma once

#include "publisher/registration.h"

namespace braidcast {

// How many seeders a publisher with `upload_cap` feeds. `stream_rate` counts IP bytes and is above 0.
int compute_feed_limit(DataRate upload_cap, DataRate stream_rate, DataRate mean_seeder_cap, bool has_backlog = false);

[[nodiscard]] bool can_be_fed(const Registration& registration);

// Sets `is_fed` on up to `feed_limit` registrations, and returns their count. It prefers high caps and good links, and
// replaces at most one fed seeder per call, for a much better one.
int select_fed_seeders(Registrations& registrations, int feed_limit);

}  // namespace braidcast

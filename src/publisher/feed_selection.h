// Chooses the seeders that fetch from the publisher. The others fetch from their peers.
#pragma once

#include "publisher/registration.h"

namespace braidcast {

// How many seeders a publisher with `upload_cap` feeds. `stream_rate` counts IP bytes and is above 0.
int compute_feed_limit(DataRate upload_cap, DataRate stream_rate, DataRate mean_seeder_cap, bool has_backlog = false);

// Whether seeders with `upload_cap` can pass the stream on to each other at little cost to their viewers.
[[nodiscard]] bool can_copy_stream(DataRate upload_cap, DataRate stream_rate);

[[nodiscard]] bool can_be_fed(const Registration& registration);
// Whether it can be fed, and its feed is not suspended.
[[nodiscard]] bool is_feed_candidate(const Registration& registration);

// Sets `is_fed` on up to `feed_limit` registrations, and returns their count. It prefers high caps and good links, and
// replaces at most one fed seeder per call, for a much better one. Without `compares_links`, only caps count.
int select_fed_seeders(Registrations& registrations, int feed_limit, bool compares_links = true);

}  // namespace braidcast

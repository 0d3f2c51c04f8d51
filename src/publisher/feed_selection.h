// Chooses the seeders that fetch from the publisher. The others fetch from their peers.
#pragma once

#include "publisher/registration.h"

namespace braidcast {

// How many seeders a publisher with `upload_cap` feeds. `stream_rate` counts IP bytes and is above 0.
int compute_feed_limit(DataRate upload_cap, DataRate stream_rate, DataRate mean_seeder_cap, bool has_backlog = false);

// Whether seeders with `upload_cap` can pass the stream on to each other at little cost to their viewers.
[[nodiscard]] bool can_copy_stream(DataRate upload_cap, DataRate stream_rate);
// Whether it can supply a peer at all, even if that takes most of `upload_cap`.
[[nodiscard]] bool can_forward_stream(DataRate upload_cap, DataRate stream_rate);

// Limits the fed seeders for a link that carries less than the upload cap. The limit lasts twice as long each time that
// it is needed again, and is then lifted in steps.
class FeedThrottle {
 public:
  void set_limit(TimePoint now, int limit);
  [[nodiscard]] int get_limit(TimePoint now) const;

 private:
  int limit_ = 0;
  Duration step_duration_{};
  TimePoint start_time_ = kDistantPast;
};

[[nodiscard]] bool can_be_fed(const Registration& registration);
// Whether it can be fed, and its feed is not suspended.
[[nodiscard]] bool is_feed_candidate(const Registration& registration);

// Sets `is_fed` on up to `feed_limit` registrations, and returns their count. It prefers high caps and good links, and
// replaces at most one fed seeder per call, for a much better one.
int select_fed_seeders(Registrations& registrations, int feed_limit);

}  // namespace braidcast

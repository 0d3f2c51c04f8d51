#pragma once

#include "fetch/message_budget.h"
#include "fetch/network_state.h"
#include "fetch/queue_backoff.h"
#include "fetch/subscription.h"

namespace braidcast {

// What the client knows. The Fetcher owns it, and all other classes read it through a const reference.
struct FetchState : NetworkState {
  FetchState(const FetchPolicy& fetch_policy, std::uint64_t random_seed)
      : NetworkState(fetch_policy, random_seed), queue_backoff(random_seed + 1) {}

  // Whether a new viewer would not start at `time` if it omits a later segment. It chose its first segment before an
  // overflow of its bursts lowered the rate.
  [[nodiscard]] bool can_defer_start(TimePoint time) const {
    return time < subscription.latest_start_time && link.may_have_shallow_queue();
  }
  // The packets of `job` that are presumed to be in the home link's queue at `now`.
  [[nodiscard]] int count_queued_packets(TimePoint now, const Path& path, const PendingJob& job) const;
  // Updates the estimates that follow whole segments, when a viewer has played or skipped `download`.
  void record_outcome(const Download& download);

  Subscription subscription;
  bool has_automatic_delay = false;  // The live delay follows the round trip.
  MessageBudget message_budget;      // A seeder never charges it.
  QueueBackoff queue_backoff;
};

}  // namespace braidcast

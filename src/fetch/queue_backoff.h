// Silences a viewer while a queue that delays both directions grows, such as that of an overloaded machine's network.
// Such a queue drops nothing, and its viewers would keep it full with requests whose answers come too late. See
// journal/bugs/shared-queue-collapse.md.
#pragma once

#include "common/random.h"
#include "fetch/download.h"

namespace braidcast {

struct FetchState;

class QueueBackoff {
 public:
  explicit QueueBackoff(std::uint64_t random_seed) : random_(random_seed) {}

  // For each round trip that a Status or a Welcome shows.
  void add_rtt(TimePoint now, const FetchState& state, Duration rtt);
  // Must precede each pass of the fetcher. Returns whether the backoff ends now.
  bool update_state(TimePoint now, const FetchState& state);
  void record_poll(TimePoint now);

  // The viewer then keeps its senders, and only polls one of them at get_poll_time.
  [[nodiscard]] bool is_active() const { return remaining_count_.has_value(); }
  [[nodiscard]] TimePoint get_poll_time() const { return poll_time_; }
  [[nodiscard]] Duration get_last_rtt() const { return last_rtt_; }
  // Whether the round trip is far above the route's. On a route that has become longer, this ends by itself.
  [[nodiscard]] bool has_queue() const;
  // Viewers that all caught up after a backoff would fill the queue again.
  [[nodiscard]] bool is_omitted(const Download& download) const;

 private:
  [[nodiscard]] bool has_ended_recently(TimePoint now) const;

  Random random_;
  Duration route_rtt_ = 1h;  // The shortest round trip. It rises with time, in case the route has become longer.
  Duration last_rtt_{};
  std::optional<Duration> first_queued_rtt_;  // The first of the present series of long round trips.
  TimePoint sample_time_ = kDistantPast;
  TimePoint excess_time_ = kNever;  // Since then, all round trips have called for a backoff.
  TimePoint end_time_ = kDistantPast;
  TimePoint poll_time_ = kDistantPast;
  std::optional<int> remaining_count_;  // Of the short round trips that end the backoff.
  int max_count_ = 0;                   // From which `remaining_count_` was drawn.
};

}  // namespace braidcast

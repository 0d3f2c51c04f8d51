#pragma once

#include <span>

#include "common/random.h"
#include "fetch/fetch_state.h"

namespace braidcast {

struct Candidate;

// When a busy pool restarts, one TLS handshake with each browser takes most of the time that the live delay has to
// spare. So a browser whose sessions have ended opens one, plays from it, and opens the others one by one while its
// senders have no backlog. See journal/handshake-priority.md.
class ReconnectionPacer {
 public:
  explicit ReconnectionPacer(std::uint64_t random_seed) : random_(random_seed) {}

  // Starts or prolongs the pacing if that session's end is a fault of a busy pool.
  void record_session_end(TimePoint now, const Endpoint& seeder, const FetchState& state);
  // These must precede the changes to `candidate` for that probe or Welcome.
  void record_probe(TimePoint now, const Candidate& candidate, const FetchState& state);
  void record_welcome(TimePoint now, const Candidate& candidate);

  [[nodiscard]] bool is_active(TimePoint now) const { return now < end_time_; }
  // Whether a sender has been heard since the pacing began.
  [[nodiscard]] bool has_live_sender(const FetchState& state) const;
  // Requires is_active. `is_starved` is whether the senders cannot carry the stream.
  [[nodiscard]] bool allows_probe(TimePoint now, const Candidate& candidate, std::span<const Candidate> candidates,
                                  const FetchState& state, bool is_starved) const;

 private:
  [[nodiscard]] bool is_live(const Path& path) const {
    return path.is_open() && path.get_last_receive_time() > start_time_;
  }
  void defer_next_handshake(TimePoint now);

  Random random_;
  TimePoint start_time_ = kDistantPast;
  TimePoint end_time_ = kDistantPast;
  TimePoint next_handshake_time_ = kDistantPast;  // For a viewer that is not starved.
};

}  // namespace braidcast

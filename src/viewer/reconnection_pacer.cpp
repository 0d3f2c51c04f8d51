#include "viewer/reconnection_pacer.h"

#include <algorithm>
#include <cmath>

#include "fetch/pool_delay.h"
#include "fetch/schedule/repair_policy.h"
#include "viewer/candidate_pool.h"

namespace braidcast {
namespace {

// A handshake costs about a second of a viewer's media, so one in this time takes about what a full pool has to spare.
constexpr Duration kMeanHandshakeInterval = 4s;
// For the sessions of four senders and two spares.
constexpr Duration kPacingDuration = 30s;
// Longer than the wait behind the first handshakes of a full pool's audience.
constexpr Duration kHandshakeTimeout = 2500ms;

bool is_sender(const Endpoint& seeder, const FetchState& state) {
  return std::ranges::count(state.paths, seeder, &Path::get_endpoint) > 0;
}

bool has_session(TimePoint now, const Candidate& candidate, const FetchState& state) {
  return candidate.has_open_session(now) || is_sender(candidate.get_endpoint(), state);
}

bool needs_handshake(TimePoint now, const Candidate& candidate, const FetchState& state) {
  return candidate.unanswered_probe_count == 0 && !has_session(now, candidate, state);
}

}  // namespace

void ReconnectionPacer::record_session_end(TimePoint now, const Endpoint& seeder, const FetchState& state) {
  if (state.pool_delay == 0ms || !state.subscription.has_played) return;
  // While the senders deliver, another session that ends was an idle one.
  if (!is_sender(seeder, state) && !is_pool_stalled(now, state.paths, state.pool_delay)) return;
  const auto is_reconnected_sender = [&](const auto& path) { return path->get_endpoint() == seeder && is_live(*path); };
  if (!is_active(now) || std::ranges::any_of(state.paths, is_reconnected_sender)) start_time_ = now;
  end_time_ = now + kPacingDuration;
}

void ReconnectionPacer::record_probe(TimePoint now, const Candidate& candidate, const FetchState& state) {
  if (is_active(now) && needs_handshake(now, candidate, state)) defer_next_handshake(now);
}

void ReconnectionPacer::record_welcome(TimePoint now, const Candidate& candidate) {
  if (is_active(now) && !candidate.has_open_session(now)) defer_next_handshake(now);
}

bool ReconnectionPacer::has_live_sender(const FetchState& state) const {
  return std::ranges::any_of(state.paths, [&](const auto& path) { return is_live(*path); });
}

bool ReconnectionPacer::allows_probe(TimePoint now, const Candidate& candidate, std::span<const Candidate> candidates,
                                     const FetchState& state, bool is_starved) const {
  // The search for further senders would otherwise send all of its Hellos to the present ones.
  if (is_sender(candidate.get_endpoint(), state)) return false;
  if (!needs_handshake(now, candidate, state)) return true;
  if (!is_starved) return now >= next_handshake_time_ && !has_cpu_backlog(state);
  // An attempt is a handshake that has no answer yet, or a new sender that does not suffice yet.
  int attempt_count = 0;
  TimePoint first_attempt_time = now;
  const auto add_attempt = [&](TimePoint time) {
    ++attempt_count;
    first_attempt_time = std::min(first_attempt_time, time);
  };
  for (const Candidate& other : candidates) {
    if (other.unanswered_probe_count > 0 && !has_session(now, other, state)) add_attempt(other.unanswered_time);
  }
  for (const auto& path : state.paths) {
    if (path->get_creation_time() > start_time_) add_attempt(path->get_creation_time());
  }
  // The limit doubles with each timeout, because most candidates may be dead.
  return attempt_count < std::exp2((now - first_attempt_time) / kHandshakeTimeout);
}

void ReconnectionPacer::defer_next_handshake(TimePoint now) {
  next_handshake_time_ = now + scale_duration(kMeanHandshakeInterval, random_.draw_between(0.5, 1.5));
}

}  // namespace braidcast

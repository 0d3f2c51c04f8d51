#include "publisher/handover.h"

#include "publisher/input_buffer.h"

namespace braidcast {
namespace {

// A seeder that has just started reports the standbys after this time.
constexpr Duration kReportDelay = 2 * kFastHeartbeatInterval;
// After this, the stream ends although a standby claims to have input. A late copy shows by then whether it continues.
constexpr Duration kHandoverTimeout = 2 * kMaxCopyLag;
// The same, for the media after a gap or a loss, whose deadline is running.
constexpr Duration kGapHandoverTimeout = 750ms;

// Ends the wait for a standby that began at `start_time`, if there is none or it takes too long.
void expire_hold(TimePoint now, TimePoint& start_time, bool has_standby) {
  if (!has_standby || now - start_time > kGapHandoverTimeout) start_time = kNever;
}

}  // namespace

std::optional<StandbyId> Handover::select_standby(const SeederRegistry& registry) const {
  std::map<StandbyId, int> report_counts;
  int total_count = 0;
  for (const auto& [endpoint, registration] : registry.get_registrations()) {
    const Heartbeat& heartbeat = registration.heartbeat;
    const StandbyId id = heartbeat.standby_id & ~(kInexactFeedFlag | kEndOfInputFlag);
    const bool may_have_more = (heartbeat.standby_id & kEndOfInputFlag) == 0 ||
                               (has_input_ended() && heartbeat.standby_end_timestamp != end_timestamp_);
    if (!registration.is_live || id == 0 || id == own_id_ || !may_have_more) continue;
    ++report_counts[id];
    ++total_count;
  }
  if (2 * total_count <= registry.get_live_count()) return std::nullopt;
  return std::ranges::max_element(report_counts, {}, [](const auto& entry) { return entry.second; })->first;
}

void Handover::record_input_end(TimePoint now, MediaTimestamp end_timestamp) {
  input_end_time_ = now;
  end_timestamp_ = end_timestamp;
}

void Handover::end_epoch() {
  offer_start_time_ = gap_time_ = damage_time_ = kNever;
  may_end_stream_ = false;
  if (!is_leaving()) successor_id_ = 0;
}

void Handover::update_state(TimePoint now, const SeederRegistry& registry, PendingWork work) {
  if ((!is_leaving() && may_open_segment() && !holds_damaged_segment()) || may_end_stream_) return;
  const std::optional<StandbyId> standby_id = select_standby(registry);
  // One report of a loss suffices, because the others may be older.
  const auto reports_inexact_feed = [](const Heartbeat& each) { return (each.standby_id & kInexactFeedFlag) != 0; };
  expire_hold(now, gap_time_, standby_id.has_value());
  expire_hold(now, damage_time_, standby_id && registry.count_live_seeders(reports_inexact_feed) == 0);
  // During an outage of the pool, no report of a standby proves nothing.
  const bool is_informed =
      !has_seen_standby_ || registry.count_voters_live_since(now - kReportDelay) * 2 > registry.get_voter_count();
  offer_start_time_ = has_input_ended() && is_informed ? std::min(offer_start_time_, now) : kNever;
  may_end_stream_ = offer_start_time_ != kNever && (!standby_id || now - offer_start_time_ > kHandoverTimeout);
  // The end of a common feed reaches a standby that lags, and the seeders report that, within this time.
  const Duration common_end_delay = kMaxFeedOffset + registry.get_max_heartbeat_interval();

  successor_id_ = 0;
  if (!standby_id || may_end_stream_ || work.awaits_quorum) return;
  if (has_input_ended() ? now - input_end_time_ >= common_end_delay && !work.has_open_segment
                        : !may_open_segment() && (!work.has_open_segment || holds_damaged_segment())) {
    successor_id_ = *standby_id | (has_input_ended() && !is_shutting_down_ ? kEndOfInputFlag : 0);
  } else if (!has_input_ended() && now - damage_time_ >= kMaxFeedOffset) {
    // By now the standby knows whether its feed has the same loss, although the seeders may not.
    successor_id_ = *standby_id | kInexactFeedFlag;
  }
}

}  // namespace braidcast

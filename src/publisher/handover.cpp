#include "publisher/handover.h"

namespace braidcast {
namespace {

// After this, the stream ends although a standby claims to have input.
constexpr Duration kHandoverTimeout = 3s;
// The same, for the media after a gap or a loss, whose deadline is running.
constexpr Duration kGapHandoverTimeout = 750ms;

// Ends the wait for a standby that began at `start_time`, if there is none or it takes too long.
void expire_hold(TimePoint now, TimePoint& start_time, bool has_standby) {
  if (!has_standby || now - start_time > kGapHandoverTimeout) start_time = kNever;
}

}  // namespace

void Handover::end_epoch() {
  gap_time_ = damage_time_ = kNever;
  if (!is_leaving()) successor_id_ = 0;
}

void Handover::update_state(TimePoint now, const SeederRegistry& registry, PendingWork work) {
  if ((!is_leaving() && may_open_segment() && !holds_damaged_segment()) || may_end_stream_) return;
  const std::optional<StandbyId> standby_id =
      find_majority_report(registry.get_registrations(), [&](const Heartbeat& heartbeat) {
        const StandbyId id = heartbeat.standby_id & ~kInexactFeedFlag;
        return id == 0 || id == own_id_ ? std::nullopt : std::optional(id);
      });
  // One report of a loss suffices, because the others may be older.
  const auto reports_inexact_feed = [](const Heartbeat& each) { return (each.standby_id & kInexactFeedFlag) != 0; };
  expire_hold(now, gap_time_, standby_id.has_value());
  expire_hold(now, damage_time_, standby_id && registry.count_live_seeders(reports_inexact_feed) == 0);
  may_end_stream_ = has_input_ended() && (!standby_id || now - input_end_time_ > kHandoverTimeout);

  successor_id_ = 0;
  if (!standby_id || may_end_stream_ || work.awaits_quorum) return;
  // The end of a common feed reaches a standby that lags, and the seeders report that, within this time.
  const Duration common_end_delay = kMaxFeedOffset + registry.get_max_heartbeat_interval();
  if (has_input_ended() ? now - input_end_time_ >= common_end_delay
                        : !may_open_segment() && (!work.has_open_segment || holds_damaged_segment())) {
    successor_id_ = *standby_id;
  } else if (!has_input_ended() && now - damage_time_ >= kMaxFeedOffset) {
    // By now the standby knows whether its feed has the same loss, although the seeders may not.
    successor_id_ = *standby_id | kInexactFeedFlag;
  }
}

}  // namespace braidcast

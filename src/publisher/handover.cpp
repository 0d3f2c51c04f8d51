#include "publisher/handover.h"

namespace braidcast {
namespace {

// After this, the stream ends although a standby claims to have input.
constexpr Duration kHandoverTimeout = 3s;
// The same, for the media after a gap or a loss, whose deadline is running.
constexpr Duration kGapHandoverTimeout = 750ms;
// By then the segment with a loss has been published, also if it timed out or this feed is the earlier one.
constexpr Duration kLossLifetime = 2500ms;

}  // namespace

void Handover::record_input_gap(TimePoint now, bool is_active) {
  last_loss_time_ = now;
  if (is_active) gap_time_ = std::min(gap_time_, now);
}

void Handover::record_input_loss(TimePoint now, bool is_active) {
  last_loss_time_ = now;
  if (is_active) damage_time_ = std::min(damage_time_, now);
}

StandbyId Handover::get_flagged_id(TimePoint now, bool has_same_feed) const {
  return has_same_feed && now - last_loss_time_ > kLossLifetime ? own_id_ : own_id_ | kInexactFeedFlag;
}

void Handover::end_epoch() {
  gap_time_ = damage_time_ = kNever;
  if (!is_leaving()) successor_id_ = 0;
}

void Handover::update_state(TimePoint now, const SeederRegistry& registry, bool is_drained) {
  if ((!is_leaving() && gap_time_ == kNever && !holds_damaged_segment()) || may_end_stream_) return;
  const std::optional<StandbyId> standby_id =
      find_majority_report(registry.get_registrations(), [&](const Heartbeat& heartbeat) {
        const StandbyId id = heartbeat.standby_id & ~kInexactFeedFlag;
        return id == 0 || id == own_id_ ? std::nullopt : std::optional(id);
      });
  if (!standby_id || now - gap_time_ > kGapHandoverTimeout) gap_time_ = kNever;
  // One report of a loss suffices, because the others may be older.
  const auto reports_inexact_feed = [](const Heartbeat& each) { return (each.standby_id & kInexactFeedFlag) != 0; };
  if (holds_damaged_segment() && (!standby_id || now - damage_time_ > kGapHandoverTimeout ||
                                  registry.count_live_seeders(reports_inexact_feed) > 0)) {
    damage_time_ = kNever;
    is_drained = false;  // The damaged segment will be published after all.
  }
  may_end_stream_ = has_input_ended() && (!standby_id || now - input_end_time_ > kHandoverTimeout);
  // The end of a common feed reaches a standby that lags, and the seeders report that, within this time.
  const Duration common_end_delay = kMaxFeedOffset + registry.get_max_heartbeat_interval();
  const bool is_due = is_drained && (has_input_ended() ? now - input_end_time_ >= common_end_delay
                                                       : !may_open_segment() || holds_damaged_segment());
  successor_id_ = is_due && !may_end_stream_ ? standby_id.value_or(0) : 0;
}

}  // namespace braidcast

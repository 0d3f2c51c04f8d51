#include "publisher/handover.h"

namespace braidcast {
namespace {

// After this, the stream ends although a standby claims to have input.
constexpr Duration kHandoverTimeout = 3s;
// The same, for the media after a gap, whose deadline is running.
constexpr Duration kGapHandoverTimeout = 750ms;

}  // namespace

void Handover::end_epoch() {
  gap_time_ = kNever;
  if (!is_leaving()) successor_id_ = 0;
}

void Handover::update_state(TimePoint now, const SeederRegistry& registry, bool is_drained) {
  if ((!is_leaving() && gap_time_ == kNever) || may_end_stream_) return;
  const std::optional<StandbyId> standby_id =
      find_majority_report(registry.get_registrations(), [&](const Heartbeat& heartbeat) {
        const StandbyId id = heartbeat.standby_id;
        return id == 0 || id == own_id_ ? std::nullopt : std::optional(id);
      });
  if (!standby_id || now - gap_time_ > kGapHandoverTimeout) gap_time_ = kNever;
  may_end_stream_ = has_input_ended() && (!standby_id || now - input_end_time_ > kHandoverTimeout);
  // The end of a common feed reaches a standby that lags, and the seeders report that, within this time.
  const Duration common_end_delay = kMaxFeedOffset + registry.get_max_heartbeat_interval();
  const bool is_due =
      is_drained && (has_input_ended() ? now - input_end_time_ >= common_end_delay : !may_open_segment());
  successor_id_ = is_due && !may_end_stream_ ? standby_id.value_or(0) : 0;
}

}  // namespace braidcast

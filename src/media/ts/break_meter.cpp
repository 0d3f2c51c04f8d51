#include "media/ts/break_meter.h"

#include <algorithm>
#include <utility>

#include "protocol/continuity.h"

namespace braidcast {
namespace {

constexpr Duration kMinLossDuration = 1ms;  // Of a loss that took no frame.

}  // namespace

BreakIntervals measure_intervals(const StreamPoint& earlier, const StreamPoint& later, Duration correction) {
  const auto step = std::chrono::round<Duration>(subtract_timestamps(later.timestamp, earlier.timestamp));
  return {later.arrival_time - earlier.arrival_time + correction,
          step > 0s ? std::optional(step + correction) : std::nullopt};
}

void BreakMeter::add_step(const StreamPoint& earlier, const StreamPoint& later) {
  const auto step = std::chrono::round<Duration>(subtract_timestamps(later.timestamp, earlier.timestamp));
  const Duration arrival_step = later.arrival_time - earlier.arrival_time;
  const bool is_rewind = step < -kDatingTolerance;
  const bool is_jump = is_rewind || !has_same_time_base({arrival_step, step});
  const bool is_accounted = std::exchange(is_step_accounted_, false);
  if (earlier.arrival_time < sender_change_time_) {
    backlog_ = {};
  } else if (step >= 0s && !is_jump && !is_accounted) {
    backlog_ = std::max<Duration>(backlog_ + arrival_step - step, 0s);
  }
  monotonic_duration_ = is_jump ? 0s : monotonic_duration_ + step;
  has_rewound_ |= is_rewind;
}

bool BreakMeter::has_same_time_base(const BreakIntervals& intervals, Duration max_lead) const {
  return intervals.by_timestamps &&
         *intervals.by_timestamps <= intervals.by_arrival + backlog_ + max_lead + kDatingTolerance;
}

InputBreak BreakMeter::measure_break(const PendingBreak& pending, const BreakIntervals& intervals, bool lacks_media) {
  const std::optional<SenderChange>& change = pending.sender_change;
  InputBreak event = measure_loss(intervals, change.has_value());
  if (pending.kind != InputBreak::Kind::kLoss && !(change && lacks_media)) {
    const Duration estimate = lacks_media ? event.duration : change.value_or(SenderChange{}).omitted_duration;
    const Duration max_lead = change && has_rewound_ ? max_sender_lag_ : 0s;
    event = {pending.kind, 0s, estimate, std::max(estimate, pending.silence) + max_lead + kDatingTolerance};
  }
  is_step_accounted_ = event.duration == intervals.by_arrival;
  if (change) {
    max_sender_lag_ = std::min(max_sender_lag_ + std::max(pending.silence, intervals.by_arrival), kMaxCopyLag);
    sender_change_time_ = pending.sender_change_time;
  }
  return event;
}

InputBreak BreakMeter::measure_loss(const BreakIntervals& intervals, bool has_new_sender) const {
  const auto make_break = [](Duration low, Duration estimate, Duration high) {
    estimate = std::max(estimate, kMinLossDuration);
    return InputBreak{.min_duration = std::max<Duration>(low - kDatingTolerance, 0s),
                      .duration = estimate,
                      .max_duration = std::max(high, estimate) + kDatingTolerance};
  };
  const Duration arrival = intervals.by_arrival;
  // Another sender may be a later copy, or an earlier one if the previous sender was late.
  const Duration max_lead = has_new_sender ? max_sender_lag_ : 0s;
  Duration low = has_new_sender ? arrival - kMaxCopyLag : arrival;
  Duration high = arrival + std::max(backlog_, max_lead);
  if (const std::optional<Duration> step = intervals.by_timestamps) {
    const bool may_lack_iterations =
        arrival - *step > std::max(monotonic_duration_ + *step - kDatingTolerance, kDatingTolerance);
    if (has_same_time_base(intervals, has_rewound_ ? 0s : max_lead) && !may_lack_iterations)
      return make_break(*step, *step, has_new_sender && has_rewound_ ? high : arrival);
    if (!has_rewound_) low = std::min(low, *step);
    if (has_new_sender && *step <= arrival + kMaxCopyLag) high = std::max(high, *step);
  }
  return make_break(low, arrival, high);
}

}  // namespace braidcast

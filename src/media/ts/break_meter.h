// Measures what is missing at a break in live input. Arrival times give the measure, because a loop or a restart can
// give the timestamps any value. Timestamps replace it only where no loop explains them, and otherwise widen the
// bounds.
#pragma once

#include "media/ts/packet_run.h"
#include "media/ts/stream_parser.h"

namespace braidcast {

// A point of the stream on both clocks.
struct StreamPoint {
  TimePoint arrival_time{};
  Duration position{};
  std::uint64_t timestamp = 0;

  bool operator==(const StreamPoint&) const = default;
};

// What is known about a break before the media after it.
struct PendingBreak {
  InputBreak::Kind kind = InputBreak::Kind::kSilence;
  Duration silence{};  // The time without media, if it has to be reported.
  std::optional<SenderChange> sender_change;
  TimePoint sender_change_time{};
};

// The time from the end of the played media to the next media.
struct BreakIntervals {
  Duration by_arrival{};
  std::optional<Duration> by_timestamps;  // Absent if they have not advanced.
};

// `correction` is added to both intervals.
BreakIntervals measure_intervals(const StreamPoint& earlier, const StreamPoint& later, Duration correction = {});

class BreakMeter {
 public:
  // Records the step from one point that was passed on to the next.
  void add_step(const StreamPoint& earlier, const StreamPoint& later);
  // Whether the timestamps have advanced, and by no more than the sender can have sent meanwhile.
  [[nodiscard]] bool has_same_time_base(const BreakIntervals& intervals, Duration max_lead = {}) const;
  // `lacks_media` is false if the stream appears to continue at its next frame.
  InputBreak measure_break(const PendingBreak& pending, const BreakIntervals& intervals, bool lacks_media);

 private:
  [[nodiscard]] InputBreak measure_loss(const BreakIntervals& intervals, bool has_new_sender) const;

  Duration backlog_{};             // The media that a stalled sender may still send in a burst, and lose there.
  Duration max_sender_lag_{};      // Behind the earliest sender so far.
  Duration monotonic_duration_{};  // Since the timestamps last jumped. No loop has a shorter period.
  bool has_rewound_ = false;
  bool is_step_accounted_ = false;  // The time of the next step has been reported as missing, so it is no backlog.
  TimePoint sender_change_time_ = kDistantPast;
};

}  // namespace braidcast

#pragma once

#include <algorithm>
#include <array>

#include "fetch/fetch_state.h"

namespace braidcast {

// Chooses the shortest live delay that the stream and the link sustain. That is the time until a segment is published,
// plus the rounds of requests that the link's loss and a sender's failure need, or what recent segments have
// needed, if that is more. See journal/automatic-delay.md.
class DelayController {
 public:
  explicit DelayController(Duration max_delay) : max_delay_(max_delay) {}

  void add_commit(const Commit& commit);
  // `age` is the time from the segment's first byte to its completion.
  void record_completion(const FetchState& state, Duration age) { add_observed_delay(age + state.round_duration); }
  // An outage costs as much media as the delay lacked to outlast it.
  void record_miss(Duration segment_duration);
  // Returns the new delay, if it changes. The first result needs a commit and a sender.
  std::optional<Duration> update_delay(TimePoint now, const FetchState& state);

 private:
  static constexpr int kSampleCount = 32;

  void add_observed_delay(Duration delay) { observed_delays_[0] = std::max(observed_delays_[0], delay); }
  [[nodiscard]] Duration compute_required_delay(TimePoint now, const FetchState& state) const;

  Duration max_delay_;
  std::optional<Duration> delay_;
  std::array<Duration, kSampleCount> publication_delays_{};
  SegmentNumber newest_segment_ = 0;
  std::int64_t commit_count_ = 0;
  Duration publication_delay_{};  // Of an ordinary segment, from its first byte.
  // The longest that a segment has needed in the present window, and in the one before.
  std::array<Duration, 2> observed_delays_{};
  TimePoint start_time_ = kNever;
  TimePoint window_start_time_ = kDistantPast;
  TimePoint shortening_time_ = kNever;  // The earliest for the next step.
};

}  // namespace braidcast

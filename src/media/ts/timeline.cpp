#include "media/ts/timeline.h"

#include <algorithm>
#include <utility>

namespace braidcast {
namespace {

constexpr Ticks kMaxStep = 10s;  // Screen captures and slide shows leave seconds between frames.
constexpr Ticks kMaxSuspectedStep = 1s;
constexpr std::chrono::milliseconds kMaxReordering = 500ms;  // Some muxers omit the DTS of reordered frames.
constexpr std::chrono::milliseconds kMaxSuspectedReordering = 200ms;
constexpr Ticks kMinPauseStep = 1s;
constexpr Ticks kMaxFrameDelay = 10s;  // 250 frames of lookahead at 25 frames per second.
// The substitute stream omits at most the skew between the streams, once at each end of a pause.
constexpr Ticks kMaxResumeAdvance = 2s;

}  // namespace

bool Timeline::add_timestamp(std::uint64_t timestamp) {
  const bool is_suspected = std::exchange(is_suspected_, false);
  const Ticks step = subtract_timestamps(timestamp, last_timestamp_.value_or(timestamp));
  if (step < 0s && -step <= (is_suspected ? kMaxSuspectedReordering : kMaxReordering)) return false;

  const Ticks deduction = step > kMinPauseStep ? std::min(step, lead_.duration) : Ticks{};
  const Ticks advance = step - deduction;
  const bool is_discontinuity = step < 0s || advance > (is_suspected ? kMaxSuspectedStep + step_ : kMaxStep);
  if (!is_discontinuity && (deduction == 0s || step <= kMaxStep)) step_ = step;
  position_ += is_discontinuity ? step_ : advance;
  is_last_step_reduced_ = !is_discontinuity && deduction > 0s;
  lead_.duration -= deduction;
  lead_.age += advance;
  if (is_discontinuity || lead_.age > kMaxFrameDelay || (lead_.is_estimate && is_last_step_reduced_)) lead_ = {};
  last_timestamp_ = timestamp;
  return is_discontinuity;
}

void Timeline::change_clock(Ticks elapsed_time) {
  last_timestamp_.reset();
  position_ += elapsed_time;
  lead_ = {};
}

void Timeline::resume_clock(const ClockReference& reference, std::uint64_t timestamp) {
  const Ticks step = subtract_timestamps(timestamp, reference.timestamp);
  const Ticks advance = reference.position + step - position_;
  if (step <= 0s || advance > kMaxResumeAdvance) return change_clock({});
  change_clock(std::max(advance, Ticks{}));
  lead_.duration = std::max(-advance, Ticks{});
}

void Timeline::resume_skewed_clock(std::uint64_t timestamp) {
  const Ticks lag = subtract_timestamps(last_timestamp_.value_or(timestamp), timestamp);
  change_clock({});
  // The pause's step also includes the skew, and any outage since the last timestamp.
  if (lag > kMinPauseStep) lead_ = {.duration = lag + kMaxStep, .is_estimate = true};
}

bool Timeline::has_pending_pause() const { return lead_.duration > kMinPauseStep; }

// An estimated lead may result from a restart of the encoder, so the position of the timestamp is unknown.
std::optional<Timeline::ClockReference> Timeline::get_reference() const {
  if (lead_.is_estimate) return std::nullopt;
  return ClockReference{get_timestamp(), position_ - lead_.duration};
}

}  // namespace braidcast

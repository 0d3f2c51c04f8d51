#include "media/ts/timeline.h"

#include <algorithm>
#include <utility>

namespace braidcast {
namespace {

constexpr Ticks kMaxStep = 10s;          // Screen captures and slide shows leave seconds between frames.
constexpr Ticks kMaxReordering = 500ms;  // Some muxers omit the DTS of reordered frames.
constexpr Ticks kMaxSuspectedReordering = 200ms;
// Between frames, the position trails the other streams by this much, so that long audio PES packets cause no bursts.
constexpr Ticks kMaxAudioStep = 500ms;

}  // namespace

void Timeline::add_timestamp(std::uint16_t pid, std::uint64_t timestamp, bool is_frame) {
  const std::optional<Ticks> base_position = locate_timestamp(timestamp);
  if (streams_.empty()) base_pid_ = pid;
  const auto [entry, is_new] = streams_.try_emplace(pid, Stream{timestamp, base_position.value_or(max_position_)});
  Stream& stream = entry->second;
  const bool is_suspected = std::exchange(stream.is_suspected, false);
  Ticks step = subtract_timestamps(timestamp, stream.timestamp);
  if (step < 0s && -step <= (is_suspected ? kMaxSuspectedReordering : kMaxReordering)) return;
  stream.timestamp = timestamp;
  bool is_relocated = is_new;

  const Ticks lead = stream.position + step - max_position_;
  // The other streams have measured the pause.
  const bool was_paused = is_frame && max_position_ - stream.position > kMaxSkew;
  const Ticks max_lead = has_loss_ ? Ticks::max() : is_suspected || was_paused ? kMaxSkew + stream.step : kMaxStep;
  bool is_jump = false;
  if (stream.time_base != TimeBase::kCurrent && base_position && abs(*base_position - max_position_) < abs(lead)) {
    is_jump = std::exchange(stream.time_base, TimeBase::kCurrent) == TimeBase::kLeftByOtherStream;
    stream.position = *base_position;
    is_relocated = true;
  } else if (step < 0s || lead > max_lead) {
    is_jump = true;
    begin_time_base(pid, is_frame);
    stream.position = std::max(stream.position + stream.step, max_position_ - kMaxSkew);
    is_relocated = true;
  } else if (step > 0s) {
    stream.position += step;
    if (step <= kMaxStep) stream.step = step;
    pcr_progress_ = {};
    progress_ += std::clamp(stream.position - max_position_, Ticks{}, step);
  }
  if (stream.position > max_position_) {
    max_timestamp_ = timestamp;
    has_loss_ = false;
  }
  max_position_ = std::max(max_position_, stream.position);
  if (!is_frame) return advance_position(frame_position_ + progress_ - kMaxAudioStep);
  has_jump_ |= is_jump;
  if (std::exchange(needs_anchor_, false) || is_jump) anchor_time_base(pid);
  add_frame(stream, is_relocated ? std::nullopt : std::optional(step));
}

void Timeline::add_pcr(std::uint64_t pcr) {
  const Ticks step = subtract_timestamps(pcr, last_pcr_.value_or(pcr));
  last_pcr_ = pcr;
  if (step > 0s && step <= kMaxSkew) pcr_progress_ += step;
  advance_position(frame_position_ + progress_ + pcr_progress_ - kMaxSkew);
}

void Timeline::suspect_discontinuity() {
  for (auto& [pid, stream] : streams_) stream.is_suspected = true;
}

void Timeline::record_loss() {
  suspect_discontinuity();
  has_loss_ = true;
}

void Timeline::change_program(Ticks elapsed_time) {
  streams_.clear();
  last_pcr_.reset();
  progress_ = std::max(progress_, elapsed_time);
  needs_anchor_ = true;
}

bool Timeline::is_rewind(std::uint16_t pid, std::optional<std::uint64_t> timestamp) const {
  const auto entry = streams_.find(pid);
  return timestamp && entry != streams_.end() &&
         subtract_timestamps(entry->second.timestamp, *timestamp) > kMaxReordering;
}

FrameTime Timeline::take_frame_time() {
  FrameTime time = frame_time_;
  time.is_discontinuity = std::exchange(has_jump_, false);
  return time;
}

std::optional<Ticks> Timeline::locate_timestamp(std::uint64_t timestamp) const {
  const auto base = streams_.find(base_pid_);
  if (base == streams_.end()) return std::nullopt;
  const Ticks position = base->second.position + subtract_timestamps(timestamp, base->second.timestamp);
  return position <= max_position_ + kMaxStep ? std::optional(position) : std::nullopt;
}

void Timeline::begin_time_base(std::uint16_t pid, bool is_frame) {
  for (auto& entry : streams_)
    entry.second.time_base = is_frame ? TimeBase::kLeftByFrames : TimeBase::kLeftByOtherStream;
  streams_.at(base_pid_ = pid).time_base = TimeBase::kCurrent;
}

void Timeline::anchor_time_base(std::uint16_t pid) {
  // These streams are located again from the frame.
  std::erase_if(streams_,
                [&](const auto& entry) { return entry.first != pid && entry.second.time_base == TimeBase::kCurrent; });
  max_position_ = std::max(position_, frame_position_ + (progress_ > kMaxAudioStep ? progress_ : frame_step_));
  streams_.at(base_pid_ = pid).position = max_position_;
  sample_ = ClockSample{.is_discontinuity = position_ > 0s};
}

void Timeline::add_frame(const Stream& stream, std::optional<Ticks> step) {
  // An encoder emits its last frames before a pause only after it, when the position has passed their timestamps.
  const bool is_delayed = step && position_ - stream.position > kMaxAudioStep;
  if (is_delayed && *step > kMaxAudioStep) step = progress_ + frame_step_;
  // A stream that replaces the video may have been ahead of it all along.
  const Ticks limit = step ? frame_position_ + std::max(*step, is_delayed ? Ticks{} : progress_) : Ticks::max();
  advance_position(std::min(limit, is_delayed ? max_position_ : stream.position));
  frame_position_ = position_;
  if (stream.step > 0s) frame_step_ = stream.step;
  progress_ = pcr_progress_ = {};
  frame_time_ = {.position = std::chrono::round<Duration>(position_),
                 .interval = std::chrono::round<Duration>(frame_step_),
                 .timestamp = stream.timestamp,
                 .program_timestamp = stream.timestamp + (position_ - stream.position).count(),
                 .is_delayed = is_delayed};
}

void Timeline::advance_position(Ticks position) {
  if (position > position_ && !sample_) sample_.emplace();
  position_ = std::max(position_, position);
  max_position_ = std::max(max_position_, position_);
  if (sample_) sample_->position = std::chrono::round<Duration>(position_);
}

}  // namespace braidcast

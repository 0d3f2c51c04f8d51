#include "media/ts/pacing_clock.h"

#include <algorithm>

namespace braidcast {
namespace {

// Twice the limit of ITU-T H.222.0, Section 2.7.2.
constexpr Duration kMaxPcrInterval = 200ms;

}  // namespace

std::optional<ClockSample> PacingClock::read_packet(TsPacket packet) {
  const PacketAnalysis analysis = parser_.read_packet(packet);
  std::optional<ClockSample> sample = analysis.clock;
  if (sample) {
    // The PCR does not tell how much time has passed across its discontinuity, but the frames before it do.
    if (sample->is_discontinuity && position_ > clock_position_)
      clock_offset_ = position_ + frame_interval_ - sample->position;
    clock_position_ = sample->position + clock_offset_;
    sample->position = position_ = std::max(position_, clock_position_);
    first_frame_position_.reset();
  }
  if (!analysis.frame) return sample;
  frame_interval_ = analysis.frame->interval;
  first_frame_position_ = first_frame_position_.value_or(analysis.frame->position);
  const Duration elapsed_time = analysis.frame->position - *first_frame_position_;
  if (elapsed_time <= kMaxPcrInterval) return sample;
  position_ = std::max(position_, clock_position_ + elapsed_time);
  return ClockSample{position_};
}

}  // namespace braidcast

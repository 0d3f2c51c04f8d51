#include "media/ts/pacing_clock.h"

#include <algorithm>

namespace braidcast {
namespace {

// Twice the limit of ITU-T H.222.0, Section 2.7.2.
constexpr Duration kMaxPcrInterval = 200ms;

}  // namespace

std::optional<ClockSample> PacingClock::read_packet(TsPacket packet) {
  const ProgramTracker& tables = parser_.get_tables();
  const bool had_silent_stream = tables.get_silent_stream().has_value();
  const std::uint16_t previous_pcr_pid = tables.get_program().pcr_pid;
  const PacketAnalysis analysis = parser_.read_packet(packet);
  if (analysis.changes_program && (had_silent_stream || tables.get_silent_stream())) {
    const bool has_same_pcr_pid = tables.get_program().pcr_pid == previous_pcr_pid;
    transition_ = Transition{.has_continuous_pcr = had_silent_stream && !transition_ && has_same_pcr_pid};
  }
  if (transition_) return advance_transition(packet, analysis);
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

std::optional<ClockSample> PacingClock::advance_transition(TsPacket packet, const PacketAnalysis& analysis) {
  auto& [pcr_position, has_continuous_pcr] = transition_.value();
  // A reordered PCR may yet become a discontinuity, but a pause may end before the PCR has caught up.
  if (analysis.clock && packet.get_pcr() && (analysis.clock->lag == 0s || parser_.get_tables().get_silent_stream())) {
    pcr_position = analysis.clock->position - analysis.clock->lag;
  }
  if (!analysis.frame) return std::nullopt;
  const Frame& frame = *analysis.frame;
  const Duration step = frame.position - first_frame_position_.value_or(frame.position);
  // A continuous PCR has already counted the remainder of the pause.
  if (!has_continuous_pcr || !pcr_position || step <= kMaxPcrInterval) clock_position_ += step;
  first_frame_position_ = frame.position;
  position_ = std::max(position_, clock_position_);
  if (frame.is_delayed && !has_continuous_pcr) pcr_position.reset();
  if (pcr_position) {
    clock_offset_ = clock_position_ - *pcr_position;
    transition_.reset();
  }
  return ClockSample{position_, frame.is_discontinuity};
}

}  // namespace braidcast

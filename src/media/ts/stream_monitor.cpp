#include "media/ts/stream_monitor.h"

#include <fmt/format.h>

#include <cmath>

namespace braidcast {
namespace {

constexpr Duration kLongKeyframeInterval = 4100ms;  // Above the 4 s that streaming services accept.
// Both are above the longest default interval of common encoders: 300 frames, at any frame rate.
constexpr Duration kMaxKeyframeInterval = 20s;
constexpr int kMaxFrameCountBetweenKeyframes = 400;
// After this many frames at one rate, a pause is more likely a loss than a still picture.
constexpr int kMinSteadyFrameCount = 50;
constexpr Duration kMinPauseDuration = 200ms;
// Under 16 packets at any common bitrate, so a loss would show in the counter.
constexpr Duration kMinAudioDropout = 45ms;
constexpr Duration kRateWindow = 8s;
constexpr double kReportedRateChange = 0.5;
constexpr Duration kMaxTimeWithoutTables = 3s;
constexpr Duration kMaxTimeWithoutFrames = 10s;
constexpr Duration kMaxArrivalInterval = 500ms;  // A longer one is a stall.

std::string format_program(const ProgramTracker& tables) {
  const Program& program = tables.get_program();
  std::vector<std::string_view> codec_names;
  codec_names.reserve(program.streams.size());
  for (const ElementaryStream& stream : program.streams) codec_names.push_back(stream.codec_name);
  return fmt::format("input has {} program(s); program {} ({}) sets the segment boundaries, by {} on PID {:#x}",
                     tables.get_program_count(), program.number, fmt::join(codec_names, ", "),
                     program.boundary_stream.codec_name, program.boundary_stream.pid);
}

}  // namespace

void StreamMonitor::observe_packet(const PacketAnalysis& analysis, const ProgramTracker& tables) {
  if (analysis.changes_program) observe_program(tables);
  if (analysis.follows_packet_loss) ++window_loss_count_;
  has_counter_error_ |= analysis.follows_packet_loss;
  if (analysis.frame) observe_frame(*analysis.frame);
  if (analysis.audio_dropout_duration > kMinAudioDropout) report_dropout(analysis.audio_dropout_duration, "audio");
  if (analysis.clock) observe_clock(*analysis.clock);
  window_size_ += DataSize{kTsPacketSize};
}

void StreamMonitor::observe_arrival(TimePoint now, const ProgramTracker& tables) {
  time_without_frames_ += std::min(now - last_arrival_time_.value_or(now), kMaxArrivalInterval);
  last_arrival_time_ = now;
  const bool has_tables = !tables.get_program().streams.empty();
  if (time_without_frames_ < (has_tables ? kMaxTimeWithoutFrames : kMaxTimeWithoutTables) || lacks_frames()) return;
  report_problem(Problem::kNoFrames, has_tables
                                         ? "input has no frames on the PIDs that its PMT lists; players cannot start"
                                         : "input has no valid PAT and PMT; players cannot start");
}

void StreamMonitor::observe_program(const ProgramTracker& tables) {
  problems_.erase(Problem::kSilentStream);
  if (const std::optional<ElementaryStream>& stream = tables.get_silent_stream()) {
    const std::string message = fmt::format("input has no readable {} on PID {:#x}, although its PMT lists it",
                                            stream->codec_name, stream->pid);
    log_warning(message);
    // A multiplex may well have a program that is off the air.
    if (stream->is_video() && !tables.get_program().boundary_stream.is_video()) {
      problems_[Problem::kSilentStream] = message;
    }
  }
  handle_event_(LogEvent{.message = format_program(tables)});
}

void StreamMonitor::observe_frame(const Frame& frame) {
  time_without_frames_ = {};
  problems_.erase(Problem::kNoFrames);
  if (frame.is_discontinuity) {
    log_warning(
        fmt::format("input has a discontinuity at {:.1f} s: the encoder restarted or paused, its source changed, or an "
                    "outage ended",
                    to_seconds(frame.position)));
  }
  observe_frame_interval(frame);
  if (frame.follows_loss || frame.follows_counter_jump) {
    keyframe_position_ = std::min(keyframe_position_ + frame.interval, frame.position);
    may_lack_keyframe_ |= frame.follows_loss;
  }
  const Duration interval = frame.position - keyframe_position_;
  // Losses that take every keyframe are no reason to let viewers start without one.
  frame_count_since_keyframe_ = frame.follows_loss && keyframe_count_ > 1 ? 0 : frame_count_since_keyframe_ + 1;
  if (frame.is_keyframe) {
    observe_keyframe(frame);
  } else if (frame_count_since_keyframe_ > kMaxFrameCountBetweenKeyframes &&
             (interval > kMaxKeyframeInterval || interval == 0s)) {  // It is 0 without timestamps.
    report_problem(Problem::kNoKeyframes,
                   fmt::format("input has had no keyframe for {:.0f} s, so viewers now join at any frame and may see "
                               "no picture; set the encoder's keyframe interval to 1 or 2 s",
                               to_seconds(interval)));
  }
}

// Names the losses that leave the 4-bit continuity counter intact.
void StreamMonitor::observe_frame_interval(const Frame& frame) {
  const Duration excess = frame.interval - std::exchange(frame_interval_, frame.interval);
  const bool has_jump =
      excess > kMinPauseDuration && steady_frame_count_ >= kMinSteadyFrameCount && frame.follows_silence;
  steady_frame_count_ = abs(excess) < frame.interval / 2 ? steady_frame_count_ + 1 : 0;
  position_ = frame.position;
  if (position_ - missing_frames_position_ > kRateWindow) problems_.erase(Problem::kMissingFrames);
  if (std::exchange(has_counter_error_, false)) return;
  if (frame.follows_loss || frame.lacks_reference_pictures) {
    return report_missing_media("input lacks packets: they are lost before the publisher");
  }
  if (has_jump) return report_dropout(excess, "frames");
  const Duration duration = dropout_detector_.add_interval(frame.interval);
  if (duration > 0s) report_dropout(duration, "frames");
  const bool is_still_picture = !frame.may_follow_loss || (excess > kMinPauseDuration && !frame.follows_silence);
  if (is_still_picture && excess > frame.interval / 4 && excess < frame.interval)
    dropout_detector_.record_irregularity();
}

void StreamMonitor::report_dropout(Duration duration, std::string_view media_name) {
  report_missing_media(
      fmt::format("input lacks {0:.2f} s of {1}: packets are lost before the publisher, or the encoder drops {1}",
                  to_seconds(duration), media_name));
}

void StreamMonitor::report_missing_media(const std::string& message) {
  missing_frames_position_ = position_;
  report_problem(Problem::kMissingFrames, message);
}

void StreamMonitor::observe_keyframe(const Frame& frame) {
  const Duration position =
      frame.position - std::chrono::round<Duration>(subtract_timestamps(frame.program_timestamp, frame.timestamp));
  const Duration interval = position - std::exchange(keyframe_position_, position);
  if (!std::exchange(may_lack_keyframe_, false) && interval > kLongKeyframeInterval &&
      !std::exchange(has_reported_keyframe_interval_, true)) {
    log_warning(
        fmt::format("the keyframe interval is {:.3g} s, which delays joins and recovery after a skip by as "
                    "much; set the encoder to 1 or 2 s",
                    to_seconds(interval)));
  }
  frame_count_since_keyframe_ = 0;
  ++keyframe_count_;
  problems_.erase(Problem::kNoKeyframes);

  if (!frame.lacks_parameter_sets) {
    parameter_set_position_ = frame.position;
    problems_.erase(Problem::kNoParameterSets);
    return;
  }
  const std::string message =
      "input has keyframes without parameter sets (SPS and PPS), so a viewer that joins there sees no picture; set the "
      "encoder to repeat them with each keyframe";
  if (!std::exchange(has_reported_parameter_sets_, true)) log_warning(message);
  if (frame.position - parameter_set_position_ > kLongKeyframeInterval) problems_[Problem::kNoParameterSets] = message;
}

void StreamMonitor::observe_clock(const ClockSample& clock) {
  if (window_start_ && !clock.is_discontinuity) {
    const Duration duration = clock.position - *window_start_;
    if (duration < kRateWindow) return;
    const DataRate media_rate = window_size_ / duration;
    if (std::abs(reported_media_rate_ / media_rate - 1) > kReportedRateChange) {
      handle_event_(LogEvent{.message = fmt::format("input bitrate is {:.3g} Mbit/s", media_rate.to_mbps())});
      reported_media_rate_ = media_rate;
    }
    problems_.erase(Problem::kPacketLoss);
    if (window_loss_count_ > 0) {
      report_problem(
          Problem::kPacketLoss,
          fmt::format("input has {} continuity counter error(s) in {:.0f} s: packets are lost or duplicated before the "
                      "publisher; srt:// repairs such loss",
                      window_loss_count_, to_seconds(duration)));
    }
  }
  window_start_ = clock.position;
  window_size_ = {};
  window_loss_count_ = 0;
}

void StreamMonitor::report_problem(Problem problem, const std::string& message) {
  if (problems_.try_emplace(problem, message).second) log_warning(message);
}

void StreamMonitor::log_warning(std::string message) const {
  handle_event_(LogEvent{LogEvent::Level::kWarning, std::move(message)});
}

}  // namespace braidcast

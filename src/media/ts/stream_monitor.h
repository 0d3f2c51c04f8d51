#pragma once

#include "common/units.h"
#include "media/input_event.h"
#include "media/ts/stream_parser.h"

namespace braidcast {

// Tells the operator what the encoder sends, and which of its properties will hurt viewers.
class StreamMonitor {
 public:
  explicit StreamMonitor(InputEventHandler handle_event) : handle_event_(std::move(handle_event)) {}

  void observe_packet(const PacketAnalysis& analysis, const ProgramTracker& tables);
  // Call it after the packets that arrived at `now`.
  void observe_arrival(TimePoint now, const ProgramTracker& tables);

  // Why viewers cannot play the stream as it is now, or an empty string.
  [[nodiscard]] std::string get_problem() const { return problems_.empty() ? "" : problems_.begin()->second; }
  // Whether packets have kept arriving for seconds without a recognizable frame.
  [[nodiscard]] bool lacks_frames() const { return problems_.contains(Problem::kNoFrames); }
  // Whether the stream has gone so long without a recognizable keyframe that viewers should not wait for one.
  [[nodiscard]] bool lacks_keyframes() const { return problems_.contains(Problem::kNoKeyframes); }

 private:
  // In descending order of severity.
  enum class Problem : std::uint8_t {
    kNoFrames,
    kSilentStream,
    kNoKeyframes,
    kNoParameterSets,
    kPacketLoss,
    kMissingFrames
  };

  // Logs `message` when the problem begins.
  void report_problem(Problem problem, const std::string& message);
  void observe_program(const ProgramTracker& tables);
  void observe_keyframe(const Frame& frame);
  void observe_frame(const Frame& frame);
  void observe_frame_interval(const Frame& frame);
  void report_dropout(Duration duration, std::string_view media_name);
  void report_missing_media(const std::string& message);
  void observe_clock(const ClockSample& clock);
  void log_warning(std::string message) const;

  InputEventHandler handle_event_;
  Duration keyframe_position_{};
  std::int64_t keyframe_count_ = 0;
  int frame_count_since_keyframe_ = 0;
  bool may_lack_keyframe_ = false;  // A loss may have taken one since the last.
  bool has_reported_keyframe_interval_ = false;
  std::map<Problem, std::string> problems_;
  Duration parameter_set_position_{};
  bool has_reported_parameter_sets_ = false;
  std::optional<TimePoint> last_arrival_time_;
  Duration time_without_frames_{};  // Excludes stalls.
  Duration frame_interval_{};
  int steady_frame_count_ = 0;  // Consecutive frames with `frame_interval_`.
  DropoutDetector dropout_detector_;
  Duration position_{};  // Of the last frame.
  Duration missing_frames_position_{};
  bool has_counter_error_ = false;  // Since the last frame.
  std::optional<Duration> window_start_;
  DataSize window_size_;
  int window_loss_count_ = 0;
  DataRate reported_media_rate_;
};

}  // namespace braidcast

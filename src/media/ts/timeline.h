#pragma once

#include <map>
#include <optional>
#include <utility>

#include "common/time.h"

namespace braidcast {

// The unit of PTS, DTS and the base of the PCR.
using Ticks = std::chrono::duration<std::int64_t, std::ratio<1, 90'000>>;

// Returns `later` - `earlier` modulo 2^33, sign-extended.
constexpr Ticks subtract_timestamps(std::uint64_t later, std::uint64_t earlier) {
  constexpr int kUnusedBitCount = 64 - 33;
  return Ticks{static_cast<std::int64_t>((later - earlier) << kUnusedBitCount) >> kUnusedBitCount};
}

// Between two streams of a multiplex, or a stream and its PCR (ITU-T H.222.0, Section 2.4.2).
inline constexpr std::chrono::seconds kMaxSkew = 1s;

// A new position of the timeline.
struct ClockSample {
  Duration position{};
  bool is_discontinuity = false;
};

struct StreamProgress {
  Duration duration{};
  std::uint64_t timestamp = 0;
};

struct FrameTime {
  Duration position{};                  // The decoding time, counted from the start and across discontinuities.
  Duration interval{};                  // From the previous frame.
  std::uint64_t timestamp = 0;          // The highest of its stream, in 90 kHz ticks.
  std::uint64_t program_timestamp = 0;  // At `position`. It differs only around a pause.
  bool is_delayed = false;              // It was captured before a pause that `position` includes.
  bool is_discontinuity = false;
};

// Turns the timestamps of a program, which wrap and restart, into a position that never decreases. It follows the
// frames of the boundary stream, and without frames the highest DTS of the other streams, or else the PCR. All of them
// share one time base, so a still picture needs no change of clock.
class Timeline {
 public:
  // `is_frame` tells whether `pid` is that of the boundary stream.
  void add_timestamp(std::uint16_t pid, std::uint64_t timestamp, bool is_frame);
  void add_pcr(std::uint64_t pcr);
  // Records other evidence of a splice or a restart, which makes a smaller jump count as a discontinuity.
  void suspect_discontinuity();
  // Records that packets are missing, so that no step forward is a jump.
  void record_loss();
  // The next timestamps have another time base, and the next frame lies `elapsed_time` or more after the previous one.
  void change_program(Ticks elapsed_time);

  // Whether `timestamp` shows that the stream on `pid` has started again.
  [[nodiscard]] bool is_rewind(std::uint16_t pid, std::optional<std::uint64_t> timestamp) const;
  // Returns the time of the latest frame. Each discontinuity is returned once.
  FrameTime take_frame_time();
  std::optional<ClockSample> take_sample() { return std::exchange(sample_, std::nullopt); }
  // How far the other streams have advanced beyond the latest frame, and to which timestamp.
  [[nodiscard]] StreamProgress get_progress() const {
    return {std::chrono::round<Duration>(progress_), max_timestamp_};
  }
  [[nodiscard]] std::optional<std::uint64_t> get_last_pcr() const { return last_pcr_; }

 private:
  // The streams of a program reach a discontinuity one after another. Only one frame is marked for it.
  enum class TimeBase : std::uint8_t { kCurrent, kLeftByFrames, kLeftByOtherStream };

  struct Stream {
    std::uint64_t timestamp = 0;
    Ticks position{};
    Ticks step{};
    TimeBase time_base = TimeBase::kCurrent;
    bool is_suspected = false;
  };

  // The position of `timestamp` in the current time base, unless that is implausibly far ahead.
  [[nodiscard]] std::optional<Ticks> locate_timestamp(std::uint64_t timestamp) const;
  void begin_time_base(std::uint16_t pid, bool is_frame);
  // Makes the latest timestamp of `pid` the successor of the previous frame.
  void anchor_time_base(std::uint16_t pid);
  // `step` is absent if the stream has no previous timestamp in its time base.
  void add_frame(const Stream& stream, std::optional<Ticks> step);
  void advance_position(Ticks position);

  std::map<std::uint16_t, Stream> streams_;  // By PID.
  std::uint16_t base_pid_ = 0;               // Of a stream with the current time base.
  Ticks position_{};
  Ticks max_position_{};  // Of all streams.
  std::uint64_t max_timestamp_ = 0;
  Ticks frame_position_{};
  Ticks frame_step_{};
  Ticks progress_{};      // Of max_position_, since the latest frame.
  Ticks pcr_progress_{};  // Since the latest timestamp.
  std::optional<std::uint64_t> last_pcr_;
  FrameTime frame_time_;
  std::optional<ClockSample> sample_;
  bool needs_anchor_ = true;
  bool has_jump_ = false;
  bool has_loss_ = false;  // Since max_position_ last advanced.
};

}  // namespace braidcast

#pragma once

#include <optional>

#include "common/time.h"

namespace braidcast {

// The unit of PTS, DTS and the base of the PCR.
using Ticks = std::chrono::duration<std::int64_t, std::ratio<1, 90'000>>;

// Returns `later` - `earlier` modulo 2^33, sign-extended.
constexpr Ticks subtract_timestamps(std::uint64_t later, std::uint64_t earlier) {
  constexpr int kUnusedBitCount = 64 - 33;
  return Ticks{static_cast<std::int64_t>((later - earlier) << kUnusedBitCount) >> kUnusedBitCount};
}

// Turns 33-bit, 90 kHz timestamps that wrap and restart into a position that never decreases.
class Timeline {
 public:
  // Relates the timestamps of one clock to positions.
  struct ClockReference {
    std::uint64_t timestamp = 0;
    Ticks position{};
  };

  // Returns whether `timestamp` does not continue from the previous one.
  bool add_timestamp(std::uint64_t timestamp);
  // Records other evidence of a splice or a restart, which makes a smaller jump count as a discontinuity.
  void suspect_discontinuity() { is_suspected_ = true; }
  // The next timestamp is on another clock, and lies `elapsed_time` after the previous one.
  void change_clock(Ticks elapsed_time);
  // Returns to the clock of `reference`, whose next timestamp is `timestamp`. An encoder with a frame delay emits the
  // last frames before a pause only after it. The position then has a lead, which is deducted from the pause's step.
  void resume_clock(const ClockReference& reference, std::uint64_t timestamp);
  // The same without a reference, for a stream that is on the current clock with an unknown skew.
  void resume_skewed_clock(std::uint64_t timestamp);
  // Records that the timestamps have restarted, so the frames since the pause were not delayed.
  void discard_lead() { lead_ = {}; }

  [[nodiscard]] std::optional<ClockReference> get_reference() const;
  // Whether the position includes a pause that the timestamps have yet to show.
  [[nodiscard]] bool has_pending_pause() const;
  // Whether a lead was deducted from the last step.
  [[nodiscard]] bool is_last_step_reduced() const { return is_last_step_reduced_; }
  [[nodiscard]] Duration get_position() const { return std::chrono::round<Duration>(position_); }
  [[nodiscard]] Duration get_last_step() const { return std::chrono::round<Duration>(step_); }
  // The timestamp at get_position.
  [[nodiscard]] std::uint64_t get_timestamp() const { return last_timestamp_.value_or(0); }

 private:
  // Time that the position includes and the timestamps do not yet.
  struct Lead {
    Ticks duration{};
    Ticks age{};
    bool is_estimate = false;
  };

  std::optional<std::uint64_t> last_timestamp_;
  Ticks position_{};
  Ticks step_{};
  Lead lead_;
  bool is_last_step_reduced_ = false;
  bool is_suspected_ = false;
};

}  // namespace braidcast

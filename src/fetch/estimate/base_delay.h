#pragma once

#include <optional>

#include "common/units.h"

namespace braidcast {

// The one-way delay of a route without queueing and jitter. All delays in microseconds include the unknown offset
// between the two clocks, modulo 2^32.
class BaseDelay {
 public:
  // The samples since restart_window, by their excess over the base delay.
  struct Window {
    TimePoint start_time = kNever;
    int sample_count = 0;
    Duration min_excess = Duration::max();
    Duration total_excess{};
    Duration last_excess{};
    Duration total_variation{};  // The sum of the absolute differences between successive samples.

    // The mean above the minimum. Requires a sample.
    [[nodiscard]] Duration compute_spread() const { return total_excess / sample_count - min_excess; }
    // The mean difference between successive samples. Requires two.
    [[nodiscard]] Duration compute_noise() const { return total_variation / (sample_count - 1); }
  };

  // Returns the excess of `delay_us` over the base delay.
  Duration add_sample(TimePoint now, std::uint32_t delay_us);
  // Adds `increase` to the base delay. If that is too much, later samples lower it again.
  void restart_window(Duration increase);

  [[nodiscard]] std::optional<std::uint32_t> get_delay_us() const { return delay_us_; }
  // The excess of `delay_us` over the base delay, or 0 while that is unknown.
  [[nodiscard]] Duration compute_excess(std::uint32_t delay_us) const;
  [[nodiscard]] const Window& get_window() const { return window_; }

 private:
  std::optional<std::uint32_t> delay_us_;
  std::int64_t sample_count_ = 0;
  TimePoint fall_time_ = kDistantPast;  // Of the last sample that was far below the base delay.
  TimePoint update_time_{};
  Window window_;
};

}  // namespace braidcast

#pragma once

#include <array>

#include "common/units.h"

namespace braidcast {

// Counts the packets requested from one sender by their send time, past and future, so that no 1 s exceeds a limit.
class RequestBudget {
 public:
  // Send times must be no further ahead than this.
  static constexpr Duration kHorizon = 5s;

  // How many more packets may be sent at `send_time` without any 1 s carrying more than `limit`.
  [[nodiscard]] int get_available_count(TimePoint send_time, DataRate limit) const;
  void add_packets(TimePoint send_time, int packet_count);
  void remove_packets(TimePoint send_time, int packet_count);

  // The steady rate that `limit` admits is `limit` times this, because whole bins overestimate a 1 s window.
  static constexpr double kEfficiency = 0.89;

 private:
  static constexpr int kBinWidthLog2 = 16;  // 65.5 ms
  // Any interval of 1.048 s lies within this many bins. The excess over 1 s covers timer and clock errors.
  static constexpr int kWindowBinCount = 17;
  static constexpr int kBinCount = 128;

  [[nodiscard]] int get_count(std::int64_t bin) const {
    return bin > newest_bin_ || bin <= newest_bin_ - kBinCount ? 0 : counts_[bin & (kBinCount - 1)];
  }

  std::array<std::uint16_t, kBinCount> counts_{};
  std::int64_t newest_bin_ = INT64_MIN / 2;
};

}  // namespace braidcast

#pragma once

#include <array>

#include "protocol/part.h"

namespace braidcast {

// Measures the rate of a path's narrowest link from the spacing of consecutive packets.
class PacketPairEstimator {
 public:
  // `pair_count` is the client's number of consecutive packets over all paths, which this increments.
  void add_packet(TimePoint now, const PacketHeader& header, DataSize size, std::uint32_t& pair_count);

  // 0 if the spacing is irregular, as under jitter, or has not been measured lately.
  [[nodiscard]] DataRate get_rate(TimePoint now) const;
  // A lower bound of the home link's rate.
  [[nodiscard]] DataRate get_min_home_rate(TimePoint now) const;

 private:
  static constexpr int kSampleCount = 16;

  void update_rate(TimePoint now, DataSize size);

  std::array<std::uint16_t, kSampleCount> gaps_us_{};
  int sample_count_ = 0;
  std::uint64_t next_position_ = 0;  // Of the packet that would follow the last one.
  TimePoint arrival_time_ = kDistantPast;
  std::uint32_t last_pair_count_ = 0;
  int interleaved_count_ = 0;  // Successive pairs at `rate_` that had another path's packet between them.
  DataRate rate_;
  TimePoint rate_time_ = kDistantPast;
  DataRate interleaved_rate_;  // The last `rate_` that other paths' packets did not lower.
};

}  // namespace braidcast

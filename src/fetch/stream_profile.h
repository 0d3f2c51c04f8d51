#pragma once

#include "protocol/records.h"

namespace braidcast {

// The sizes and durations of the latest segments.
class StreamProfile {
 public:
  void add_commit(const Commit& commit);

  [[nodiscard]] bool has_samples() const { return sample_count_ > 0; }
  // The mean rate on the wire without repairs. Before the first commit, that of a typical stream.
  [[nodiscard]] DataRate get_rate() const { return rate_; }
  [[nodiscard]] Duration get_segment_duration() const { return segment_duration_; }
  [[nodiscard]] int get_mean_packet_count() const {
    return static_cast<int>(rate_ * segment_duration_ / kMaxIpPacketSize) + 1;
  }
  // A packet count that the next segment is unlikely to exceed.
  [[nodiscard]] int get_high_packet_count() const { return high_packet_count_; }
  // With no new part for this long, the publisher has stalled. The margin covers a lost request.
  [[nodiscard]] Duration get_part_timeout() const {
    return 2 * (segment_duration_ * kPacketsPerPart / get_mean_packet_count()) + kStallMargin;
  }

 private:
  static constexpr Duration kStallMargin = 300ms;
  static constexpr int kSampleCount = 16;

  struct Sample {
    int packet_count = 0;
    Duration duration{};
  };

  std::array<Sample, kSampleCount> samples_{};
  std::int64_t sample_count_ = 0;
  SegmentNumber ended_timeline_ = 0;  // Identifies the stream of the samples by its predecessor.
  DataRate rate_ = DataRate::from_mbps(4);
  Duration segment_duration_ = 1s;
  int high_packet_count_ = 8 * kPacketsPerPart;
};

}  // namespace braidcast

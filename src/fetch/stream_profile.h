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
  // The rate for which a viewer holds grants. It follows a rise within a few segments, and outlasts a dip.
  [[nodiscard]] DataRate get_reserved_rate() const { return std::max(rate_, min_reserved_rate_); }
  [[nodiscard]] Duration get_segment_duration() const { return segment_duration_; }
  [[nodiscard]] int get_mean_packet_count() const {
    return static_cast<int>(rate_ * segment_duration_ / kMaxIpPacketSize) + 1;
  }
  // A packet count that the next segment is unlikely to exceed.
  [[nodiscard]] int get_high_packet_count() const { return high_packet_count_; }

 private:
  static constexpr int kSampleCount = 16;

  struct Sample {
    int packet_count = 0;
    Duration duration{};
    Duration steady_duration{};  // Not shortened by an encoder that catches up.
  };

  void update_reserved_rate(const Sample& total);

  std::array<Sample, kSampleCount> samples_{};
  std::int64_t sample_count_ = 0;
  SegmentNumber ended_timeline_ = 0;  // Identifies the stream of the samples by its predecessor.
  DataRate rate_ = DataRate::from_mbps(4);
  DataRate min_reserved_rate_;
  bool is_rising_ = false;                // Until the mean has reached the latest samples.
  std::array<DataRate, 2> peak_rates_{};  // The highest mean rates of the present and the previous period.
  Duration segment_duration_ = 1s;
  int high_packet_count_ = 8 * kPacketsPerPart;
};

}  // namespace braidcast

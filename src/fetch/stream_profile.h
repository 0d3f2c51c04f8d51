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
  // The median rate, which a burst or a dip of under half of the samples does not move.
  [[nodiscard]] DataRate get_sustained_rate() const { return sustained_rate_; }
  // What a viewer keeps granted. A full pool would give a released rate to other viewers, and lack it at the next rise.
  [[nodiscard]] DataRate get_reserved_rate() const;
  // Keeps the sustained rate reserved until the stream has stayed below it for kHeldSampleCount segments.
  void hold_sustained_rate();
  [[nodiscard]] Duration get_segment_duration() const { return segment_duration_; }
  [[nodiscard]] int get_mean_packet_count() const {
    return static_cast<int>(rate_ * segment_duration_ / kMaxIpPacketSize) + 1;
  }
  // How much later than their signed ingest times the segments of `epoch` reach their publisher. A successor whose feed
  // is later keeps its predecessor's times.
  [[nodiscard]] Duration get_feed_lag(SegmentNumber epoch) const { return epoch == epoch_ ? feed_lag_ : 0ms; }
  // A packet count that the next segment is unlikely to exceed.
  [[nodiscard]] int get_high_packet_count() const { return high_packet_count_; }
  // With no new part for this long, the publisher has stalled. The margin covers a lost request.
  [[nodiscard]] Duration get_part_timeout() const { return 2 * get_part_duration() + kStallMargin; }
  [[nodiscard]] Duration get_part_duration() const {
    return segment_duration_ * kPacketsPerPart / get_mean_packet_count();
  }

 private:
  static constexpr Duration kStallMargin = 300ms;
  static constexpr int kSampleCount = 16;
  static constexpr int kHeldSampleCount = 64;

  struct Sample {
    int packet_count = 0;
    Duration duration{};
  };

  void update_feed_lag(const Commit& commit);

  SegmentNumber epoch_ = 0;  // With `commit_delay_`, of the newest commit.
  Duration commit_delay_{};
  Duration feed_lag_{};
  std::array<Sample, kSampleCount> samples_{};
  std::int64_t sample_count_ = 0;
  SegmentNumber ended_timeline_ = 0;  // Identifies the stream of the samples by its predecessor.
  DataRate rate_ = DataRate::from_mbps(4);
  DataRate sustained_rate_ = rate_;
  DataRate held_rate_;
  std::int64_t hold_start_count_ = 0;  // `sample_count_` when the stream last sustained `held_rate_`.
  Duration segment_duration_ = 1s;
  int high_packet_count_ = 8 * kPacketsPerPart;
};

}  // namespace braidcast

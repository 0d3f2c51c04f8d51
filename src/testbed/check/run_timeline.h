// The facts of a run that several checks need: the stream's segments, and the state of each node over time.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <span>

#include "testbed/check/segment_table.h"

namespace braidcast {

inline constexpr int kPromisedHolderCount = 3;
inline constexpr RecordTime kPromisedWindowDuration = 30s;
inline constexpr int kPromisedMaxSenderCount = 8;

constexpr int compute_required_acknowledgment_count(int live_count) {
  return std::clamp(live_count - 1, kPromisedHolderCount, 5);
}

struct TimeInterval {
  RecordTime start_time{};
  RecordTime end_time{};  // Exclusive.

  [[nodiscard]] bool overlaps_interval(TimeInterval other) const {
    return start_time < other.end_time && other.start_time < end_time;
  }
  [[nodiscard]] bool contains_time(RecordTime time) const { return start_time <= time && time < end_time; }
};

// A period in which no fault of one node starts or ends.
struct NodePeriod {
  TimeInterval interval;
  bool is_down = false;
  bool is_unreachable = false;  // Paused or cut off. A process that has got SIGTERM is down, but sends until it ends.
  bool is_isolated = false;
  std::optional<DataRate> link_rate;  // As in FaultRecord.
  std::optional<float> loss;
  std::optional<RecordTime> rtt;
  float corrupt_ratio = 0;

  // What a seeder's link loses or corrupts must be sent again.
  [[nodiscard]] double compute_delivery_ratio(const SeederProfile& profile) const {
    return (1 - loss.value_or(profile.loss)) * (1 - corrupt_ratio);
  }
  // A packet that a path loses never reaches the viewer's link.
  [[nodiscard]] double compute_link_loss(const ViewerProfile& profile) const {
    return profile.path_loss < 1 ? 1 - (1.0 - loss.value_or(profile.loss)) / (1 - profile.path_loss) : 0;
  }
};

// The seeders and their audience from `start_time` until the next change.
struct PoolState {
  RecordTime start_time{};
  int live_count = 0;
  int connected_count = 0;  // Live seeders that are not isolated from the publisher.
  // Whole bytes per second, so that sums are exact.
  std::int64_t capacity = 0;
  std::int64_t demand = 0;

  void add_state(const PoolState& other, int factor);
};

class RunTimeline : public SegmentTable {
 public:
  // `config` and `records` must outlive the timeline.
  RunTimeline(const CheckConfig& config, const RunRecords& records);
  // Gives the timeline of each stream of a run the demand of all of them.
  static void share_pool(std::span<RunTimeline> timelines);

  [[nodiscard]] const CheckConfig& get_config() const { return config_; }
  [[nodiscard]] const RunRecords& get_records() const { return records_; }
  // The error of a comparison between two records' times.
  [[nodiscard]] RecordTime get_tolerance() const { return to_record_time(config_.clock_tolerance); }
  [[nodiscard]] RecordTime get_end_time() const { return end_time_; }

  // By start time.
  [[nodiscard]] std::span<const FaultRecord> get_faults(NodeRole role, int index) const;
  [[nodiscard]] bool has_fault(NodeRole role, int index, FaultRecord::Effect effect, TimeInterval interval) const;
  // Splits `interval` at the starts and ends of one node's faults.
  [[nodiscard]] std::vector<NodePeriod> list_periods(NodeRole role, int index, TimeInterval interval) const;
  // When the seeder process of this index in the records was running and reachable.
  [[nodiscard]] const std::vector<TimeInterval>& get_live_intervals(std::size_t record_index) const {
    return live_intervals_[record_index];
  }
  // Seeders that were live throughout `interval` and that no split separated from the publisher, provided that one of
  // them was not isolated from it.
  [[nodiscard]] int count_connected_seeders(int publisher_index, TimeInterval interval,
                                            std::span<const int> excluded_indexes = {}) const;
  [[nodiscard]] bool has_split(TimeInterval interval) const;
  // The pool's states during `interval`, which is not empty.
  [[nodiscard]] std::span<const PoolState> get_pool_states(TimeInterval interval) const;

  // The IP rate that a viewer needs at this loss.
  [[nodiscard]] DataRate compute_demand(double loss) const;
  // The highest ratio during `interval` of the viewers' demand to what the live seeders can send.
  [[nodiscard]] double get_peak_utilization(TimeInterval interval) const;

 private:
  // The site of the node if that is split from the others at any time in `interval`, or 0.
  [[nodiscard]] int find_split_site(NodeRole role, int index, TimeInterval interval) const;
  void compute_pool_states();

  const CheckConfig& config_;
  const RunRecords& records_;
  RecordTime end_time_{};
  absl::flat_hash_map<std::pair<NodeRole, int>, std::vector<FaultRecord>> faults_;
  std::vector<std::vector<TimeInterval>> live_intervals_;
  std::vector<TimeInterval> split_intervals_;
  std::vector<PoolState> pool_states_;
};

}  // namespace braidcast

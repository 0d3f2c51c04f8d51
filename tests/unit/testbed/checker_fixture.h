// The records of a clean run, written by hand, which tests then alter.
#pragma once

#include <gmock/gmock.h>

#include "testbed/check/promise_checker.h"

namespace braidcast {

inline constexpr SegmentNumber kFirstNumber = 1000;
inline constexpr SegmentNumber kSecondEpoch = 500'000;
inline constexpr int kSegmentSize = 500'000;
inline constexpr int kSegmentCount = 40;
inline constexpr RecordTime kEndTime = 46s;

// Segment i is ingested at i s, stored by six seeders at i + 1.05 s, published at i + 1.1 s, and due at i + 4 s.
class PromiseCheckerTest : public testing::Test {
 protected:
  PromiseCheckerTest() {
    records.publishers.emplace_back();
    for (int index = 0; index < 6; ++index) {
      const DataRate rate = DataRate::from_mbps(100);
      records.seeders.push_back({{index, 0, Endpoint::from_ipv4(1, index), rate, rate}, -5s, kEndTime});
    }
    for (int index = 0; index < kSegmentCount; ++index) {
      const RecordTime time = index * 1s;
      records.publishers[0].segments.push_back(make_segment(index, kFirstNumber + index, kFirstNumber));
      for (SeederRecord& seeder : records.seeders)
        seeder.holdings.push_back({kFirstNumber + index, time + 1050ms, time + 32s});
    }
    records.viewers.push_back({.profile = {.downlink_rate = DataRate::from_mbps(50)},
                               .end_time = kEndTime,
                               .planned_end_time = kEndTime,
                               .first_play_time = 3900ms,
                               .last_send_time = kEndTime,
                               .known_segments = {{kFirstNumber, 300ms}},
                               .played_runs = {{kFirstNumber, kSegmentCount}},
                               .sender_spans = {{Endpoint::from_ipv4(1, 0), 0s, 10s}}});
  }

  static MediaRange make_range(int index) { return {index * 1s, index * 1s + 1s, 0, true}; }
  static NumberedSegmentRecord make_segment(int index, SegmentNumber number, SegmentNumber epoch,
                                            SegmentNumber predecessor = 0) {
    return {number,      epoch, predecessor, make_range(index), index * 1s + 1100ms, {static_cast<std::uint8_t>(index)},
            kSegmentSize};
  }
  void set_segment_size(int index, double size) {
    segment_sizes[index] = static_cast<std::int64_t>(size);
    config.source = {segment_sizes, {}};
  }

  ViewerRecord& get_viewer() { return records.viewers[0]; }

  // Requires ascending calls. The report comes `report_delay` after the deadline, if that is set.
  void skip_segment(int index, std::optional<RecordTime> report_delay = 0s) {
    std::vector<SegmentRun>& runs = get_viewer().played_runs;
    runs.back().count = kFirstNumber + index - runs.back().first;
    if (runs.back().count == 0) runs.pop_back();
    const SegmentNumber previous_segment = runs.back().first + runs.back().count - 1;
    runs.push_back({kFirstNumber + index + 1, static_cast<std::uint32_t>(kSegmentCount - index - 1)});
    get_viewer().known_segments.push_back({kFirstNumber + index + 1, index * 1s + 1300ms});
    const Duration gap_duration = 1s * (kFirstNumber + index - previous_segment);
    get_viewer().gaps.push_back({kFirstNumber + index + 1, gap_duration, gap_duration, previous_segment});
    if (report_delay)
      get_viewer().skips.push_back(
          {kFirstNumber + index, index * 1s + 4s + *report_delay, SkipReason::kIncomplete, 1s, previous_segment});
  }
  // Another publisher process publishes the source's segments from `first_index` up to `end_index` in `epoch`.
  void add_epoch(SegmentNumber epoch, SegmentNumber predecessor, int first_index, int end_index = kSegmentCount) {
    PublisherRecord& publisher = records.publishers.emplace_back(PublisherRecord{.index = 1});
    for (int index = first_index; index < end_index; ++index) {
      const RecordTime time = index * 1s;
      const SegmentNumber number = epoch + index - first_index;
      publisher.segments.push_back(make_segment(index, number, epoch, predecessor));
      for (SeederRecord& seeder : records.seeders) seeder.holdings.push_back({number, time + 1050ms, time + 32s});
    }
  }
  // The viewer plays the first `count` segments, and then `run`, of which it learns at `learn_time`.
  void switch_epoch(std::uint32_t count, SegmentRun run, RecordTime learn_time) {
    get_viewer().played_runs = {{kFirstNumber, count}, run};
    get_viewer().known_segments.push_back({run.first, learn_time});
    if (const Duration missing = 1s * (kSegmentCount - static_cast<int>(count + run.count)); missing > 0s)
      get_viewer().gaps = {{run.first, missing, missing, kFirstNumber + count - 1}};
  }
  FaultRecord& add_fault(NodeRole role, int index, RecordTime start_time, RecordTime end_time) {
    return records.faults.emplace_back(FaultRecord{start_time, end_time, role, index});
  }
  void fail_seeder(int index, RecordTime start_time, RecordTime end_time = kNoRecordTime) {
    add_fault(NodeRole::kSeeder, index, start_time, end_time);
  }
  void limit_link(NodeRole role, int index, RecordTime start_time, RecordTime end_time, double rate_mbps) {
    FaultRecord& fault = add_fault(role, index, start_time, end_time);
    fault.effect = FaultRecord::Effect::kDegraded;
    fault.link_rate = DataRate::from_mbps(rate_mbps);
  }
  void isolate_seeder(int index, RecordTime start_time, RecordTime end_time) {
    add_fault(NodeRole::kSeeder, index, start_time, end_time).effect = FaultRecord::Effect::kIsolated;
  }
  Report check_records() { return check_promises(config, records); }
  std::int64_t count_violations(Promise promise) {
    return check_records().violations.counts.at(static_cast<int>(promise));
  }

  std::vector<std::int64_t> segment_sizes = std::vector<std::int64_t>(kSegmentCount, kSegmentSize);
  CheckConfig config{.media_rate = DataRate::from_mbps(4), .source = {segment_sizes, {}}, .viewer_groups = {{"home"}}};
  RunRecords records;
};

}  // namespace braidcast

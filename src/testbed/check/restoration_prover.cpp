#include "testbed/check/restoration_prover.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>

namespace braidcast {

std::string RestorationProver::find_proof(TimeInterval deficit) const {
  const std::vector<const StreamSegment*> segments = list_restorable_segments(deficit);
  std::set<RecordTime> start_times;
  for (const ServerProcess& process : processes_) {
    for (const ServerProcess::Period& period : process.periods) start_times.insert(period.interval.start_time);
  }
  start_times.erase(start_times.lower_bound(deficit.end_time), start_times.end());
  for (const RecordTime start_time : start_times) {
    DataSize size;
    // The possible holders of a segment include those of the newer ones.
    for (const StreamSegment* segment : segments) {
      if (segment->ingest_time + timeline_.get_config().source.get_segment_duration() > start_time) continue;
      const std::optional<DataSize> capacity = compute_source_capacity(*segment, start_time, deficit);
      if (!capacity) break;
      size.bytes += segment->size_bytes;
      if (size <= *capacity) continue;
      return fmt::format("the only possible holders of {:.1f} Mbit can send {:.1f} Mbit from {} ms to {} ms",
                         to_megabits(size), to_megabits(*capacity), start_time.count(), deficit.end_time.count());
    }
  }
  return {};
}

std::vector<const StreamSegment*> RestorationProver::list_restorable_segments(TimeInterval deficit) const {
  const auto spans_deficit = [&](TimeInterval interval) {
    return interval.start_time <= deficit.start_time && deficit.end_time < interval.end_time;
  };
  std::map<std::size_t, const StreamSegment*, std::greater<>> segments;
  const std::vector<SeederRecord>& seeders = timeline_.get_records().seeders;
  for (std::size_t index = 0; index < seeders.size(); ++index) {
    if (std::ranges::none_of(timeline_.get_live_intervals(index), spans_deficit)) continue;
    for (const HoldingRecord& holding : seeders[index].holdings) {
      if (!spans_deficit({holding.start_time, holding.end_time})) continue;
      const StreamSegment* segment = timeline_.find_numbered_segment(holding.segment);
      if (segment != nullptr &&
          spans_deficit({segment->publish_time, segment->ingest_time +
                                                    timeline_.get_config().source.get_segment_duration() +
                                                    kPromisedWindowDuration})) {
        segments[segment->source_index] = segment;
      }
    }
  }
  std::vector<const StreamSegment*> result;
  result.reserve(segments.size());
  for (const auto& [index, segment] : segments) result.push_back(segment);
  return result;
}

std::optional<DataSize> RestorationProver::compute_source_capacity(const StreamSegment& segment, RecordTime start_time,
                                                                   TimeInterval deficit) const {
  const TimeInterval transfer{start_time, deficit.end_time};
  DataSize capacity;
  int holder_count = 0;
  for (const ServerProcess& process : processes_) {
    // A cut-off publisher still ingests its feed.
    const RecordTime receive_time = process.is_publisher() ? -kNoRecordTime : segment.ingest_time;
    if (!process.is_reachable({receive_time, start_time})) continue;
    if (process.is_publisher() && process.is_reachable(transfer)) return std::nullopt;
    holder_count += process.is_reachable(deficit);
    capacity += process.compute_capacity(transfer);
  }
  if (holder_count >= kPromisedHolderCount) return std::nullopt;
  return capacity;
}

}  // namespace braidcast

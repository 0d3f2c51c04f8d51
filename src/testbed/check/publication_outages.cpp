#include "testbed/check/publication_outages.h"

#include <algorithm>
#include <set>
#include <utility>

namespace braidcast {
namespace {

// An outage explains nothing if the segment could have been published for this long before it began.
constexpr RecordTime kPublicationAllowance = 500ms;

bool stops_publication(const FaultRecord& fault) {
  return fault.effect == FaultRecord::Effect::kDown || fault.effect == FaultRecord::Effect::kFeedLost;
}

bool has_publisher_fault(const RunTimeline& timeline, const PublisherRecord& publisher, RecordTime time,
                         const auto& matches_fault) {
  return std::ranges::any_of(timeline.get_faults(NodeRole::kPublisher, publisher.index), [&](const FaultRecord& fault) {
    return matches_fault(fault) && TimeInterval{fault.start_time, fault.end_time}.contains_time(time);
  });
}

// A split is an outage while no side has a working publisher and three live seeders.
void add_split_outages(const RunTimeline& timeline, std::vector<TimeInterval>& outages) {
  std::set<RecordTime> times;
  for (const FaultRecord& fault : timeline.get_records().faults) times.insert({fault.start_time, fault.end_time});
  RecordTime start_time = -kNoRecordTime;
  for (const RecordTime end_time : times) {
    const TimeInterval interval{std::exchange(start_time, end_time), std::min(end_time, timeline.get_end_time())};
    const auto can_publish = [&](const PublisherRecord& publisher) {
      return !has_publisher_fault(timeline, publisher, interval.start_time, stops_publication) &&
             timeline.count_connected_seeders(publisher.index, {interval.end_time - 1ms, interval.end_time}) >=
                 kPromisedHolderCount;
    };
    if (timeline.has_split(interval) && std::ranges::none_of(timeline.get_records().publishers, can_publish)) {
      outages.push_back(interval);
    }
  }
}

// A publisher's failure is an outage until it ends, or until the other publisher ingests a segment that it publishes.
std::vector<TimeInterval> list_publisher_outages(const RunTimeline& timeline) {
  std::vector<TimeInterval> outages;
  for (const FaultRecord& fault : timeline.get_records().faults) {
    if (fault.role != NodeRole::kPublisher || !stops_publication(fault)) continue;
    TimeInterval& outage = outages.emplace_back(TimeInterval{fault.start_time, fault.end_time});
    for (const StreamSegment& segment : timeline.get_numbered_segments()) {
      if (segment.publisher_index != fault.index && segment.is_published() && segment.publish_time > fault.start_time) {
        outage.end_time = std::clamp(segment.ingest_time, outage.start_time, outage.end_time);
      }
    }
  }
  std::erase_if(outages, [](TimeInterval outage) { return outage.start_time == outage.end_time; });
  return outages;
}

// Seeders that are isolated from the publisher reach it through any one that is not.
bool is_pool_outage(const PoolState& pool) {
  return pool.live_count < kPromisedHolderCount || pool.connected_count == 0;
}

// Whether no publisher was active at the segment's first byte, or that publisher published nothing from then on.
bool is_lost_with_epoch(const RunTimeline& timeline, const StreamSegment& segment) {
  return std::ranges::none_of(
      timeline.find_numbered_segments(segment.segment, UINT64_MAX),
      [&](const StreamSegment& later) { return later.epoch == segment.epoch && later.is_published(); });
}

}  // namespace

std::vector<TimeInterval> list_publication_outages(const RunTimeline& timeline) {
  std::vector<TimeInterval> outages = list_publisher_outages(timeline);
  const std::span<const PoolState> states = timeline.get_pool_states({-kNoRecordTime, kNoRecordTime});
  for (std::size_t index = 0; index + 1 < states.size(); ++index) {
    if (is_pool_outage(states[index])) outages.push_back({states[index].start_time, states[index + 1].start_time});
  }
  add_split_outages(timeline, outages);
  std::ranges::sort(outages, {}, &TimeInterval::start_time);
  return outages;
}

bool is_withheld_from_publishers(const RunTimeline& timeline, const StreamSegment& segment) {
  const auto last_time = std::chrono::floor<Duration>(segment.media.end_time - 1ns);
  if (timeline.get_config().source.find_period(EncoderAction::kRestart, last_time) != nullptr) return true;
  const auto stops_input = [&](const FaultRecord& fault) {
    using enum FaultRecord::ProcessState;
    const bool is_queued = segment.ingest_time - fault.start_time < timeline.get_config().source.get_queue_duration();
    const bool is_draining =
        std::ranges::any_of(timeline.get_records().publishers, [&](const PublisherRecord& process) {
          return process.index == fault.index &&
                 TimeInterval{segment.ingest_time, fault.end_time}.contains_time(process.finish_time);
        });
    return fault.effect == FaultRecord::Effect::kFeedLost || (fault.process_state == kEnded && !is_draining) ||
           (fault.process_state == kPaused && !is_queued);
  };
  return segment.segment == 0 && timeline.get_config().observes_servers &&
         std::ranges::all_of(timeline.get_records().publishers, [&](const PublisherRecord& publisher) {
           return has_publisher_fault(timeline, publisher, segment.ingest_time, stops_input);
         });
}

std::optional<RecordTime> find_outage_end_time(const RunTimeline& timeline, const StreamSegment& segment,
                                               std::span<const TimeInterval> outages) {
  const RecordTime ingest_end_time = segment.ingest_time + timeline.get_config().source.get_segment_duration();
  RecordTime end_time = segment.ingest_time;
  for (const TimeInterval outage : outages) {
    const RecordTime publishable_time = std::max(end_time, ingest_end_time) + kPublicationAllowance;
    if (outage.start_time >= std::min(publishable_time, segment.publish_time)) break;
    end_time = std::max(end_time, outage.end_time);
  }
  if (end_time == segment.ingest_time) return std::nullopt;
  if (is_lost_with_epoch(timeline, segment)) return kNoRecordTime;
  if (end_time <= ingest_end_time) return std::nullopt;
  return std::min(end_time, segment.publish_time);
}

}  // namespace braidcast

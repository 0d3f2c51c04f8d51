#include "testbed/check/run_timeline.h"

#include <algorithm>
#include <cmath>

namespace braidcast {
namespace {

// IP bytes per media byte over IPv4 on a clean link: packet headers, and one manifest per part.
constexpr double kWireOverheadFactor = static_cast<double>((kPacketSize + 28) * kPacketsPerPart) / kPartMediaSize;

// How much two publishers' records of one source segment may differ in its ingest time.
constexpr RecordTime kMaxFeedSkew = 100ms;

// The copies of each segment that its publication needs and that only seeders can send.
int count_relayed_copies(const PoolState& pool) {
  if (pool.live_count < kPromisedHolderCount || pool.connected_count == 0) return 0;
  return std::max(compute_required_acknowledgment_count(pool.live_count) - pool.connected_count, 0);
}

}  // namespace

void PoolState::add_state(const PoolState& other, int factor) {
  live_count += other.live_count * factor;
  connected_count += other.connected_count * factor;
  capacity += other.capacity * factor;
  demand += other.demand * factor;
}

RunTimeline::RunTimeline(const CheckConfig& config, const RunRecords& records) : config_(config), records_(records) {
  for (const ViewerRecord& viewer : records.viewers) end_time_ = std::max(end_time_, viewer.end_time);
  for (const SeederRecord& seeder : records.seeders) end_time_ = std::max(end_time_, seeder.end_time);
  for (const FaultRecord& fault : records.faults) faults_[{fault.role, fault.index}].push_back(fault);
  if (config.observes_servers) {
    collect_source_segments();
  } else {
    infer_segments_from_plays();
  }
  for (const StreamSegment& segment : segments_)
    first_publish_time_ = std::min(first_publish_time_, segment.publish_time);
  compute_pool_states();
}

// A standby publisher gets the same source segments as the active one, so one segment may have several numbers.
void RunTimeline::collect_source_segments() {
  std::vector<StreamSegment> sources;
  for (const PublisherRecord& publisher : records_.publishers) {
    for (const SourceSegmentRecord& source : publisher.segments) {
      sources.push_back(
          {source, source.ingest_time + to_record_time(config_.live_delay), 0, publisher.index, publisher.finish_time});
    }
  }
  std::ranges::sort(sources, {}, [](const StreamSegment& source) {
    return std::tuple(source.ingest_time, source.segment, source.publisher_index);
  });
  for (StreamSegment& source : sources) {
    if (segments_.empty() || segments_.back().media_sha256 != source.media_sha256 ||
        source.ingest_time - segments_.back().ingest_time > kMaxFeedSkew) {
      source.source_index = segments_.size();
      segments_.push_back(source);
    }
    StreamSegment& merged = segments_.back();
    source.source_index = merged.source_index;
    if (source.segment != 0) numbered_segments_.push_back(source);
    const RecordTime publish_time = std::min(merged.publish_time, source.publish_time);
    if (std::pair(source.is_published(), source.segment) > std::pair(merged.is_published(), merged.segment)) {
      merged = source;
    }
    merged.publish_time = publish_time;
  }
  std::ranges::stable_sort(numbered_segments_, {}, &StreamSegment::segment);
}

// A segment's deadline follows from the seeders' clock readings, and is no earlier than its last play. The deadlines of
// segments that nobody played are interpolated, or taken from the first skip report if no later segment was played.
void RunTimeline::infer_segments_from_plays() {
  std::map<SegmentNumber, PlayedContentRecord> contents;
  for (const PlayedContentRecord& content : records_.contents) {
    PlayedContentRecord& merged = contents.try_emplace(content.segment, content).first->second;
    merged.latest_play_time = std::max(merged.latest_play_time, content.latest_play_time);
    merged.estimated_deadline = std::min(merged.estimated_deadline, content.estimated_deadline);
  }
  std::map<SegmentNumber, RecordTime> deadlines;
  const PlayedContentRecord* previous = nullptr;
  for (const auto& [number, content] : contents) {
    const SegmentNumber gap = previous != nullptr && previous->epoch == content.epoch ? number - previous->segment : 1;
    const RecordTime play_time = to_record_time(content.latest_play_time);
    const RecordTime deadline =
        content.estimated_deadline == kNoRecordTime ? play_time : std::max(play_time, content.estimated_deadline);
    for (SegmentNumber step = 1; step < gap; ++step) {
      const RecordTime previous_deadline = deadlines[previous->segment];
      deadlines[previous->segment + step] =
          previous_deadline + to_record_time(scale_duration(deadline - previous_deadline,
                                                            static_cast<double>(step) / static_cast<double>(gap)));
    }
    deadlines[number] = deadline;
    previous = &content;
  }
  for (const ViewerRecord& viewer : records_.viewers) {
    for (const SkipRecord& skip : viewer.skips) deadlines.try_emplace(skip.segment, skip.report_time);
  }
  for (const auto& [number, deadline] : deadlines) {
    StreamSegment segment{{.segment = number},
                          std::max(deadline, segments_.empty() ? deadline : segments_.back().deadline),
                          segments_.size()};
    segment.ingest_time = segment.deadline - to_record_time(config_.live_delay);
    if (const auto content = contents.find(number); content != contents.end()) {
      segment.media_sha256 = content->second.media_sha256;
      segment.publish_time = segment.ingest_time;
      segment.epoch = content->second.epoch;
      segment.previous_epoch_last_segment = content->second.previous_epoch_last_segment;
    }
    segments_.push_back(segment);
  }
  numbered_segments_ = segments_;
}

void RunTimeline::compute_pool_states() {
  std::map<RecordTime, PoolState> changes{{RecordTime::min(), {}}};
  const auto add_period = [&](TimeInterval interval, const PoolState& state) {
    changes[interval.start_time].add_state(state, 1);
    changes[interval.end_time].add_state(state, -1);
  };
  for (const SeederRecord& seeder : records_.seeders) {
    const SeederProfile& profile = seeder.profile;
    std::vector<TimeInterval>& intervals = live_intervals_.emplace_back();
    for (const NodePeriod& period :
         list_periods(NodeRole::kSeeder, profile.index, {seeder.start_time, seeder.end_time})) {
      if (period.is_unreachable) continue;
      const DataRate capacity = std::min(profile.upload_cap, period.link_rate.value_or(profile.uplink_rate)) *
                                period.compute_delivery_ratio(profile);
      add_period(period.interval, {.capacity = std::llround(capacity.bytes_per_second)});
      if (period.is_down) continue;
      if (intervals.empty() || intervals.back().end_time < period.interval.start_time)
        intervals.push_back(period.interval);
      intervals.back().end_time = period.interval.end_time;
      add_period(period.interval, {.live_count = 1, .connected_count = period.is_isolated ? 0 : 1});
    }
  }
  for (const ViewerRecord& viewer : records_.viewers) {
    const ViewerProfile& profile = viewer.profile;
    for (const NodePeriod& period :
         list_periods(NodeRole::kViewer, profile.index, {viewer.join_time, viewer.end_time})) {
      const DataRate demand = std::min(compute_demand(period.loss.value_or(profile.loss)),
                                       period.link_rate.value_or(profile.downlink_rate));
      if (!period.is_down) add_period(period.interval, {.demand = std::llround(demand.bytes_per_second)});
    }
  }
  PoolState state;
  for (const auto& [time, change] : changes) {
    state.add_state(change, 1);
    state.start_time = time;
    pool_states_.push_back(state);
    pool_states_.back().demand += std::llround(compute_demand(0).bytes_per_second * count_relayed_copies(state));
  }
}

std::span<const StreamSegment> RunTimeline::find_numbered_segments(SegmentNumber first, SegmentNumber end) const {
  return {std::ranges::lower_bound(numbered_segments_, first, {}, &StreamSegment::segment),
          std::ranges::lower_bound(numbered_segments_, std::max(first, end), {}, &StreamSegment::segment)};
}

const StreamSegment* RunTimeline::find_numbered_segment(SegmentNumber segment) const {
  const std::span<const StreamSegment> matches = find_numbered_segments(segment, segment + 1);
  return matches.empty() ? nullptr : matches.data();
}

std::size_t RunTimeline::find_first_deadline_after(RecordTime time) const {
  return std::ranges::upper_bound(segments_, time, {}, &StreamSegment::deadline) - segments_.begin();
}

std::span<const FaultRecord> RunTimeline::get_faults(NodeRole role, int index) const {
  const auto entry = faults_.find({role, index});
  return entry == faults_.end() ? std::span<const FaultRecord>{} : entry->second;
}

bool RunTimeline::has_fault(NodeRole role, int index, FaultRecord::Effect effect, TimeInterval interval) const {
  return std::ranges::any_of(get_faults(role, index), [&](const FaultRecord& fault) {
    return fault.effect == effect && interval.overlaps_interval({fault.start_time, fault.end_time});
  });
}

std::vector<NodePeriod> RunTimeline::list_periods(NodeRole role, int index, TimeInterval interval) const {
  std::vector<NodePeriod> periods;
  for (RecordTime time = interval.start_time; time < interval.end_time; time = periods.back().interval.end_time) {
    NodePeriod& period = periods.emplace_back(NodePeriod{{time, interval.end_time}});
    for (const FaultRecord& fault : get_faults(role, index)) {
      if (fault.end_time <= time) continue;
      const bool is_active = fault.start_time <= time;
      period.interval.end_time = std::min(period.interval.end_time, is_active ? fault.end_time : fault.start_time);
      if (!is_active) break;
      period.is_down |= fault.effect == FaultRecord::Effect::kDown;
      period.is_unreachable |=
          fault.effect == FaultRecord::Effect::kDown && fault.process_state != FaultRecord::ProcessState::kEnded;
      period.is_isolated |= fault.effect == FaultRecord::Effect::kIsolated;
      if (fault.link_rate) period.link_rate = fault.link_rate;
      period.corrupt_ratio = fault.corrupt_ratio.value_or(period.corrupt_ratio);
      if (fault.loss) period.loss = fault.loss;
      if (fault.rtt) period.rtt = fault.rtt;
    }
  }
  return periods;
}

int RunTimeline::count_connected_seeders(TimeInterval interval) const {
  int count = 0;
  int live_count = 0;
  for (std::size_t index = 0; index < records_.seeders.size(); ++index) {
    const bool is_live = std::ranges::any_of(live_intervals_[index], [&](TimeInterval live) {
      return live.start_time <= interval.start_time && interval.end_time <= live.end_time;
    });
    live_count += is_live;
    count += is_live && !has_fault(NodeRole::kSeeder, records_.seeders[index].profile.index,
                                   FaultRecord::Effect::kIsolated, interval);
  }
  return count > 0 ? live_count : 0;
}

std::span<const PoolState> RunTimeline::get_pool_states(TimeInterval interval) const {
  const auto first = std::prev(std::ranges::upper_bound(pool_states_, interval.start_time, {}, &PoolState::start_time));
  return {first, std::ranges::lower_bound(pool_states_, interval.end_time, {}, &PoolState::start_time)};
}

DataRate RunTimeline::compute_demand(double loss) const {
  constexpr double kMinDeliveryRatio = 0.01;  // Keeps the demand finite at 100% loss.
  return config_.media_rate * kWireOverheadFactor / std::max(1 - loss, kMinDeliveryRatio);
}

double RunTimeline::get_peak_utilization(TimeInterval interval) const {
  double peak = 0;
  for (const PoolState& state : get_pool_states(interval)) {
    // The floor of 1 byte/s makes any demand without a live seeder an overload.
    peak = std::max(peak, static_cast<double>(state.demand) / std::max(static_cast<double>(state.capacity), 1.0));
  }
  return peak;
}

}  // namespace braidcast

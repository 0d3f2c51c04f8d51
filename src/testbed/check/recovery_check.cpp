#include "testbed/check/recovery_check.h"

#include <fmt/core.h>

#include <algorithm>

namespace braidcast {
namespace {

// An active sender delivers media for every segment.
constexpr RecordTime kServingGap = 1500ms;
constexpr RecordTime kRecoveryWindow = 10s;
constexpr RecordTime kRecoveryIngestLimit = 1s;
constexpr int kMaxRecoverySkipCount = 2;
constexpr double kRequiredLinkHeadroom = 1.25;
constexpr double kMaxUtilization = 0.9;
// Beside TCP flows, a viewer's link carries one share for each of its senders.
constexpr double kMaxSenderCount = 8;
constexpr Duration kSegmentDuration = 1s;
// After an outage, a publisher without an epoch must ask the seeders before it numbers a segment, and must discard the
// media that began earlier, which another publisher may have published.
constexpr RecordTime kEpochStartAllowance = 1s;
// From a segment's first byte, or from the end of an outage, until it can be published.
constexpr RecordTime kPublicationAllowance = 1500ms;

DataRate compute_link_share(const ViewerProfile& profile, DataRate link_rate) {
  return link_rate * kMaxSenderCount / (kMaxSenderCount + profile.tcp_flow_count);
}

// A publisher's failure is an outage until it ends, or until the other publisher ingests a segment that it publishes.
std::vector<TimeInterval> list_publisher_outages(const RunTimeline& timeline) {
  std::vector<TimeInterval> outages;
  for (const FaultRecord& fault : timeline.get_records().faults) {
    if (fault.role != NodeRole::kPublisher || fault.effect != FaultRecord::Effect::kDown) continue;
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

// Utilization follows the real sizes of the segments that viewers fetch together with `segment`.
double compute_peak_utilization(const RunTimeline& timeline, const StreamSegment& segment) {
  const RecordTime live_delay = segment.deadline - segment.ingest_time;
  const std::size_t begin_index = timeline.find_first_deadline_after(segment.ingest_time);
  const std::size_t end_index = timeline.find_first_deadline_after(segment.deadline + live_delay - 1ms);
  DataSize size;
  for (std::size_t index = begin_index; index < end_index; ++index)
    size.bytes += timeline.get_segments()[index].size_bytes;
  const DataRate media_rate = size / (kSegmentDuration * static_cast<std::int64_t>(end_index - begin_index));
  return timeline.get_peak_utilization({segment.ingest_time, segment.deadline}) *
         (media_rate / timeline.get_config().media_rate);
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

// The latest publication of `segment` that an outage explains, if one held it up.
std::optional<RecordTime> find_delayed_publish_time(const RunTimeline& timeline, const StreamSegment& segment,
                                                    const std::vector<TimeInterval>& publisher_outages) {
  if (segment.publish_time - segment.ingest_time <= kPublicationAllowance) return std::nullopt;
  const RecordTime start_time = segment.ingest_time - (segment.segment == 0 ? kEpochStartAllowance : 0s);
  for (RecordTime end_time = std::min(segment.deadline, segment.publish_time); end_time > start_time; end_time -= 1ms) {
    const TimeInterval instant{end_time - 1ms, end_time};
    if (is_pool_outage(timeline.get_pool_states(instant).front()) ||
        std::ranges::any_of(publisher_outages,
                            [&](TimeInterval outage) { return outage.overlaps_interval(instant); })) {
      return is_lost_with_epoch(timeline, segment) ? kNoRecordTime
                                                   : std::min(segment.publish_time, end_time + kPublicationAllowance);
    }
  }
  return std::nullopt;
}

}  // namespace

RecoveryChecker::RecoveryChecker(const RunTimeline& timeline, ViolationLog& violations)
    : timeline_(timeline), violations_(violations) {
  for (const SeederRecord& seeder : timeline.get_records().seeders) {
    seeder_indexes_[seeder.profile.endpoint] = seeder.profile.index;
  }
  if (seeder_indexes_.empty()) return;
  const std::vector<TimeInterval> publisher_outages = list_publisher_outages(timeline);
  for (const StreamSegment& segment : timeline.get_segments()) {
    conditions_.push_back(
        {compute_peak_utilization(timeline, segment), find_delayed_publish_time(timeline, segment, publisher_outages)});
  }
}

std::vector<SenderFailure> RecoveryChecker::find_sender_failures(const ViewerRecord& viewer) const {
  std::vector<SenderFailure> failures;
  for (const SenderSpan& span : viewer.sender_spans) {
    const auto seeder = seeder_indexes_.find(span.sender);
    if (seeder == seeder_indexes_.end()) continue;
    for (const FaultRecord& fault : timeline_.get_faults(NodeRole::kSeeder, seeder->second)) {
      if (fault.effect == FaultRecord::Effect::kDown && fault.start_time < viewer.end_time &&
          TimeInterval{span.first_time, span.last_time + kServingGap}.contains_time(fault.start_time)) {
        failures.push_back({fault.start_time, &span});
      }
    }
  }
  return failures;
}

int RecoveryChecker::check_viewer(const ViewerRecord& viewer, const ViewerOutcome& outcome,
                                  std::span<const SenderFailure> failures) {
  ExemptSkips exempt_skips;
  int checked_count = 0;
  for (const SenderFailure& failure : failures) checked_count += check_failure(viewer, outcome, failure, exempt_skips);
  for (const auto& [index, exemption] : exempt_skips) ++exempt_skip_counts_.at(static_cast<std::size_t>(exemption));
  return checked_count;
}

bool RecoveryChecker::check_failure(const ViewerRecord& viewer, const ViewerOutcome& outcome,
                                    const SenderFailure& failure, ExemptSkips& exempt_skips) {
  const RecordTime live_delay = to_record_time(timeline_.get_config().live_delay);
  const RecordTime end_time = failure.time + kRecoveryWindow;
  const RecordTime link_time = find_insufficient_link_time(viewer.profile, {failure.time - live_delay, end_time});
  bool is_checked = false;
  int skip_count = 0;
  const StreamSegment* late_skip = nullptr;
  for (std::size_t index = timeline_.find_first_deadline_after(failure.time - 1ms),
                   end_index = timeline_.find_first_deadline_after(end_time);
       index < end_index; ++index) {
    const StreamSegment& segment = timeline_.get_segments()[index];
    const std::optional<RecoveryExemption> exemption =
        segment.deadline > link_time ? RecoveryExemption::kViewerLink : find_segment_exemption(viewer.profile, segment);
    is_checked |= !exemption;
    const auto missed = std::ranges::lower_bound(outcome.missed_segments, index, {}, &MissedSegment::segment_index);
    if (missed == outcome.missed_segments.end() || missed->segment_index != index) continue;
    if (missed->report == nullptr && segment.deadline > viewer.end_time) continue;
    if (exemption) {
      exempt_skips.emplace(index, *exemption);
      continue;
    }
    ++skip_count;
    if (segment.ingest_time > failure.time + kRecoveryIngestLimit + timeline_.get_tolerance()) late_skip = &segment;
  }
  if (skip_count > kMaxRecoverySkipCount || late_skip != nullptr) {
    std::string detail = fmt::format("viewer {} skipped {} segments within 10 s after {} failed", viewer.profile.index,
                                     skip_count, format_endpoint(failure.span->sender));
    if (late_skip != nullptr) {
      detail += fmt::format(", the last ingested {} ms after that", (late_skip->ingest_time - failure.time).count());
    }
    violations_.add_violation(Promise::kRecovery, failure.time, std::move(detail));
  }
  return is_checked;
}

// The first time in `interval` at which the viewer is down or its link lacks the headroom, or kNoRecordTime.
RecordTime RecoveryChecker::find_insufficient_link_time(const ViewerProfile& profile, TimeInterval interval) const {
  for (const NodePeriod& period : timeline_.list_periods(NodeRole::kViewer, profile.index, interval)) {
    const DataRate demand = timeline_.compute_demand(period.loss.value_or(profile.loss));
    if (period.is_down || compute_link_share(profile, period.link_rate.value_or(profile.downlink_rate)) <
                              demand * kRequiredLinkHeadroom) {
      return period.interval.start_time;
    }
  }
  return kNoRecordTime;
}

std::optional<RecoveryExemption> RecoveryChecker::find_segment_exemption(const ViewerProfile& profile,
                                                                         const StreamSegment& segment) const {
  const SegmentConditions& conditions = conditions_[segment.source_index];
  if (conditions.utilization > kMaxUtilization) return RecoveryExemption::kUtilization;
  if (!conditions.delayed_publish_time) return std::nullopt;
  // A fetch takes a round trip, another for repairs on a lossy link, and the transfer: through the viewer's link, and
  // from the pool to the whole audience.
  const double link_load = timeline_.compute_demand(profile.loss) / compute_link_share(profile, profile.downlink_rate);
  const Duration fetch_duration = profile.rtt * (profile.loss > 0 ? 2 : 1) +
                                  scale_duration(kSegmentDuration, std::max(link_load, conditions.utilization));
  if (*conditions.delayed_publish_time + fetch_duration <= segment.deadline) return std::nullopt;
  return RecoveryExemption::kPublicationOutage;
}

}  // namespace braidcast

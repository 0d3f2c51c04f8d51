#include "testbed/check/recovery_check.h"

#include <fmt/core.h>

#include <algorithm>

#include "testbed/check/publication_outages.h"

namespace braidcast {
namespace {

// An active sender delivers media for at least every other segment.
constexpr RecordTime kServingGap = 2500ms;
constexpr RecordTime kRecoveryWindow = 10s;
constexpr RecordTime kRecoveryIngestLimit = 1s;
constexpr RecordTime kMaxRecoverySkipDuration = 2s;
constexpr double kRequiredLinkHeadroom = 1.25;
constexpr LinkTime kRateWindow = 250ms;  // A traced link's rate is its lowest mean over this long.
constexpr double kMaxUtilization = 0.9;

// Beside TCP flows, a viewer's link carries one share for each of its senders.
DataRate compute_link_share(const CheckConfig& config, const ViewerProfile& profile, const NodePeriod& period) {
  DataRate rate = period.link_rate.value_or(profile.downlink_rate);
  const TracedLink link = config.get_traced_link(profile.index);
  for (LinkTime time = period.interval.start_time; link.trace && time < period.interval.end_time; time += kRateWindow)
    rate = std::min(rate, link.trace->compute_mean_rate(time - link.start_time, time - link.start_time + kRateWindow));
  return rate * kPromisedMaxSenderCount / (kPromisedMaxSenderCount + profile.tcp_flow_count);
}

// Utilization follows the real sizes of the segments that viewers fetch together with `segment`.
double compute_peak_utilization(const RunTimeline& timeline, const StreamSegment& segment) {
  const RecordTime live_delay = segment.deadline - segment.ingest_time;
  const std::size_t begin_index = timeline.find_first_deadline_after(segment.ingest_time);
  const std::size_t end_index = timeline.find_first_deadline_after(segment.deadline + live_delay - 1ms);
  DataSize size;
  for (std::size_t index = begin_index; index < end_index; ++index)
    size.bytes += timeline.get_segments()[index].size_bytes;
  const DataRate media_rate =
      size / (timeline.get_config().source.get_segment_duration() * static_cast<std::int64_t>(end_index - begin_index));
  return timeline.get_peak_utilization({segment.ingest_time, segment.deadline}) *
         (media_rate / timeline.get_config().media_rate);
}

}  // namespace

RecoveryChecker::RecoveryChecker(const RunTimeline& timeline) : timeline_(timeline), prover_(timeline) {
  for (const SeederRecord& seeder : timeline.get_records().seeders) {
    seeder_indexes_[seeder.profile.endpoint] = seeder.profile.index;
  }
  if (seeder_indexes_.empty()) return;
  const std::vector<TimeInterval> outages = list_publication_outages(timeline);
  for (const StreamSegment& segment : timeline.get_segments()) {
    conditions_.push_back(
        {compute_peak_utilization(timeline, segment), find_outage_end_time(timeline, segment, outages)});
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
  ViewerTotals totals;
  int checked_count = 0;
  for (const SenderFailure& failure : failures) checked_count += check_failure(viewer, outcome, failure, totals);
  for (const auto& [index, exemption] : totals.exempt_skips)
    ++exempt_skip_counts_.at(static_cast<std::size_t>(exemption));
  for (const std::size_t index : totals.required_indexes) prover_.add_requirement(viewer.profile, index);
  return checked_count;
}

bool RecoveryChecker::check_failure(const ViewerRecord& viewer, const ViewerOutcome& outcome,
                                    const SenderFailure& failure, ViewerTotals& totals) {
  const RecordTime end_time = failure.time + kRecoveryWindow;
  bool is_checked = false;
  FailureOutcome result{&viewer.profile, failure};
  for (std::size_t index = timeline_.find_first_deadline_after(failure.time - 1ms),
                   end_index = timeline_.find_first_deadline_after(end_time);
       index < end_index; ++index) {
    const StreamSegment& segment = timeline_.get_segments()[index];
    const std::optional<RecoveryExemption> exemption = find_exemption(viewer.profile, outcome, segment);
    is_checked |= !exemption;
    const auto missed = std::ranges::lower_bound(outcome.missed_segments, index, {}, &MissedSegment::segment_index);
    const bool is_missed = missed != outcome.missed_segments.end() && missed->segment_index == index;
    if (segment.deadline > viewer.end_time && !(is_missed && missed->report != nullptr)) continue;
    if (exemption) {
      if (is_missed) totals.exempt_skips.emplace(index, *exemption);
      continue;
    }
    if (is_missed) result.skipped_indexes.push_back(index);
    if (segment.ingest_time > failure.time + kRecoveryIngestLimit + timeline_.get_tolerance()) {
      result.required_indexes.push_back(index);
      totals.required_indexes.insert(index);
    }
  }
  if (breaks_promise(result)) violations_.push_back(std::move(result));
  return is_checked;
}

bool RecoveryChecker::breaks_promise(const FailureOutcome& outcome) const {
  const std::vector<std::size_t>& skipped = outcome.skipped_indexes;
  return std::ssize(skipped) * timeline_.get_config().source.get_segment_duration() > kMaxRecoverySkipDuration ||
         (!skipped.empty() && std::ranges::binary_search(outcome.required_indexes, skipped.back()));
}

// A violation is impossible to avoid only if the skips that have no proof would keep the promise.
std::string RecoveryChecker::find_impossibility(FailureOutcome outcome) {
  std::string first_proof;
  std::erase_if(outcome.skipped_indexes, [&](std::size_t index) {
    const std::string proof = prover_.find_proof(*outcome.viewer, outcome.required_indexes, index);
    if (first_proof.empty()) first_proof = proof;
    return !proof.empty();
  });
  return breaks_promise(outcome) ? std::string() : first_proof;
}

// A proof for several segments of a backlog exempts only the first, because skipping that one may suffice.
void RecoveryChecker::exempt_backlog(FailureOutcome& outcome, ViewerSegmentSet& exempt_skips) {
  std::vector<std::size_t>& required_indexes = outcome.required_indexes;
  std::erase_if(outcome.skipped_indexes, [&](std::size_t index) {
    const auto first = std::ranges::find(required_indexes, index);
    const bool lacks_keyframe =
        !timeline_.get_segments()[index].media.is_keyframe && exempt_skips.contains({outcome.viewer, index - 1});
    const bool is_impossible =
        conditions_[index].outage_end_time && prover_.must_skip_first(*outcome.viewer, {first, required_indexes.end()});
    if (!lacks_keyframe && !is_impossible) return false;
    std::erase(required_indexes, index);
    exempt_skips.emplace(outcome.viewer, index);
    return true;
  });
}

void RecoveryChecker::report_violations(ViolationLog& violations) {
  ViewerSegmentSet exempt_skips;
  for (FailureOutcome& outcome : violations_) {
    exempt_backlog(outcome, exempt_skips);
    if (!breaks_promise(outcome)) continue;
    const SenderFailure& failure = outcome.failure;
    const StreamSegment& last = timeline_.get_segments()[outcome.skipped_indexes.back()];
    const RecordTime ingest_delay = last.ingest_time - failure.time;
    std::string detail = fmt::format("viewer {} skipped {} segments within 10 s after {} failed", outcome.viewer->index,
                                     outcome.skipped_indexes.size(), format_endpoint(failure.span->sender));
    if (ingest_delay > kRecoveryIngestLimit) {
      detail += fmt::format(", the last ingested {} ms after that", ingest_delay.count());
    }
    if (const std::optional<RecordTime> end_time = conditions_[last.source_index].outage_end_time) {
      detail += fmt::format(", due {} ms after an outage", (last.deadline - *end_time).count());
    }
    violations.add_violation(Promise::kRecovery, failure.time, std::move(detail), find_impossibility(outcome));
  }
  exempt_skip_counts_.at(static_cast<std::size_t>(RecoveryExemption::kPublicationOutage)) += std::ssize(exempt_skips);
}

std::optional<RecoveryExemption> RecoveryChecker::find_exemption(const ViewerProfile& profile,
                                                                 const ViewerOutcome& outcome,
                                                                 const StreamSegment& segment) {
  for (const NodePeriod& period :
       timeline_.list_periods(NodeRole::kViewer, profile.index, {segment.ingest_time, segment.deadline})) {
    const DataRate demand = timeline_.compute_demand(period.compute_link_loss(profile));
    if (period.is_down ||
        compute_link_share(timeline_.get_config(), profile, period) < demand * kRequiredLinkHeadroom) {
      return RecoveryExemption::kViewerLink;
    }
  }
  const SegmentConditions& conditions = conditions_[segment.source_index];
  if (conditions.utilization > kMaxUtilization) return RecoveryExemption::kUtilization;
  if (is_withheld_from_publishers(timeline_, segment) && segment.segment == 0)
    return RecoveryExemption::kPublicationOutage;
  if (conditions.outage_end_time &&
      prover_.compute_arrival_time(profile, segment.source_index, *conditions.outage_end_time) > segment.deadline) {
    return RecoveryExemption::kPublicationOutage;
  }
  // It cannot be played after the skip of a segment since its keyframe.
  if (segment.media.is_keyframe ||
      !std::ranges::binary_search(outcome.missed_segments, segment.source_index - 1, {}, &MissedSegment::segment_index))
    return std::nullopt;
  return find_exemption(profile, outcome, timeline_.get_segments()[segment.source_index - 1]);
}

}  // namespace braidcast

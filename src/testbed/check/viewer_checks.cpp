#include "testbed/check/viewer_checks.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>
#include <utility>

namespace braidcast {
namespace {

constexpr RecordTime kStartupAllowance = 5s;
constexpr RecordTime kSkipReportLimit = 1s;
// A viewer that has sent nothing for this long is not cut off; it has stopped trying.
constexpr RecordTime kMaxRetryInterval = 10s;
// A viewer without a fault learns of the stream within this, even from full seeders, which answer only some Hellos.
constexpr RecordTime kMaxLearnDuration = 20s;
constexpr RecordTime kMaxSegmentInterval = 3s;  // Between two deadlines, unless the input has stopped.

// When one viewer learned that each segment exists. Numbers are consecutive within an epoch, so a segment also shows
// the earlier ones of its epoch. It shows the one that its epoch follows too, but not where that one's epoch began.
class SegmentKnowledge {
 public:
  SegmentKnowledge(const RunTimeline& timeline, const ViewerRecord& viewer) {
    for (const KnownSegment& known : viewer.known_segments) {
      const StreamSegment* segment = timeline.find_numbered_segment(known.segment);
      if (segment == nullptr) continue;
      known_epochs_.insert(segment->epoch);
      add_segment(*segment, known.learn_time);
      if (const StreamSegment* predecessor = timeline.find_numbered_segment(segment->previous_epoch_last_segment)) {
        add_segment(*predecessor, known.learn_time);
      }
    }
    for (auto entry = learn_times_.rbegin(); entry != learn_times_.rend(); ++entry) {
      const auto lower = std::next(entry);
      if (lower != learn_times_.rend() && lower->first.first == entry->first.first) {
        lower->second = std::min(lower->second, entry->second);
      }
    }
  }

  // kNoRecordTime if it never did.
  [[nodiscard]] RecordTime find_learn_time(const StreamSegment& segment) const {
    const auto entry = learn_times_.lower_bound({segment.epoch, segment.segment});
    if (entry == learn_times_.end() || entry->first.first != segment.epoch) return kNoRecordTime;
    return entry->first.second == segment.segment || known_epochs_.contains(segment.epoch) ? entry->second
                                                                                           : kNoRecordTime;
  }

 private:
  void add_segment(const StreamSegment& segment, RecordTime time) {
    RecordTime& learn_time = learn_times_.try_emplace({segment.epoch, segment.segment}, time).first->second;
    learn_time = std::min(learn_time, time);
  }

  std::set<SegmentNumber> known_epochs_;
  std::map<std::pair<SegmentNumber, SegmentNumber>, RecordTime> learn_times_;  // By epoch and number.
};

// The end of the first kMaxLearnDuration from `segment` on in which segments were published without a break and no
// fault or outage of its trace affected the viewer, or kNoRecordTime.
RecordTime compute_learn_limit(const RunTimeline& timeline, const ViewerRecord& viewer, const StreamSegment& segment) {
  const std::span<const FaultRecord> faults = timeline.get_faults(NodeRole::kViewer, viewer.profile.index);
  const TracedLink link = timeline.get_config().get_traced_link(viewer.profile.index);
  TimeInterval interval{segment.deadline, segment.deadline};
  for (const StreamSegment& later : timeline.find_numbered_segments(segment.segment, UINT64_MAX)) {
    // Of an earlier epoch, a viewer may never learn more than the last segment.
    if (later.epoch != segment.epoch) break;
    const bool follows_gap = later.deadline - std::exchange(interval.end_time, later.deadline) > kMaxSegmentInterval;
    const auto overlaps_interval = [&](const FaultRecord& fault) {
      return interval.overlaps_interval({fault.start_time, fault.end_time});
    };
    const bool is_link_down =
        link.trace &&
        link.find_position(later.deadline) - link.find_position(later.deadline - 1s) < kMaxIpPacketSize.bytes;
    if (follows_gap || is_link_down || !later.is_published() || std::ranges::any_of(faults, overlaps_interval))
      interval.start_time = later.deadline;
    if (interval.end_time - interval.start_time >= kMaxLearnDuration) return interval.end_time;
  }
  return kNoRecordTime;
}

// A paused viewer reports when it continues. A partitioned one runs, and can report what it has learned.
RecordTime compute_report_limit(const RunTimeline& timeline, const ViewerRecord& viewer, RecordTime due_time) {
  RecordTime limit = due_time + kSkipReportLimit + timeline.get_tolerance();
  for (const FaultRecord& fault : timeline.get_faults(NodeRole::kViewer, viewer.profile.index)) {
    if (fault.process_state != FaultRecord::ProcessState::kRunning && fault.start_time <= limit) {
      limit = std::max(limit, fault.end_time + kSkipReportLimit);
    }
  }
  return limit;
}

// The numbered segments after the viewer's first that it did not play.
std::vector<const StreamSegment*> list_unplayed_segments(const RunTimeline& timeline, const ViewerRecord& viewer) {
  std::vector<const StreamSegment*> segments;
  const std::vector<SegmentRun>& runs = viewer.played_runs;
  for (auto run = runs.begin(); run != runs.end(); ++run) {
    const SegmentNumber end = std::next(run) == runs.end() ? UINT64_MAX : std::next(run)->first;
    for (const StreamSegment& segment : timeline.find_numbered_segments(run->first + run->count, end)) {
      if (segment.deadline < viewer.end_time) segments.push_back(&segment);
    }
  }
  return segments;
}

bool has_played_segment(const ViewerRecord& viewer, SegmentNumber segment) {
  const auto next_run = std::ranges::upper_bound(viewer.played_runs, segment, {}, &SegmentRun::first);
  return next_run != viewer.played_runs.begin() && segment - std::prev(next_run)->first < std::prev(next_run)->count;
}

// The first segment that counts for a viewer which played none before `start_index`. The wait for the first keyframe
// after kStartupAllowance does not count, unless the viewer misses that keyframe or reports a skip before it.
std::size_t find_begin_index(const RunTimeline& timeline, const ViewerRecord& viewer, std::size_t start_index) {
  const std::size_t due_index =
      std::min(timeline.find_first_deadline_after(viewer.join_time + kStartupAllowance), start_index);
  const auto unplayed_segments = std::span(timeline.get_segments()).subspan(due_index, start_index - due_index);
  const bool has_missed_keyframe =
      std::ranges::any_of(unplayed_segments, &MediaRange::is_keyframe, &StreamSegment::media);
  const bool has_reported_skip = !viewer.skips.empty() && viewer.skips.front().previous_played_segment == 0;
  return has_missed_keyframe || has_reported_skip ? due_index : start_index;
}

}  // namespace

ViewerOutcome compute_outcome(const RunTimeline& timeline, const ViewerRecord& viewer, const ViewerMedia& media) {
  const std::vector<StreamSegment>& segments = timeline.get_segments();
  const MediaRange extent = media.get_extent();
  const auto count_segments = [&](auto is_counted) -> std::size_t {
    return std::ranges::partition_point(segments, is_counted, &StreamSegment::media) - segments.begin();
  };
  const std::size_t first_played_index =
      count_segments([&](const MediaRange& range) { return range.start_time < extent.start_time; });
  std::size_t end_index =
      std::max(timeline.find_first_deadline_after(viewer.planned_end_time),
               count_segments([&](const MediaRange& range) { return range.end_time <= extent.end_time; }));

  absl::flat_hash_map<std::size_t, const SkipRecord*> reports;
  for (const SkipRecord& skip : viewer.skips) {
    const StreamSegment* segment = timeline.find_numbered_segment(skip.segment);
    if (segment == nullptr || segment->media.is_empty()) continue;
    reports.emplace(segment->source_index, &skip);
    end_index = std::max(end_index, segment->source_index + 1);
  }

  const std::size_t begin_index = find_begin_index(timeline, viewer, std::min(first_played_index, end_index));
  ViewerOutcome outcome{.begin_index = begin_index};
  for (std::size_t index = begin_index; index < end_index; ++index) {
    ++outcome.segment_count;
    if (index > first_played_index) outcome.pause += segments[index].pause;
    const MediaRange gap = media.find_first_gap(segments[index].media);
    if (gap.is_empty()) continue;
    MissedSegment& missed = outcome.missed_segments.emplace_back(MissedSegment{index, nullptr, "unreported"});
    const auto report = reports.find(index);
    missed.report = report != reports.end() ? report->second : media.find_report(gap);
    if (!segments[index].is_published() && timeline.get_config().observes_servers) {
      missed.reason = "never_published";
    } else if (missed.report != nullptr) {
      missed.reason = format_skip_reason(missed.report->reason);
    } else if (segments[index].deadline > viewer.end_time && !viewer.played_runs.empty()) {
      missed.reason = "viewer_down";
    } else if (index < first_played_index) {
      missed.reason = "not_started";
    }
  }
  return outcome;
}

int check_deadlines(const RunTimeline& timeline, const ViewerRecord& viewer, const ViewerMedia& media,
                    ViolationLog& violations) {
  absl::flat_hash_map<SegmentNumber, const SkipRecord*> reports;
  for (const SkipRecord& skip : viewer.skips) {
    reports.emplace(skip.segment, &skip);
    if (!has_played_segment(viewer, skip.segment)) continue;
    violations.add_violation(
        Promise::kDeadline, skip.report_time,
        fmt::format("viewer {} both played segment {} and reported it as skipped", viewer.profile.index, skip.segment));
  }

  const SegmentKnowledge knowledge(timeline, viewer);
  int unknown_count = 0;
  for (const StreamSegment* segment : list_unplayed_segments(timeline, viewer)) {
    // In a split network, a higher number may stand for media from before the viewer's first segment.
    if (segment->media.end_time <= media.get_extent().start_time) continue;
    // The viewer may have played its media, or all but an unmeasurable part, under other numbers.
    const MediaRange gap = media.find_first_gap(segment->media);
    if (gap.is_empty() || gap.get_duration() < std::min(kGapTolerance, segment->media.get_duration())) continue;
    const auto entry = reports.find(segment->segment);
    const SkipRecord* report = entry != reports.end() ? entry->second : media.find_report(gap);
    const bool is_reported = report != nullptr;
    RecordTime learn_time = knowledge.find_learn_time(*segment);
    const bool has_stopped_trying = viewer.end_time - viewer.last_send_time > kMaxRetryInterval;
    if (has_stopped_trying && segment->is_published() && segment->deadline > viewer.last_send_time) {
      learn_time = std::min(learn_time, segment->deadline);
    }
    if (learn_time > segment->deadline + kMaxLearnDuration) {
      learn_time = std::min(learn_time, compute_learn_limit(timeline, viewer, *segment));
    }
    if (learn_time == kNoRecordTime) {
      unknown_count += !is_reported;
      continue;
    }
    const Duration max_delay = timeline.get_config().live_delay;
    const RecordTime deadline =
        segment->deadline - to_record_time(max_delay - viewer.find_live_delay(segment->ingest_time, max_delay));
    const RecordTime limit = compute_report_limit(timeline, viewer, std::max(deadline, learn_time));
    if ((is_reported ? report->report_time : viewer.end_time) <= limit) continue;
    violations.add_violation(
        Promise::kDeadline, segment->deadline,
        is_reported
            ? fmt::format(
                  "viewer {} reported segment {} as skipped {} ms after its deadline; it could know of it at {} ms",
                  viewer.profile.index, segment->segment, (report->report_time - deadline).count(), learn_time.count())
            : fmt::format(
                  "viewer {} neither played segment {} nor reported it as skipped; it could know of it at {} ms",
                  viewer.profile.index, segment->segment, learn_time.count()));
  }
  return unknown_count;
}

}  // namespace braidcast

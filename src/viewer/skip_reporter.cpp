#include "viewer/skip_reporter.h"

#include <algorithm>

namespace braidcast {
namespace {

// How long a segment that may be overdue waits for a signed record of its time. The rest of the 1 s within which it
// must be reported is for a late timer.
constexpr Duration kRecordTimeout = 700ms;
// More changes of publisher than fit in the seeders' window, at the usual 2 s or more for each.
constexpr std::size_t kMaxGapCount = 16;
constexpr Duration kMinPauseDuration = 500ms;

}  // namespace

void SkipReporter::detect_pause(TimePoint now) {
  if (now - std::exchange(run_time_, now) > kMinPauseDuration) resume_time_ = now;
}

void SkipReporter::report_skip(SegmentNumber segment, bool& is_reported, SkipReason reason) {
  if (!is_enabled_ || std::exchange(is_reported, true)) return;
  // The senders and the publisher are not the cause of what a viewer could not request or receive while it was paused.
  const bool is_missing = reason == SkipReason::kIncomplete || reason == SkipReason::kUnpublished;
  if (is_missing && run_time_ - resume_time_ < live_delay_) reason = SkipReason::kLate;
  ++skipped_count_;
  fetcher_.report_segment(false);
  output_.emit_event(SkippedEvent{segment, reason, fetcher_.get_state().profile.get_segment_duration()});
}

void SkipReporter::add_announcement(const Announcement& announcement) {
  const auto position = std::ranges::lower_bound(announcements_, announcement.segment, {}, &Announcement::segment);
  if (position != announcements_.end() && position->segment == announcement.segment) return;
  announcements_.insert(position, announcement);
  if (announcements_.size() > kMaxAnnouncementCount) announcements_.pop_back();
}

const Announcement* SkipReporter::find_announcement(SegmentNumber segment) const {
  const auto announcement = std::ranges::find(announcements_, segment, &Announcement::segment);
  return announcement == announcements_.end() ? nullptr : &*announcement;
}

void SkipReporter::report_passed_segments(const SegmentDescriptor& edge) {
  for (Gap& gap : gaps_) {
    if (edge.segment >= gap.end_segment) continue;
    for (SegmentNumber segment = std::max(gap.first_segment, edge.epoch);
         segment <= edge.segment && gap.report_count < kMaxAnnouncementCount; ++segment, ++gap.report_count) {
      bool is_reported = false;
      report_skip(segment, is_reported, SkipReason::kSuperseded);
      gap.first_segment = segment + 1;
    }
  }
}

void SkipReporter::report_earlier_announcements(SegmentNumber segment) {
  while (!announcements_.empty() && announcements_.front().segment < segment) {
    Announcement& announcement = announcements_.front();
    report_skip(announcement.segment, announcement.is_reported, SkipReason::kUnpublished);
    settle_segment(announcement.segment, settled_end_time_);
  }
}

TimePoint SkipReporter::report_due_announcements(TimePoint now) {
  for (Announcement& announcement : announcements_) {
    if (announcement.is_reported) continue;
    if (const TimePoint report_time = compute_report_time(announcement); now < report_time) return report_time;
    report_skip(announcement.segment, announcement.is_reported, SkipReason::kUnpublished);
  }
  return kNever;
}

TimePoint SkipReporter::compute_report_time(const Announcement& announcement) const {
  const TimePoint earliest_deadline = std::max(settled_end_time_, announcement.ingest_time) + live_delay_;
  return std::max(earliest_deadline, announcement.learn_time) + kRecordTimeout;
}

void SkipReporter::settle_segment(SegmentNumber segment, TimePoint end_time) {
  if (is_enabled_ && segment > settled_segment_ + 1) {
    if (gaps_.size() == kMaxGapCount) gaps_.erase(gaps_.begin());
    gaps_.push_back({settled_segment_ + 1, segment});
  }
  settled_segment_ = segment;
  settled_end_time_ = end_time;
  std::erase_if(announcements_, [&](const Announcement& announcement) { return announcement.segment <= segment; });
}

}  // namespace braidcast

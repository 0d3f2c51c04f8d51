#include "cli/playback_reporter.h"

#include <algorithm>

#include "runtime/logging/log.h"

namespace braidcast {

void PlaybackReporter::add_queued_segment(const PlayerSegment& segment) {
  pending_reports_.push_back({segment, read_unix_time()});
  confirm_writes(0);
}

void PlaybackReporter::confirm_writes(SegmentNumber last_segment) {
  for (; !pending_reports_.empty(); pending_reports_.pop_front()) {
    const auto& [segment, unix_time, skip_reason] = pending_reports_.front();
    if (!skip_reason.empty()) {
      if (event_log_ != nullptr) event_log_->write_skipped(segment.number, skip_reason, segment.duration, unix_time);
      handle_skip_(segment.number, segment.duration);
      continue;
    }
    if (segment.number > last_segment && !segment.media->empty()) return;
    if (event_log_ != nullptr) event_log_->write_played(segment.number, *segment.media, unix_time);
    const bool follows_skip = last_played_segment_ < last_skipped_segment_ && last_skipped_segment_ < segment.number;
    if (follows_skip || played_count_ == 0) log_info("playing from segment {}", segment.number);
    last_played_segment_ = segment.number;
    ++played_count_;
  }
}

void PlaybackReporter::cancel_writes(SegmentNumber last_segment, const std::string& reason) {
  confirm_writes(last_segment);
  for (Report& report : pending_reports_) {
    if (!report.skip_reason.empty()) continue;
    report.skip_reason = reason;
    count_skip(report);
  }
  confirm_writes(0);
}

void PlaybackReporter::report_skip(SegmentNumber segment, const std::string& reason, Duration duration,
                                   int segment_count) {
  const PlayerSegment skipped_segment{.number = segment, .duration = duration};
  pending_reports_.push_back({skipped_segment, read_unix_time(), reason});
  count_skip(pending_reports_.back(), segment_count);
  confirm_writes(0);
}

bool PlaybackReporter::has_pending_skip() const {
  return std::ranges::any_of(pending_reports_, [](const Report& report) { return !report.skip_reason.empty(); });
}

void PlaybackReporter::count_skip(const Report& report, int segment_count) {
  if (last_skipped_segment_ <= last_played_segment_) {
    log_warning("skipping from segment {}: {}", report.segment.number, report.skip_reason);
  }
  last_skipped_segment_ = std::max(last_skipped_segment_, report.segment.number);
  skipped_count_ += segment_count;
}

}  // namespace braidcast

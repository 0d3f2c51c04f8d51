#include "cli/playback_reporter.h"

#include <algorithm>

#include "runtime/logging/log.h"
#include "viewer/gap_message.h"

namespace braidcast {

void PlaybackReporter::switch_stream(const std::string& name) {
  has_unnumbered_stream_ = true;
  gaps_after_queue_ = {};
  for (Report& report : pending_reports_) report.precedes_switch = true;
  pending_reports_.push_back({.next_stream_name = name});
  confirm_writes(0);
}

SegmentNumber PlaybackReporter::assign_write_number(SegmentNumber segment) {
  if (std::exchange(has_unnumbered_stream_, false))
    write_offsets_[last_write_number_ + 1] = last_write_number_ + 1 - segment;
  return last_write_number_ = segment + write_offsets_.rbegin()->second;
}

SegmentNumber PlaybackReporter::get_segment_number(SegmentNumber write_number) const {
  return write_number - std::prev(write_offsets_.upper_bound(write_number))->second;
}

void PlaybackReporter::add_queued_segment(const PlayerSegment& segment, TimePoint deadline) {
  pending_reports_.push_back({.segment = segment,
                              .gap = gaps_after_queue_.take_gap(segment.number),
                              .deadline = deadline,
                              .write_number = assign_write_number(segment.number)});
  confirm_writes(0);
}

void PlaybackReporter::record_suspended_write(SegmentNumber write_number) {
  for (Report& report : pending_reports_) {
    if (report.write_number != write_number || !report.segment.media || !report.skip_reason.empty()) continue;
    report.unix_time = read_unix_time();
    report.lateness = read_clock() - report.deadline;
  }
}

void PlaybackReporter::confirm_writes(SegmentNumber last_write_number) {
  for (; !pending_reports_.empty(); pending_reports_.pop_front()) {
    Report& report = pending_reports_.front();
    const PlayerSegment& segment = report.segment;
    if (segment.media && report.write_number > last_write_number && !segment.media->empty()) return;
    if (report.next_stream_name) {
      gaps_ = {};
      last_played_segment_ = last_skipped_segment_ = 0;
      if (event_log_ != nullptr) event_log_->write_switched(*report.next_stream_name, report.unix_time);
    }
    if (report.gap) gaps_.add_gap(*report.gap);
    if (segment.media) write_played(report);
    if (!report.skip_reason.empty() && event_log_ != nullptr)
      event_log_->write_skipped(segment.number, report.skip_reason, segment.duration, report.unix_time,
                                report.is_estimate);
    if (!report.cursor) continue;
    // The viewer takes the segments that the output has dropped for played.
    if (const std::optional<GapEvent>& gap = gaps_.get_gap())
      report.cursor->missed_gap = add_gaps(report.cursor->missed_gap, *gap);
    handle_cursor_(*report.cursor);
  }
}

void PlaybackReporter::write_played(const Report& report) {
  const PlayerSegment& segment = report.segment;
  if (const std::optional<GapEvent> gap = gaps_.take_gap(segment.number)) write_gap(*gap, report.unix_time);
  if (event_log_ != nullptr)
    event_log_->write_played(segment.number, *segment.media, report.unix_time, report.lateness,
                             segment.flags.is_unverified);
  if (report.lateness > 0s) {
    log_warning("the process was suspended while it wrote segment {}, and continued {} ms after its deadline",
                segment.number, report.lateness / 1ms);
  }
  const bool follows_skip = last_played_segment_ < last_skipped_segment_ && last_skipped_segment_ < segment.number;
  if (follows_skip || last_played_segment_ == 0) log_info("playing from segment {}", segment.number);
  last_played_segment_ = segment.number;
  ++played_count_;
}

void PlaybackReporter::cancel_writes(SegmentNumber last_write_number, const std::string& reason) {
  confirm_writes(last_write_number);
  for (Report& report : pending_reports_) {
    if (report.segment.media) drop_segment(report, reason);
  }
  confirm_writes(0);
}

void PlaybackReporter::drop_segment(Report& report, const std::string& reason) {
  report.segment.media = nullptr;
  report.skip_reason = reason;
  report.gap = add_gaps(report.gap, make_exact_gap(report.segment.duration));
  report.cursor = make_cursor_after({report.segment.commit.value(), report.segment.local_ingest_time});
  count_skip(report);
  if (!report.precedes_switch) handle_drop_(report.segment.duration, reason);
}

void PlaybackReporter::report_skip(const SkippedEvent& event, const PlaybackCursor& cursor) {
  pending_reports_.push_back({.segment = {.number = event.segment, .duration = event.duration},
                              .skip_reason = format_skip_reason(event.reason),
                              .is_estimate = event.is_estimate,
                              .cursor = cursor});
  count_skip(pending_reports_.back(), event.segment_count);
  confirm_writes(0);
}

void PlaybackReporter::report_dropped_segment(const PlayerSegment& segment, const std::string& reason) {
  pending_reports_.push_back({.segment = segment, .gap = gaps_after_queue_.take_gap(segment.number)});
  drop_segment(pending_reports_.back(), reason);
  confirm_writes(0);
}

void PlaybackReporter::add_cursor(const PlaybackCursor& cursor) {
  pending_reports_.push_back({.cursor = cursor});
  confirm_writes(0);
}

void PlaybackReporter::report_undelivered(SegmentNumber segment, std::string_view reason, std::size_t missing_size) {
  log_warning("a player lacks {} bytes of segment {}: {}", missing_size, segment, reason);
  if (event_log_ != nullptr) event_log_->write_undelivered(segment, reason, missing_size);
}

void PlaybackReporter::write_gap(const GapEvent& gap, Duration unix_time) {
  ++gap_count_;
  log_warning("{}", format_gap_message(gap));
  if (event_log_ != nullptr) event_log_->write_gap(gap, unix_time);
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

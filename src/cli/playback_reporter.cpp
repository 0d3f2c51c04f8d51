#include "cli/playback_reporter.h"

#include "runtime/log.h"

namespace braidcast {

void PlaybackReporter::add_queued_segment(const PlayerSegment& segment) {
  queued_segments_.push_back({segment, read_unix_time()});
  confirm_writes(0);
}

void PlaybackReporter::confirm_writes(SegmentNumber last_segment) {
  for (; !queued_segments_.empty(); queued_segments_.pop_front()) {
    QueuedSegment& queued = queued_segments_.front();
    if (queued.segment.number > last_segment && !queued.segment.media->empty()) return;
    report_play(queued);
  }
}

void PlaybackReporter::fail_writes() {
  for (const QueuedSegment& queued : std::exchange(queued_segments_, {})) {
    if (queued.is_reported) --played_count_;
    report_skip(queued.segment.number, "write_failed", queued.segment.duration);
  }
}

void PlaybackReporter::report_skip(SegmentNumber segment, const std::string& reason, Duration duration) {
  // A skip's report is due now, and cannot wait for a stalled player to read what was queued before it.
  for (QueuedSegment& queued : queued_segments_) report_play(queued);
  if (!std::exchange(is_skipping_, true)) log_warning("skipping from segment {}: {}", segment, reason);
  ++skipped_count_;
  if (event_log_ != nullptr) event_log_->write_skipped(segment, reason, duration);
}

void PlaybackReporter::report_play(QueuedSegment& queued) {
  if (std::exchange(queued.is_reported, true)) return;
  const PlayerSegment& segment = queued.segment;
  if (event_log_ != nullptr) event_log_->write_played(segment.number, *segment.media, queued.unix_time);
  if (std::exchange(is_skipping_, false) || played_count_ == 0) log_info("playing from segment {}", segment.number);
  ++played_count_;
}

}  // namespace braidcast

#include "viewer/stream_status.h"

#include <algorithm>
#include <utility>

namespace braidcast {
namespace {

// Longer than any segment, with a late commit or a lost poll.
constexpr Duration kSilenceTimeout = 2500ms;
constexpr Duration kPlayTimeout = 1500ms;
// Covers the default keyframe interval of x264.
constexpr Duration kKeyframeTimeout = 12s;
// The commit's path, the clock's uncertainty and repairs at 10% loss take about this many round trips.
constexpr int kFetchRoundTripCount = 5;
constexpr Duration kFetchMargin = 300ms;
constexpr Duration kSuggestionStep = 500ms;

}  // namespace

void StreamStatusTracker::record_play(TimePoint now) {
  play_time_ = now;
  has_ended_ = false;
}

void StreamStatusTracker::record_skip(TimePoint now, SkipReason reason) {
  if (reason == SkipReason::kIncomplete || reason == SkipReason::kLate || reason == SkipReason::kCongestion)
    fetch_failure_time_ = now;
}

void StreamStatusTracker::record_end() {
  play_time_ = publication_time_ = kDistantPast;
  has_ended_ = true;
}

StreamStatus StreamStatusTracker::update_status(TimePoint now, const ViewerStatistics& statistics) {
  using enum StreamState;
  if (const Commit& commit = statistics.newest_commit; commit.descriptor.segment > newest_segment_) {
    if (now - publication_time_ > kSilenceTimeout || commit.flags.is_discontinuity) publication_start_time_ = now;
    publication_time_ = now;
    // The viewer has started after the end.
    if (std::exchange(newest_segment_, commit.descriptor.segment) == 0 && commit.flags.is_end_of_stream) record_end();
  }
  if (std::exchange(skipped_count_, statistics.skipped_count) < statistics.skipped_count) skip_time_ = now;
  if (now - play_time_ <= kPlayTimeout) return {kPlaying};
  if (statistics.is_waiting) waiting_time_ = now;
  if (now - waiting_time_ <= kSilenceTimeout) return {kPoolFull};  // Also during a retry, which may fail.
  const TimePoint answer_time = std::max(statistics.contact_time, statistics.absence_time);
  const bool has_contact = now - answer_time <= kSilenceTimeout;
  if (has_contact && now - publication_time_ <= kSilenceTimeout) return diagnose_missing_segments(now, statistics);
  if (has_ended_ && has_contact) return {kEnded};
  if (now - start_time_ <= kSilenceTimeout) return {kConnecting};
  // Only a seeder that answers well after the last commit shows that the source is at fault.
  if (!has_contact || answer_time - publication_time_ < kPlayTimeout) return {kNoSeeder};
  return {newest_segment_ == 0 && !statistics.has_stream_started ? kNotStarted : kSourceStopped};
}

StreamStatus StreamStatusTracker::diagnose_missing_segments(TimePoint now, const ViewerStatistics& statistics) const {
  using enum StreamState;
  const bool has_played = play_time_ >= publication_start_time_;
  const Duration wait_duration = now - publication_start_time_ - live_delay_;
  // The first segments after a pause of the source are not yet due.
  if (wait_duration < kSilenceTimeout) return {kStarting};

  Duration rtt{};
  for (const SenderStatistics& sender : statistics.senders) rtt += sender.rtt / std::ssize(statistics.senders);
  const Duration publication_delay = statistics.newest_commit.ingest_duration + statistics.newest_commit.commit_delay;
  const Duration required_delay = publication_delay + kFetchRoundTripCount * rtt + kFetchMargin;
  // A segment that was due is played or skipped. None is due after an encoder stall, although commits arrive.
  const bool is_source_late = has_played && skip_time_ <= play_time_;
  if (!is_source_late && !statistics.senders.empty() && required_delay > live_delay_) {
    return {kDelayTooShort, publication_delay, rtt, (required_delay / kSuggestionStep + 1) * kSuggestionStep};
  }
  if (now - play_time_ <= kSilenceTimeout) return {kPlaying};  // A gap this short may come from the source.
  // After a loss at the source, the viewer waits for the next keyframe.
  const bool is_source_gap = has_played && fetch_failure_time_ <= play_time_ && now - play_time_ <= kKeyframeTimeout;
  if (is_source_late || is_source_gap) return {kStarting};
  return {has_played || wait_duration > kKeyframeTimeout ? kSkipping : kStarting};
}

}  // namespace braidcast

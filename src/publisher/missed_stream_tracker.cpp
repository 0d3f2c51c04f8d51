#include "publisher/missed_stream_tracker.h"

namespace braidcast {
namespace {

// The heartbeats have only the newest commit. The mirror has fetched the others within this time.
constexpr Duration kMirrorDelay = 1s;
// A large pool is mirrored only for this long, which includes the return of its seeders.
constexpr Duration kMirrorDuration = 3s;

}  // namespace

void MissedStreamTracker::update_timeline(TimePoint now) {
  const Commit* commit = locator_.get_newest_commit();
  if (commit == nullptr) return;
  if (commit->descriptor.timeline != timeline_) {
    const SegmentNumber ended_timeline = commit->history.ended_timeline;
    if (is_pending_ || (ended_timeline > timeline_ && locator_.has_joined_timeline(ended_timeline))) {
      locator_.set_missed_timeline(is_pending_ ? timeline_ : ended_timeline);
      return_time_ = now;
    }
  }
  timeline_ = commit->descriptor.timeline;
  is_pending_ = !commit->flags.is_end_of_stream || (locator_.has_same_feed() && !locator_.has_reached_stream());
}

const CommitLocator::Record* MissedStreamTracker::find_anchor() const {
  const CommitLocator::Record* anchor = locator_.find_anchor(locator_.get_missed_timeline());
  if (anchor == nullptr || locator_.has_same_feed()) return nullptr;
  // The same bytes at a later time are a clip that is sent again.
  return is_file_ || anchor->location.value().ingest_time < return_time_ + kMaxCopyLag ? anchor : nullptr;
}

Duration MissedStreamTracker::get_matched_position() const {
  const CommitLocator::Record* anchor = find_anchor();
  return anchor != nullptr ? anchor->commit.get_end_position() - anchor->location.value().position_offset : 0s;
}

bool MissedStreamTracker::contains_input() const {
  const CommitLocator::Record* anchor = find_anchor();
  if (anchor == nullptr) return false;
  const std::uint64_t unmatched_size = buffer_.get_end_offset() - anchor->location.value().end_offset;
  const Commit* next = locator_.find_next_commit(anchor->commit);
  return unmatched_size == 0 || (next != nullptr && unmatched_size < next->media_size &&
                                 buffer_.get_finished_position() <= get_matched_position() + next->duration);
}

bool MissedStreamTracker::needs_mirror(TimePoint now) const { return now < return_time_ + kMirrorDuration; }

bool MissedStreamTracker::awaits_comparison(TimePoint now) const {
  if (locator_.has_same_feed() || (!is_file_ && find_anchor() == nullptr)) return false;
  if (now < return_time_ + kMirrorDelay) return true;
  const auto first = locator_.get_records().find(locator_.get_missed_timeline());
  const bool precedes_first_cut =
      first != locator_.get_records().end() && buffer_.get_finished_position() < first->second.commit.duration;
  return !buffer_.has_ended() && (precedes_first_cut || contains_input());
}

}  // namespace braidcast

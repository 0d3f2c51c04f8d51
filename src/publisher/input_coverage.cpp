#include "publisher/input_coverage.h"

namespace braidcast {
namespace {

// Whether the commits between the two, which have not arrived, may sign a gap. Each gap is a break of the groups.
bool may_hide_gap(const Commit& previous, const Commit& commit) {
  const auto count_breaks = [](const GroupPosition& group) { return group.discontinuity_count + group.is_in_break(); };
  return !commit.continues_segment(previous) && count_breaks(commit.group) > count_breaks(previous.group);
}

// Whether `commit` begins an epoch after the media of `previous`, of which its publisher has not heard.
bool passes_over_commit(const Commit& commit, const Commit& previous) {
  const SegmentDescriptor& descriptor = commit.descriptor;
  return descriptor.segment == descriptor.epoch && descriptor.timeline == previous.descriptor.timeline &&
         descriptor.previous_epoch_last_segment < previous.descriptor.segment && commit.previous_digest == 0 &&
         descriptor.position > previous.descriptor.position + kMinFrameDuration;
}

}  // namespace

void InputCoverage::add_located_commits(const CommitLocator& locator, InputOffset input_size) {
  const auto& records = locator.get_records();
  const SegmentDescriptor oldest = lacks_first_commits() ? first_match_ : checkpoint_.commit.descriptor;
  if (!records.contains(oldest.segment)) checkpoint_ = state_;
  state_ = checkpoint_;
  continued_offset_ = 0;
  // Commits that this publisher has not received leave a range unmatched too, so only a signed gap is a certain loss.
  bool has_gap = false;
  bool may_have_gap = false;
  bool lacks_commits = false;
  SegmentDescriptor gap_end;  // Of the latest signed gap.
  const Commit* previous = &state_.commit;
  for (auto entry = records.upper_bound(previous->descriptor.segment); entry != records.end(); ++entry) {
    const Commit& commit = entry->second.commit;
    const std::optional<CommitLocator::Location>& location = entry->second.location;
    // The next stream may have begun while this publisher was cut off.
    const SegmentNumber timeline = commit.descriptor.timeline;
    const SegmentNumber matched_timeline = (has_matched_stream() ? state_.commit.descriptor : first_match_).timeline;
    if (timeline != matched_timeline && timeline != locator.get_missed_timeline() &&
        timeline != locator.get_newest_commit()->descriptor.timeline) {
      continue;
    }
    if (has_matched_stream()) {
      has_gap |= commit.previous_digest == 0;
      may_have_gap |= may_hide_gap(*previous, commit);
      if (passes_over_commit(commit, state_.commit)) state_.is_commit_lost = true;
    }
    previous = &commit;
    if (commit.previous_digest == 0) gap_end = commit.descriptor;
    // An empty end marker has no location.
    if (has_gap && commit.media_size == 0 && locator.has_reached_stream()) record_discard(input_size);
    if (!location) continue;
    if (uncommitted_start_ && !has_matched_stream()) {
      first_match_ = commit.descriptor;
      const Duration begin_position = gap_end.timeline == timeline ? gap_end.position : 0s;
      may_have_gap =
          timeline > uncommitted_start_->timeline && has_start_before(begin_position - location->position_offset);
    }
    const bool is_playable = !has_gap || commit.flags.starts_with_keyframe;
    const std::uint64_t unmatched_size =
        count_unpublished(location->end_offset - (is_playable ? commit.media_size : 0));
    lacks_commits |= unmatched_size > 0 && !has_gap;
    state_ = {commit, location->end_offset, std::max(state_.published_offset, location->end_offset),
              state_.missing_size + (has_gap ? unmatched_size : 0),
              get_unconfirmed_size(0) + (may_have_gap ? unmatched_size : 0)};
    if (!lacks_commits) checkpoint_ = state_;
    has_gap = may_have_gap = false;
  }
  continued_offset_ = find_continued_offset(locator);
}

// No digest matches an input that ends within a segment. The stream has that end if the segment continues the last
// match.
InputOffset InputCoverage::find_continued_offset(const CommitLocator& locator) const {
  const Commit* next = has_matched_stream() ? locator.find_next_commit(state_.commit) : nullptr;
  return next != nullptr ? state_.commit_offset + next->media_size : 0;
}

void InputCoverage::record_resume_point(InputOffset offset) {
  state_.missing_size += count_unpublished(std::min(discarded_offset_, offset));
  state_.unconfirmed_size = get_unconfirmed_size(offset);
  state_.is_commit_lost = false;
  state_.published_offset = offset;
  checkpoint_ = state_;
  continued_offset_ = 0;
}

void InputCoverage::record_own_timeline(const InputSegment& segment, SegmentNumber timeline) {
  if (!has_matched_stream() && !uncommitted_start_) uncommitted_start_ = UncommittedStart{segment.position, timeline};
}

void InputCoverage::record_continuation(Duration position_offset) {
  if (!has_start_before(-position_offset)) uncommitted_start_.reset();
}

void InputCoverage::record_commit(const Commit& commit, InputOffset end_offset, bool is_late) {
  const InputOffset begin_offset = end_offset - commit.media_size;
  // Viewers begin a timeline at a keyframe.
  awaits_keyframe_ |=
      has_matched_stream() && begin_offset > 0 && commit.descriptor.timeline != state_.commit.descriptor.timeline;
  awaits_keyframe_ &= !commit.flags.starts_with_keyframe;
  const std::uint64_t missing_size = count_unpublished(is_late || awaits_keyframe_ ? end_offset : begin_offset);
  checkpoint_ = state_ = {commit, end_offset, end_offset, state_.missing_size + missing_size, state_.unconfirmed_size};
}

}  // namespace braidcast

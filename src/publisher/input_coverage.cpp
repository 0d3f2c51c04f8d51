#include "publisher/input_coverage.h"

namespace braidcast {

void InputCoverage::add_located_commits(const CommitLocator& locator, InputOffset input_size) {
  const auto& records = locator.get_records();
  if (!records.contains(checkpoint_.segment)) checkpoint_ = state_;
  state_ = checkpoint_;
  // Commits that this publisher has not received leave a range unmatched too, so only a signed gap counts.
  bool has_gap = false;
  bool lacks_commits = false;
  for (auto entry = records.upper_bound(state_.segment); entry != records.end(); ++entry) {
    const CommitLocator::Record& record = entry->second;
    // The next stream may have begun while this publisher was cut off.
    const SegmentNumber timeline = record.commit.descriptor.timeline;
    if (timeline != state_.timeline && timeline != locator.get_newest_commit()->descriptor.timeline) continue;
    has_gap |= record.commit.previous_digest == 0 && state_.segment != 0;
    // An empty end marker has no location.
    if (has_gap && record.commit.media_size == 0 && locator.has_reached_stream()) record_discard(input_size);
    if (!record.location) continue;
    const std::uint64_t unmatched_size = count_unpublished(record.location->end_offset - record.commit.media_size);
    lacks_commits |= unmatched_size > 0 && !has_gap;
    state_ = {entry->first, timeline, std::max(state_.published_offset, record.location->end_offset),
              state_.missing_size + (has_gap ? unmatched_size : 0)};
    if (!lacks_commits) checkpoint_ = state_;
    has_gap = false;
  }
}

void InputCoverage::record_resume_point(InputOffset offset) {
  state_.missing_size += count_unpublished(std::min(discarded_offset_, offset));
  state_.published_offset = offset;
  checkpoint_ = state_;
}

void InputCoverage::record_commit(const SegmentDescriptor& descriptor, InputOffset begin_offset, InputOffset end_offset,
                                  bool is_late) {
  const std::uint64_t missing_size = state_.missing_size + count_unpublished(is_late ? end_offset : begin_offset);
  checkpoint_ = state_ = {descriptor.segment, descriptor.timeline, end_offset, missing_size};
}

}  // namespace braidcast

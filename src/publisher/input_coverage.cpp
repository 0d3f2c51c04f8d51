#include "publisher/input_coverage.h"

namespace braidcast {

void InputCoverage::add_located_commits(const CommitLocator& locator, InputOffset input_size) {
  // Commits that this publisher has not received leave a range unmatched too, so only a signed gap counts.
  bool has_gap = false;
  for (auto entry = locator.get_records().upper_bound(segment_); entry != locator.get_records().end(); ++entry) {
    const CommitLocator::Record& record = entry->second;
    if (record.commit.descriptor.timeline != locator.get_newest_commit()->descriptor.timeline) continue;
    has_gap |= record.commit.previous_digest == 0 && segment_ != 0;
    // An empty end marker has no location.
    if (has_gap && record.commit.media_size == 0 && locator.has_reached_stream()) record_discard(input_size);
    if (!record.location) continue;
    if (has_gap) missing_size_ += count_unpublished(record.location->end_offset - record.commit.media_size);
    published_offset_ = std::max(published_offset_, record.location->end_offset);
    segment_ = entry->first;
    has_gap = false;
  }
}

void InputCoverage::record_resume_point(InputOffset offset) {
  missing_size_ += count_unpublished(std::min(discarded_offset_, offset));
  published_offset_ = offset;
}

void InputCoverage::record_commit(SegmentNumber segment, InputOffset begin_offset, InputOffset end_offset,
                                  bool is_late) {
  missing_size_ += count_unpublished(is_late ? end_offset : begin_offset);
  published_offset_ = end_offset;
  segment_ = segment;
}

}  // namespace braidcast

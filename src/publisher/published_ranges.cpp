#include "publisher/published_ranges.h"

#include <algorithm>

namespace braidcast {

void PublishedRanges::add_match(const Commit& commit, const Alignment& alignment) {
  const InputOffset offset = commit.offset + alignment.displacement;
  // A file's run that is named after its first segment may have begun at any offset.
  const bool starts_at_zero =
      commit.file_fingerprint == 0 || commit.run < commit.descriptor.timeline || commit.run > commit.descriptor.segment;
  const InputOffset begin_offset =
      starts_at_zero ? std::max(offset - std::min(offset, commit.offset), alignment.input_run) : offset;
  Range& range = ranges_.try_emplace({commit.run, alignment.displacement}, Range{begin_offset, begin_offset, offset})
                     .first->second;
  if (begin_offset < range.begin_offset) range.begin_offset = range.playable_offset = begin_offset;
  range.end_offset = std::max(range.end_offset, offset + commit.media_size);
  range.has_first_commit |= commit.previous_digest == 0;
  const bool awaits_keyframe = commit.previous_digest == 0 || range.playable_offset > range.begin_offset;
  if (awaits_keyframe && offset == range.playable_offset && !commit.flags.starts_with_keyframe)
    range.playable_offset += commit.media_size;
}

void PublishedRanges::confirm_own_commits(SegmentNumber epoch, SegmentNumber last_segment) {
  std::erase_if(own_commits_, [&](const auto& entry) {
    const SegmentDescriptor& descriptor = entry.first.descriptor;
    if (descriptor.epoch != epoch || descriptor.segment > last_segment) return false;
    add_match(entry.first, entry.second);
    return true;
  });
}

void PublishedRanges::add_commit(const Commit& commit) {
  is_end_missing_ |= commit.media_size == 0 && commit.previous_digest == 0 && has_run(commit.previous_run);
  const SegmentNumber segment = commit.descriptor.previous_epoch_last_segment;
  const auto own =
      std::ranges::find(own_commits_, segment, [](const auto& entry) { return entry.first.descriptor.segment; });
  if (own != own_commits_.end()) confirm_own_commits(own->first.descriptor.epoch, segment);
}

bool PublishedRanges::has_run(RunId run) const {
  const auto range = ranges_.lower_bound({run, 0});
  return range != ranges_.end() && range->first.first == run;
}

PublishedRanges::Shortfall PublishedRanges::compute_shortfall(InputOffset end_offset) const {
  std::vector<Range> ranges;
  ranges.reserve(ranges_.size() + 1);
  for (const auto& [key, range] : ranges_) ranges.push_back(range);
  std::ranges::sort(ranges, {}, &Range::begin_offset);
  InputOffset offset = std::min(start_offset_, ranges.empty() ? UINT64_MAX : ranges.front().begin_offset);
  for (const auto& [commit, alignment] : own_commits_)
    offset = std::min(offset, commit.offset + alignment.displacement);
  if (offset == UINT64_MAX) return {discarded_offset_};
  // Viewers begin a stream at its first keyframe.
  if (!ranges.empty() && ranges.front().begin_offset == offset) ranges.front().playable_offset = offset;
  end_offset = std::max(end_offset, discarded_offset_);
  ranges.push_back({end_offset, end_offset, end_offset, is_end_missing_});

  Shortfall shortfall;
  for (const Range& range : ranges) {
    if (range.playable_offset > offset) {
      const InputOffset missing_end =
          range.has_first_commit ? range.playable_offset : std::clamp(discarded_offset_, offset, range.playable_offset);
      shortfall.missing_size += missing_end - offset;
      shortfall.unconfirmed_size += range.playable_offset - missing_end;
    }
    offset = std::max(offset, range.end_offset);
  }
  return shortfall;
}

}  // namespace braidcast

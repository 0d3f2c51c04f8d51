#include "publisher/segment_search.h"

#include <algorithm>

namespace braidcast {
namespace {

constexpr std::size_t kTransportPacketSize = 188;

// Whether the transport packet at `index` begins a table or a PES packet. Only a timeout cuts anywhere else.
bool starts_unit(const Bytes& media, std::size_t index) {
  return index + 1 < media.size() && media[index] == 0x47 && (media[index + 1] & 0x40) != 0;
}

}  // namespace

std::optional<bool> SegmentSearch::compare_range(const InputBuffer& buffer, const MacKey& key, const Commit& commit,
                                                 InputOffset offset) {
  if (has_match_at(offset)) return true;
  if (std::ranges::count(different_offsets_, offset) > 0) return false;
  if (!buffer.contains_range(offset, commit.media_size)) return std::nullopt;
  const InputSegment& segment = buffer.get_segment_at(offset);
  // Filler is equal on both sides of a gap.
  if (buffer.has_gap_within(segment.input_run, offset + commit.media_size) ||
      compute_segment_digest(key, buffer.copy_media(offset, offset + commit.media_size)) != commit.digest) {
    different_offsets_.push_back(offset);
    return false;
  }
  occurrences_[offset] = {segment.input_run, segment.find_arrival_time(offset)};
  return true;
}

SearchResult SegmentSearch::search_input(const InputBuffer& buffer, const MacKey& key, const Commit& commit,
                                         TimePoint expected_time, Duration known_lag) {
  for (const InputSegment& segment : buffer.get_segments()) {
    if (commit.media_size == 0) break;
    scan_start_time_ = std::min(scan_start_time_, segment.get_ingest_time());
    if (segment.get_ingest_time() <= expected_time + kUnknownLag.max) scan_segment(buffer, key, commit, segment);
    scan_time_ = segment.find_arrival_time(scan_offset_);
    if (segment.input_run_start_time <= std::max(expected_time + known_lag, scan_start_time_)) {
      covered_start_time_ = std::max(segment.input_run_start_time, scan_start_time_);
      covered_end_time_ = scan_time_;
    }
    if (scan_offset_ < segment.get_end_offset()) break;
  }
  SearchResult result{.covered_lags = {covered_start_time_ - expected_time, covered_end_time_ - expected_time}};
  for (const auto& [offset, occurrence] : occurrences_) {
    const Duration lag = occurrence.arrival_time - expected_time;
    if (abs(lag) <= kUnknownLag.max) result.matches.push_back({offset - commit.offset, occurrence.input_run, lag});
  }
  return result;
}

void SegmentSearch::scan_segment(const InputBuffer& buffer, const MacKey& key, const Commit& commit,
                                 const InputSegment& segment) {
  const InputOffset end_offset = segment.get_end_offset();
  // A segment that a timeout has begun ends at a common cut.
  if (segment.is_finished() && end_offset > scanned_cut_offset_) {
    scanned_cut_offset_ = end_offset;
    if (buffer.has_head(key, commit, end_offset - commit.media_size))
      compare_range(buffer, key, commit, end_offset - commit.media_size);
  }
  for (scan_offset_ = std::max(scan_offset_, segment.offset); scan_offset_ < end_offset;
       scan_offset_ += kTransportPacketSize) {
    if (scan_offset_ > segment.offset && !starts_unit(segment.media, scan_offset_ - segment.offset)) continue;
    const bool is_different =
        buffer.contains_range(scan_offset_, std::min<std::size_t>(commit.media_size, kHeadSize)) &&
        !buffer.has_head(key, commit, scan_offset_);
    if (!is_different && !compare_range(buffer, key, commit, scan_offset_).has_value() && !buffer.has_ended()) return;
  }
  if (segment.is_finished() && scan_offset_ - end_offset < kTransportPacketSize) scan_offset_ = end_offset;
}

}  // namespace braidcast

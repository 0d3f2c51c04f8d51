#include "testbed/check/input_log.h"

namespace braidcast {

void InputLog::add_input(SourcePosition position, std::int64_t size, bool starts_segment) {
  encoder_ = position.encoder;
  if (starts_segment) segments_.push_back({position.offset});
  segments_.back().end_offset = position.offset + size;
}

std::optional<std::int64_t> InputLog::find_latest_occurrence(const SourceStream& source, const Observation& observation,
                                                             std::int64_t end_offset) const {
  const std::int64_t content_offset = source.find_first_occurrence(observation.sample_position.offset);
  for (std::size_t index = observation.input_segment_count; index-- > 0;) {
    const InputSegment& segment = segments_[index];
    const std::int64_t size = observation.size > 0 ? observation.size : segment.end_offset - segment.start_offset;
    for (const std::int64_t offset : {segment.end_offset - size, segment.start_offset}) {
      if (offset + size <= std::min(end_offset, observation.max_end_offset) &&
          source.find_first_occurrence(offset + observation.sample_offset) == content_offset &&
          source.compute_arrival_time(observation.publisher_index,
                                      source.compute_range({encoder_, offset}, size).start_time) <=
              observation.max_arrival_time) {
        return offset;
      }
    }
  }
  return std::nullopt;
}

std::int64_t InputLog::find_latest_cut(std::size_t segment_count, std::int64_t end_offset) const {
  for (std::size_t index = segment_count; index-- > 0;) {
    if (segments_[index].start_offset < end_offset) return segments_[index].start_offset;
  }
  return 0;
}

std::vector<MediaRange> InputLog::list_ranges(const SourceStream& source) const {
  std::vector<MediaRange> ranges;
  for (const InputSegment& segment : segments_) {
    const MediaRange range =
        source.compute_range({encoder_, segment.start_offset}, segment.end_offset - segment.start_offset);
    if (ranges.empty() || ranges.back().end_time != range.start_time) ranges.push_back(range);
    ranges.back().end_time = range.end_time;
  }
  return ranges;
}

}  // namespace braidcast

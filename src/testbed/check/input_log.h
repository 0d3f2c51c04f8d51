// What the testbed has fed to one publisher process. Where the bytes of the source repeat, this tells which of their
// occurrences a numbered segment holds, without any position that the publisher states.
#pragma once

#include "testbed/check/source_stream.h"

namespace braidcast {

class InputLog {
 public:
  // What is known of a segment from outside of its publisher.
  struct Observation {
    std::size_t input_segment_count = 0;      // Of this log, when the segment got its number.
    SourcePosition sample_position;           // Any occurrence of some of its bytes.
    std::int64_t sample_offset = 0;           // Of those bytes in the segment.
    std::int64_t size = 0;                    // 0 if unknown.
    std::int64_t max_end_offset = INT64_MAX;  // That of a live input when the segment was published.
    // Its commit returns the time at which the testbed fed its first byte, which rules out the later occurrences.
    MediaTime max_arrival_time = MediaTime::max();
    int publisher_index = 0;
  };

  void add_input(SourcePosition position, std::int64_t size, bool starts_segment);

  [[nodiscard]] std::size_t get_segment_count() const { return segments_.size(); }
  [[nodiscard]] std::int64_t get_end_offset() const {
    return segments_.empty() ? INT64_MAX : segments_.back().end_offset;
  }
  // The offset of the latest occurrence that begins or ends at a cut of the input, and ends at `end_offset` at most.
  [[nodiscard]] std::optional<std::int64_t> find_latest_occurrence(const SourceStream& source,
                                                                   const Observation& observation,
                                                                   std::int64_t end_offset) const;
  // The start of the latest of the first `segment_count` input segments that begins before `end_offset`, or 0.
  [[nodiscard]] std::int64_t find_latest_cut(std::size_t segment_count, std::int64_t end_offset) const;
  // The parts of the input that have no hole, in the order of their arrival.
  [[nodiscard]] std::vector<MediaRange> list_ranges(const SourceStream& source) const;

 private:
  struct InputSegment {
    std::int64_t start_offset = 0;
    std::int64_t end_offset = 0;
  };

  int encoder_ = 0;
  std::vector<InputSegment> segments_;
};

}  // namespace braidcast

// The stream of a run, by the encoder's segments and by the numbers under which publishers offered its media.
#pragma once

#include "testbed/check/check_config.h"
#include "testbed/check/records.h"

namespace braidcast {

struct StreamSegment : NumberedSegmentRecord {
  RecordTime ingest_time{};  // When its first byte reached the publisher's machine.
  RecordTime deadline{};
  MediaTime pause{};             // For `load`: how long playback waited for it although no media was missing.
  std::size_t source_index = 0;  // In SegmentTable::get_segments, of its last byte.
  int publisher_index = 0;
  RecordTime publisher_finish_time = kNoRecordTime;

  [[nodiscard]] bool is_published() const { return publish_time != kNoRecordTime; }
};

class SegmentTable {
 public:
  SegmentTable(const CheckConfig& config, const RunRecords& records);

  // All that the encoder produced, in order. These are the unit of the skip counts. Each has the highest published
  // number and the earliest publication of its last byte, and is published only if all of its bytes are. Without
  // servers' records, they are the segments that viewers played, and one for each second that nobody played.
  [[nodiscard]] const std::vector<StreamSegment>& get_segments() const { return segments_; }
  // In ascending order of number. Their media may overlap.
  [[nodiscard]] const std::vector<StreamSegment>& get_numbered_segments() const { return numbered_segments_; }
  // The numbered segments from `first` up to `end`, which is exclusive.
  [[nodiscard]] std::span<const StreamSegment> find_numbered_segments(SegmentNumber first, SegmentNumber end) const;
  [[nodiscard]] const StreamSegment* find_numbered_segment(SegmentNumber segment) const;
  // The index of the first segment whose deadline is later than `time`.
  [[nodiscard]] std::size_t find_first_deadline_after(RecordTime time) const;
  [[nodiscard]] RecordTime get_first_publish_time() const { return first_publish_time_; }

 private:
  std::vector<StreamSegment> numbered_segments_;
  std::vector<StreamSegment> segments_;
  RecordTime first_publish_time_ = kNoRecordTime;
};

}  // namespace braidcast

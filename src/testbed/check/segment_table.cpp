#include "testbed/check/segment_table.h"

#include <algorithm>

#include "testbed/check/played_segments.h"

namespace braidcast {
namespace {

void set_times(const CheckConfig& config, StreamSegment& segment) {
  Duration time = config.source.compute_arrival_time(segment.publisher_index, segment.media.start_time);
  if (config.source.is_file() && segment.segment != 0) time = std::min(segment.signed_ingest_time, segment.number_time);
  segment.ingest_time = to_record_time(time);
  segment.deadline = to_record_time(time + config.live_delay);
}

std::vector<StreamSegment> list_numbered_segments(const CheckConfig& config, const RunRecords& records) {
  std::vector<StreamSegment> segments;
  for (const PublisherRecord& publisher : records.publishers) {
    // A segment of which no byte left the publisher gets the latest position that it can have had.
    MediaTime next_start_time = config.source.get_segment_duration() * config.source.get_segment_count();
    for (auto record = publisher.segments.rbegin(); record != publisher.segments.rend(); ++record) {
      StreamSegment& segment = segments.emplace_back(StreamSegment{*record});
      segment.publisher_index = publisher.index;
      segment.publisher_finish_time = publisher.finish_time;
      const bool has_successor = record != publisher.segments.rbegin() &&
                                 std::prev(record)->segment == record->segment + 1 &&
                                 !segments.rbegin()[1].media.is_empty();
      if (segment.media.is_empty() && !segment.is_published()) {
        segment.media = {next_start_time - (has_successor ? config.source.get_segment_duration() : 0s),
                         next_start_time};
      }
      if (!segment.media.is_empty()) next_start_time = segment.media.start_time;
      set_times(config, segment);
    }
  }
  std::ranges::sort(segments, {}, [](const StreamSegment& segment) {
    return std::tuple(segment.segment, segment.publish_time, segment.publisher_index);
  });
  return segments;
}

std::vector<StreamSegment> list_source_segments(const CheckConfig& config,
                                                const std::vector<StreamSegment>& numbered_segments) {
  std::vector<StreamSegment> segments(config.source.get_segment_count());
  std::vector<MediaRange> published_media;
  for (const StreamSegment& numbered : numbered_segments) {
    if (numbered.is_published()) published_media.push_back(numbered.media);
    const std::int64_t end_index =
        std::min(numbered.media.end_time / config.source.get_segment_duration(), std::ssize(segments));
    for (auto index = std::max(numbered.media.start_time, 0ns) / config.source.get_segment_duration();
         index < end_index; ++index) {
      StreamSegment& segment = segments[index];
      const RecordTime publish_time = std::min(segment.publish_time, numbered.publish_time);
      if (numbered.is_published() || !segment.is_published()) segment = numbered;
      segment.publish_time = publish_time;
    }
  }
  const MediaCoverage coverage(std::move(published_media));
  for (int index = 0; index < std::ssize(segments); ++index) {
    StreamSegment& segment = segments[index];
    const MediaRange media{config.source.get_segment_duration() * index,
                           config.source.get_segment_duration() * (index + 1), 0, config.source.has_keyframe(index)};
    if (segment.is_published() && !coverage.find_first_gap(media).is_empty()) segment = {};
    segment.media = media;
    segment.size_bytes = config.source.get_segment_size(index);
    set_times(config, segment);
  }
  return segments;
}

}  // namespace

SegmentTable::SegmentTable(const CheckConfig& config, const RunRecords& records)
    : numbered_segments_(config.observes_servers ? list_numbered_segments(config, records)
                                                 : list_played_segments(config, records)),
      segments_(config.observes_servers ? list_source_segments(config, numbered_segments_)
                                        : infer_source_segments(records, numbered_segments_)) {
  for (std::size_t index = 0; index < segments_.size(); ++index) {
    segments_[index].source_index = index;
    if (index > 0) segments_[index].deadline = std::max(segments_[index].deadline, segments_[index - 1].deadline);
  }
  for (StreamSegment& numbered : numbered_segments_) {
    first_publish_time_ = std::min(first_publish_time_, numbered.publish_time);
    const auto next = std::ranges::partition_point(
        segments_, [&](const StreamSegment& segment) { return segment.media.start_time < numbered.media.end_time; });
    numbered.source_index = std::max<std::ptrdiff_t>(next - segments_.begin() - 1, 0);
  }
}

std::span<const StreamSegment> SegmentTable::find_numbered_segments(SegmentNumber first, SegmentNumber end) const {
  return {std::ranges::lower_bound(numbered_segments_, first, {}, &StreamSegment::segment),
          std::ranges::lower_bound(numbered_segments_, std::max(first, end), {}, &StreamSegment::segment)};
}

const StreamSegment* SegmentTable::find_numbered_segment(SegmentNumber segment) const {
  const std::span<const StreamSegment> matches = find_numbered_segments(segment, segment + 1);
  return matches.empty() ? nullptr : matches.data();
}

std::size_t SegmentTable::find_first_deadline_after(RecordTime time) const {
  return std::ranges::upper_bound(segments_, time, {}, &StreamSegment::deadline) - segments_.begin();
}

}  // namespace braidcast

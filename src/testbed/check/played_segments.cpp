#include "testbed/check/played_segments.h"

#include <algorithm>

namespace braidcast {
namespace {

// How much later than its predecessor's duration suggests the next segment may really be due.
constexpr RecordTime kMaxIngestJitter = 1s;
constexpr MediaTime kPositionTolerance = 2ms;  // Above the rounding of positions, and below any frame's duration.

RecordTime round_to_record_time(MediaTime time) { return std::chrono::round<RecordTime>(time); }

// The media in which commits show that no player can start, at the offsets of `played_segments`.
MediaCoverage find_media_without_keyframe(const RunRecords& records,
                                          const std::vector<StreamSegment>& played_segments) {
  std::map<std::uint64_t, MediaTime> timeline_offsets;
  for (const PlayedContentRecord& content : records.contents) {
    if (!content.media || content.media->is_empty()) continue;
    const auto played = std::ranges::lower_bound(played_segments, content.segment, {}, &StreamSegment::segment);
    timeline_offsets.try_emplace(content.media->encoder, played->media.start_time - content.media->start_time);
  }
  std::vector<MediaRange> ranges;
  for (const auto& [segment, media] : records.announced_media) {
    const auto offset = timeline_offsets.find(media.encoder);
    if (offset == timeline_offsets.end()) continue;
    const MediaTime keyframe_duration = media.is_keyframe ? kPositionTolerance : 0ns;
    ranges.push_back({media.start_time + keyframe_duration + offset->second, media.end_time + offset->second});
  }
  return MediaCoverage(std::move(ranges));
}

// `deadline` is that of the first byte of `media`. Each segment is taken to have a keyframe unless `without_keyframe`
// covers it.
void append_unplayed_segments(const MediaRange& media, RecordTime deadline, MediaTime segment_duration,
                              const MediaCoverage& without_keyframe, std::vector<StreamSegment>& segments) {
  if (media.is_empty()) return;
  const MediaTime duration = media.get_duration();
  const std::int64_t count = std::max<std::int64_t>((duration + segment_duration / 2) / segment_duration, 1);
  for (std::int64_t index = 0; index < count; ++index) {
    StreamSegment& segment = segments.emplace_back();
    segment.media = {media.start_time + duration / count * index, media.start_time + duration / count * (index + 1)};
    segment.media.is_keyframe = !without_keyframe.find_first_gap(segment.media).is_empty();
    segment.deadline = deadline + round_to_record_time(duration / count * index);
  }
}

// Media times continue without a gap after a delay of the input, and for a file also after an outage of the publisher.
MediaTime compute_pause(const PlayedContentRecord& previous, const PlayedContentRecord& next) {
  if (!previous.media || !next.media || previous.media->encoder != next.media->encoder ||
      next.media->start_time < previous.media->end_time || previous.estimated_deadline == kNoRecordTime ||
      next.estimated_deadline == kNoRecordTime) {
    return {};
  }
  const MediaTime pause =
      (next.estimated_deadline - previous.estimated_deadline) - (next.media->start_time - previous.media->start_time);
  return pause > kMaxIngestJitter ? pause : MediaTime{};
}

// Whether the first of `segments`, which are in media order, is less than a keyframe interval into its timeline. The
// feed then began between keyframes, and no viewer can play the earlier media.
bool starts_at_first_keyframe(const std::vector<StreamSegment>& segments) {
  std::vector<MediaTime> intervals;
  MediaTime keyframe_time = segments.front().media.start_time;
  for (const StreamSegment& segment : segments) {
    if (!segment.media.is_keyframe || segment.media.start_time == keyframe_time) continue;
    intervals.push_back(segment.media.start_time - keyframe_time);
    keyframe_time = segment.media.start_time;
  }
  std::ranges::sort(intervals);
  return !intervals.empty() && segments.front().media.start_time < intervals[intervals.size() / 2] - kPositionTolerance;
}

}  // namespace

// A deadline follows from the seeders' clock readings, and is no earlier than the last play.
std::vector<StreamSegment> list_played_segments(const CheckConfig& config, const RunRecords& records) {
  std::map<SegmentNumber, PlayedContentRecord> contents;
  for (const PlayedContentRecord& content : records.contents) {
    PlayedContentRecord& merged = contents.try_emplace(content.segment, content).first->second;
    merged.latest_play_time = std::max(merged.latest_play_time, content.latest_play_time);
    merged.estimated_deadline = std::min(merged.estimated_deadline, content.estimated_deadline);
  }
  std::vector<StreamSegment> segments;
  std::map<std::uint64_t, MediaTime> timeline_offsets;
  const PlayedContentRecord* previous_content = nullptr;
  for (const auto& [number, content] : contents) {
    StreamSegment segment{
        {number, content.epoch, content.previous_epoch_last_segment, content.media.value_or(MediaRange{})}};
    segment.media_sha256 = content.media_sha256;
    segment.deadline = to_record_time(content.latest_play_time);
    if (content.estimated_deadline != kNoRecordTime) {
      segment.deadline = std::max(segment.deadline, content.estimated_deadline);
    }
    segment.publish_time = segment.ingest_time = segment.deadline - to_record_time(config.live_delay);
    const auto [offset, is_new] = timeline_offsets.try_emplace(segment.media.encoder);
    if (is_new && !segments.empty()) {
      const StreamSegment& previous = segments.back();
      offset->second =
          std::max(previous.media.end_time, previous.media.start_time + (segment.deadline - previous.deadline)) -
          segment.media.start_time;
    }
    if (previous_content != nullptr) segment.pause = compute_pause(*previous_content, content);
    previous_content = &content;
    segment.media.start_time += offset->second;
    segment.media.end_time += offset->second;
    segments.push_back(segment);
  }
  return segments;
}

std::vector<StreamSegment> infer_source_segments(const RunRecords& records,
                                                 const std::vector<StreamSegment>& played_segments) {
  std::vector<StreamSegment> ordered_segments = played_segments;
  std::erase_if(ordered_segments, [](const StreamSegment& segment) { return segment.media.is_empty(); });
  std::ranges::stable_sort(ordered_segments, {}, [](const StreamSegment& segment) { return segment.media.start_time; });
  const MediaCoverage without_keyframe = find_media_without_keyframe(records, played_segments);
  std::vector<StreamSegment> segments;
  const MediaTime segment_duration = records.contents.empty() ? 1s : records.contents.front().target_duration;
  MediaTime end_time{};  // Of `segments`. It starts at the media that was due when the run began.
  RecordTime end_deadline{};
  if (!ordered_segments.empty()) {
    end_time = std::max(ordered_segments.front().media.start_time - ordered_segments.front().deadline, 0ns);
    if (starts_at_first_keyframe(ordered_segments)) end_time = ordered_segments.front().media.start_time;
  }
  for (StreamSegment& segment : ordered_segments) {
    if (segment.media.end_time <= end_time) continue;
    const MediaRange gap{end_time, segment.media.start_time};
    append_unplayed_segments(gap, segment.deadline - round_to_record_time(gap.get_duration()), segment_duration,
                             without_keyframe, segments);
    end_deadline = segment.deadline + round_to_record_time(segment.media.get_duration());
    segment.media.start_time = std::max(segment.media.start_time, end_time);
    end_time = segment.media.end_time;
    segments.push_back(segment);
  }
  if (std::ranges::none_of(records.contents, &PlayedContentRecord::is_end_of_stream) && !records.viewers.empty()) {
    const RecordTime run_end_time =
        std::ranges::max_element(records.viewers, {}, &ViewerRecord::planned_end_time)->planned_end_time;
    const auto duration = std::chrono::ceil<std::chrono::seconds>(run_end_time - kMaxIngestJitter - end_deadline);
    append_unplayed_segments({end_time, end_time + duration}, end_deadline, segment_duration, without_keyframe,
                             segments);
  }
  return segments;
}

}  // namespace braidcast

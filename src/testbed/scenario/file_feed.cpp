#include "testbed/scenario/file_feed.h"

#include <utility>

#include "publisher/publisher.h"

namespace braidcast {

void FileFeed::deliver_input(Duration now, bool is_lost, TimePoint node_time, Publisher& publisher) {
  poll_time_ = std::max(poll_time_, now - source_.get_frame_duration() / 2) + source_.get_frame_duration();
  for (bool is_frame_due = true; !is_lost;) {
    const ReadRequest request = publisher.get_read_request(node_time);
    if (request.seek_offset) {
      publisher.restart_input();
      offset_ = segment_offset_ = static_cast<std::int64_t>(*request.seek_offset);
      if (has_ended()) publisher.finish_segment(node_time, {.is_end_of_stream = true}, 0s);
      continue;
    }
    if (has_ended() || request.is_paused) return;
    if (!std::exchange(is_frame_due, false) && request.unpaced_duration == 0s) return;
    deliver_frame(node_time, publisher);
  }
}

void FileFeed::deliver_frame(TimePoint node_time, Publisher& publisher) {
  const std::int64_t remaining_size = source_.count_remaining_bytes({0, offset_});
  const MediaRange remainder = source_.compute_range({0, offset_}, remaining_size);
  const std::int64_t frame_count = std::max<std::int64_t>(
      (remainder.get_duration() + source_.get_frame_duration() / 2) / source_.get_frame_duration(), 1);
  const std::int64_t size = (remaining_size + frame_count - 1) / frame_count;
  log_.add_input({0, offset_}, size, offset_ == segment_offset_);
  publisher.append_media(node_time, node_time, source_.generate_media({0, offset_}, size));
  offset_ += size;
  const std::int64_t segment_size = offset_ - segment_offset_;
  const std::int64_t whole_size = segment_size + remaining_size - size;
  if (segment_size < (std::cmp_greater(whole_size, kMaxSegmentSize) ? whole_size / 2 : whole_size)) return;
  const std::int64_t start_offset = std::exchange(segment_offset_, offset_);
  const MediaRange segment = source_.compute_range({0, start_offset}, offset_ - start_offset);
  publisher.finish_segment(node_time, {.starts_with_keyframe = segment.is_keyframe, .is_end_of_stream = has_ended()},
                           std::chrono::round<Duration>(segment.get_duration()),
                           compute_timestamp(source_, 0, std::chrono::round<Duration>(segment.end_time)));
}

}  // namespace braidcast

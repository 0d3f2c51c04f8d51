#include "testbed/scenario/publisher_feed.h"

#include "publisher/publisher.h"

namespace braidcast {
namespace {

constexpr int kFramesPerSegment = 50;
constexpr Duration kFrameDuration = kSourceSegmentDuration / kFramesPerSegment;
// From the first byte of a segment whose input has stopped until the segmenter ends it.
constexpr Duration kSegmentTimeout = 1250ms;
constexpr Duration kMaxSchedulingDelay = 500ms;

}  // namespace

void pass_input(const FeedInput& input, Duration now, TimePoint node_time, Publisher& publisher) {
  if (const auto& end = input.segment_end)
    publisher.finish_segment(node_time, end->flags, end->duration, end->end_timestamp);
  if (input.gap_duration > 0s) publisher.add_input_gap(node_time, input.gap_duration);
  if (!input.media.empty()) publisher.append_media(node_time, node_time - (now - input.arrival_time), input.media);
}

PublisherFeed::PublisherFeed(const SourceStream& source, const Settings& settings)
    : source_(source), settings_(settings), timely_read_time_(std::max(settings.start_time, get_frame_time())) {
  frame_index_ = std::chrono::ceil<std::chrono::seconds>(timely_read_time_ - get_frame_time()) / kFrameDuration;
}

Duration PublisherFeed::get_frame_time() const {
  return source_.get_feed_delay(settings_.publisher_index) + kFrameDuration * frame_index_;
}

std::optional<Duration> PublisherFeed::get_next_time() const {
  if (frame_index_ > std::int64_t{source_.get_segment_count()} * kFramesPerSegment) return std::nullopt;
  return get_frame_time();
}

FeedInput PublisherFeed::read_input(Duration now, bool is_lost) {
  const Duration time = get_frame_time();
  const auto segment_index = static_cast<int>(frame_index_ / kFramesPerSegment);
  const std::int64_t frame = frame_index_++ % kFramesPerSegment;
  const bool is_end = segment_index == source_.get_segment_count();
  if (now - time <= (settings_.has_exact_timers ? 0s : kMaxSchedulingDelay)) timely_read_time_ = time;

  FeedInput input{.arrival_time = time};
  const bool has_whole_segment = frame == 0 && is_receiving_;
  if (frame == 0) is_receiving_ = !is_end && time - timely_read_time_ <= source_.get_queue_duration();
  is_receiving_ &= !is_lost;
  const bool starts_segment = frame == 0 && is_receiving_;
  const Duration media_end_time = media_end_time_.value_or(time);
  if (segment_ && (has_whole_segment || starts_segment || is_end || time >= segment_->start_time + kSegmentTimeout)) {
    segment_->flags.is_end_of_stream = is_end && has_whole_segment;
    // Each encoder's clock has its own origin.
    const Duration clock_time = media_end_time - source_.get_feed_delay(settings_.publisher_index) +
                                1h * (1 + source_.get_encoder(settings_.publisher_index));
    input.segment_end = {segment_->flags, media_end_time - segment_->start_time,
                         static_cast<MediaTimestamp>(clock_time * 90 / 1ms)};
    segment_.reset();
  }
  if (starts_segment) {
    input.gap_duration = time - media_end_time;
    segment_ = {
        time, {.starts_with_keyframe = source_.has_keyframe(segment_index), .is_discontinuity = time > media_end_time}};
  }
  if (!is_receiving_) return input;

  // Rounds up, so that the first frame has a byte.
  const auto get_offset = [&](std::int64_t index) {
    return source_.get_segment_offset(segment_index) +
           (source_.get_segment_size(segment_index) * index + kFramesPerSegment - 1) / kFramesPerSegment;
  };
  input.media = SourceStream::generate_media({source_.get_encoder(settings_.publisher_index), get_offset(frame)},
                                             get_offset(frame + 1) - get_offset(frame));
  media_end_time_ = time + kFrameDuration;
  return input;
}

void PublisherFeed::deliver_input(Duration now, bool is_lost, TimePoint node_time, Publisher& publisher) {
  while (get_next_time().value_or(Duration::max()) <= now) {
    pass_input(read_input(now, is_lost), now, node_time, publisher);
  }
}

}  // namespace braidcast

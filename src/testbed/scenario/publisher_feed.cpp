#include "testbed/scenario/publisher_feed.h"

#include <string>
#include <utility>

#include "publisher/publisher.h"

namespace braidcast {
namespace {

// How long after its due end the segmenter ends a segment whose input has stopped.
constexpr Duration kMaxOverrun = 260ms;
constexpr Duration kMaxSchedulingDelay = 500ms;
constexpr Duration kMaxUnreportedSilence = 1s;

bool starts_iteration(const SourceStream& source, Duration time) {
  const EncoderPeriod* loop = source.find_period(EncoderAction::kLoop, time);
  return loop != nullptr && (time - loop->start_time) % loop->loop_duration == 0s;
}

}  // namespace

MediaTimestamp compute_timestamp(const SourceStream& source, int encoder, Duration end_time) {
  Duration time = end_time;
  for (const EncoderAction action : {EncoderAction::kStill, EncoderAction::kFiller}) {
    if (const EncoderPeriod* period = source.find_period(action, end_time - 1us)) time = period->start_time;
  }
  if (const EncoderPeriod* loop = source.find_period(EncoderAction::kLoop, end_time - 1us)) {
    time = loop->start_time + (end_time - 1us - loop->start_time) % loop->loop_duration + 1us;
  }
  Duration restart_time{};
  for (const EncoderPeriod& period : source.get_periods()) {
    // In a loop, equal bytes have equal timestamps.
    if (period.action == EncoderAction::kRestart && period.get_end_time() < time &&
        source.find_period(EncoderAction::kLoop, period.get_end_time()) == nullptr) {
      restart_time = period.get_end_time();
    }
  }
  // Each encoder's clock has its own origin.
  return static_cast<MediaTimestamp>((time - restart_time + 1h * (1 + encoder)) * 90 / 1ms);
}

void pass_input(const FeedInput& input, Duration now, TimePoint node_time, Publisher& publisher) {
  if (const auto& end = input.segment_end)
    publisher.finish_segment(node_time, end->flags, end->duration, end->end_timestamp);
  if (input.gap_duration > 0s) {
    publisher.add_input_gap(node_time, {input.gap_duration, input.gap_duration, input.gap_duration});
  } else if (input.stall_duration > 0s) {
    publisher.add_input_gap(node_time, {0s, 0s, input.stall_duration}, Junction::kSameRun);
  }
  if (!input.media.empty()) publisher.append_media(node_time, node_time - (now - input.arrival_time), input.media);
}

PublisherFeed::PublisherFeed(const SourceStream& source, const Settings& settings)
    : source_(source), settings_(settings), timely_read_time_(std::max(settings.start_time, get_frame_time())) {
  while (get_frame_time() < timely_read_time_) frame_index_ += source_.get_frames_per_segment();
}

Duration PublisherFeed::get_frame_time() const {
  return source_.get_feed_delay(settings_.publisher_index) + get_media_time() + source_.sum_stalls(get_media_time());
}

std::optional<Duration> PublisherFeed::get_next_time() const {
  if (frame_index_ > std::int64_t{source_.get_segment_count()} * source_.get_frames_per_segment()) return std::nullopt;
  return std::min(get_frame_time(), segment_ ? segment_->timeout_time : Duration::max());
}

FeedInput::SegmentEnd PublisherFeed::finish_segment() {
  const OpenSegment segment = std::exchange(segment_, std::nullopt).value();
  const Duration end_time = media_end_time_.value();
  return {segment.flags, end_time - segment.media_start_time,
          has_timestamp_ ? compute_timestamp(source_, source_.get_encoder(settings_.publisher_index), end_time) : 0};
}

FeedInput PublisherFeed::read_input(Duration now, bool is_lost) {
  const Duration time = get_frame_time();
  if (segment_ && segment_->timeout_time < time) return {segment_->timeout_time, finish_segment()};
  const Duration media_time = get_media_time();
  const auto segment_index = static_cast<int>(frame_index_ / source_.get_frames_per_segment());
  const std::int64_t frame = frame_index_++ % source_.get_frames_per_segment();
  const bool is_end = segment_index == source_.get_segment_count();
  if (now - time <= (settings_.has_exact_timers ? 0s : kMaxSchedulingDelay)) timely_read_time_ = time;

  FeedInput input{.arrival_time = time};
  const bool has_whole_segment = frame == 0 && is_receiving_;
  if (frame == 0) is_receiving_ = !is_end && time - timely_read_time_ <= source_.get_queue_duration();
  is_receiving_ &= !is_lost && source_.find_period(EncoderAction::kRestart, media_time) == nullptr;
  if (segment_ && (has_whole_segment || (frame == 0 && is_receiving_) || is_end || time >= segment_->timeout_time)) {
    segment_->flags.is_end_of_stream = is_end && has_whole_segment;
    input.segment_end = finish_segment();
  }
  if (!is_receiving_) return input;
  const bool is_oversized = std::cmp_greater(source_.get_segment_size(segment_index), kMaxSegmentSize);
  if (segment_ && is_oversized && frame == source_.get_frames_per_segment() / 2) input.segment_end = finish_segment();

  const bool starts_segment = !segment_;
  if (starts_segment) {
    input.gap_duration = media_time - media_end_time_.value_or(media_time);
    const Duration stall_duration = source_.sum_stalls(media_time) - source_.sum_stalls(media_time - 1us);
    if (media_end_time_ && stall_duration > kMaxUnreportedSilence) input.stall_duration = stall_duration;
    segment_ = {media_time,
                time + source_.get_segment_duration() + kMaxOverrun,
                {.starts_with_keyframe = frame == 0 && source_.has_keyframe(segment_index),
                 .is_discontinuity = input.gap_duration > 0s || starts_iteration(source_, media_time)}};
  }
  // Rounds up, so that the first frame has a byte.
  const auto get_offset = [&](std::int64_t index) {
    return source_.get_segment_offset(segment_index) +
           (source_.get_segment_size(segment_index) * index + source_.get_frames_per_segment() - 1) /
               source_.get_frames_per_segment();
  };
  input.position = {source_.get_encoder(settings_.publisher_index), get_offset(frame)};
  input.media = source_.generate_media(input.position, get_offset(frame + 1) - get_offset(frame));
  log_.add_input(input.position, std::ssize(input.media), starts_segment);
  has_timestamp_ |= source_.find_period(EncoderAction::kStill, media_time) == nullptr &&
                    source_.find_period(EncoderAction::kFiller, media_time) == nullptr;
  media_end_time_ = media_time + source_.get_frame_duration();
  return input;
}

void PublisherFeed::deliver_input(Duration now, bool is_lost, TimePoint node_time, Publisher& publisher) {
  while (get_next_time().value_or(Duration::max()) <= now) {
    const FeedInput input = read_input(now, is_lost);
    if (source_.get_transport() != FeedTransport::kSrt && !input.media.empty()) {
      publisher.set_input_transport(true, 0s, std::to_string(settings_.publisher_index));
      if (source_.get_transport() == FeedTransport::kRtp)
        publisher.record_datagram(node_time - (now - input.arrival_time),
                                  input.position.offset * 2 + input.position.encoder);
    }
    pass_input(input, now, node_time, publisher);
  }
}

}  // namespace braidcast

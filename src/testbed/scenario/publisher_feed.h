#pragma once

#include "protocol/records.h"
#include "testbed/check/input_log.h"

namespace braidcast {

class Publisher;

// What a publisher's input yields for one frame time of its encoder, in this order.
struct FeedInput {
  struct SegmentEnd {
    SegmentFlags flags;
    Duration duration{};
    MediaTimestamp end_timestamp = 0;
  };

  Duration arrival_time{};  // At the publisher's machine. Times count from the start of the stream.
  std::optional<SegmentEnd> segment_end;
  Duration gap_duration{};    // The media that this input has lost since its last segment.
  Duration stall_duration{};  // Of a long silence since then that has lost nothing.
  SourcePosition position;    // Of `media`. A publisher does not get it.
  Bytes media;
};

// The clock of `publisher` reads `node_time` at `now`.
void pass_input(const FeedInput& input, Duration now, TimePoint node_time, Publisher& publisher);

// The timestamp of `encoder` at the end of the media before its own `end_time`.
MediaTimestamp compute_timestamp(const SourceStream& source, int encoder, Duration end_time);

// The input of one publisher process.
class ScenarioInput {
 public:
  virtual ~ScenarioInput() = default;

  // Returns std::nullopt after the last input.
  [[nodiscard]] virtual std::optional<Duration> get_next_time() const = 0;
  // Passes on all input up to `now`, when the clock of `publisher` reads `node_time`. With `is_lost`, none arrives.
  virtual void deliver_input(Duration now, bool is_lost, TimePoint node_time, Publisher& publisher) = 0;
  [[nodiscard]] virtual const InputLog& get_log() const = 0;
};

// A live feed, as the segmenter would cut it. It begins, and resumes after a loss, with a whole
// segment of the encoder. It cuts one that exceeds kMaxSegmentSize in half.
class PublisherFeed final : public ScenarioInput {
 public:
  struct Settings {
    int publisher_index = 0;
    Duration start_time{};          // Of the process.
    bool has_exact_timers = false;  // Otherwise a short delay of the process is no pause.
  };

  // `source` must outlive the feed.
  PublisherFeed(const SourceStream& source, const Settings& settings);

  [[nodiscard]] std::optional<Duration> get_next_time() const override;
  // Requires a next time that is at most `now`. With `is_lost`, the encoder's output does not reach the machine.
  FeedInput read_input(Duration now, bool is_lost);
  void deliver_input(Duration now, bool is_lost, TimePoint node_time, Publisher& publisher) override;
  [[nodiscard]] const InputLog& get_log() const override { return log_; }

 private:
  struct OpenSegment {
    Duration media_start_time{};
    Duration timeout_time{};
    SegmentFlags flags;
  };

  // Of the next frame: its time in the encoder's media, and its arrival.
  [[nodiscard]] Duration get_media_time() const { return source_.get_frame_duration() * frame_index_; }
  [[nodiscard]] Duration get_frame_time() const;
  FeedInput::SegmentEnd finish_segment();

  const SourceStream& source_;
  Settings settings_;
  std::int64_t frame_index_ = 0;
  bool is_receiving_ = false;               // The encoder's current segment has arrived whole so far.
  bool has_timestamp_ = false;              // A frame has arrived that is no filler or still picture.
  Duration timely_read_time_{};             // The latest arrival that the process read without a pause.
  std::optional<Duration> media_end_time_;  // Of the latest frame that arrived.
  std::optional<OpenSegment> segment_;
  InputLog log_;
};

}  // namespace braidcast

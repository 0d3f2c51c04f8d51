// What the encoders of a scenario produce. Every 8 bytes encode the position of their first occurrence, so the checker
// can tell which media any segment holds, whatever its number and its boundaries. Within a loop, InputLog tells the
// iteration.
#pragma once

#include <array>
#include <optional>

#include "common/bytes.h"
#include "testbed/check/media_range.h"

namespace braidcast {

using SourceDuration = std::chrono::duration<std::int32_t, std::milli>;

// A segment has whole frames. Requires a divisor of 1 s of at least 100 ms.
constexpr Duration compute_frame_duration(SourceDuration segment_duration) {
  return segment_duration % 20ms == 0ms ? 20ms : 25ms;
}

enum class EncoderAction : std::uint8_t {
  kLoop,     // The bytes and the timestamps repeat.
  kStill,    // The timestamps stop, and the bytes differ.
  kFiller,   // The timestamps stop, and all frames are equal.
  kStall,    // The output pauses. Nothing is lost, and all later media arrives later.
  kRestart,  // The media is lost. The output resumes with a keyframe, and its timestamps begin again.
};

// Times are an encoder's own media times, in whole frames. Only a stall and a restart begin within a segment, and only
// a stall ends within one.
struct EncoderPeriod {
  EncoderAction action = EncoderAction::kLoop;
  Duration start_time{};
  Duration duration{};
  Duration loop_duration{};  // 0 unless the bytes repeat. All segments of such a period have one size, in whole frames.

  [[nodiscard]] Duration get_end_time() const {
    return action == EncoderAction::kStall ? start_time : start_time + duration;
  }
};

// What a live feed's transport tells a publisher about its delay.
enum class FeedTransport : std::uint8_t { kSrt, kUdp, kRtp };

struct SourcePosition {
  int encoder = 0;
  std::int64_t offset = 0;
};

// Segment i of an encoder starts i segment durations after its first, and its bytes follow evenly.
class SourceStream {
 public:
  // Fewer bytes may hold no whole word.
  static constexpr std::int64_t kMinSegmentSize = 16;

  struct Settings {
    int segments_per_keyframe = 1;
    // The standby's encoder then produces other bytes, and its delay shifts its segments against the same events.
    bool has_independent_encoders = false;
    std::array<Duration, 2> feed_delays{};  // By publisher: when the first byte reaches it.
    Duration queue_duration{};           // The segments that start this long into a pause of a publisher wait for it.
    std::vector<EncoderPeriod> periods;  // Of every encoder, by start time.
    bool is_file = false;                // It waits for its publisher, so its bytes have no arrival time.
    FeedTransport transport = FeedTransport::kSrt;
    SourceDuration segment_duration = 1s;
  };

  SourceStream() = default;
  SourceStream(std::span<const std::int64_t> segment_sizes, const Settings& settings);

  [[nodiscard]] int get_segment_count() const { return static_cast<int>(offsets_.size()) - 1; }
  [[nodiscard]] SourceDuration get_segment_duration() const { return settings_.segment_duration; }
  [[nodiscard]] Duration get_frame_duration() const { return compute_frame_duration(get_segment_duration()); }
  [[nodiscard]] std::int64_t get_frames_per_segment() const { return get_segment_duration() / get_frame_duration(); }
  // Accepts the segment count too.
  [[nodiscard]] std::int64_t get_segment_offset(int index) const { return offsets_[index]; }
  [[nodiscard]] std::int64_t get_segment_size(int index) const { return offsets_[index + 1] - offsets_[index]; }
  [[nodiscard]] bool has_keyframe(int index) const;
  [[nodiscard]] std::span<const EncoderPeriod> get_periods() const { return settings_.periods; }
  // The period of `action` that contains an encoder's own `time`, or null.
  [[nodiscard]] const EncoderPeriod* find_period(EncoderAction action, Duration time) const;
  // The total length of the stalls before an encoder's own `time`, or at it.
  [[nodiscard]] Duration sum_stalls(Duration time) const;
  [[nodiscard]] int get_encoder(int publisher) const { return settings_.has_independent_encoders ? publisher : 0; }
  [[nodiscard]] Duration get_feed_delay(int publisher) const { return settings_.feed_delays.at(publisher); }
  [[nodiscard]] bool is_file() const { return settings_.is_file; }
  [[nodiscard]] FeedTransport get_transport() const { return settings_.transport; }
  [[nodiscard]] Duration get_queue_duration() const { return settings_.queue_duration; }
  // Of the encoder that ends last.
  [[nodiscard]] MediaTime get_end_time() const;
  // When the media of `time` reaches the machine of `publisher`.
  [[nodiscard]] Duration compute_arrival_time(int publisher, MediaTime time) const;

  [[nodiscard]] Bytes generate_media(SourcePosition position, std::int64_t size) const;
  [[nodiscard]] bool overlaps_loop(const MediaRange& range) const;
  // Whether whole iterations of a loop separate the two, so that a decoder gets no other bytes than without the jump.
  [[nodiscard]] bool continues_loop(const MediaRange& previous, const MediaRange& next) const;
  // Within a loop, the offset of the same byte in the first iteration. Otherwise `offset`.
  [[nodiscard]] std::int64_t find_first_occurrence(std::int64_t offset) const;
  // Returns the first occurrence of `media`, or std::nullopt unless it is consecutive bytes of one encoder.
  [[nodiscard]] std::optional<SourcePosition> locate_media(ByteView media) const;
  [[nodiscard]] MediaRange compute_range(SourcePosition position, std::int64_t size) const;
  // The bytes from `position` to the end of its segment.
  [[nodiscard]] std::int64_t count_remaining_bytes(SourcePosition position) const;

 private:
  struct ByteLoop {
    std::int64_t start_offset = 0;
    std::int64_t end_offset = 0;
    std::int64_t iteration_size = 0;
  };

  [[nodiscard]] const ByteLoop* find_loop(std::int64_t offset) const;
  // The bytes from `offset` until the first occurrences may jump.
  [[nodiscard]] std::int64_t count_consecutive_bytes(std::int64_t offset) const;
  [[nodiscard]] int find_segment(std::int64_t offset) const;
  [[nodiscard]] Duration get_encoder_phase(int encoder) const { return get_feed_delay(encoder) - get_feed_delay(0); }
  [[nodiscard]] MediaTime compute_time(SourcePosition position) const;

  std::vector<std::int64_t> offsets_{0};
  Settings settings_;
  std::vector<ByteLoop> loops_;
};

}  // namespace braidcast

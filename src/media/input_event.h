// What the ingest side hands to the publisher.
#pragma once

#include <functional>
#include <variant>

#include "protocol/events.h"

namespace braidcast {

enum class InputKind : std::uint8_t { kFile, kPipe, kNetwork };

// For Publisher::append_media. `media` is empty only if the stream ends while no segment is open.
struct MediaChunk {
  // When the first byte of `media` reached the machine. Non-decreasing, and seconds old after a pause of the process.
  TimePoint ingest_time{};
  Bytes media;
};

// For Publisher::finish_segment. At least one MediaChunk precedes it.
struct SegmentEnd {
  SegmentFlags flags;
  Duration duration{};  // By the stream's timestamps. It is 0 for a segment in which no frame starts.
  MediaTimestamp end_timestamp = 0;
};

// Media that is missing between a SegmentEnd and the next MediaChunk. A stall that loses nothing is no gap.
struct InputGap {
  Duration duration{};  // By the stream's timestamps if they continue, otherwise by arrival times.
};

// Packets are missing after the last MediaChunk. An InputGap follows, unless the transport has delivered all that the
// sender sent.
struct InputLoss {};

// Media has arrived, and waits for a missing packet, or until later packets confirm that none is missing.
struct InputHold {
  TimePoint arrival_time{};
};

// A FinishedEvent reports only an error. Nothing follows it, or a SegmentEnd with is_end_of_stream.
using InputEvent = std::variant<MediaChunk, SegmentEnd, InputGap, InputLoss, InputHold, LogEvent, FinishedEvent>;
using InputEventHandler = std::function<void(InputEvent)>;

}  // namespace braidcast

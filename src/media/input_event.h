// What the ingest side hands to the publisher.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <variant>

#include "protocol/events.h"

namespace braidcast {

enum class InputKind : std::uint8_t { kFile, kPipe, kNetwork };

// Precedes the first MediaChunk of a network input, and follows each change. A file or pipe has the default values, and
// no such event.
struct InputTransport {
  bool is_verified = true;  // Sequence numbers reveal every loss. False for plain UDP.
  Duration delay{};         // The negotiated SRT latency. Ingest times include it.
  std::string flow;         // Names the sender's socket and the destination of UDP or RTP. Otherwise empty.
  bool is_remuxed = false;  // Its continuity counters depend on where the connection began.

  bool operator==(const InputTransport&) const = default;
};

// Recognizes the first `size` bytes from an offset of a file on. The default stands for unknown bytes.
struct ExpectedMedia {
  std::size_t size = 0;
  std::function<bool(ByteView)> is_equal;
};

// Of all connections of an SRT input so far.
struct SrtStatistics {
  std::int64_t received_count = 0;  // Of packets, with retransmissions.
  std::int64_t lost_count = 0;      // On the path, before repair.
  std::int64_t retransmitted_count = 0;
  std::int64_t dropped_count = 0;  // Not repaired within the latency.
  std::optional<Duration> rtt;     // The highest of the connections that are receiving.
};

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

// Lies between a SegmentEnd and the next MediaChunk wherever media may be missing. A file has none.
struct InputBreak {
  // In ascending order of severity.
  enum class Kind : std::uint8_t {
    kSilence,  // No byte of the sender is lost, but it sent no media for over 1 s, or its encoder restarted.
    kOverlap,  // Another sender appears to continue at the next byte, without proof. A decoder needs no keyframe.
    kLoss,     // Bytes are lost, or another source follows.
  };

  Kind kind = Kind::kLoss;
  Duration min_duration{};
  Duration duration{};  // The best estimate. It is above 0 for kLoss.
  Duration max_duration{};
};

// Packets are missing after the last MediaChunk. An InputBreak follows, unless the transport has delivered all that the
// sender sent.
struct InputLoss {};

// Media has arrived, and waits for a missing packet, or until later packets confirm that none is missing.
struct InputHold {
  TimePoint arrival_time{};
};

// An RTP packet in which a table or a PES packet begins. It precedes the MediaChunk with its payload.
struct InputDatagram {
  TimePoint arrival_time{};
  std::uint64_t digest = 0;  // See RtpPacket.
};

// A FinishedEvent reports only an error. Nothing follows it, or a SegmentEnd with is_end_of_stream.
using InputEvent = std::variant<InputTransport, MediaChunk, SegmentEnd, InputBreak, InputLoss, InputHold, InputDatagram,
                                LogEvent, FinishedEvent>;
using InputEventHandler = std::function<void(InputEvent)>;

}  // namespace braidcast

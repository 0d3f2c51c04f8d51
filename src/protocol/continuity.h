// Decides whether a segment may follow another, and what is missing between them. Bytes are identified by run and
// offset alone. Positions, clocks and timestamps only measure gaps, or show that media might repeat.
#pragma once

#include <algorithm>

#include "protocol/records.h"

namespace braidcast {

// Two publishers date the same media within this time, once each has subtracted its feed's delay.
inline constexpr Duration kDatingTolerance = 750ms;
// The longest undeclared delay between two copies of a feed. It exceeds the longest SRT latency.
inline constexpr Duration kMaxCopyLag = 12s;
// Segments without a frame shift positions by a millisecond each. This is below half a frame.
inline constexpr Duration kCutTolerance = 5ms;

// By how much one publisher's broadcast times may be later than another's for the same media.
struct LagRange {
  Duration min{};
  Duration max{};

  [[nodiscard]] bool covers_window(Duration lag, Duration radius) const {
    return min < lag - radius && max > lag + radius;
  }
};
inline constexpr LagRange kKnownLag{-kDatingTolerance, kDatingTolerance};
inline constexpr LagRange kUnknownLag{-kMaxCopyLag - kDatingTolerance, kMaxCopyLag + kDatingTolerance};

struct Transition {
  enum class Kind : std::uint8_t {
    kContinuation,    // Proven to be the next byte, or the first of the next stream. Play it.
    kGap,             // Play it after a GapEvent, even if the estimate is 0.
    kDuplicate,       // Its first byte precedes the end of the played segment. Drop it.
    kPossibleRepeat,  // Drop it. The gap before the next played segment covers it.
  };

  Kind kind = Kind::kContinuation;
  Gap gap;                       // For kGap.
  bool continues_bytes = false;  // A decoder can go on without a keyframe.

  [[nodiscard]] bool is_playable() const { return kind == Kind::kContinuation || kind == Kind::kGap; }
  bool operator==(const Transition&) const = default;
};

// `ingest_step` is the ingest time of `candidate` minus that of `played` on one clock, if both can be dated. It matters
// only if no signed record relates the two, as after a restart of all servers or across a split network.
Transition classify_transition(const Commit& played, const Commit& candidate, std::optional<Duration> ingest_step);

// The estimate of that transition's gap. Negative if `candidate` appears to precede the end of `played`.
Duration estimate_distance(const Commit& played, const Commit& candidate, std::optional<Duration> ingest_step);

// Whether a publisher with `broadcast_id` may not continue the stream of `commit`, which then says nothing about its
// input. One without an ID may continue any stream, and signs that stream's ID if it does.
constexpr bool is_other_broadcast(BroadcastId broadcast_id, const Commit& commit) {
  return broadcast_id != 0 && broadcast_id != commit.broadcast_id;
}

// Whether the whole timeline of `candidate` follows that of `played`, so that its media counts from its start.
bool begins_next_stream(const Commit& played, const Commit& candidate, std::optional<Duration> ingest_step);

// Measures the gap from the end of `earlier` to a point of live media that no common bytes relate to it. `interval` is
// the difference of their broadcast times. The bounds are true for each of `lags`. Returns std::nullopt if that point
// may precede the end of `earlier`.
std::optional<Gap> measure_unproven_gap(const Commit& earlier, Duration interval,
                                        std::optional<Duration> timestamp_step, LagRange lags);

// An input that begins at a segment's first frame may still lack the tables before it.
constexpr bool may_differ_by_tables(std::size_t size, std::size_t other_size) {
  constexpr std::size_t kMaxTableSize = std::size_t{8} * 188;
  return size != other_size && std::max(size, other_size) - std::min(size, other_size) <= kMaxTableSize;
}

// The time by the timestamps from the end of `earlier` to the start of a segment, if both have one.
std::optional<Duration> compute_timestamp_step(const Commit& earlier, MediaTimestamp end_timestamp, Duration duration);

}  // namespace braidcast

#pragma once

#include <memory>

#include "protocol/events.h"

namespace braidcast {

using SharedBytes = std::shared_ptr<const Bytes>;
using SteadyTime = std::chrono::steady_clock::time_point;

// A decrypted segment. All outputs share one copy of the bytes.
struct PlayerSegment {
  SegmentNumber number = 0;
  SharedBytes media;
  SegmentFlags flags;
  bool follows_gap = false;               // As in PlayedEvent.
  Duration duration{};                    // In media time.
  Duration position{};                    // In its stream.
  GroupPosition group;                    // As the publisher signed it.
  std::optional<StreamTime> ingest_time;  // By the clock of its epoch.
  std::optional<Commit> commit;
  TimePoint local_ingest_time{};  // By the viewer's clock.
  TimePoint deadline = kNever;    // As in PlayedEvent.
  // A segment that the viewer releases before this time starts no player and counts as no lag until then.
  SteadyTime paced_time{};

  [[nodiscard]] SegmentLength get_length() const {
    return {duration, commit ? commit->descriptor.target_duration : kDefaultSegmentDuration};
  }
  // Whether timestamps jump at its start, because of a skip or an encoder restart.
  [[nodiscard]] bool follows_break() const { return follows_gap || flags.is_discontinuity; }
};

// Decrypts the segment of `event`. Throws UserError for a wrong `content_secret`.
PlayerSegment make_player_segment(const PlayedEvent& event, const Secret& content_secret);

// The last `size` bytes of a segment, which a player has not received.
struct UndeliveredMedia {
  SegmentNumber segment = 0;
  std::size_t size = 0;
};

}  // namespace braidcast

// What nodes tell their driver. The driver adds the time and the node's identity.
#pragma once

#include <string>
#include <variant>
#include <vector>

#include "protocol/segment.h"
#include "protocol/stream_list_entry.h"

namespace braidcast {

struct PublishedEvent {
  Commit commit;
  Sha256Digest media_sha256{};
  int holder_count = 0;
};

// The publisher began to ingest a segment. It may never be published.
struct IngestStartedEvent {
  SegmentDescriptor descriptor;
};

// A seeder holds a verified copy of every part.
struct StoredEvent {
  SegmentNumber segment = 0;
  StreamNumber stream = kDefaultStream;
  std::string stream_name;
};

struct EvictedEvent {
  SegmentNumber segment = 0;
  StreamNumber stream = kDefaultStream;
  std::string stream_name;
};

// The driver passes `segment` to decrypt_segment and hands the result to the player.
struct PlayedEvent {
  Segment segment;
  bool follows_gap = false;     // Its bytes do not continue those of the previous played segment.
  TimePoint deadline = kNever;  // On the node's clock, erring early.
  bool is_preroll = false;      // See ViewerConfig::releases_early.
  TimePoint ingest_time{};      // Like `deadline`.
};

enum class SkipReason : std::uint8_t { kIncomplete, kUnpublished, kLate, kCongestion, kNoKeyframe, kPossibleRepeat };

inline constexpr std::array kSkipReasonNames{"incomplete", "unpublished", "late",
                                             "congestion", "no_keyframe", "possible_repeat"};

constexpr const char* format_skip_reason(SkipReason reason) {
  return kSkipReasonNames.at(static_cast<std::size_t>(reason));
}

struct SkippedEvent {
  SegmentNumber segment = 0;
  SkipReason reason = SkipReason::kIncomplete;
  Duration duration{};          // Of the missing media.
  int segment_count = 1;        // How many segments that is. One event may report a long gap.
  bool is_estimate = false;     // No signed record shows where the missing media ends, so `duration` may be wrong.
  bool precedes_start = false;  // It is what a recorder has missed while it was not running.
  bool follows_pause = false;   // The viewer's process was paused within the last live delay.
};

// Precedes a played segment that is not proven to continue the previous one. The bounds cover all source media that is
// missing between the two, including what SkippedEvents have reported.
struct GapEvent {
  SegmentNumber segment = 0;  // The next played.
  Duration min_duration{};
  std::optional<Duration> max_duration;  // Absent if unknown.
};

// A viewer has chosen another live delay. No segment whose ingest begins after this has a later deadline than it gives.
struct LiveDelayEvent {
  Duration live_delay{};
};

// A viewer that outlives its stream has played or reported all of it, and waits for the next.
struct StreamEndedEvent {};

// Answers Viewer::request_stream_list. If the seeders refuse the token, `error` says why.
struct StreamListEvent {
  std::vector<StreamListEntry> streams;  // Ordered by name.
  std::string error;
};

// Answers Viewer::renew_token. Unless `error` is empty, the viewer keeps its previous token.
struct TokenRenewalEvent {
  std::string error;
};

// A viewer's set of active senders changed.
struct SenderEvent {
  Endpoint sender;
  bool is_added = false;
};

// A viewer requested from other senders the packets that a silent sender still owed.
struct ReassignedEvent {
  Endpoint sender;
};

// A message for the operator. It contains no secret.
struct LogEvent {
  enum class Level : std::uint8_t { kInfo, kWarning };

  Level level = Level::kInfo;
  std::string message;
};

// The node has finished: the stream ended, its shutdown completed or, if `error` is not empty, it cannot continue.
struct FinishedEvent {
  std::string error;
};

using Event = std::variant<PublishedEvent, IngestStartedEvent, StoredEvent, EvictedEvent, PlayedEvent, SkippedEvent,
                           GapEvent, LiveDelayEvent, StreamEndedEvent, StreamListEvent, TokenRenewalEvent, SenderEvent,
                           ReassignedEvent, LogEvent, FinishedEvent>;

}  // namespace braidcast

#pragma once

#include <string>

#include "viewer/viewer.h"

namespace braidcast {

enum class StreamState : std::uint8_t {
  kConnecting,
  kNoSeeder,    // None answers.
  kNotStarted,  // Seeders answer, and nothing has been published.
  kStarting,    // Segments are published, and the first one to play is not yet due.
  kPlaying,
  kSourceStopped,  // Seeders answer, and nothing more is published.
  kDelayTooShort,  // Segments are published, and the live delay leaves too little time to fetch them.
  kSkipping,       // Segments are published, and do not arrive in time for another reason.
  kEnded,
  kPoolFull,  // The seeders have no room for this viewer.
};

constexpr const char* format_stream_state(StreamState state) {
  constexpr std::array kNames{"connecting",     "no_seeder",       "not_started", "starting", "playing",
                              "source_stopped", "delay_too_short", "skipping",    "ended",    "pool_full"};
  return kNames.at(static_cast<std::size_t>(state));
}

// Why a viewer in `state` plays nothing, for its log and /health.
constexpr const char* describe_stream_state(StreamState state) {
  constexpr std::array kCauses{"connecting to the seeders",
                               "no seeder answers",
                               "the seeders answer, but no stream has started",
                               "the first segment is not yet due",
                               "the player does not read the output",
                               "the seeders answer, but have no new segment",
                               "the live delay is too short",
                               "segments do not arrive in time",
                               "the stream has ended",
                               "the seeders have no capacity for this viewer"};
  return kCauses.at(static_cast<std::size_t>(state));
}

struct StreamStatus {
  StreamState state = StreamState::kConnecting;
  // These are set with kDelayTooShort.
  Duration publication_delay{};  // From the ingest of a segment's first byte.
  Duration rtt{};
  Duration suggested_live_delay{};
};

// Finds out why a viewer is not playing, for its user.
class StreamStatusTracker {
 public:
  StreamStatusTracker(TimePoint now, Duration live_delay) : live_delay_(live_delay), start_time_(now) {}

  void record_play(TimePoint now);
  void record_skip(TimePoint now, SkipReason reason);
  // The state is kEnded until the next stream plays or fails to.
  void record_end();
  // Call several times a second.
  StreamStatus update_status(TimePoint now, const ViewerStatistics& statistics);

 private:
  [[nodiscard]] StreamStatus diagnose_missing_segments(TimePoint now, const ViewerStatistics& statistics) const;

  Duration live_delay_;
  TimePoint start_time_;
  TimePoint play_time_ = kDistantPast;
  std::uint64_t skipped_count_ = 0;
  TimePoint skip_time_ = kDistantPast;           // When `skipped_count_` last rose.
  TimePoint fetch_failure_time_ = kDistantPast;  // Of the last skip of a published segment that did not arrive in time.
  TimePoint waiting_time_ = kDistantPast;        // When the viewer last waited for room.
  SegmentNumber newest_segment_ = 0;
  TimePoint publication_time_ = kDistantPast;        // When `newest_segment_` last changed.
  TimePoint publication_start_time_ = kDistantPast;  // Since when that has happened regularly.
  bool has_ended_ = false;
};

}  // namespace braidcast

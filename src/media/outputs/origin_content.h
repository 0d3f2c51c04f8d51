#pragma once

#include <map>

#include "media/outputs/hls_playlist.h"
#include "media/outputs/table_cache.h"

namespace braidcast {

// What a CDN origin may serve at a given time: the answer that every other origin gives, or none.
class OriginContent {
 public:
  // The end of a stream that a backfill fetches: a whole list, a keyframe interval and the tables before them.
  static constexpr Duration kBackfillDuration = 14s;

  // The segment appears at `due_time`. Viewers release it at different times before that, and a cache that alternates
  // between origins must not see the playlist move backward.
  void add_segment(TimePoint now, const PlayerSegment& segment, TimePoint due_time);
  void end_stream(TimePoint now);
  // Records that the seeders knew of no later stream at `contact_time`.
  void confirm_end(TimePoint now, TimePoint contact_time);

  // Returns whether the final playlist is short, and may still be completed. The caller then passes the stream's last
  // segments to add_backfill_segment. The short playlist is withheld meanwhile.
  bool request_backfill(TimePoint now);
  void add_backfill_segment(TimePoint now, const PlayerSegment& segment);

  // Whether the origin has the live playlist, or knows that no stream is live.
  bool is_current(TimePoint now);
  // Whether it has a playlist that has not ended.
  [[nodiscard]] bool is_live(TimePoint now);
  std::optional<std::string> format_playlist(TimePoint now);
  std::vector<SharedBytes> find_media_segment(TimePoint now, std::string_view path);

 private:
  struct Update {
    TimePoint time;
    std::optional<PlayerSegment> segment;  // None stands for the end of the stream.
  };

  void apply_due_updates(TimePoint now);
  void append_segment(const PlayerSegment& segment);

  std::deque<Update> pending_updates_;
  std::map<SegmentNumber, PlayerSegment> recent_segments_;  // They share their media with the playlist.
  bool has_backfill_ = false;                               // Since the last segment.
  HlsPlaylist playlist_{HlsPlaylist::Scope::kShared};
  TableCache table_cache_;
  // For how much more media it waits for tables, because it may have missed the latest.
  Duration table_timeout_ = kMaxTableInterval;
  TimePoint update_time_ = kDistantPast;
  TimePoint confirmation_time_ = kDistantPast;

  // Ten times the limit of ETSI TR 101 290. A stream that exceeds it is served with the tables that are known.
  static constexpr Duration kMaxTableInterval = 5s;
};

}  // namespace braidcast

#pragma once

#include "media/outputs/hls_playlist.h"
#include "media/outputs/table_cache.h"

namespace braidcast {

// What a CDN origin may serve at a given time: the answer that every other origin gives, or none.
class OriginContent {
 public:
  // The segment appears at `due_time`. Viewers release it at different times before that, and a cache that alternates
  // between origins must not see the playlist move backward.
  void add_segment(TimePoint now, const PlayerSegment& segment, TimePoint due_time);
  void end_stream(TimePoint now);
  // Records that the seeders knew of no later stream at `contact_time`.
  void confirm_end(TimePoint now, TimePoint contact_time);

  // Whether the origin has the live playlist, or knows that no stream is live.
  bool is_current(TimePoint now);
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

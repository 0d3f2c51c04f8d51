#pragma once

#include <deque>
#include <optional>
#include <string>

#include "media/player_segment.h"
#include "protocol/group_position.h"

namespace braidcast {

// A live media playlist (RFC 8216) with one media segment for each group. Its text and its media segments depend only
// on the latest few groups, not on when it was constructed.
class HlsPlaylist {
 public:
  // Section 6.2.1 forbids changing it, so it cannot follow the keyframe interval.
  static constexpr std::chrono::seconds kTargetDuration{2};
  // Bounds the memory of media segments that are no longer listed.
  static constexpr std::size_t kMaxSize = 96 << 20;
  // The list starts with a keyframe unless that makes it longer than this.
  static constexpr Duration kMaxListedDuration = 20s;
  // Section 6.2.2: a media segment stays available for the playlist's duration plus its own after it is unlisted.
  static constexpr Duration kRetainedDuration = 2 * (kMaxListedDuration + 2 * kTargetDuration);

  enum class Scope : std::uint8_t {
    kPrivate,  // It lists what this viewer has played. The media segment of group N is "hls/N.ts".
    kShared,   // Caches combine it with other viewers' playlists, so a name also has a digest of the content.
  };

  explicit HlsPlaylist(Scope scope = Scope::kPrivate) : scope_(scope) {}

  // `tables` is what must precede `segment` for a player that starts there, or null. If `position` does not follow the
  // previous one, the list starts again, since its entries are numbered consecutively.
  void append_segment(const PlayerSegment& segment, const GroupPosition& position, const SharedBytes& tables);
  // Lists nothing until further segments have filled the list again.
  void restart_list();
  // The next segment starts a new list.
  void end_stream();

  // Returns std::nullopt until the list has its full length, or the stream has ended. With `must_be_complete`, a short
  // list must also begin at the stream's start.
  [[nodiscard]] std::optional<std::string> format_playlist(bool must_be_complete = false) const;
  // Returns the pieces of the media segment at a path such as "/hls/7.ts", or none if it is not available.
  [[nodiscard]] std::vector<SharedBytes> find_media_segment(std::string_view path) const;
  // Whether no playable segment lies between the last appended one and `segment`.
  [[nodiscard]] bool is_next_segment(const PlayerSegment& segment, const GroupPosition& position) const;
  [[nodiscard]] bool has_ended() const { return has_ended_; }

 private:
  struct Group {
    GroupPosition position;
    bool starts_with_keyframe = false;
    bool needs_references = false;  // It lies in a still picture, and the video may return without a keyframe.
    bool starts_stream = false;
    Duration ingest_time{};  // Of its first segment, as in `ingest_time_`.
    std::string date_tag;
    Duration duration{};
    std::size_t size = 0;
    std::vector<SharedBytes> pieces;
    std::string uri;

    [[nodiscard]] bool is_entry_point(bool requires_references) const {
      return starts_with_keyframe && !(requires_references && needs_references);
    }
  };

  void advance_ingest_time(const PlayerSegment& segment);
  void close_group();
  void remove_expired_groups();
  // Returns 0 if there are too few groups.
  [[nodiscard]] std::size_t count_listed_groups(bool must_be_complete, bool requires_references) const;

  Scope scope_;
  std::deque<Group> groups_;
  std::size_t consecutive_count_ = 0;  // Of the last groups, which may be listed.
  std::optional<Group> open_group_;
  GroupPosition last_position_;
  PlayerSegment last_segment_;
  Duration ingest_time_{};  // Of that segment, on a clock that continues across epochs. Only differences are shared.
  bool has_end_marker_ = false;  // In the last segment, which continued the list.
  bool has_ended_ = false;
  bool has_references_ = false;  // No break follows the last segment with video.
};

}  // namespace braidcast

#pragma once

#include <functional>
#include <list>

#include "media/outputs/hls_playlist.h"
#include "media/outputs/player_queue.h"
#include "media/outputs/table_cache.h"

namespace braidcast {

// Distributes played segments to the queues of continuous players and to the HLS playlist. Thread-safe.
class StreamHub {
 public:
  static constexpr std::size_t kMaxPlayerCount = 32;

  enum class StartPoint : std::uint8_t {
    kNextKeyframe,  // Adds no delay.
    kRecentBreak,   // The same, unless the latest keyframe follows a skip or a restart, at which a player reconnects.
    kPreviousKeyframe,  // Gives a picture at once, to a player that catches up by itself.
  };

  explicit StreamHub(std::function<SteadyTime()> read_clock = std::chrono::steady_clock::now)
      : read_clock_(std::move(read_clock)) {}

  // Returns false if there are players and all of them dropped the segment. Pages count only without other players.
  bool write_segment(const PlayerSegment& segment);
  // Closes the queues of the connected players, and ends the playlist.
  void end_stream();
  // Discards what a new player would get of the previous stream.
  void switch_stream();
  void close_hub();

  // Returns null if kMaxPlayerCount are connected. The player is removed when the result is destroyed.
  std::shared_ptr<PlayerQueue> add_player(StartPoint start_point, bool is_page = false, const std::string& client = {});
  // Keeps the queue of a player whose response ends at a break, until `client` starts at kRecentBreak.
  // Returns false while an identical client is suspended at another break, since either could reconnect first.
  [[nodiscard]] bool suspend_player(std::shared_ptr<PlayerQueue> queue, std::string client = {});
  // Returns what suspended players have lost to identical clients since the last call.
  std::vector<UndeliveredMedia> take_undelivered_media();

  std::optional<std::string> format_playlist();
  std::vector<SharedBytes> find_media_segment(std::string_view path);

  [[nodiscard]] Program get_program() const;
  [[nodiscard]] bool is_closed() const;

 private:
  struct Player {
    std::weak_ptr<PlayerQueue> queue;
    bool is_page = false;
    bool has_started = false;
  };

  struct SuspendedPlayer {
    SteadyTime time;
    std::shared_ptr<PlayerQueue> queue;
    std::string client;
  };

  void append_to_playlist(const PlayerSegment& segment, const SharedBytes& tables);
  void close_queues();
  void expire_suspended_players(SteadyTime now);
  // Passes the segments of a suspended player to `player`.
  void resume_player(Player& player, PlayerQueue& old_queue, SteadyTime now);
  void start_player(Player& player, SteadyTime now);

  std::function<SteadyTime()> read_clock_;
  mutable std::mutex mutex_;
  std::list<Player> players_;
  std::deque<SuspendedPlayer> suspended_players_;
  std::vector<UndeliveredMedia> undelivered_media_;
  HlsPlaylist playlist_;
  std::optional<GroupPosition> group_position_;  // Of the latest segment.
  TableCache table_cache_;
  std::vector<PlayerSegment> recent_segments_;  // Since the latest keyframe, after any tables that they lack.
  SteadyTime keyframe_time_;
  bool is_keyframe_after_break_ = false;
  bool is_closed_ = false;
};

}  // namespace braidcast

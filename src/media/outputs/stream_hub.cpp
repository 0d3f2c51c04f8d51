#include "media/outputs/stream_hub.h"

namespace braidcast {
namespace {

// A player that connects this soon after a keyframe starts there instead of waiting for the next.
constexpr Duration kLateJoinAllowance = 100ms;
constexpr Duration kReconnectAllowance = 1s;
constexpr Duration kMaxRecentDuration = 16s;

// Returns `segment` as the first one of a player.
PlayerSegment make_first_segment(PlayerSegment segment, const SharedBytes& tables) {
  segment.follows_gap = segment.flags.is_discontinuity = false;
  if (tables) {
    Bytes media = *tables;
    append_bytes(media, *segment.media);
    segment.media = std::make_shared<const Bytes>(std::move(media));
  }
  return segment;
}

// Both counts must exceed those that an earlier viewer has reached, whichever publisher is active.
GroupPosition make_first_private_group(const PlayerSegment& segment) {
  return add_group_segment({segment.number, compute_max_discontinuity_count(segment.group, segment.position), true},
                           segment.get_length());
}

SharedBytes get_next_media(PlayerQueue& queue) { return queue.wait_for_segment(0s).value_or(PlayerSegment{}).media; }

}  // namespace

bool StreamHub::write_segment(const PlayerSegment& segment) {
  const SteadyTime now = read_clock_();
  const std::lock_guard lock(mutex_);
  const SharedBytes tables = table_cache_.find_missing_tables(*segment.media);
  append_to_playlist(segment, tables);

  if (segment.flags.starts_with_keyframe || segment.follows_break() ||
      std::ssize(recent_segments_) * segment.get_length().target_duration >= kMaxRecentDuration) {
    recent_segments_.clear();
  }
  if (segment.flags.starts_with_keyframe) {
    keyframe_time_ = std::max(now, segment.paced_time);
    is_keyframe_after_break_ = segment.follows_break();
    recent_segments_.push_back(make_first_segment(segment, tables));
  } else if (!recent_segments_.empty()) {
    recent_segments_.push_back(segment);
  }

  expire_suspended_players(now);
  std::map<bool, bool> deliveries;  // By Player::is_page.
  for (Player& player : players_) {
    const std::shared_ptr<PlayerQueue> queue = player.queue.lock();
    if (!queue) continue;
    if (player.has_started) {
      deliveries[player.is_page] |= queue->push_segment(now, segment);
    } else if (segment.flags.starts_with_keyframe) {
      start_player(player, now);
      deliveries[player.is_page] = true;
    }
  }
  return deliveries.empty() || deliveries.begin()->second;
}

void StreamHub::end_stream() {
  const std::lock_guard lock(mutex_);
  playlist_.end_stream();
  recent_segments_.clear();
  close_queues();
}

void StreamHub::switch_stream() {
  const std::lock_guard lock(mutex_);
  table_cache_ = {};
  recent_segments_.clear();
}

void StreamHub::close_hub() {
  const std::lock_guard lock(mutex_);
  is_closed_ = true;
  close_queues();
}

void StreamHub::close_queues() {
  for (const Player& player : players_) {
    if (const std::shared_ptr<PlayerQueue> queue = player.queue.lock()) queue->close_queue();
  }
  players_.clear();
}

std::shared_ptr<PlayerQueue> StreamHub::add_player(StartPoint start_point, bool is_page, const std::string& client) {
  const SteadyTime now = read_clock_();
  const std::lock_guard lock(mutex_);
  expire_suspended_players(now);
  std::erase_if(players_, [](const Player& player) { return player.queue.expired(); });
  const auto suspended = std::ranges::find(suspended_players_, client, &SuspendedPlayer::client);
  const bool resumes_player = start_point == StartPoint::kRecentBreak && suspended != suspended_players_.end();
  if (is_closed_ || (players_.size() >= kMaxPlayerCount && !resumes_player)) return nullptr;
  auto queue = std::make_shared<PlayerQueue>(false);
  players_.push_back({queue, is_page});
  if (resumes_player) {
    resume_player(players_.back(), *suspended->queue, now);
    suspended_players_.erase(suspended);
    return queue;
  }
  const bool is_reconnect = start_point == StartPoint::kRecentBreak && is_keyframe_after_break_;
  const Duration allowance = is_reconnect ? kReconnectAllowance : kLateJoinAllowance;
  if (!recent_segments_.empty() &&
      (start_point == StartPoint::kPreviousKeyframe || now - keyframe_time_ <= allowance)) {
    start_player(players_.back(), now);
  }
  return queue;
}

bool StreamHub::suspend_player(std::shared_ptr<PlayerQueue> queue, std::string client) {
  const SteadyTime now = read_clock_();
  const std::lock_guard lock(mutex_);
  expire_suspended_players(now);
  const auto is_ambiguous = [&](const SuspendedPlayer& other) {
    return other.client == client && get_next_media(*other.queue) != get_next_media(*queue);
  };
  // The waits at several breaks must not add up, so the slower player then starts anew.
  if (now - queue->get_oldest_push_time().value_or(now) > kReconnectAllowance) {
    for (const SuspendedPlayer& other : suspended_players_) {
      if (is_ambiguous(other))
        std::ranges::copy(other.queue->list_unread_media(), std::back_inserter(undelivered_media_));
    }
    std::erase_if(suspended_players_, is_ambiguous);
  }
  if (std::ranges::any_of(suspended_players_, is_ambiguous)) return false;
  suspended_players_.push_back({now, std::move(queue), std::move(client)});
  return true;
}

std::vector<UndeliveredMedia> StreamHub::take_undelivered_media() {
  const std::lock_guard lock(mutex_);
  return std::exchange(undelivered_media_, {});
}

void StreamHub::expire_suspended_players(SteadyTime now) {
  std::erase_if(suspended_players_, [&](const auto& player) { return now - player.time > kReconnectAllowance; });
}

void StreamHub::resume_player(Player& player, PlayerQueue& old_queue, SteadyTime now) {
  const std::shared_ptr<PlayerQueue> queue = player.queue.lock();
  for (; std::optional<PlayerSegment> segment = old_queue.wait_for_segment(0s); old_queue.pop_segment()) {
    if (!player.has_started) {
      if (!segment->flags.starts_with_keyframe) continue;
      segment = make_first_segment(*segment, TableCache(table_cache_).find_missing_tables(*segment->media));
    }
    player.has_started = true;
    queue->push_segment(old_queue.get_oldest_push_time().value_or(now), *segment);
  }
  if (old_queue.is_closed()) queue->close_queue();
}

std::optional<std::string> StreamHub::format_playlist() {
  const std::lock_guard lock(mutex_);
  return playlist_.format_playlist();
}

std::vector<SharedBytes> StreamHub::find_media_segment(std::string_view path) {
  const std::lock_guard lock(mutex_);
  return playlist_.find_media_segment(path);
}

Program StreamHub::get_program() const {
  const std::lock_guard lock(mutex_);
  return table_cache_.get_program();
}

bool StreamHub::is_closed() const {
  const std::lock_guard lock(mutex_);
  return is_closed_;
}

// The viewer numbers the groups itself, so that its skips leave no hole in the playlist.
void StreamHub::append_to_playlist(const PlayerSegment& segment, const SharedBytes& tables) {
  if (segment.media->empty()) return;
  group_position_ = group_position_ ? advance_group(*group_position_, segment.flags.starts_with_keyframe,
                                                    segment.follows_break(), segment.get_length())
                                    : make_first_private_group(segment);
  playlist_.append_segment(segment, *group_position_, tables);
}

void StreamHub::start_player(Player& player, SteadyTime now) {
  player.has_started = true;
  if (const std::shared_ptr<PlayerQueue> queue = player.queue.lock()) {
    for (const PlayerSegment& segment : recent_segments_) queue->push_segment(now, segment);
  }
}

}  // namespace braidcast

#include "media/outputs/origin_content.h"

namespace braidcast {
namespace {

// An origin that has played nothing for this long may be cut off, so the CDN should ask another.
constexpr Duration kMaxPlaylistAge = 1500ms;
// No origin has a playlist of a stream that began this recently, unless that stream has ended too.
constexpr Duration kMaxConfirmationAge = 5s;
// After a skip near the end, players first get the time to load the whole list from another origin. None may have it.
constexpr Duration kShortListDelay = 2 * HlsPlaylist::kTargetDuration;
// A backfill is at least as fast as real time.
constexpr Duration kBackfillTimeout = OriginContent::kBackfillDuration + 2s;
constexpr Duration kMaxRecentDuration = HlsPlaylist::kMaxListedDuration + 2 * HlsPlaylist::kTargetDuration;

bool continues_segment(const PlayerSegment& previous, const PlayerSegment& next) {
  return next.position == previous.position + previous.duration &&
         (!next.commit || !previous.commit || next.commit->continues_segment(*previous.commit));
}

}  // namespace

void OriginContent::add_segment(TimePoint now, const PlayerSegment& segment, TimePoint due_time) {
  pending_updates_.push_back({std::max(now, due_time), segment});
  apply_due_updates(now);
}

void OriginContent::end_stream(TimePoint now) {
  pending_updates_.push_back({now});
  confirm_end(now, now);
}

void OriginContent::confirm_end(TimePoint now, TimePoint contact_time) {
  confirmation_time_ = std::max(confirmation_time_, contact_time);
  apply_due_updates(now);
}

bool OriginContent::request_backfill(TimePoint now) {
  apply_due_updates(now);
  const bool is_needed = playlist_.has_ended() &&
                         now - update_time_ < (has_backfill_ ? kBackfillTimeout : kShortListDelay) &&
                         !playlist_.format_playlist(true) && playlist_.format_playlist(false);
  has_backfill_ |= is_needed;
  return is_needed;
}

void OriginContent::add_backfill_segment(TimePoint now, const PlayerSegment& segment) {
  if (!request_backfill(now) || segment.number > recent_segments_.rbegin()->first) return;
  const auto [entry, is_new] = recent_segments_.try_emplace(segment.number, segment);
  if (!is_new || !continues_segment(segment, std::next(entry)->second)) return;
  // The segment has closed a hole, so the list is built again as if none of them had been skipped.
  OriginContent rebuilt;
  const PlayerSegment* previous = nullptr;
  for (auto& [number, each] : recent_segments_) {
    if (previous != nullptr) each.follows_gap = !continues_segment(*previous, each);
    rebuilt.append_segment(each);
    previous = &each;
  }
  rebuilt.playlist_.end_stream();
  if (rebuilt.playlist_.format_playlist(true)) playlist_ = std::move(rebuilt.playlist_);
}

bool OriginContent::is_current(TimePoint now) {
  return format_playlist(now) || (playlist_.has_ended() && now - confirmation_time_ <= kMaxConfirmationAge);
}

bool OriginContent::is_live(TimePoint now) { return format_playlist(now) && !playlist_.has_ended(); }

std::optional<std::string> OriginContent::format_playlist(TimePoint now) {
  apply_due_updates(now);
  // The seeders that confirm the end may be cut off from the next publisher, so their word does not last either.
  const TimePoint expiry_time = playlist_.has_ended()
                                    ? std::min(std::max(update_time_, confirmation_time_) + kMaxConfirmationAge,
                                               update_time_ + HlsPlaylist::kRetainedDuration)
                                    : update_time_ + kMaxPlaylistAge;
  const Duration short_list_delay = has_backfill_ ? kBackfillTimeout : kShortListDelay;
  return now <= expiry_time ? playlist_.format_playlist(now - update_time_ < short_list_delay) : std::nullopt;
}

std::vector<SharedBytes> OriginContent::find_media_segment(TimePoint now, std::string_view path) {
  apply_due_updates(now);
  return playlist_.find_media_segment(path);
}

void OriginContent::apply_due_updates(TimePoint now) {
  for (; !pending_updates_.empty() && pending_updates_.front().time <= now; pending_updates_.pop_front()) {
    const Update& update = pending_updates_.front();
    update_time_ = std::max(update_time_, update.time);
    update.segment ? append_segment(*update.segment) : playlist_.end_stream();
  }
}

void OriginContent::append_segment(const PlayerSegment& segment) {
  const bool starts_stream = segment.position == 0s;
  if (starts_stream) table_cache_ = {};
  has_backfill_ = false;
  // Positions begin again with each timeline.
  std::erase_if(recent_segments_, [&](const auto& entry) {
    const Duration age = segment.position - entry.second.position;
    return age < 0s || age > kMaxRecentDuration || playlist_.has_ended();
  });
  recent_segments_.insert_or_assign(segment.number, segment);
  const SharedBytes tables = table_cache_.find_missing_tables(*segment.media);
  if (!playlist_.is_next_segment(segment, segment.group)) table_timeout_ = kMaxTableInterval;
  if (table_cache_.has_new_tables() || starts_stream) table_timeout_ = 0s;
  playlist_.append_segment(segment, segment.group, tables);
  if (table_timeout_ <= 0s) return;
  table_timeout_ -= segment.duration;
  playlist_.restart_list();
}

}  // namespace braidcast

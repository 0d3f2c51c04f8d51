#include "media/outputs/hls_playlist.h"

#include <fmt/chrono.h>

#include <algorithm>

#include "media/ts/packet.h"

namespace braidcast {
namespace {

// Section 6.2.2 requires three target durations, where players start. The rest keeps their first segment listed.
constexpr Duration kMinListedDuration = 3 * HlsPlaylist::kTargetDuration + 500ms;
// An encoder that catches up delivers more than that at once. Players must still find each media segment at a reload.
constexpr Duration kMinListedTime = 2 * HlsPlaylist::kTargetDuration;
// However much is that recent, the search for a keyframe covers this much earlier media.
constexpr Duration kMinSearchedDuration = HlsPlaylist::kMaxListedDuration - 3 * HlsPlaylist::kTargetDuration;
constexpr std::size_t kMaxGroupCount = 256;

// Decimal and of fixed width, so that a name remains one number.
std::string format_digest(const std::vector<SharedBytes>& pieces) {
  Bytes digests;
  for (const SharedBytes& piece : pieces) append_bytes(digests, compute_sha256(*piece));
  const Sha256Digest digest = compute_sha256(digests);
  std::uint64_t prefix = 0;
  for (const std::uint8_t byte : ByteView(digest).first(sizeof(prefix))) prefix = prefix << 8 | byte;
  return fmt::format("{:020}", prefix);
}

// Section 4.3.2.6. The publisher signs the broadcast time, so all origins give a media segment the same date.
std::string format_date_tag(const Commit& commit) {
  const Duration unix_time = (commit.descriptor.ingest_time - commit.ingest_delay).time_since_epoch();
  const auto seconds = std::chrono::floor<std::chrono::seconds>(unix_time);
  return fmt::format("#EXT-X-PROGRAM-DATE-TIME:{:%FT%T}.{:03}Z\n", fmt::gmtime(seconds.count()),
                     (unix_time - seconds) / 1ms);
}

}  // namespace

void HlsPlaylist::append_segment(const PlayerSegment& segment, const GroupPosition& position,
                                 const SharedBytes& tables) {
  if (segment.media->empty()) {
    has_end_marker_ = segment.flags.is_end_of_stream && is_next_segment(segment, position);
    return;
  }
  if (has_ended_ || !is_next_segment(segment, position)) restart_list();
  has_ended_ = false;
  has_end_marker_ = segment.flags.is_end_of_stream;
  last_position_ = position;
  advance_ingest_time(segment);
  // A still picture extends its group of pictures, for a player that can get that group's start. Origins that began at
  // different times would disagree about that.
  has_references_ = !segment.flags.is_video_paused || (has_references_ && !position.follows_break);
  const bool needs_references = scope_ == Scope::kPrivate && segment.flags.is_video_paused && has_references_;
  if (position.starts_group) {
    close_group();
    open_group_ = {position, segment.flags.starts_with_keyframe, needs_references, segment.position == 0s,
                   ingest_time_};
    if (segment.commit) open_group_->date_tag = format_date_tag(*segment.commit);
    if (tables) open_group_->pieces.push_back(tables);  // Section 3.2.
  }
  if (!open_group_) return;
  open_group_->pieces.push_back(segment.media);
  open_group_->size += segment.media->size();
  // Only a picture that stands for seconds is longer.
  open_group_->duration = std::clamp<Duration>(open_group_->duration + segment.duration, 1ms, kMaxGroupDuration);
  if (position.fills_group) close_group();
}

void HlsPlaylist::end_stream() {
  if (scope_ == Scope::kShared && !std::exchange(has_end_marker_, false)) restart_list();
  close_group();
  has_ended_ = true;
}

std::optional<std::string> HlsPlaylist::format_playlist(bool must_be_complete) const {
  auto first = groups_.end() - static_cast<std::ptrdiff_t>(count_listed_groups(must_be_complete, true));
  // A longer list gains nothing unless it reaches the keyframe before a still picture.
  const bool lists_references = first != groups_.end() && first->is_entry_point(true);
  if (!lists_references)
    first = groups_.end() - static_cast<std::ptrdiff_t>(count_listed_groups(must_be_complete, false));
  if (first == groups_.end()) return std::nullopt;
  std::string text = fmt::format(
      "#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:{}\n#EXT-X-MEDIA-SEQUENCE:{}\n"
      "#EXT-X-DISCONTINUITY-SEQUENCE:{}\n",
      kTargetDuration.count(), first->position.number,
      first->position.discontinuity_count - (first->position.follows_break ? 1 : 0));
  // A player would otherwise choose a media segment at which it cannot start.
  if (!std::all_of(first, groups_.end(), [&](const Group& group) { return group.is_entry_point(lists_references); })) {
    // The last entry point that leaves a player its buffer. It is not the first one after an encoder's catch-up.
    Duration remaining_duration{};
    for (auto group = first; group != groups_.end(); ++group) remaining_duration += group->duration;
    Duration offset{};
    Duration start_offset{};
    for (auto group = first; remaining_duration >= kMinListedDuration; ++group) {
      if (group->is_entry_point(lists_references)) start_offset = offset;
      offset += std::chrono::ceil<std::chrono::milliseconds>(group->duration);
      remaining_duration -= group->duration;
    }
    // A player's rounding error must not select the media segment before it.
    text += fmt::format("#EXT-X-START:TIME-OFFSET={:g}\n", start_offset == 0s ? 0 : to_seconds(start_offset + 1ms));
  }
  for (auto group = first; group != groups_.end(); ++group) {
    if (group->position.follows_break) text += "#EXT-X-DISCONTINUITY\n";
    text += fmt::format("{}#EXTINF:{:.3f},\n{}\n", group->date_tag, to_seconds(group->duration), group->uri);
  }
  if (has_ended_) text += "#EXT-X-ENDLIST\n";
  return text;
}

std::vector<SharedBytes> HlsPlaylist::find_media_segment(std::string_view path) const {
  const auto group = std::ranges::find_if(groups_, [&](const Group& entry) { return path == '/' + entry.uri; });
  return group == groups_.end() ? std::vector<SharedBytes>{} : group->pieces;
}

bool HlsPlaylist::is_next_segment(const PlayerSegment& segment, const GroupPosition& position) const {
  if (segment.media->empty()) return position == last_position_ || position == make_break_position(last_position_);
  // The two sides of a split network can give consecutive positions to unrelated media.
  return (!segment.follows_gap || position.follows_break) &&
         position == advance_group(last_position_, segment.flags.starts_with_keyframe, position.follows_break,
                                   segment.get_length());
}

void HlsPlaylist::restart_list() {
  open_group_.reset();
  has_references_ = false;
  consecutive_count_ = 0;
}

void HlsPlaylist::advance_ingest_time(const PlayerSegment& segment) {
  const PlayerSegment previous = std::exchange(last_segment_, segment);
  // Consecutive numbers are of one epoch.
  if (segment.number == previous.number + 1 && segment.ingest_time && previous.ingest_time) {
    ingest_time_ += std::max<Duration>(*segment.ingest_time - *previous.ingest_time, 0s);
  } else {
    ingest_time_ += previous.duration;
  }
}

void HlsPlaylist::close_group() {
  if (!open_group_) return;
  open_group_->uri = fmt::format("hls/{}{}.ts", open_group_->position.number,
                                 scope_ == Scope::kShared ? format_digest(open_group_->pieces) : "");
  groups_.push_back(*std::exchange(open_group_, std::nullopt));
  ++consecutive_count_;
  remove_expired_groups();
}

void HlsPlaylist::remove_expired_groups() {
  Duration duration{};
  std::size_t size = 0;
  std::size_t count = 0;
  for (auto group = groups_.rbegin();
       group != groups_.rend() && duration < kRetainedDuration && size < kMaxSize && count < kMaxGroupCount;
       ++group, ++count) {
    duration += group->duration;
    size += group->size;
  }
  groups_.erase(groups_.begin(), groups_.end() - static_cast<std::ptrdiff_t>(count));
  consecutive_count_ = std::min(consecutive_count_, count);
}

std::size_t HlsPlaylist::count_listed_groups(bool must_be_complete, bool requires_references) const {
  Duration duration{};
  Duration earlier_duration{};
  std::size_t size = 0;
  for (std::size_t count = 1; count <= consecutive_count_; ++count) {
    const Group& group = groups_[groups_.size() - count];
    duration += group.duration;
    size += group.size;
    if (duration >= kRetainedDuration || size >= kMaxSize) return count;
    if (ingest_time_ - group.ingest_time < kMinListedTime) continue;
    earlier_duration += group.duration;
    if (duration >= kMinListedDuration && group.is_entry_point(requires_references)) return count;
    if (duration >= kMaxListedDuration && earlier_duration >= kMinSearchedDuration) return count;
  }
  if (!has_ended_ || consecutive_count_ == 0) return 0;
  return !must_be_complete || groups_[groups_.size() - consecutive_count_].starts_stream ? consecutive_count_ : 0;
}

}  // namespace braidcast

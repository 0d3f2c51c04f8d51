#include "viewer/feed_matcher.h"

namespace braidcast {
namespace {

// Covers the longest lag of a copy, and the longest live delay, by which commits precede the playback.
constexpr Duration kSampleRange = 30s;
constexpr std::size_t kMaxSampleCount = 1024;

}  // namespace

void FeedMatcher::add_commit(const Commit& commit) {
  if (commit.media_size == 0) return;
  const SegmentDescriptor& descriptor = commit.descriptor;
  const Duration end_position = commit.get_end_position();
  std::erase_if(samples_, [&](const Sample& sample) {
    return sample.timeline <= commit.history.ended_timeline ||
           (sample.timeline == descriptor.timeline &&
            (sample.end_position == end_position || sample.end_position + kSampleRange < end_position));
  });
  if (samples_.size() == kMaxSampleCount) samples_.erase(samples_.begin());
  samples_.push_back({descriptor.timeline, end_position, descriptor.ingest_time,
                      descriptor.ingest_time + commit.ingest_duration, commit.digest, commit.end_timestamp});
  for (const Sample& sample : samples_) {
    // The positions must agree, because a looped clip has the same bytes in every iteration.
    const bool has_same_bytes = (sample.digest == commit.digest && sample.end_position == end_position &&
                                 commit.end_timestamp != 0 && sample.end_timestamp == commit.end_timestamp) ||
                                (sample.digest == commit.previous_digest && sample.end_position == descriptor.position);
    const auto [earlier, later] = std::minmax(sample.timeline, descriptor.timeline);
    if (has_same_bytes && earlier != later && are_concurrent(earlier, later)) matched_timelines_ = {earlier, later};
  }
}

void FeedMatcher::add_descriptor(const SegmentDescriptor& descriptor) {
  const auto sample = std::ranges::find(samples_.rbegin(), samples_.rend(), descriptor.timeline, &Sample::timeline);
  if (sample != samples_.rend()) sample->end_time = std::max(sample->end_time, descriptor.ingest_time);
}

std::optional<Duration> FeedMatcher::find_position_offset(SegmentNumber source_timeline,
                                                          SegmentNumber target_timeline) const {
  if (source_timeline == target_timeline || has_same_feed(source_timeline, target_timeline)) return 0s;
  return std::nullopt;
}

// A timeline that begins after the other's last segment may be the same clip, sent again. Its number is at least the
// Unix time of its start, and its input may have waited for that.
bool FeedMatcher::are_concurrent(SegmentNumber earlier_timeline, SegmentNumber later_timeline) const {
  StreamTime start_time{Duration{static_cast<std::int64_t>(later_timeline)}};
  StreamTime end_time{};
  for (const Sample& sample : samples_) {
    if (sample.timeline == later_timeline) start_time = std::min(start_time, sample.start_time);
    if (sample.timeline == earlier_timeline) end_time = std::max(end_time, sample.end_time);
  }
  return start_time < end_time;
}

}  // namespace braidcast

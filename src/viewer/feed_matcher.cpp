#include "viewer/feed_matcher.h"

#include <algorithm>

namespace braidcast {
namespace {

// Covers the longest lag of a copy, and the longest live delay, by which commits precede the playback.
constexpr Duration kSampleRange = 30s;
constexpr std::size_t kMaxSampleCount = 1024;

}  // namespace

void FeedMatcher::add_commit(const Commit& commit) {
  if (commit.media_size == 0) return;
  const SegmentDescriptor& descriptor = commit.descriptor;
  // A stream that follows an end may have the same bytes, and is played again.
  std::erase_if(samples_, [&](const Sample& sample) {
    return sample.timeline <= commit.history.ended_timeline ||
           (sample.timeline == descriptor.timeline &&
            (sample.digest == commit.digest || sample.position + kSampleRange < descriptor.position));
  });
  for (const Sample& sample : samples_) {
    const bool has_same_bytes = sample.digest == commit.previous_digest ||
                                (sample.digest == commit.digest && sample.end_timestamp == commit.end_timestamp);
    if (has_same_bytes && sample.timeline != descriptor.timeline && sample.ended_timeline < descriptor.timeline)
      matched_timelines_ = std::minmax(sample.timeline, descriptor.timeline);
  }
  if (samples_.size() == kMaxSampleCount) samples_.erase(samples_.begin());
  samples_.push_back(
      {descriptor.timeline, commit.history.ended_timeline, descriptor.position, commit.digest, commit.end_timestamp});
}

}  // namespace braidcast

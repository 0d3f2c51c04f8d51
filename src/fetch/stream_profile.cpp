#include "fetch/stream_profile.h"

#include <algorithm>

namespace braidcast {

void StreamProfile::add_commit(const Commit& commit) {
  if (commit.history.ended_timeline > ended_timeline_) {
    ended_timeline_ = commit.history.ended_timeline;
    sample_count_ = 0;
  }
  // A segment that was ingested in one piece says nothing about the stream's rate.
  const Duration target_duration = commit.descriptor.target_duration;
  samples_[sample_count_++ % kSampleCount] = {
      compute_packet_count(commit.media_size),
      std::clamp(commit.ingest_duration, target_duration / 2, target_duration * 2)};
  const auto samples = std::span(samples_).first(std::min<std::int64_t>(sample_count_, kSampleCount));
  Sample total;
  for (const Sample& sample : samples) {
    total.packet_count += sample.packet_count;
    total.duration += sample.duration;
  }
  rate_ = kMaxIpPacketSize * total.packet_count / total.duration;
  segment_duration_ = total.duration / std::ssize(samples);
  const auto [smallest, largest] = std::ranges::minmax(samples, {}, &Sample::packet_count);
  // The fewer the samples, the further the next one may lie outside their range.
  const int margin = (largest.packet_count - smallest.packet_count) / 8 +
                     largest.packet_count / static_cast<int>(2 * samples.size() + 2);
  high_packet_count_ = std::min(largest.packet_count + margin, kMaxPartCount * kPacketsPerPart);
}

}  // namespace braidcast

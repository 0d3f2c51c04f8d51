#include "fetch/stream_profile.h"

#include <algorithm>
#include <utility>

namespace braidcast {
namespace {

constexpr double kMedianTolerance = 0.97;  // Within it, the median differs from the mean only by noise.
// Above the jitter of an encoder's output, and below the progress of a publisher that catches up.
constexpr Duration kFeedLagTolerance = 100ms;

}  // namespace

// The lag is part of each commit's delay. That of a backlog falls from one commit to the next.
void StreamProfile::update_feed_lag(const Commit& commit) {
  const Duration previous_delay = std::exchange(commit_delay_, commit.commit_delay);
  const bool is_lasting = std::exchange(epoch_, commit.descriptor.epoch) == commit.descriptor.epoch &&
                          commit.descriptor.previous_epoch_last_segment != 0 &&
                          std::chrono::abs(commit_delay_ - previous_delay) < kFeedLagTolerance;
  feed_lag_ = is_lasting ? std::min(commit_delay_, previous_delay) : 0ms;
}

void StreamProfile::add_commit(const Commit& commit) {
  if (commit.history.ended_timeline > ended_timeline_) {
    ended_timeline_ = commit.history.ended_timeline;
    sample_count_ = 0;
    held_rate_ = {};
  }
  update_feed_lag(commit);
  // As the only sample of a viewer that starts after an end, an empty end marker would give a rate near 0.
  if (commit.media_size == 0 && commit.flags.is_end_of_stream && sample_count_ == 0) return;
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
  // Of pairs, because segments with and without a keyframe may alternate.
  std::array<DataRate, kSampleCount> pair_rates;
  for (std::size_t index = 0; index < samples.size(); ++index) {
    const Sample& next = samples[(index + 1) % samples.size()];
    pair_rates[index] = kMaxIpPacketSize * (samples[index].packet_count + next.packet_count) /
                        (samples[index].duration + next.duration);
  }
  std::ranges::sort(std::span(pair_rates).first(samples.size()));
  sustained_rate_ = pair_rates[samples.size() / 2];
  if (held_rate_ > DataRate{} && sustained_rate_ >= held_rate_ * kMedianTolerance) hold_sustained_rate();
  if (sample_count_ - hold_start_count_ >= kHeldSampleCount) held_rate_ = {};
  const auto [smallest, largest] = std::ranges::minmax(samples, {}, &Sample::packet_count);
  // The fewer the samples, the further the next one may lie outside their range.
  const int margin = (largest.packet_count - smallest.packet_count) / 8 +
                     largest.packet_count / static_cast<int>(2 * samples.size() + 2);
  high_packet_count_ = std::min(largest.packet_count + margin, kMaxPartCount * kPacketsPerPart);
}

DataRate StreamProfile::get_reserved_rate() const {
  return std::max(rate_, std::max(sustained_rate_, held_rate_) * kMedianTolerance);
}

void StreamProfile::hold_sustained_rate() {
  if (sustained_rate_ < held_rate_ * kMedianTolerance) return;
  held_rate_ = sustained_rate_;
  hold_start_count_ = sample_count_;
}

}  // namespace braidcast

#include "fetch/stream_profile.h"

#include <algorithm>

namespace braidcast {
namespace {

// A segment that was ingested in one piece says nothing about the stream's rate.
constexpr Duration kMinSegmentDuration = 500ms;
constexpr Duration kMaxSegmentDuration = 2s;

constexpr int kRiseSampleCount = 3;
constexpr double kMinRiseRatio = 1.3;  // Following the ordinary variation would move grants for nothing.
constexpr int kPeakPeriodSampleCount = 60;
// What a full pool gives to new viewers in a dip must fit in its failover reserve afterward.
constexpr double kReservedPeakFraction = 0.95;

}  // namespace

void StreamProfile::add_commit(const Commit& commit) {
  if (commit.history.ended_timeline > ended_timeline_) {
    ended_timeline_ = commit.history.ended_timeline;
    sample_count_ = 0;
    peak_rates_ = {};
  }
  samples_[sample_count_++ % kSampleCount] = {
      compute_packet_count(commit.media_size),
      std::clamp(commit.ingest_duration, kMinSegmentDuration, kMaxSegmentDuration),
      std::clamp(std::max(commit.ingest_duration, commit.duration), kMinSegmentDuration, kMaxSegmentDuration)};
  const auto samples = std::span(samples_).first(std::min<std::int64_t>(sample_count_, kSampleCount));
  Sample total;
  for (const Sample& sample : samples) {
    total.packet_count += sample.packet_count;
    total.duration += sample.duration;
    total.steady_duration += sample.steady_duration;
  }
  rate_ = kMaxIpPacketSize * total.packet_count / total.duration;
  segment_duration_ = total.duration / std::ssize(samples);
  const auto [smallest, largest] = std::ranges::minmax(samples, {}, &Sample::packet_count);
  // The fewer the samples, the further the next one may lie outside their range.
  const int margin = (largest.packet_count - smallest.packet_count) / 8 +
                     largest.packet_count / static_cast<int>(2 * samples.size() + 2);
  high_packet_count_ = std::min(largest.packet_count + margin, kMaxPartCount * kPacketsPerPart);
  update_reserved_rate(total);
}

void StreamProfile::update_reserved_rate(const Sample& total) {
  const auto compute_rate = [](const Sample& sample) {
    return kMaxIpPacketSize * sample.packet_count / sample.steady_duration;
  };
  if (sample_count_ % kPeakPeriodSampleCount == 0) peak_rates_ = {DataRate{}, peak_rates_[0]};
  if (sample_count_ >= kSampleCount) peak_rates_[0] = std::max(peak_rates_[0], compute_rate(total));
  DataRate recent_rate = compute_rate(samples_[(sample_count_ - 1) % kSampleCount]);
  for (std::int64_t index = std::max<std::int64_t>(sample_count_ - kRiseSampleCount, 0); index < sample_count_; ++index)
    recent_rate = std::min(recent_rate, compute_rate(samples_[index % kSampleCount]));
  is_rising_ = recent_rate > rate_ * (is_rising_ ? 1 : kMinRiseRatio);
  min_reserved_rate_ =
      std::max(is_rising_ ? recent_rate : DataRate{}, std::ranges::max(peak_rates_) * kReservedPeakFraction);
}

}  // namespace braidcast

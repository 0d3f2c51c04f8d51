#include "fetch/packet_pair_estimator.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace braidcast {
namespace {

constexpr double kRateTolerance = 0.05;
constexpr Duration kRateLifetime = 3s;
// 250 Mbit/s. A shorter gap is mostly the clock's resolution and the host's processing time.
constexpr Duration kMinGap = 40us;
// Reordering can put one packet between a pair without delaying it, but not several in succession.
constexpr int kMinInterleavedCount = 3;

bool is_near(DataRate rate, DataRate reference_rate) { return std::abs(reference_rate / rate - 1) < kRateTolerance; }

}  // namespace

void PacketPairEstimator::add_packet(TimePoint now, const PacketHeader& header, DataSize size,
                                     std::uint32_t& pair_count) {
  const std::uint64_t position =
      (header.segment * kMaxPartCount + header.part_index) * kPacketsPerPart + header.packet_index;
  const Duration gap = now - std::exchange(arrival_time_, now);
  const bool is_consecutive = std::exchange(next_position_, position + 1) == position;
  const bool is_interleaved = pair_count != last_pair_count_;
  last_pair_count_ = is_consecutive ? ++pair_count : pair_count;
  if (!is_consecutive) return;

  interleaved_count_ = is_interleaved && gap > 0us && is_near(size / gap, rate_) ? interleaved_count_ + 1 : 0;
  if (interleaved_count_ >= kMinInterleavedCount) interleaved_rate_ = rate_;
  gaps_us_[sample_count_++] = static_cast<std::uint16_t>(std::clamp<Duration::rep>(gap.count(), 0, UINT16_MAX));
  if (sample_count_ == kSampleCount) update_rate(now, size);
}

// Other traffic and the pauses between bursts widen many gaps, and a queue narrows a few.
void PacketPairEstimator::update_rate(TimePoint now, DataSize size) {
  sample_count_ = 0;
  std::ranges::sort(gaps_us_);
  const Duration short_gap{gaps_us_[kSampleCount / 8]};
  const Duration gap{gaps_us_[kSampleCount * 3 / 8]};
  const bool is_regular = short_gap >= kMinGap && gap.count() < UINT16_MAX && is_near(size / short_gap, size / gap);
  rate_ = is_regular ? size / gap : DataRate{};
  rate_time_ = now;
}

DataRate PacketPairEstimator::get_rate(TimePoint now) const {
  return now - rate_time_ < kRateLifetime ? rate_ : DataRate{};
}

DataRate PacketPairEstimator::get_min_home_rate(TimePoint now) const {
  const DataRate rate = get_rate(now);
  // The home link has then carried two packets per gap.
  return rate > DataRate{} && is_near(rate, interleaved_rate_) ? rate * 2 : rate;
}

}  // namespace braidcast

#include "fetch/estimate/burst_sizer.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "protocol/node.h"

namespace braidcast {
namespace {

// A cumulative sum test on the bursts that lost exactly one of their ends: 85% at the tail against 50%.
constexpr double kTailEvidence = 0.53;
constexpr double kHeadEvidence = -1.2;
constexpr double kNeutralEvidence = -0.01;  // Lets old evidence expire.
constexpr double kShrinkThreshold = 6.5;
constexpr double kSettledShrinkThreshold = 4;
constexpr double kMaxOverflowEvidence = 16;

constexpr int kCertainTailLossCount = 5;
constexpr int kEndPacketCount = 3;
constexpr int kCertainSplitLossCount = 7;  // A false classification leads straight to trains.
constexpr int kStartupProbeCount = 3;      // Until the first overflow, so that a join costs its seeders few messages.
constexpr int kMinProbeCount = 8;
constexpr Duration kFastGrowthInterval = 900ms;
constexpr Duration kSlowGrowthInterval = 5s;
constexpr Duration kSettledGrowthInterval = 60s;  // To the size that overflowed. Each attempt loses about 100 packets.

}  // namespace

void BurstSizer::lower_limit(TimePoint now, int max_burst_size) {
  max_burst_size_ = std::max(max_burst_size, kMinBurstSize);
  tail_loss_count_ = split_tail_loss_count_ = probe_count_ = 0;
  shrink_evidence_ = 0;
  is_presumed_ = false;
  has_shrunk_ = true;
  change_time_ = now;
  head_loss_.clear_packets();
  tail_loss_.clear_packets();
}

// A queue that is shorter than the sender's bursts drains between them, so the end of the whole job often passes.
bool BurstSizer::detect_split_overflow(TimePoint now, const BurstSample& sample) {
  const int burst_size = sample.sender_burst_size;
  if (sample.burst_offset > 0 || burst_size <= kMinBurstSize || burst_size > max_burst_size_ ||
      burst_size >= std::popcount(sample.requested))
    return false;
  const PacketMask received = sample.received >> std::countr_zero(sample.requested) & make_prefix_mask(burst_size);
  const bool has_last = received >> (burst_size - 2) != 0;
  split_tail_loss_count_ = has_last ? 0 : split_tail_loss_count_ + static_cast<int>(received & 1);
  if (split_tail_loss_count_ < kCertainSplitLossCount) return false;
  overflow_size_ = burst_size;
  lower_limit(now, std::min(std::popcount(received), burst_size * 3 / 4));
  return true;
}

void BurstSizer::add_burst(TimePoint now, const BurstSample& sample) {
  // A burst that was planned before the limit fell is a probe of the new limit as far as that reaches.
  const PacketMask requested = select_lowest_packets(sample.requested, max_burst_size_ + 1 - sample.burst_offset);
  const int packet_count = std::popcount(requested);
  // Scattered packets are repairs, which may be in two jobs of one sender, so that a loss is charged to the wrong one.
  const PacketMask lowest_packet = requested & -requested;
  if (packet_count < 3 || ((requested + lowest_packet) & requested) != 0) return;
  if (detect_split_overflow(now, sample)) return;
  const int half_count = packet_count / 2;
  const PacketMask lost = requested & ~sample.received;
  head_loss_.add_packets(half_count, std::popcount(lost & select_lowest_packets(requested, half_count)));
  tail_loss_.add_packets(half_count,
                         std::popcount(lost & ~select_lowest_packets(requested, packet_count - half_count)));
  // A queue drains while the burst arrives, so one packet of a lost tail may pass.
  const int end_count = packet_count >= 3 * kEndPacketCount ? kEndPacketCount : 1;
  const bool has_first = 2 * std::popcount(sample.received & select_lowest_packets(requested, end_count)) > end_count;
  const bool has_last =
      2 * std::popcount(sample.received & requested & ~select_lowest_packets(requested, packet_count - end_count)) >
      end_count;
  const double evidence = has_first == has_last ? kNeutralEvidence : has_first ? kTailEvidence : kHeadEvidence;
  if (change_time_ == kDistantPast) change_time_ = now;
  // A split burst would let a limit grow beyond what any burst has tested.
  if (3 * (packet_count + sample.burst_offset) >= 2 * max_burst_size_ && !(sample.is_split && is_limited()))
    ++probe_count_;

  if (max_burst_size_ > kMinBurstSize + 2) {
    overflow_evidence_ = 0;
  } else if (requested == sample.requested) {
    overflow_evidence_ = std::clamp(overflow_evidence_ + evidence, 0.0, kMaxOverflowEvidence);
  }
  // Random loss rarely takes the tails of successive bursts, and an overflow always does.
  tail_loss_count_ = has_last ? 0 : tail_loss_count_ + (has_first ? 1 : 0);
  const bool is_certain = tail_loss_count_ >= kCertainTailLossCount;
  shrink_evidence_ = std::max(shrink_evidence_ + evidence, 0.0);

  if (shrink_evidence_ > (is_settled_ ? kSettledShrinkThreshold : kShrinkThreshold) || is_certain) {
    if (std::exchange(has_grown_, false) && is_confirmed()) is_settled_ = true;
    overflow_size_ = std::min(max_burst_size_, std::max(packet_count + sample.burst_offset, max_burst_size_ / 2));
    // What the burst delivered before its tail is an estimate of what fits.
    const int delivered_count = std::popcount(sample.received & requested) + sample.burst_offset;
    lower_limit(now, std::clamp(delivered_count, is_certain ? 0 : overflow_size_ / 2, overflow_size_ * 3 / 4));
    return;
  }
  if (max_burst_size_ >= std::clamp(2 * overflow_size_, kInitialBurstSize, kMaxBurstPacketCount)) {
    overflow_size_ = kPacketsPerPart;
    is_settled_ = false;
  }
  if (!has_shrunk_ && shrink_evidence_ == 0 && probe_count_ >= kStartupProbeCount) {
    probe_count_ = 0;
    max_burst_size_ = std::min(2 * max_burst_size_, kMaxBurstPacketCount);
  }
  const bool is_near_overflow = max_burst_size_ * 3 / 2 >= overflow_size_;
  // The limit has fallen to what a burst delivered, so growth would overflow again before the backlog is repaired.
  const bool has_just_fallen = has_shrunk_ && !has_grown_ && max_burst_size_ >= 2 * kMinBurstSize;
  if (now - change_time_ < (is_near_overflow || has_just_fallen ? kSlowGrowthInterval : kFastGrowthInterval)) return;
  // A limit takes effect with the next segment, so it rises only once bursts of about its size have arrived.
  if (shrink_evidence_ > kShrinkThreshold / 2 || probe_count_ < kMinProbeCount) return;
  const int size = max_burst_size_ + (is_near_overflow ? 1 + max_burst_size_ / 6 : max_burst_size_ / 2);
  if (is_settled_ && max_burst_size_ < overflow_size_ && size >= overflow_size_ &&
      now - change_time_ < kSettledGrowthInterval)
    return;
  probe_count_ = 0;
  has_grown_ = true;
  max_burst_size_ = std::min(size, kMaxBurstPacketCount);
  change_time_ = now;
}

}  // namespace braidcast

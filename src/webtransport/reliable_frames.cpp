#include "webtransport/reliable_frames.h"

#include <algorithm>

namespace braidcast {
namespace {

constexpr std::int64_t kPacketThreshold = 3;  // RFC 9002, Section 6.1.1.
constexpr int kMaxTimeoutCount = 16;          // Bounds a shift. The idle timeout comes first.

}  // namespace

void QuicRttEstimator::add_sample(Duration rtt, Duration ack_delay) {
  if (!min_rtt_) {
    min_rtt_ = smoothed_rtt_ = rtt;
    variation_ = rtt / 2;
    return;
  }
  min_rtt_ = std::min(*min_rtt_, rtt);
  if (rtt >= *min_rtt_ + ack_delay) rtt -= ack_delay;
  variation_ = (3 * variation_ + std::chrono::abs(smoothed_rtt_ - rtt)) / 4;
  smoothed_rtt_ = (7 * smoothed_rtt_ + rtt) / 8;
}

bool ReliableFrames::append_frames(TimePoint now, std::int64_t number, std::size_t max_size, Bytes& output) {
  const std::size_t initial_size = output.size();
  for (Entry& entry : entries_) {
    if (entry.is_sent) continue;
    if (output.size() + entry.frame.size() > max_size) break;
    output.insert(output.end(), entry.frame.begin(), entry.frame.end());
    std::shift_right(entry.transmissions.begin(), entry.transmissions.end(), 1);
    entry.transmissions[0] = {number, now};
    entry.is_sent = true;
  }
  return output.size() > initial_size;
}

std::optional<Duration> ReliableFrames::receive_ack(TimePoint now, const AckFrame& ack) {
  std::optional<Duration> rtt;
  if (entries_.empty()) return rtt;
  const AckRanges ranges(ack);
  const auto is_acknowledged = [&](const Transmission& transmission) {
    if (transmission.number == ack.largest_number) rtt = now - transmission.time;
    return ranges.has_number(transmission.number);
  };
  const auto is_delivered = [&](const Entry& entry) {
    return std::ranges::any_of(entry.transmissions, is_acknowledged);
  };
  if (std::erase_if(entries_, is_delivered) > 0) timeout_count_ = 0;
  for (Entry& entry : entries_) entry.is_sent &= entry.transmissions[0].number + kPacketThreshold > ack.largest_number;
  if (entries_.empty()) entries_.shrink_to_fit();
  return rtt;
}

void ReliableFrames::repeat_frames() {
  for (Entry& entry : entries_) entry.is_sent = false;
}

void ReliableFrames::process_timeout(TimePoint now, Duration probe_timeout) {
  if (now < get_next_timeout(probe_timeout)) return;
  repeat_frames();
  timeout_count_ = std::min(timeout_count_ + 1, kMaxTimeoutCount);
}

TimePoint ReliableFrames::get_next_timeout(Duration probe_timeout) const {
  TimePoint timeout = kNever;
  for (const Entry& entry : entries_) {
    if (entry.is_sent) timeout = std::min(timeout, entry.transmissions[0].time + probe_timeout * (1 << timeout_count_));
  }
  return timeout;
}

bool ReliableFrames::has_unsent_frames() const { return !std::ranges::all_of(entries_, &Entry::is_sent); }

}  // namespace braidcast

#include "fetch/estimate/downlink_queue.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace braidcast {
namespace {

constexpr Duration kLongDelay = 150ms;  // More than jitter and the planned duration of a burst.
constexpr Duration kEntryTimeError = 15ms;
constexpr Duration kBufferingWindow = 30s;
constexpr double kOwnDelayGain = 1.0 / 8;
// The drain rate forgets by time, so that it follows a fade, and by packets, so that it follows a recovery.
constexpr Duration kRateWindow = 300ms;
constexpr double kRateWindowPacketCount = 100;

}  // namespace

void DownlinkQueue::add_packet(TimePoint now, PathId path, TimePoint min_entry_time) {
  if (burst_.packet_count == 0) burst_ = {.path = path, .leading_gap = now - arrival_time_};
  if (path != burst_.path) burst_.path = 0;
  ++burst_.packet_count;
  has_job_ = min_entry_time != kDistantPast;
  ++period_packet_count_;
  // After a stall, the Status that would lower the rate may be a second away.
  if (has_job_ && is_buffering() && now - std::max(min_entry_time, period_end_time_) > kLongDelay)
    finish_busy_period(now, min_entry_time);
  arrival_time_ = now;
  head_time_ = std::max(head_time_, std::min(min_entry_time, now));
}

void DownlinkQueue::add_status(TimePoint now, PathId path, Duration queue_delay) {
  const TimePoint entry_time = now - queue_delay;
  if (queue_delay > kLongDelay && burst_.packet_count > 0) classify_delay(now, path, entry_time);
  finish_busy_period(now, entry_time);
  burst_ = {};
  status_time_ = arrival_time_ = now;
  status_entry_time_ = entry_time;
  head_time_ = std::max(head_time_, entry_time);
}

// Other flows' packets enter a queue between two bursts, and keep them apart. The viewer's own leave back to back.
void DownlinkQueue::classify_delay(TimePoint now, PathId path, TimePoint entry_time) {
  const Duration spacing = entry_time - status_entry_time_;
  if (std::chrono::abs(spacing) <= kEntryTimeError) return;
  const Duration packet_interval = burst_.packet_count >= 4 ? (now - status_time_) / burst_.packet_count : 0ms;
  const bool is_own = spacing > 0ms && burst_.leading_gap < 2 * packet_interval;
  // Interleaved bursts may have waited in separate queues of their paths.
  if (is_own && path != burst_.path) return;
  own_delay_ratio_ += ((is_own ? 1 : 0) - own_delay_ratio_) * kOwnDelayGain;
  long_delay_time_ = now;
}

void DownlinkQueue::finish_busy_period(TimePoint now, TimePoint entry_time) {
  const Duration duration = now - std::max(entry_time, std::exchange(period_end_time_, now));
  const int packet_count = std::exchange(period_packet_count_, 0);
  if (packet_count == 0) return;
  const double weight =
      std::exp(-to_seconds(duration) / to_seconds(kRateWindow) - packet_count / kRateWindowPacketCount);
  drained_packet_count_ = drained_packet_count_ * weight + packet_count;
  busy_seconds_ = busy_seconds_ * weight + to_seconds(std::min(duration, kRateWindow));
}

bool DownlinkQueue::is_buffering() const {
  return own_delay_ratio_ > 0.5 && arrival_time_ < long_delay_time_ + kBufferingWindow;
}

bool DownlinkQueue::may_hold(TimePoint entry_time) const { return head_time_ < entry_time + kEntryTimeError; }

bool DownlinkQueue::has_expired_backlog(TimePoint now) const {
  return !has_job_ && now - arrival_time_ < kLongDelay / 3 && status_time_ - status_entry_time_ > kLongDelay * 2;
}

DataRate DownlinkQueue::get_drain_rate() const {
  return kMaxIpPacketSize / std::max(from_seconds(busy_seconds_), 1us) * std::max(drained_packet_count_, 1.0);
}

}  // namespace braidcast

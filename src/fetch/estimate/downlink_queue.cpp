#include "fetch/estimate/downlink_queue.h"

#include <algorithm>
#include <utility>

namespace braidcast {
namespace {

constexpr Duration kLongDelay = 150ms;  // More than jitter and the planned duration of a burst.
constexpr Duration kEntryTimeError = 15ms;
constexpr double kOwnDelayGain = 1.0 / 8;
constexpr int kMinPeriodPacketCount = 3;
constexpr std::size_t kMaxPeriodPacketCount = 2 * kPacketsPerPart;  // A sender may withhold its Statuses.

}  // namespace

std::optional<BusyPeriod> DownlinkQueue::add_packet(TimePoint now, PathId path, TimePoint min_entry_time) {
  if (burst_.packet_count == 0) burst_ = {.path = path, .leading_gap = now - arrival_time_};
  if (burst_.packet_count > 0) burst_.max_gap = std::max(burst_.max_gap, now - arrival_time_);
  if (path != burst_.path) burst_.path = 0;
  ++burst_.packet_count;
  has_job_ = min_entry_time != kDistantPast;
  if (packet_times_.size() == kMaxPeriodPacketCount) finish_busy_period(arrival_time_, arrival_time_);
  packet_times_.push_back(now);
  // After a stall, the Status that would lower the rate may be a second away.
  const bool ends_period = has_job_ && is_buffering() && now - std::max(min_entry_time, period_end_time_) > kLongDelay;
  arrival_time_ = now;
  head_time_ = std::max(head_time_, std::min(min_entry_time, now));
  return ends_period ? finish_busy_period(now, min_entry_time) : std::nullopt;
}

std::optional<BusyPeriod> DownlinkQueue::add_status(TimePoint now, PathId path, Duration queue_delay,
                                                    int burst_packet_count, bool follows_step) {
  const TimePoint entry_time = now - queue_delay;
  if (burst_.packet_count > burst_packet_count) burst_.path = 0;
  if (queue_delay > kLongDelay && burst_.packet_count > 0) classify_delay(now, path, entry_time, follows_step);
  burst_ = {};
  status_time_ = arrival_time_ = now;
  status_entry_time_ = entry_time;
  head_time_ = std::max(head_time_, entry_time);
  return finish_busy_period(now, entry_time);
}

// Other flows' packets enter a queue between two bursts, and keep them apart. The viewer's own leave back to back.
void DownlinkQueue::classify_delay(TimePoint now, PathId path, TimePoint entry_time, bool follows_step) {
  const Duration spacing = entry_time - status_entry_time_;
  if (std::chrono::abs(spacing) <= kEntryTimeError) return;
  const Duration packet_interval = burst_.packet_count >= 4 ? (now - status_time_) / burst_.packet_count : 0ms;
  // A radio link delivers in batches, which leaves such gaps within bursts too. Only a stall adds so much delay at
  // once.
  const bool is_own =
      spacing > 0ms && (burst_.leading_gap < packet_interval + std::max(packet_interval, burst_.max_gap) ||
                        burst_.leading_gap > spacing + kLongDelay);
  // Interleaved bursts may have waited in separate queues of their paths, and the gaps between several bursts of one
  // path may be their sender's.
  if (is_own && path != burst_.path && !follows_step) return;
  own_delay_ratio_ += ((is_own ? 1 : 0) - own_delay_ratio_) * kOwnDelayGain;
  long_delay_time_ = now;
}

// The link has been busy since the datagram of `now` entered its queue.
std::optional<BusyPeriod> DownlinkQueue::finish_busy_period(TimePoint now, TimePoint entry_time) {
  const TimePoint start_time = std::max(entry_time, std::exchange(period_end_time_, now));
  const auto first = std::ranges::lower_bound(packet_times_, start_time);
  const int packet_count = static_cast<int>(packet_times_.end() - first);
  std::optional<BusyPeriod> period;
  if (packet_count > 0 && is_buffering()) {
    period = {packet_count, now - start_time};
  } else if (packet_count >= kMinPeriodPacketCount) {
    // The first packet may have waited for other flows' packets.
    period = {packet_count - 1, packet_times_.back() - *first};
  }
  packet_times_.clear();
  return period;
}

bool DownlinkQueue::is_buffering() const {
  return own_delay_ratio_ > 0.5 && arrival_time_ < long_delay_time_ + kVariableLinkWindow;
}

bool DownlinkQueue::may_hold(TimePoint entry_time) const { return head_time_ < entry_time + kEntryTimeError; }

bool DownlinkQueue::has_expired_backlog(TimePoint now) const {
  return !has_job_ && now - arrival_time_ < kLongDelay / 3 && status_time_ - status_entry_time_ > kLongDelay * 2;
}

}  // namespace braidcast

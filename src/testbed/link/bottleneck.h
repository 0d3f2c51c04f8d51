#pragma once

#include <algorithm>
#include <cmath>

#include "testbed/link/link_trace.h"

namespace braidcast {

// How a change of a link's rate moves the departures of the packets in its queue.
struct DepartureShift {
  LinkTime change_time{};
  LinkTime backlog{};  // At the previous rate.
  double duration_ratio = 1;

  [[nodiscard]] bool moves_packets() const { return duration_ratio != 1; }
  [[nodiscard]] LinkTime shift_time(LinkTime time) const {
    return time + std::chrono::round<LinkTime>(std::clamp(time - change_time, 0ns, backlog) * (duration_ratio - 1));
  }
};

// A rate limit with a first-in, first-out queue. It stores no packets: a packet's fate is known when it arrives.
class Bottleneck {
 public:
  // Packets that are already queued keep their departure times. A `rate` of 0 is unlimited.
  void configure_queue(DataRate rate, Duration queue_limit, QueueType type);
  // Lets the queued packets leave at `rate` from `now` on. The caller, which holds them, must apply the result.
  DepartureShift change_drain_rate(LinkTime now, DataRate rate);
  // The rate is then also limited by the trace, and the queue by its size instead of `queue_limit`.
  void set_trace(TracedLink link) { traced_link_ = std::move(link); }

  // Returns when the packet's last bit leaves, or kLinkNever if it is dropped. `now` must be non-decreasing.
  LinkTime enqueue_packet(LinkTime now, DataSize size) {
    if (traced_link_.trace) [[unlikely]]
      return enqueue_traced_packet(now, size);
    if (nanoseconds_per_byte_ == 0) return now;
    if (type_ == QueueType::kPolicer) return police_packet(now, size);
    const LinkTime start = std::max(now, busy_until_);
    if (start - now > queue_limit_) return kLinkNever;
    if (type_ == QueueType::kCodel && should_codel_drop(start, start - now)) return kLinkNever;
    return busy_until_ = start + compute_serialization_time(size);
  }

  [[nodiscard]] LinkTime compute_serialization_time(DataSize size) const {
    return LinkTime{static_cast<std::int64_t>(static_cast<double>(size.bytes) * nanoseconds_per_byte_)};
  }

 private:
  LinkTime enqueue_traced_packet(LinkTime now, DataSize size);
  LinkTime police_packet(LinkTime now, DataSize size);
  bool should_codel_drop(LinkTime dequeue_time, LinkTime sojourn_time);

  double nanoseconds_per_byte_ = 0;
  LinkTime queue_limit_{};
  LinkTime busy_until_ = -kLinkNever;
  QueueType type_ = QueueType::kDropTail;

  TracedLink traced_link_;
  double tail_position_ = -HUGE_VAL;  // In the trace, at which the queue becomes empty.

  // The variables of RFC 8289, Section 5.2.
  bool is_dropping_ = false;
  int drop_count_ = 0;
  int last_drop_count_ = 0;
  LinkTime first_above_time_ = kLinkNever;
  LinkTime next_drop_time_ = -kLinkNever;
};

}  // namespace braidcast

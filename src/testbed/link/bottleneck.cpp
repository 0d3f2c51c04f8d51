#include "testbed/link/bottleneck.h"

#include <cmath>

namespace braidcast {
namespace {

// RFC 8289, Sections 4.2 and 4.3.
constexpr LinkTime kCodelInterval = 100ms;
constexpr LinkTime kCodelTarget = 5ms;
constexpr DataSize kMtu{1500};

LinkTime compute_drop_interval(int drop_count) {
  return LinkTime{static_cast<std::int64_t>(static_cast<double>(kCodelInterval.count()) / std::sqrt(drop_count))};
}

}  // namespace

void Bottleneck::configure_queue(DataRate rate, Duration queue_limit, QueueType type) {
  nanoseconds_per_byte_ = rate.bytes_per_second > 0 ? 1e9 / rate.bytes_per_second : 0;
  queue_limit_ = queue_limit;
  type_ = type;
}

DepartureShift Bottleneck::change_drain_rate(LinkTime now, DataRate rate) {
  if (traced_link_.trace || type_ == QueueType::kPolicer || busy_until_ <= now) return {};
  const double previous_nanoseconds_per_byte = nanoseconds_per_byte_;
  configure_queue(rate, std::chrono::floor<Duration>(queue_limit_), type_);
  const DepartureShift shift{now, busy_until_ - now, nanoseconds_per_byte_ / previous_nanoseconds_per_byte};
  busy_until_ = shift.shift_time(busy_until_);
  return shift;
}

LinkTime Bottleneck::enqueue_traced_packet(LinkTime now, DataSize size) {
  const auto find_time = [&](double position) {
    return std::max(now, traced_link_.start_time + traced_link_.trace->find_time(position));
  };
  const double head_position = traced_link_.find_position(now);
  const double start_position = std::max(tail_position_, head_position);
  if (start_position - head_position > static_cast<double>(traced_link_.queue_size.bytes) ||
      busy_until_ - std::max(now, find_time(start_position)) > compute_serialization_time(traced_link_.queue_size))
    return kLinkNever;
  const LinkTime start = std::max(now, busy_until_);
  if (type_ == QueueType::kCodel && should_codel_drop(start, start - now)) return kLinkNever;
  const double end_position = start_position + static_cast<double>(size.bytes);
  const LinkTime end = std::max(find_time(end_position), start + compute_serialization_time(size));
  if (end >= kLinkNever / 2) return kLinkNever;
  tail_position_ = end_position;
  busy_until_ = end;
  return type_ == QueueType::kPolicer ? now : end;
}

// A token bucket in its virtual scheduling form: `busy_until_` is when the bucket is full again.
LinkTime Bottleneck::police_packet(LinkTime now, DataSize size) {
  const LinkTime refill_time = std::max(now, busy_until_) + compute_serialization_time(size);
  if (refill_time - now > std::max(queue_limit_, compute_serialization_time(kMtu))) return kLinkNever;
  busy_until_ = refill_time;
  return now;
}

// The dequeue routine of RFC 8289, Section 5.5, evaluated at arrival, which has the same order. The test for a backlog
// of at most one MTU uses the bytes ahead of the packet, because those behind it are not yet known.
bool Bottleneck::should_codel_drop(LinkTime dequeue_time, LinkTime sojourn_time) {
  if (sojourn_time < kCodelTarget || sojourn_time <= compute_serialization_time(kMtu)) {
    first_above_time_ = kLinkNever;
    is_dropping_ = false;
    return false;
  }
  if (first_above_time_ == kLinkNever) first_above_time_ = dequeue_time + kCodelInterval;
  if (dequeue_time < first_above_time_) return false;
  if (is_dropping_) {
    if (dequeue_time < next_drop_time_) return false;
    next_drop_time_ += compute_drop_interval(++drop_count_);
    return true;
  }
  const int recent_drop_count = drop_count_ - last_drop_count_;
  const bool was_recently_dropping = dequeue_time - next_drop_time_ < 16 * kCodelInterval;
  last_drop_count_ = drop_count_ = recent_drop_count > 1 && was_recently_dropping ? recent_drop_count : 1;
  next_drop_time_ = dequeue_time + compute_drop_interval(drop_count_);
  is_dropping_ = true;
  return true;
}

}  // namespace braidcast

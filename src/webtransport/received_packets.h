#pragma once

#include <algorithm>

#include "common/bytes.h"
#include "common/time.h"

namespace braidcast {

// The numbers of the authentic packets in one space, which detect duplicates and fill ACK frames.
class ReceivedPackets {
 public:
  static constexpr std::size_t kMaxRangeCount = 16;

  // Returns false for a duplicate, and for a number below the ranges that it remembers.
  bool add_number(TimePoint now, std::int64_t number);
  // An ACK frame must leave by `deadline`, for a packet of `packet_size`.
  void request_ack(TimePoint deadline, std::size_t packet_size) {
    ack_deadline_ = std::min(ack_deadline_, deadline);
    unacknowledged_size_ += packet_size;
  }
  // Appends nothing if all packets have been reported.
  void append_ack_frame(TimePoint now, Bytes& output) const;
  void record_sent_ack();

  [[nodiscard]] std::int64_t get_largest_number() const { return ranges_[0].last; }
  [[nodiscard]] TimePoint get_ack_deadline() const { return ack_deadline_; }
  // Of the ack-eliciting packets since the last ACK frame.
  [[nodiscard]] std::size_t get_unacknowledged_size() const { return unacknowledged_size_; }

 private:
  struct Range {
    std::int64_t first = -1;
    std::int64_t last = -1;
  };

  TimePoint ack_deadline_ = kNever;
  std::size_t unacknowledged_size_ = 0;
  TimePoint largest_number_time_;
  std::int64_t min_number_ = 0;
  std::uint32_t range_count_ = 0;
  bool has_unreported_packets_ = false;
  std::array<Range, kMaxRangeCount + 1> ranges_;  // Descending, with gaps. The extra one is used during an insertion.
};

}  // namespace braidcast

#pragma once

#include <array>

#include "common/units.h"

namespace braidcast {

// Keeps the upload cap although a kernel decides when queued bytes leave, and sends some of them twice. The invariant
// is that the last second's unused limit covers every queued byte, so no second exceeds the limit even if all leave
// now.
class CapWindow {
 public:
  void set_limit(TimePoint now, DataRate limit);
  void advance_time(TimePoint now);

  // `send_time` may be in the past.
  void add_sent_size(TimePoint send_time, DataSize size);
  // `change` is negative for bytes that have been acknowledged or discarded.
  void add_queued_size(DataSize change);

  // What may be sent or queued, as of the latest time that the window was given.
  [[nodiscard]] DataSize get_headroom() const { return unused_size_ - queued_size_; }
  [[nodiscard]] DataSize get_queued_size() const { return queued_size_; }
  [[nodiscard]] DataRate get_limit() const { return slot_limit_ / kSlotDuration; }
  // Whether the queued bytes take over half of the unused limit.
  [[nodiscard]] bool is_congested() const { return get_headroom() < queued_size_; }
  // Without queued bytes in the last second, a token bucket keeps the cap by itself.
  [[nodiscard]] bool has_headroom(DataSize size) const {
    return slot_end_ - queue_time_ > 1s || get_headroom() >= size;
  }
  // When `size` may fit next.
  [[nodiscard]] TimePoint get_send_time(DataSize size) const { return has_headroom(size) ? kDistantPast : slot_end_; }

 private:
  static constexpr Duration kSlotDuration = 10ms;
  static constexpr int kSlotCount = 1s / kSlotDuration + 1;

  DataSize slot_limit_;
  // The limit minus the sent bytes. The newest slot gets its limit when it ends.
  std::array<DataSize, kSlotCount> unused_sizes_{};
  DataSize unused_size_;  // Their sum.
  DataSize queued_size_;
  int slot_index_ = 0;
  TimePoint slot_end_ = kDistantPast;
  TimePoint queue_time_ = kDistantPast;  // The end of the latest slot with queued bytes.
};

}  // namespace braidcast

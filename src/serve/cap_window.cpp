#include "serve/cap_window.h"

#include <algorithm>
#include <utility>

#include "common/assert.h"

namespace braidcast {

void CapWindow::set_limit(TimePoint now, DataRate limit) {
  if (slot_end_ != kDistantPast) advance_time(now);
  slot_limit_ = limit * kSlotDuration;
  advance_time(now);
}

void CapWindow::advance_time(TimePoint now) {
  slot_end_ = std::max(slot_end_, now - kSlotDuration * kSlotCount);
  for (; slot_end_ <= now; slot_end_ += kSlotDuration) {
    unused_sizes_[slot_index_] += slot_limit_;
    slot_index_ = (slot_index_ + 1) % kSlotCount;
    unused_size_ += slot_limit_ - std::exchange(unused_sizes_[slot_index_], {});
  }
  if (queued_size_ > DataSize{}) queue_time_ = slot_end_;
}

void CapWindow::add_sent_size(TimePoint send_time, DataSize size) {
  if (send_time >= slot_end_) advance_time(send_time);
  const auto slot_age = (slot_end_ - send_time - 1us) / kSlotDuration;
  if (slot_age >= kSlotCount) return;
  unused_sizes_[(slot_index_ + kSlotCount - slot_age) % kSlotCount] -= size;
  unused_size_ -= size;
}

void CapWindow::add_queued_size(DataSize change) {
  queued_size_ += change;
  BRAIDCAST_ASSERT(queued_size_ >= DataSize{});
  if (change != DataSize{}) queue_time_ = slot_end_;
}

}  // namespace braidcast

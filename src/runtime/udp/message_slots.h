#pragma once

#include <vector>

#include "runtime/udp/huge_page_memory.h"

namespace braidcast {

// Buffers for MSG_ZEROCOPY messages that differ for each receiver. Each is reused after its completion, the latest
// first, so that few of them occupy the cache.
class MessageSlots {
 public:
  static constexpr std::size_t kSlotSize = 1 << 16;
  // 1.7 ms of full messages at 20 Gbit/s.
  static constexpr std::size_t kSlotCount = 64;

  MessageSlots() {
    for (std::size_t index = kSlotCount; index > 0; --index)
      free_slots_.push_back(memory_.get_data() + (index - 1) * kSlotSize);
  }

  // Null if the kernel holds all slots.
  [[nodiscard]] std::uint8_t* get_free_slot() const { return free_slots_.empty() ? nullptr : free_slots_.back(); }

  // The kernel has accepted the free slot as its message `id`.
  void hold_free_slot(std::uint32_t id) {
    held_slots_.push_back({id, free_slots_.back()});
    free_slots_.pop_back();
  }

  // The range may wrap around.
  void release_slots(std::uint32_t first_id, std::uint32_t last_id) {
    std::erase_if(held_slots_, [&](const HeldSlot& slot) {
      const bool is_complete = slot.id - first_id <= last_id - first_id;
      if (is_complete) free_slots_.push_back(slot.data);
      return is_complete;
    });
  }

 private:
  struct HeldSlot {
    std::uint32_t id = 0;
    std::uint8_t* data = nullptr;
  };

  HugePageMemory memory_{kSlotCount * kSlotSize};
  std::vector<std::uint8_t*> free_slots_;
  std::vector<HeldSlot> held_slots_;
};

}  // namespace braidcast

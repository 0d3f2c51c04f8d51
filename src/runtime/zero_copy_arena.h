#pragma once

#include <absl/container/flat_hash_map.h>

#include "common/memory_mapping.h"
#include "protocol/node.h"

namespace braidcast {

// kAuto copies for a while after the kernel has reported that it had to copy anyway, as for loopback or a veth.
enum class ZeroCopyMode : std::uint8_t { kOff, kAuto, kOn };

// The memory from which one socket sends with MSG_ZEROCOPY. A part is copied into it once, instead of once per viewer.
// The kernel reads it until a message is complete, so it is only appended to, and when it is full the socket copies
// until no message is outstanding. It has huge pages, or a full burst would exceed the 17 fragments of a socket buffer.
class ZeroCopyArena {
 public:
  // `descriptor` has SO_ZEROCOPY, and must stay open.
  ZeroCopyArena(int descriptor, ZeroCopyMode mode);

  // Whether `burst` should and can be sent from the arena. If so, the next two may be called for its contents.
  [[nodiscard]] bool can_store_burst(const Burst& burst, int packet_count) const;
  // Returns the address of the copy of packet 0.
  const std::uint8_t* store_part(const Part& part);
  const std::uint8_t* store_bytes(ByteView bytes);

  // Reads the completions, and empties the arena if it can and must. Requires that no stored burst is unsent.
  void reclaim_memory();
  void read_completions();
  // Counts `count` messages toward the decision of kAuto.
  void add_results(std::int64_t count, bool was_copied);

 private:
  int descriptor_;
  ZeroCopyMode mode_;
  std::int64_t copied_excess_count_ = 0;  // Of recent copied messages over the others.
  std::optional<TimePoint> resume_time_;  // Set while it is suspended.
  MemoryMapping mapping_;
  std::uint8_t* memory_;  // Aligned to a huge page.
  int unread_count_ = 0;  // Stores since the completions were last read.
  std::size_t used_size_ = 0;
  std::uint32_t idle_option_memory_size_ = 0;  // Of the socket, while no message was outstanding.
  // The reference keeps another part from taking the address.
  absl::flat_hash_map<const Part*, std::pair<PartPointer, const std::uint8_t*>> parts_;
};

}  // namespace braidcast

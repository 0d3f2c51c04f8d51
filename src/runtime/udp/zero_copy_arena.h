#pragma once

#include "protocol/node.h"
#include "runtime/udp/append_buffer.h"
#include "runtime/udp/message_slots.h"
#include "runtime/udp/part_copies.h"
#include "runtime/udp/splice_pipe.h"

namespace braidcast {

// kOn is MSG_ZEROCOPY. kAuto starts with it, and splices for a while after the kernel has reported that it had to copy,
// as for loopback or a veth.
enum class ZeroCopyMode : std::uint8_t { kOff, kAuto, kOn };

// The memory from which one socket sends by reference. A part is copied into it once, instead of once per viewer.
class ZeroCopyArena {
 public:
  // Its memory beside the two generations of parts.
  static constexpr std::size_t kFixedSize = kHugePageSize + MessageSlots::kSlotCount * MessageSlots::kSlotSize;

  // `descriptor` has SO_ZEROCOPY, and must stay open.
  ZeroCopyArena(int descriptor, ZeroCopyMode mode, std::size_t generation_capacity)
      : descriptor_(descriptor), mode_(mode), parts_(generation_capacity) {}

  // Whether `burst` should and can be sent from the arena. If so, the next two return its contents there.
  [[nodiscard]] bool can_store_burst(const Burst& burst) const;
  const std::uint8_t* store_part(const Part& part) { return parts_.store_part(part); }
  const std::uint8_t* store_bytes(ByteView bytes) { return message_buffer_.append_bytes(bytes); }

  // Returns MessageSlots::kSlotSize bytes in which to build one message, or null if the kernel would copy it anyway.
  [[nodiscard]] std::uint8_t* find_message_slot();
  // Whether `message` is in that slot, and should be sent from there.
  [[nodiscard]] bool can_pin_message(ByteView message) const;

  // Sends the first of `messages`, whose bytes are in the arena, and returns how many.
  int send_messages(std::span<mmsghdr> messages);
  [[nodiscard]] bool is_splicing() const { return pinning_.is_suspended(); }

  // Discards old contents. Requires that no stored burst is unsent.
  void reclaim_memory();
  void read_completions();

 private:
  // Suspends a way of sending for a while once most of its messages are copied anyway.
  class Method {
   public:
    void add_results(std::int64_t count, bool was_copied);
    void resume_if_due();
    [[nodiscard]] bool is_suspended() const { return resume_time_.has_value(); }

   private:
    std::int64_t copied_excess_count_ = 0;  // Of recent copied messages over the others.
    std::optional<TimePoint> resume_time_;
  };

  int descriptor_;
  ZeroCopyMode mode_;
  Method pinning_;  // MSG_ZEROCOPY.
  Method splicing_;
  SplicePipe pipe_;
  PartCopies parts_;
  AppendBuffer message_buffer_{kHugePageSize};
  MessageSlots slots_;
  std::uint32_t next_message_id_ = 0;  // The kernel numbers the MSG_ZEROCOPY messages of a socket.
  int unread_count_ = 0;               // Messages since the completions were last read.
};

}  // namespace braidcast

#pragma once

#include <cstring>

#include "common/bytes.h"
#include "common/memory_mapping.h"
#include "common/prefetch.h"

namespace braidcast {

inline constexpr std::size_t kHugePageSize = 2 << 20;

// Memory in huge pages that the kernel may keep references to. No byte of a page is ever overwritten.
class AppendBuffer {
 public:
  // `capacity` is a multiple of kHugePageSize.
  explicit AppendBuffer(std::size_t capacity)
      : capacity_(capacity),
        mapping_(map_memory(capacity + kHugePageSize)),
        memory_(mapping_.get() + -reinterpret_cast<std::uintptr_t>(mapping_.get()) % kHugePageSize) {
    madvise(memory_, capacity, MADV_HUGEPAGE);
  }

  [[nodiscard]] std::size_t get_free_size() const { return capacity_ - size_; }
  [[nodiscard]] bool is_nearly_full() const { return get_free_size() < capacity_ / 6; }

  // Returns the address of the copy. Requires that `bytes` fit.
  const std::uint8_t* append_bytes(ByteView bytes) {
    std::uint8_t* copy = memory_ + size_;
    std::memcpy(copy, bytes.data(), bytes.size());
    size_ += bytes.size();
    prefetch_memory(memory_ + size_, 4 * kCacheLineSize);
    return copy;
  }

  // Takes new pages. The kernel frees the old ones with their last reference.
  void replace_pages() {
    check_system_call(madvise(memory_, capacity_, MADV_DONTNEED), "madvise");
    size_ = 0;
  }

 private:
  std::size_t capacity_;
  MemoryMapping mapping_;
  std::uint8_t* memory_;
  std::size_t size_ = 0;
};

}  // namespace braidcast

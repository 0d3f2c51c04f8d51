#pragma once

#include <cstring>

#include "common/bytes.h"
#include "common/prefetch.h"
#include "runtime/udp/huge_page_memory.h"

namespace braidcast {

// Memory in huge pages that the kernel may keep references to. No byte of a page is ever overwritten.
class AppendBuffer {
 public:
  // `capacity` is a multiple of kHugePageSize.
  explicit AppendBuffer(std::size_t capacity) : capacity_(capacity), memory_(capacity) {}

  [[nodiscard]] std::size_t get_size() const { return size_; }
  [[nodiscard]] std::size_t get_free_size() const { return capacity_ - size_; }
  [[nodiscard]] bool is_nearly_full() const { return get_free_size() < capacity_ / 6; }

  // Returns the address of the copy. Requires that `bytes` fit.
  const std::uint8_t* append_bytes(ByteView bytes) {
    std::uint8_t* copy = memory_.get_data() + size_;
    std::memcpy(copy, bytes.data(), bytes.size());
    size_ += bytes.size();
    prefetch_memory(memory_.get_data() + size_, 4 * kCacheLineSize);
    return copy;
  }

  // Takes new pages. The kernel frees the old ones with their last reference.
  void replace_pages() {
    check_system_call(madvise(memory_.get_data(), capacity_, MADV_DONTNEED), "madvise");
    size_ = 0;
  }

 private:
  std::size_t capacity_;
  HugePageMemory memory_;
  std::size_t size_ = 0;
};

}  // namespace braidcast

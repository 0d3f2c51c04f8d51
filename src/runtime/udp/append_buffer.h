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

  [[nodiscard]] std::size_t get_free_size() const { return capacity_ - size_; }
  [[nodiscard]] bool is_nearly_full() const { return get_free_size() < capacity_ / 6; }

  // Returns the address of the copy. Requires that `bytes` fit.
  const std::uint8_t* append_bytes(ByteView bytes) {
    // The kernel then usually hands the same page out again. One that stays free for a second may be returned to the
    // hypervisor, and its next fault takes 7 ms instead of 0.08. See journal/stream-admission.md.
    for (; renewed_size_ < size_ + bytes.size(); renewed_size_ += kHugePageSize)
      release_pages(renewed_size_, kHugePageSize);
    std::uint8_t* copy = memory_.get_data() + size_;
    std::memcpy(copy, bytes.data(), bytes.size());
    size_ += bytes.size();
    prefetch_memory(memory_.get_data() + size_, 4 * kCacheLineSize);
    return copy;
  }

  // Empties the buffer. Each page that it has used is replaced just before its next write, and the others are released.
  void replace_pages() {
    release_pages(renewed_size_, capacity_ - renewed_size_);
    size_ = renewed_size_ = 0;
  }

 private:
  // The kernel frees them with their last reference.
  void release_pages(std::size_t offset, std::size_t size) {
    check_system_call(madvise(memory_.get_data() + offset, size, MADV_DONTNEED), "madvise");
  }

  std::size_t capacity_;
  HugePageMemory memory_;
  std::size_t size_ = 0;
  std::size_t renewed_size_ = 0;  // Whole pages. Those after it may have contents from before replace_pages.
};

}  // namespace braidcast

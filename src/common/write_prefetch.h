#pragma once

#include "common/prefetch.h"

namespace braidcast {

// As prefetch_memory, and also takes the cache lines from other cores and devices that have read them.
inline void prefetch_for_writing(const void* address, std::size_t size) {
  size += reinterpret_cast<std::uintptr_t>(address) % kCacheLineSize;
  for (std::size_t offset = 0; offset < size; offset += kCacheLineSize) {
    const char* const line = static_cast<const char*>(address) + offset;
#ifdef __x86_64__
    asm volatile("prefetchw (%0)" : : "r"(line));  // The builtin needs -mprfchw. Older processors ignore it.
#else
    __builtin_prefetch(line, 1);
    asm volatile("");
#endif
  }
}

}  // namespace braidcast

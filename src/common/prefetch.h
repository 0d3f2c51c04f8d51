#pragma once

#include <cstddef>
#include <cstdint>

namespace braidcast {

inline constexpr std::size_t kCacheLineSize = 64;

// Starts loading `size` bytes into the cache, so that their misses overlap each other and the caller's next work.
inline void prefetch_memory(const void* address, std::size_t size) {
  size += reinterpret_cast<std::uintptr_t>(address) % kCacheLineSize;
  for (std::size_t offset = 0; offset < size; offset += kCacheLineSize) {
    __builtin_prefetch(static_cast<const char*>(address) + offset);
    asm volatile("");  // GCC otherwise finds no side effect, and deletes the calls of this function.
  }
}

}  // namespace braidcast

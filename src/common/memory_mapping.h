#pragma once

#include <sys/mman.h>

#include <memory>

#include "common/file_descriptor.h"

namespace braidcast {

struct MemoryUnmapper {
  std::size_t size = 0;
  void operator()(std::uint8_t* address) const { munmap(address, size); }
};
using MemoryMapping = std::unique_ptr<std::uint8_t, MemoryUnmapper>;

// Maps `descriptor`, or without one anonymous memory, for reading and writing.
inline MemoryMapping map_memory(std::size_t size, int descriptor = -1) {
  const int flags = descriptor < 0 ? MAP_PRIVATE | MAP_ANONYMOUS : MAP_SHARED;
  void* address = mmap(nullptr, size, PROT_READ | PROT_WRITE, flags, descriptor, 0);
  check_system_call(address == MAP_FAILED ? -1 : 0, "mmap");
  return {static_cast<std::uint8_t*>(address), {size}};
}

}  // namespace braidcast

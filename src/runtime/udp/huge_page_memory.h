#pragma once

#include <cstdint>

#include "common/memory_mapping.h"

namespace braidcast {

inline constexpr std::size_t kHugePageSize = 2 << 20;

class HugePageMemory {
 public:
  // `size` is a multiple of kHugePageSize.
  explicit HugePageMemory(std::size_t size)
      : mapping_(map_memory(size + kHugePageSize)),
        data_(mapping_.get() + -reinterpret_cast<std::uintptr_t>(mapping_.get()) % kHugePageSize) {
    madvise(data_, size, MADV_HUGEPAGE);
  }

  [[nodiscard]] std::uint8_t* get_data() const { return data_; }

 private:
  MemoryMapping mapping_;
  std::uint8_t* data_;
};

}  // namespace braidcast

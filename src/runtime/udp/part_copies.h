#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/part.h"
#include "runtime/udp/append_buffer.h"

namespace braidcast {

// Copies of the parts that were sent recently, in two generations. Only the older is discarded, so a part is copied
// once however many streams there are, and the memory follows their total rate. See journal/stream-admission.md.
class PartCopies {
 public:
  static constexpr std::size_t kMinGenerationCapacity = 2 * kHugePageSize;
  static constexpr std::size_t kGenerationCapacity = 16 * kHugePageSize;
  static constexpr Duration kMinGenerationDuration = 2s;  // Viewers fetch a live part within about a second.

  // `generation_capacity` is a multiple of kHugePageSize, and at least kMinGenerationCapacity.
  explicit PartCopies(std::size_t generation_capacity = kGenerationCapacity)
      : generation_capacity_(generation_capacity),
        generations_{Generation{AppendBuffer(generation_capacity)}, Generation{AppendBuffer(generation_capacity)}} {}

  [[nodiscard]] std::size_t get_free_size() const { return generations_[current_index_].buffer.get_free_size(); }
  // Returns the address of the copy. Requires that `part` fits.
  const std::uint8_t* store_part(const Part& part);
  // Whether the current generation has filled its last page, so that discard_old_parts is worth a reading of the clock.
  [[nodiscard]] bool is_page_full() const {
    return get_free_size() % kHugePageSize < kHugePageSize / 6 && get_free_size() < generation_capacity_;
  }
  [[nodiscard]] bool is_nearly_full() const { return get_free_size() < kHugePageSize; }
  // Begins a generation if the current one is old or full. The addresses of the previous one then become invalid.
  void discard_old_parts(TimePoint now);

 private:
  struct Generation {
    // Within a huge page, adjacent packets are one fragment of a socket buffer, also those of consecutive parts.
    AppendBuffer buffer;
    std::vector<PartPointer> parts;  // The references keep other parts from taking their addresses.
  };

  std::size_t generation_capacity_;
  std::array<Generation, 2> generations_;
  int current_index_ = 0;
  TimePoint generation_time_ = kDistantPast;  // When the current one began.
  absl::flat_hash_map<const Part*, const std::uint8_t*> copies_;
};

}  // namespace braidcast

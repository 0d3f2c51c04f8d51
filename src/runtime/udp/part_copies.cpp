#include "runtime/udp/part_copies.h"

namespace braidcast {

const std::uint8_t* PartCopies::store_part(const Part& part) {
  const auto [entry, is_new] = copies_.try_emplace(&part);
  if (is_new) {
    Generation& generation = generations_[current_index_];
    generation.parts.push_back(part.shared_from_this());
    entry->second = generation.buffer.append_bytes(part.get_packets(0, part.get_packet_count()));
  }
  return entry->second;
}

void PartCopies::discard_old_parts(TimePoint now) {
  if (!is_nearly_full() && !(is_page_full() && now >= generation_time_ + kMinGenerationDuration)) return;
  generation_time_ = now;
  current_index_ = 1 - current_index_;
  Generation& generation = generations_[current_index_];
  for (const PartPointer& part : generation.parts) copies_.erase(part.get());
  generation.parts.clear();
  generation.buffer.replace_pages();
}

}  // namespace braidcast

#include "runtime/seeder/memory_limit.h"

#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "runtime/udp/message_slots.h"
#include "runtime/udp/part_copies.h"

namespace braidcast {
namespace {

// The resident size of an idle seeder, and the parts that are being fetched.
constexpr DataSize kProcessSize{20 << 20};

}  // namespace

// Each thread's ZeroCopyArena has a page for messages, its slots, and two generations of parts in whole pages.
MemoryOverhead estimate_memory_overhead(int thread_count, bool has_zero_copy) {
  if (!has_zero_copy) return {kProcessSize};
  const DataSize arena_size{3 * kHugePageSize + MessageSlots::kSlotCount * MessageSlots::kSlotSize};
  return {kProcessSize + arena_size * thread_count,
          thread_count * to_seconds(2 * PartCopies::kMinGenerationDuration) / to_seconds(kRetentionDuration)};
}

DataSize read_memory_limit(const std::filesystem::path& root) {
  DataSize limit{sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE)};
  const auto apply_limits = [&](const std::string& line, const std::string& controller, const char* file_name) {
    const std::size_t index = line.find(':' + controller + ":/");
    if (index == std::string::npos) return;
    std::filesystem::path directory = root / "sys/fs/cgroup" / controller;
    for (const auto& component : std::filesystem::path(line.substr(index + controller.size() + 2))) {
      directory /= component.relative_path();
      if (DataSize size; std::ifstream(directory / file_name) >> size.bytes) limit = std::min(limit, size);
    }
  };
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    apply_limits(line, "", "memory.max");
    apply_limits(line, "memory", "memory.limit_in_bytes");
  }
  return limit;
}

}  // namespace braidcast

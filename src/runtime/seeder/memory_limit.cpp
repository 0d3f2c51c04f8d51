#include "runtime/seeder/memory_limit.h"

#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "runtime/udp/zero_copy_arena.h"
#include "seeder/stream_budget.h"

namespace braidcast {

// The arenas only save CPU time, so they get what the streams leave.
std::size_t compute_generation_capacity(DataSize memory_size, int thread_count) {
  const DataSize window_size =
      StreamBudget{memory_size, kSeederProcessSize}.compute_max_window_size().value_or(DataSize{});
  const std::int64_t arena_bytes = (memory_size - kSeederProcessSize - window_size).bytes / thread_count;
  const auto generation_bytes =
      static_cast<std::size_t>(std::max<std::int64_t>(arena_bytes - std::int64_t{ZeroCopyArena::kFixedSize}, 0) / 2);
  if (generation_bytes < PartCopies::kMinGenerationCapacity) return 0;
  return std::min(generation_bytes / kHugePageSize * kHugePageSize, PartCopies::kGenerationCapacity);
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
